package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/config"
	"holloway.example/rootcast/internal/kv"
)

// ForceRecover asks each voter in turn to continue its log as newStore, and returns the name of the one that accepted
// once that store serves. It stops at an unknown outcome, because two members must never create a store with the same ID.
func (c *Client) ForceRecover(ctx context.Context, newStore kv.StoreID) (string, error) {
	if err := c.checkRunningMajority(ctx); err != nil {
		return "", err
	}
	refusals := []error{errors.New("no member accepted the forced recovery, and nothing changed")}
	for _, voter := range c.cluster.Members {
		if voter.IsLearner {
			continue
		}
		err := c.exchangeFrames(ctx, voter, &admin.ForceFrame{Protocol: admin.ForceProtocolVersion, NewStore: newStore}, nil)
		if err == nil {
			if c.waitForStore(ctx, newStore) != nil {
				return "", kv.Errorf(kv.CodeOutcomeUnknown, "member %s created store %s, which did not serve before the timeout; "+
					`unless "rootcast status" shows a leader, repeat this command`, voter.Name, newStore)
			}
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

// checkRunningMajority counts the voters of the cluster file. A member counts those of its own
// disk, which may be so old that a majority of them can run beside a majority of the current ones.
func (c *Client) checkRunningMajority(ctx context.Context) error {
	voters := slices.DeleteFunc(slices.Clone(c.cluster.Members), func(member config.Member) bool { return member.IsLearner })
	failures := make([]error, len(voters))
	var dials sync.WaitGroup
	for index, voter := range voters {
		dials.Go(func() {
			if stream, err := c.dialMember(ctx, voter); err != nil {
				failures[index] = errors.New("  member " + voter.Name + ": " + err.Error()) // A refusal is not retryable.
			} else {
				stream.close()
			}
		})
	}
	dials.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if runningCount := len(voters) - len(failures); runningCount <= len(voters)/2 {
		return fmt.Errorf("nothing changed: %d of %d voters answer, and a majority of those in the cluster file is required; "+
			"start the others, with empty data directories if need be\n%w", runningCount, len(voters), errors.Join(failures...))
	}
	return nil
}
