package adminclient

import (
	"context"
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/kv"
)

// ForceRecover asks each voter in turn to continue its log as newStore, and returns the name of the one that accepted.
// It stops at an unknown outcome, because two members must never create a store with the same ID.
func (c *Client) ForceRecover(ctx context.Context, newStore kv.StoreID) (string, error) {
	refusals := []error{errors.New("no member accepted the forced recovery, and nothing changed")}
	for _, voter := range c.cluster.Members {
		if voter.IsLearner {
			continue
		}
		err := c.exchangeFrames(ctx, voter, &admin.ForceFrame{Protocol: admin.ForceProtocolVersion, NewStore: newStore}, nil)
		if err == nil {
			return voter.Name, nil
		} else if errors.Is(err, kv.ErrOutcomeUnknown) {
			return "", fmt.Errorf("member %s: %w", voter.Name, err)
		}
		if refusal, ok := errors.AsType[*kv.Error](err); ok && refusal.Code == kv.CodeUnavailable {
			err = errors.New(refusal.Message) // A refusal is final: only an operator should repeat this command.
		}
		refusals = append(refusals, fmt.Errorf("  member %s: %w", voter.Name, err))
	}
	return "", errors.Join(refusals...)
}
