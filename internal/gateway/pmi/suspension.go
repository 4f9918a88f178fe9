package pmi

// A scheduler that suspends a job sends SIGTSTP, and SIGSTOP a little later: Slurm after 2 s. A stopped launcher
// renews nothing, so at SIGTSTP it moves its keys to a lease that outlasts the suspension, and later moves them back.
// That lease does not show the launcher's death. So it sets pmi/watcher/INDEX to suspendedState meanwhile, and the
// previous launcher deletes its node key if it runs for the usual lease's TTL and sees no change. So does the author of pmi/abort.
//
// Both sides count sleeps instead of reading a clock, so that the time for which they are stopped does not count.

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"holloway.example/rootcast/client"
)

const (
	// The values of pmi/watcher/INDEX have the same size, so that a full quota refuses neither.
	runningState, suspendedState = "r", "s"
	// suspensionTTL is the longest suspension, and bounds the life of the keys if every launcher is killed during one.
	suspensionTTL  = 7 * 24 * time.Hour
	suspensionTick = 500 * time.Millisecond
	// noticeTickCount is for how long a launcher runs after SIGTSTP until it returns to the usual TTL.
	noticeTickCount = 10
	// drainTickCount is for how long a replaced lease stays valid for the puts that are in flight.
	drainTickCount = 4
	// statePollsPerTTL is how often in one TTL a launcher reads the next one's state.
	statePollsPerTTL = 4
)

// suspension is the state of handleSuspensions.
type suspension struct {
	// remainingTickCount is positive while SIGSTOP is expected.
	remainingTickCount int
	// hasLongLease means that the current lease has suspensionTTL, and leaseTickCount is its age.
	hasLongLease   bool
	leaseTickCount int
	// publishedState is empty if the value in the store is unknown, or needs a new version.
	publishedState string
}

// handleSuspensions outlasts a failure of the job, because a launcher that stays in suspendedState counts as dead.
// After an error the keys stay with a lease that is still renewed, and the next tick retries.
func (l *launcher) handleSuspensions(ctx context.Context, notices <-chan os.Signal) {
	s := suspension{publishedState: runningState}
	var tick <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-notices:
			s.remainingTickCount, s.publishedState = noticeTickCount, ""
		case <-tick:
			s.remainingTickCount, s.leaseTickCount = s.remainingTickCount-1, s.leaseTickCount+1
		}
		requestCtx, cancel := context.WithTimeout(ctx, l.Timeout)
		err := l.updateLease(requestCtx, &s)
		cancel()
		if err != nil && s.remainingTickCount == noticeTickCount && l.job.Err() == nil {
			slog.Warn("the job may not outlast a suspension", "prefix", l.Prefix, "error", err)
		}
		if tick = nil; err != nil || s.hasLongLease || len(l.keys.replaced) > 0 {
			tick = time.After(suspensionTick)
		}
	}
}

// updateLease moves the keys to a lease with the TTL that s needs. The state is suspendedState whenever the node key has the long lease.
func (l *launcher) updateLease(ctx context.Context, s *suspension) error {
	if s.remainingTickCount > 0 && !s.hasLongLease {
		// A launcher of 0.9.0 or earlier has no state, and would not notice this one's death under the long lease.
		previousIndex := (l.NodeIndex + l.Layout.nodeCount - 1) % l.Layout.nodeCount
		states, err := l.session.GetMany(ctx, []string{l.formatName(formatWatcherName(previousIndex))})
		if err != nil {
			return err
		}
		if len(states[0].Value) == 0 {
			s.remainingTickCount = 0
		}
	}
	isStopExpected, ttl := s.remainingTickCount > 0, l.getLeaseTTL()
	if isStopExpected {
		ttl = max(ttl, suspensionTTL)
	}
	if isStopExpected != s.hasLongLease {
		lease, err := l.session.GrantLease(ctx, ttl)
		if err != nil {
			return err
		}
		l.keys.setLease(lease)
		l.monitors.Go(func() { l.keepLease(lease) })
		if isStopExpected {
			l.monitors.Go(func() { l.probeLongLease(lease.ID()) })
		}
		s.hasLongLease, s.leaseTickCount = isStopExpected, 0
	}
	if isStopExpected {
		if err := l.publishState(ctx, s, suspendedState); err != nil {
			return err
		}
	}
	if err := l.moveKeys(ctx); err != nil {
		return err
	}
	if s.leaseTickCount >= drainTickCount {
		l.revokeReplacedLeases(ctx)
	}
	if isStopExpected {
		return nil
	}
	return l.publishState(ctx, s, runningState)
}

func (l *launcher) publishState(ctx context.Context, s *suspension, state string) error {
	if s.publishedState == state {
		return nil
	}
	s.publishedState = ""
	_, err := l.session.Commit(ctx, client.Txn{
		Conditions: []client.Condition{l.requireNodeKey()},
		Operations: []client.Operation{l.newPutOperation(formatWatcherName(l.NodeIndex), []byte(state))},
	})
	if err == nil {
		s.publishedState = state
	}
	return err
}

func formatWatcherName(nodeIndex int) string { return "watcher/" + strconv.Itoa(nodeIndex) }

// probeLongLease fails the job of a launcher that is cut off, after the same running time as keepLease does with the usual lease.
// It returns once the lease is replaced.
func (l *launcher) probeLongLease(leaseID client.LeaseID) {
	interval := l.getLeaseTTL() / statePollsPerTTL
	for sleepUnlessDone(l.job, interval) && leaseID == l.keys.getLeaseID() {
		ctx, cancel := withRunningTimeout(l.job, l.getLeaseTTL()-interval+l.Timeout)
		err := l.renewLease(ctx, leaseID)
		for client.IsRetryable(err) && sleepUnlessDone(ctx, suspensionTick) {
			err = l.renewLease(ctx, leaseID)
		}
		cancel()
		if err != nil && leaseID == l.keys.getLeaseID() {
			l.fail(fmt.Errorf("renew the launcher's lease after a suspension: %w", err))
		}
	}
}

// withRunningTimeout is context.WithTimeout without the time for which the process is stopped.
func withRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		defer cancel(context.DeadlineExceeded)
		for timeout > 0 && sleepUnlessDone(ctx, suspensionTick) {
			timeout -= suspensionTick
		}
	}()
	return ctx, func() { cancel(nil) }
}

// expireSuspendedNodes deletes the node key of each launcher that stays suspended, or was killed during a suspension,
// while this one runs. It reads the states of nodeCount nodes from firstIndex, until ctx ends.
func (l *launcher) expireSuspendedNodes(ctx context.Context, firstIndex, nodeCount int) {
	interval, timeout := l.getLeaseTTL()/statePollsPerTTL, l.getLeaseTTL()+noticeTickCount*suspensionTick
	keys := make([]string, nodeCount)
	for offset := range keys {
		keys[offset] = l.formatName(formatWatcherName(firstIndex + offset))
	}
	// ages has the time for which each write of suspendedState has lasted.
	type stateWrite struct {
		key     string
		version uint64
	}
	var ages map[stateWrite]time.Duration
	for sleepUnlessDone(ctx, interval) {
		// Only a Latest read shows that the store is available to the other launchers. A running job needs none.
		var options []client.ReadOption
		if len(ages) > 0 {
			options = append(options, client.Latest())
		}
		requestCtx, cancel := context.WithTimeout(ctx, interval)
		states, _ := l.session.GetMany(requestCtx, keys, options...) // An error resets all ages.
		previousAges := ages
		ages = map[stateWrite]time.Duration{}
		for offset, state := range states {
			if write := (stateWrite{state.Key, state.ModifiedVersion}); string(state.Value) == suspendedState {
				age, isKnown := previousAges[write]
				if isKnown {
					age += interval
				}
				if age < timeout || l.expireNode(requestCtx, firstIndex+offset, state) != nil {
					ages[write] = age
				}
			}
		}
		cancel()
	}
}

// expireNode deletes a launcher's node key, as the expiry of its usual lease would, unless state has changed.
func (l *launcher) expireNode(ctx context.Context, nodeIndex int, state client.Entry) error {
	_, err := l.session.Commit(ctx, client.Txn{
		Conditions: []client.Condition{client.IfVersion(state.Key, state.ModifiedVersion)},
		Operations: []client.Operation{client.DeleteOperation(l.formatNodeKey(nodeIndex))},
	})
	return err
}
