package adminclient

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

// ChangePolicy applies changes together and at most once, and returns the token of the first snapshot that has them.
// It repeats an attempt whose outcome is unknown until ctx ends. The start or the end of a job must be the only change.
func (c *Client) ChangePolicy(ctx context.Context, changes ...kv.PolicyChange) (kv.Token, error) {
	if len(changes) == 0 {
		return kv.Token{}, kv.Errorf(kv.CodeInvalidArgument, "changes is empty: expected at least one")
	}
	for _, change := range changes {
		if err := change.Validate(); err != nil {
			return kv.Token{}, err
		}
	}
	bounded, preparation := *c, timedPreparation{startTime: time.Now()}
	bounded.replyTimeout = changeReplyTimeout
	for {
		id, err := bounded.prepareChange(ctx, preparation)
		if err == nil {
			request := admin.ChangePolicyRequest{Changes: changes, ID: id}
			return bounded.resolveChange(ctx, request)
		} else if !errors.Is(err, kv.ErrOutcomeUnknown) {
			return kv.Token{}, err
		}
		if !poll.Sleep(ctx, retryInterval) {
			return kv.Token{}, kv.Errorf(kv.CodeUnavailable, "no member executed %s before the timeout", changes[0])
		}
	}
}

// timedPreparation is a request whose every attempt has its own Age.
type timedPreparation struct {
	admin.PrepareChangeRequest
	startTime time.Time
}

// MarshalJSON implements json.Marshaler.
func (p timedPreparation) MarshalJSON() ([]byte, error) {
	return json.Marshal(admin.PrepareChangeRequest{Age: time.Since(p.startTime)})
}

func (c *Client) prepareChange(ctx context.Context, preparation timedPreparation) (*admin.ChangeID, error) {
	id := new(admin.ChangeID)
	err := c.callLeader(ctx, preparation, decodeResult(id))
	_, _ = rand.Read(id.Nonce[:]) // It never fails.
	return id, err
}

// resolveChange repeats request until it learns the outcome.
func (c *Client) resolveChange(ctx context.Context, request admin.ChangePolicyRequest) (kv.Token, error) {
	token, firstErr := c.sendPolicyChanges(ctx, request)
	if errors.Is(firstErr, kv.ErrSnapshotExpired) {
		return token, kv.Errorf(kv.CodeUnavailable, "%s was delayed, and not executed: %v", request.Changes[0], firstErr)
	} else if !errors.Is(firstErr, kv.ErrOutcomeUnknown) {
		return token, firstErr
	}
	for poll.Sleep(ctx, retryInterval) {
		switch token, err := c.sendPolicyChanges(ctx, request); {
		case errors.Is(err, kv.ErrSnapshotExpired), errors.Is(err, kv.ErrPermissionDenied), isIncompatible(err):
			return token, kv.Errorf(kv.CodeOutcomeUnknown, "the reply to %s was lost, and its retry was refused: %v", request.Changes[0], err)
		case !errors.Is(err, kv.ErrOutcomeUnknown) && !kv.IsRetryable(err):
			return token, err
		}
	}
	return kv.Token{}, firstErr
}
