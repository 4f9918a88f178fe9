package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"holloway.example/rootcast/internal/model/wire"
)

func TestBurstWaitsAndOtherJobPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, callCount, latency = 8, 2000, 10 * time.Millisecond
		limiter := callLimiter{baseLimit: limit}
		var runningCount atomic.Int64
		runCall := func(key string) {
			if err := limiter.acquire(t.Context(), key, 1); err != nil {
				t.Error(err)
				return
			}
			if count := runningCount.Add(1); count > limit+1 {
				t.Errorf("%d calls are running, expected at most %d", count, limit+1)
			}
			time.Sleep(latency)
			runningCount.Add(-1)
			limiter.release(1)
		}
		var calls sync.WaitGroup
		for rank := range callCount {
			calls.Go(func() { runCall(fmt.Sprintf("jobs/large/%d/address", rank)) })
		}
		synctest.Wait()
		start := time.Now()
		if runCall("jobs/small/key"); time.Since(start) > 2*latency {
			t.Errorf("the other job's call took %v, expected at most %v", time.Since(start), 2*latency)
		}
		calls.Wait()
		expectEqual(t, "demand", limiter.demand.Load(), 0)
	})
}

func TestStalledCallsDelayOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := callLimiter{baseLimit: maxRunningCommits}
		for range 8 * maxRunningCommits {
			go func() { _ = limiter.acquire(t.Context(), "key", 1) }()
		}
		synctest.Wait()
		start := time.Now()
		if err := limiter.acquire(t.Context(), "key", 1); err != nil || time.Since(start) > 6*stallInterval {
			t.Errorf("acquire returned %v after %v, expected nil within %v", err, time.Since(start), 6*stallInterval)
		}
		synctest.Wait()
		expectEqual(t, "extraLimit", limiter.extraLimit, 0)
	})
}

func TestLimitReturnsAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, latency = 64, 10 * time.Millisecond
		limiter, stallEnd := callLimiter{baseLimit: limit}, time.Now().Add(3*stallInterval+latency)
		var runningCount atomic.Int64
		var calls sync.WaitGroup
		for range 30_000 {
			calls.Go(func() {
				expectError(t, limiter.acquire(t.Context(), "key", 1), nil)
				runningCount.Add(1)
				time.Sleep(max(time.Until(stallEnd), latency))
				runningCount.Add(-1)
				limiter.release(1)
			})
		}
		time.Sleep(time.Second + latency/2)
		if count := runningCount.Load(); count < limit || count > 2*limit {
			t.Errorf("%d calls are running after the stall, expected %d to %d", count, limit, 2*limit)
		}
		calls.Wait()
	})
}

func TestCommitThatEndsWhileWaitingIsNotSent(t *testing.T) {
	broker := startBroker(t, func(wire.Message) wire.Message { return &wire.CommitReply{Version: 4} })
	session := dialSession(t, broker)
	limiter := &session.client.commitLimiter
	limiter.demand.Add(2 * maxRunningCommits)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := session.Put(ctx, "key", nil)
	expectError(t, err, ErrUnavailable, "not sent", "waited behind")
	expectError(t, err, context.Canceled)
	limiter.release(2 * maxRunningCommits)
	_, err = session.Put(newContext(t, testTimeout), "key", nil)
	expectError(t, err, nil)
	expectEqual(t, "commit count", len(getRequests[*wire.Commit](broker)), 1)
	expectEqual(t, "demand", limiter.demand.Load(), 0)
}
