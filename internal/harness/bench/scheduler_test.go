package bench_test

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"testing"

	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

func (s faultySession) OpenScheduler() target.Scheduler {
	return s.wrapScheduler(s.Session, s.Session.(target.SchedulerOpener).OpenScheduler())
}

// Each of these types breaks one promise of the Scheduler that it embeds.
type (
	miscounter       struct{ target.Scheduler }
	unreversedLister struct{ target.Scheduler }
	doubleClaimer    struct {
		target.Scheduler
		firstMove *atomic.Pointer[target.Move]
	}
	lossyArchiver struct {
		target.Scheduler
		session target.Session
	}
	eventSkipper struct{ target.Scheduler }
	// lockSplitter gives each contender a lock of its own.
	lockSplitter struct {
		target.Scheduler
		nameSuffix string
	}
)

func (s miscounter) Count(ctx context.Context, prefix string) (int, error) {
	count, err := s.Scheduler.Count(ctx, prefix)
	return count - 1, err
}

func (s unreversedLister) ListRange(ctx context.Context, prefix string, limit int, _ bool) ([]kv.Entry, error) {
	return s.Scheduler.ListRange(ctx, prefix, limit, false)
}

func (s doubleClaimer) MoveFirst(ctx context.Context, source, destination string) (target.Move, error) {
	move, err := s.Scheduler.MoveFirst(ctx, source, destination)
	if err != nil {
		return move, err
	}
	s.firstMove.CompareAndSwap(nil, &move)
	return *s.firstMove.Load(), nil
}

func (s lossyArchiver) MovePrefix(ctx context.Context, source, _ string) (uint64, error) {
	return s.session.Commit(ctx, []kv.Operation{{Kind: kv.OperationDeletePrefix, Key: source}})
}

func (s eventSkipper) FollowEvents(ctx context.Context, prefix string, startVersion uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		count := 0
		for event, err := range s.Scheduler.FollowEvents(ctx, prefix, startVersion) {
			if count++; count != 2 && !yield(event, err) {
				return
			}
		}
	}
}

func (s lockSplitter) OpenLock(ctx context.Context, name string) (target.Lock, error) {
	return s.Scheduler.OpenLock(ctx, name+s.nameSuffix)
}

var schedulerArguments = []string{"--workload=scheduler", "--keys=1000", "--queue-length=100", "--workers=8", "--contenders=20"}

func TestSchedulerRunsEachOperation(t *testing.T) {
	summary := runCorrectly(t, append(schedulerArguments, startCluster(t))...)
	expectPhases(t, summary, "count", "newest", "head", "claim", "archive", "events", "lock_few", "lock_many")
	for _, phase := range summary.Phases {
		if phase.OperationP50 == 0 || (phase.WatchP50 != 0) != (phase.Name == "events") {
			t.Errorf("phase %s lacks a latency in:\n%s", phase.Name, &summary)
		}
	}
}

func TestCheckerCatchesWrongAnswersToAScheduler(t *testing.T) {
	common := slices.Concat(lightArguments, schedulerArguments, []string{startCluster(t)})
	var firstMove atomic.Pointer[target.Move]
	var nameSuffix string
	for phase, test := range map[string]struct {
		expected string
		wrap     func(target.Session, target.Scheduler) target.Scheduler
	}{
		"count":   {"is 99, expected 100", func(_ target.Session, s target.Scheduler) target.Scheduler { return miscounter{s} }},
		"newest":  {"range of the queue", func(_ target.Session, s target.Scheduler) target.Scheduler { return unreversedLister{s} }},
		"claim":   {"claimed twice", func(_ target.Session, s target.Scheduler) target.Scheduler { return doubleClaimer{s, &firstMove} }},
		"archive": {"archive at version", func(own target.Session, s target.Scheduler) target.Scheduler { return lossyArchiver{s, own} }},
		"events":  {"missed event", func(_ target.Session, s target.Scheduler) target.Scheduler { return eventSkipper{s} }},
		"lock_many": {`lock "`, func(_ target.Session, s target.Scheduler) target.Scheduler {
			nameSuffix += "x"
			return lockSplitter{s, nameSuffix}
		}},
	} {
		t.Run(phase, func(t *testing.T) {
			status, summary := runCommand(t, fault{wrapScheduler: test.wrap}.open, append(common, "--phases", phase)...)
			expectViolation(t, status, summary, test.expected)
		})
	}
}
