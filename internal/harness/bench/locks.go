package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
)

const (
	fewContenderCount = 4
	// lockHoldDuration lets the checker see two holders at once.
	lockHoldDuration = 100 * time.Microsecond
)

func (s *schedulerRun) measureFewContenders(ctx context.Context, description report.Phase) error {
	return s.measureLock(ctx, description, fewContenderCount)
}

func (s *schedulerRun) measureManyContenders(ctx context.Context, description report.Phase) error {
	return s.measureLock(ctx, description, s.generator.config.contenderCount)
}

// measureLock has contenders acquire and release one lock. The operation is the acquisition.
func (s *schedulerRun) measureLock(ctx context.Context, description report.Phase, contenderCount int) error {
	g, name, locks := s.generator, s.prefix+description.Name, make([]target.Lock, contenderCount)
	runForEachLock := func(run func(ctx context.Context, index int) error) error {
		ctx, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		var group errgroup.Group
		group.SetLimit(dialConcurrency)
		for index := range locks {
			group.Go(func() error { return run(ctx, index) })
		}
		return group.Wait()
	}
	err := runForEachLock(func(ctx context.Context, index int) (err error) {
		locks[index], err = s.clients[index].OpenLock(ctx, name)
		return err
	})
	if err != nil {
		return err
	}
	var holderCount atomic.Int64
	var lastToken atomic.Uint64
	err = s.measureCompetition(ctx, description, contenderCount, g.config.warmup, func(r *request, index int) bool {
		token, err := locks[index].Acquire(r.ctx)
		if r.finishCall(report.MetricOperation, 1, err) {
			if count := holderCount.Add(1); count > 1 {
				g.recordViolation(fmt.Errorf("lock %q has %d holders", name, count))
			} else if previous := lastToken.Swap(token); token <= previous {
				g.recordViolation(fmt.Errorf("lock %q gave fencing token %d after %d", name, token, previous))
			}
			sleepInKernel(lockHoldDuration)
			holderCount.Add(-1)
		}
		// The request's context may have ended.
		releaseContext, cancel := context.WithTimeout(ctx, g.config.timeout)
		defer cancel()
		r.callStart = time.Now()
		return r.finishCall(report.MetricCommit, 1, locks[index].Release(releaseContext))
	})
	return errors.Join(err, runForEachLock(func(ctx context.Context, index int) error { return locks[index].Close(ctx) }))
}
