package client

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// maxRunningCommits and maxRunningReadKeys bound the blocking calls that a client has in flight. A read counts at most maxReadCost keys.
	maxRunningCommits               = 512
	maxRunningReadKeys, maxReadCost = 1024, 16
	// A limiter is stalled if it admits fewer than minAdmissionCount waiting calls in a stallInterval.
	stallInterval     = 100 * time.Millisecond
	minAdmissionCount = 16
)

// callLimiter makes a burst of concurrent calls wait in the client, where a call needs no buffer. A broker would
// hold each of them in place of its cache, and then refuse them. See journal/bursts.md.
//
// The running calls may all wait for a future version or for an election. So each stallInterval
// without progress doubles the limit, and each other one halves what was added.
type callLimiter struct {
	baseLimit int64
	// demand is the cost of the running and the waiting calls. Calls take mutex only while it exceeds baseLimit.
	demand atomic.Int64

	mutex sync.Mutex
	queue flow.FairQueue[*waitingCall]
	// waitingCost is the part of demand that is in queue, and extraLimit what stalls have added to baseLimit.
	waitingCost, extraLimit int64
	admissionCount          int
	stallTimer              *time.Timer
}

type waitingCall struct {
	// cost is zero once the call was admitted or abandoned.
	cost     int64
	admitted chan struct{}
}

// acquire returns once a call of cost may start, which the caller must then release. key selects its share of the queue.
func (l *callLimiter) acquire(ctx context.Context, key string, cost int) error {
	if l.demand.Add(int64(cost)) <= l.baseLimit || !clientcore.HasCallLimit(ctx) {
		return nil
	}
	call := &waitingCall{cost: int64(cost), admitted: make(chan struct{})}
	l.mutex.Lock()
	if l.queue.IsEmpty() {
		l.startStallTimer()
	}
	l.queue.Push(0, []byte(key), cost, call)
	l.waitingCost += call.cost
	l.admitCalls()
	l.mutex.Unlock()
	select {
	case <-call.admitted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	l.waitingCost, call.cost = l.waitingCost-call.cost, 0
	l.mutex.Unlock()
	l.release(cost)
	return fmt.Errorf("%w: the attempt was not sent, because it waited behind the client's other calls (%w)", ErrUnavailable, ctx.Err())
}

func (l *callLimiter) release(cost int) {
	if l.demand.Add(-int64(cost))+int64(cost) > l.baseLimit {
		l.mutex.Lock()
		l.admitCalls()
		l.mutex.Unlock()
	}
}

// admitCalls empties the queue if demand is within the limit. The caller holds mutex.
func (l *callLimiter) admitCalls() {
	for !l.queue.IsEmpty() && l.demand.Load()-l.waitingCost <= l.baseLimit+l.extraLimit {
		if call := l.queue.Pop(); call.cost > 0 {
			l.waitingCost, call.cost = l.waitingCost-call.cost, 0
			l.admissionCount++
			close(call.admitted)
		}
	}
	if l.queue.IsEmpty() {
		l.extraLimit = 0
	}
}

// startStallTimer starts an interval. The caller holds mutex.
func (l *callLimiter) startStallTimer() {
	l.admissionCount = 0
	if l.stallTimer == nil {
		l.stallTimer = time.AfterFunc(stallInterval, l.checkStall)
	} else {
		l.stallTimer.Reset(stallInterval)
	}
}

func (l *callLimiter) checkStall() {
	// A timer overtakes the runnable goroutines. After a large barrier those are thousands, and the running calls wait behind them.
	runtime.Gosched()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.admissionCount < minAdmissionCount {
		l.extraLimit = 2*max(l.baseLimit+l.extraLimit, l.demand.Load()-l.waitingCost) - l.baseLimit
	} else {
		l.extraLimit /= 2
	}
	l.admitCalls()
	if !l.queue.IsEmpty() {
		l.startStallTimer()
	}
}
