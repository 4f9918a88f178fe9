package adminclient

import (
	"context"
	"errors"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/poll"
)

// jobReplyTimeout is the time after which the change of a job goes to the next member.
const jobReplyTimeout = 5 * time.Second

// ChangeJob starts or ends a job. Both are idempotent, so it repeats an attempt whose outcome is unknown until ctx ends.
func (c *Client) ChangeJob(ctx context.Context, change kv.PolicyChange) (kv.Token, error) {
	bounded := *c
	bounded.replyTimeout = jobReplyTimeout
	var unknownOutcome error
	for {
		token, err := bounded.ChangePolicy(ctx, change)
		switch {
		case errors.Is(err, kv.ErrOutcomeUnknown):
			unknownOutcome = err
		case unknownOutcome == nil || !kv.IsRetryable(err):
			return token, err
		}
		if !poll.Sleep(ctx, retryInterval) {
			return token, unknownOutcome
		}
	}
}
