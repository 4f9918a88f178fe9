package pmi

// A scheduler that suspends a job sends SIGTSTP, and SIGSTOP a little later: Slurm after 2 s. A stopped launcher
// renews nothing, so at SIGTSTP it moves its keys to a lease that outlasts the suspension, and later moves them back.
// That lease does not show the launcher's death. So it sets pmi/watcher/INDEX to suspendedState meanwhile, and the
// previous launcher fails the job if it runs for the usual lease's TTL and sees no change.
//
// Both sides count sleeps instead of reading a clock, so that the time for which they are stopped does not count.

import (
	"context"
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

// handleSuspensions returns when the job ends. After an error the keys stay with a lease that is still renewed, and the next tick retries.
func (l *launcher) handleSuspensions(notices <-chan os.Signal) {
	s := suspension{publishedState: runningState}
	var tick <-chan time.Time
	for {
		select {
		case <-l.job.Done():
			return
		case <-notices:
			s.remainingTickCount, s.publishedState = noticeTickCount, ""
		case <-tick:
			s.remainingTickCount, s.leaseTickCount = s.remainingTickCount-1, s.leaseTickCount+1
		}
		ctx, cancel := l.newRequestContext()
		err := l.updateLease(ctx, &s)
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

// pollNextNodeState fails the job if the next launcher stays suspended, or was killed during a suspension, while this one runs.
func (l *launcher) pollNextNodeState() {
	nodeIndex, interval := l.getNextNodeIndex(), l.getLeaseTTL()/statePollsPerTTL
	key, timeout := l.formatName(formatWatcherName(nodeIndex)), l.getLeaseTTL()+noticeTickCount*suspensionTick
	var version uint64
	var elapsed time.Duration
	for sleepUnlessDone(l.job, interval) {
		// Only a Latest read shows that the store is available to the other launcher. A running job needs none.
		var options []client.ReadOption
		if version != 0 {
			options = append(options, client.Latest())
		}
		ctx, cancel := context.WithTimeout(l.job, interval)
		entry, err := l.session.Get(ctx, key, options...)
		cancel()
		switch {
		case err != nil || string(entry.Value) != suspendedState:
			version = 0
		case entry.ModifiedVersion != version:
			version, elapsed = entry.ModifiedVersion, 0
		default:
			if elapsed += interval; elapsed >= timeout {
				l.expireNode(nodeIndex, entry)
			}
		}
	}
}

// expireNode deletes a launcher's node key, as the expiry of its usual lease would, unless state has changed. The ring of watches then fails the job.
func (l *launcher) expireNode(nodeIndex int, state client.Entry) {
	ctx, cancel := l.newRequestContext()
	defer cancel()
	_, _ = l.session.Commit(ctx, client.Txn{ // The next poll retries.
		Conditions: []client.Condition{client.IfVersion(state.Key, state.ModifiedVersion)},
		Operations: []client.Operation{client.DeleteOperation(l.formatNodeKey(nodeIndex))},
	})
}
