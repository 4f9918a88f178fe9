package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// driverSessionCount is the number of a driver's workload sessions. Three of them meet at a barrier, and the last three call allgather.
	driverSessionCount = 9
	// driverLockMargin is how long the C client's Lock may exceed its timeout: 2 s to join the queue, and 2 s to leave it.
	driverLockMargin = 4 * time.Second
	// driverWatchTimeout is short, so that watches are often interrupted within a batch.
	driverWatchTimeout = 200 * time.Millisecond
)

// startDrivers runs the workload, a lease script, a lock script, two followers and every watch through each driver. It returns
// once they have all connected, so that no fault precedes them. ctx ends the watches.
func (l *Load) startDrivers(ctx context.Context) {
	var connecting sync.WaitGroup
	defer connecting.Wait()
	nextID := checker.SessionID(sessionCount + pipelinedSessionCount)
	for _, command := range l.config.Drivers {
		startSession := func(group *sync.WaitGroup, id checker.SessionID, run func(*driverSession) error) {
			connecting.Add(1)
			session := &driverSession{Load: l, id: id, random: rand.New(rand.NewPCG(l.config.Seed, uint64(id)))}
			group.Go(func() {
				if err := session.runProcess(command, connecting.Done, run); err != nil {
					l.reportError(fmt.Errorf("driver %q, session %d: %w", command, id, err))
				}
			})
		}
		for range driverSessionCount {
			startSession(&l.sessions, nextID, (*driverSession).runWorkload)
			nextID++
		}
		startSession(&l.sessions, l.allocateSessionID(), func(s *driverSession) error {
			l.runLeaseScript(s.id, s.random, s.executeDriverCall)
			return s.failure
		})
		startSession(&l.sessions, l.allocateSessionID(), func(s *driverSession) error {
			l.runLockScript(s.id, checker.LockScript{Random: s.random}, driverLockMargin, s.executeDriverCall)
			return s.failure
		})
		startSession(&l.watchers.running, l.allocateSessionID(), func(s *driverSession) error {
			l.runFollower(ctx, l.workload.NewQueueCursor(), s.followTarget)
			return nil
		})
		startSession(&l.watchers.running, l.allocateSessionID(), func(s *driverSession) error {
			for index := 0; l.runFollower(ctx, &checker.Cursor{Target: kv.WatchTarget{Key: l.formatStreamKey(index)}}, s.followTarget); {
				index++
			}
			return nil
		})
		for index, mirror := range l.workload.NewMirrors() {
			version := l.watchers.allocateVersion(index)
			startSession(&l.watchers.running, l.allocateSessionID(), func(s *driverSession) error { return s.runWatch(ctx, mirror, version) })
		}
	}
}

// driverSession is one session of the history, and its process.
type driverSession struct {
	*Load
	id     checker.SessionID
	random *rand.Rand
	driver *driver
	// failure is set if the driver itself has failed.
	failure error
}

// runProcess gives the driver one endpoint, or all of them in a random rotation.
func (s *driverSession) runProcess(command string, reportStart func(), run func(*driverSession) error) (err error) {
	first := s.random.IntN(len(s.config.Endpoints))
	rotated := slices.Concat(s.config.Endpoints[first:], s.config.Endpoints[:first])
	s.driver, err = startDriver(command, drawElement(s.random, [][]string{rotated, rotated[:1]}))
	if err != nil {
		reportStart()
		return err
	}
	_, _, err = s.driver.readResponse(nil, s.config.RecoveryTimeout)
	if reportStart(); err == nil {
		err = run(s)
	}
	return errors.Join(err, s.driver.stop())
}

func (s *driverSession) runWorkload() error {
	for s.failure == nil {
		operation := s.beginCall(s.id, s.workload.Next(s.id), drawElement(s.random, callTimeouts))
		if operation == nil {
			break
		}
		s.executeDriverCall(operation)
		time.Sleep(drawDuration(s.random, maxThinkTime))
	}
	return s.failure
}

func (s *driverSession) executeDriverCall(operation *checker.Operation) {
	timeout := operation.Deadline - operation.Start
	if operation.Kind == checker.KindLock {
		timeout -= driverLockMargin
	}
	response, _, err := s.driver.executeRequest(operation.Request, timeout)
	if err != nil {
		s.failure, response = err, checker.NewErrorResponse(kv.Errorf(kv.CodeOutcomeUnknown, "the driver failed: %v", err))
	}
	s.finishCall(operation, response)
}

// runWatch is Load.runWatcher through the driver.
func (s *driverSession) runWatch(ctx context.Context, mirror *checker.Mirror, version *atomic.Uint64) error {
	operation := s.recorder.Begin(s.id, mirror.BuildRequest(), 0)
	for ctx.Err() == nil {
		batch, isReset, err := s.driver.executeRequest(operation.Request, driverWatchTimeout)
		switch {
		case err != nil:
			return err
		case kv.IsRetryable(&kv.Error{Code: batch.Code}):
			continue
		case batch.Code != kv.CodeOK:
			return fmt.Errorf("watch of %q ended: %s", mirror.Target.Key, batch.Error)
		}
		s.recorder.Finish(operation, mirror.ApplyBatch(batch.Token, isReset, batch.Entries))
		if version.Store(batch.Token.Version); s.random.IntN(stallInterval) == 0 {
			poll.Sleep(ctx, drawDuration(s.random, maxStallTime))
		}
		operation = s.recorder.Begin(s.id, mirror.BuildRequest(), 0)
	}
	return nil
}

// followTarget is a followFunction.
func (s *driverSession) followTarget(ctx context.Context, _ *rand.Rand, cursor *checker.Cursor) iter.Seq2[kv.Entry, error] {
	return func(yield func(kv.Entry, error) bool) {
		err := ctx.Err()
		for start := cursor; err == nil; start, err = nil, cmp.Or(err, ctx.Err()) {
			var batch checker.Response
			if batch, err = s.driver.readFollower(start, driverWatchTimeout); batch.Error != "" && !kv.IsRetryable(&kv.Error{Code: batch.Code}) {
				err = errors.New(batch.Error)
			}
			for _, entry := range batch.Entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
		yield(kv.Entry{}, err)
	}
}
