package flow

import (
	"slices"
	"time"
)

// Whatever the latency, a window grows until it carries usualRateFactor times its usual rate.
const usualRateFactor = 2

// A queue that lasts for maxBurstDuration is no burst.
const maxBurstDuration = 2 * time.Second

// WindowPolicy holds the parameters of a Window.
type WindowPolicy struct {
	MinLimit int
	// Interval is the period of the usual rate.
	Interval time.Duration
	// CountsBursts includes queued requests in the usual rate, so that a burst is held back only for a few intervals.
	CountsBursts bool
}

// Window bounds the cost of the requests that a broker has in flight to a member. A burst then waits in the
// broker, where other jobs' requests can pass it, and not in the member's socket buffers, where it also delays Raft.
//
// The limit doubles in each round trip while more than half of it is used and the latency is near the usual one,
// and otherwise halves. So it does not bound throughput, whatever the round trip is. While it carries less than the usual
// traffic needs, it ignores the latency, which other traffic may raise, and does not shrink. See journal/send-windows.md.
//
// Invariant: outside resumeRequests, Queue is empty unless the window is full or paused. SetPolicy precedes any other use.
type Window struct {
	Queue FairQueue[func()]

	policy               WindowPolicy
	limit, inFlight      int
	isResuming, isPaused bool
	// usualLatency is of the requests that finish while none is queued.
	usualLatency Median
	// queueStartTime is when a request first finished and left others queued, or zero if the last one left none.
	queueStartTime time.Duration
	intervalStart  time.Duration
	// usualCosts holds, for the last two complete intervals and the current one, the finished cost that counts toward the usual rate.
	usualCosts [3]int
	// burstCost finished in the current interval while requests were queued. It counts once that interval ends.
	burstCost int
}

// SetPolicy keeps the requests in flight and the queued ones.
func (w *Window) SetPolicy(policy WindowPolicy) {
	w.policy, w.limit = policy, max(w.limit, policy.MinLimit)
}

// IsFull reports whether a new request must wait in Queue.
func (w *Window) IsFull() bool { return w.inFlight >= w.limit || w.isPaused }

// SetPaused makes the window full, or ends that.
func (w *Window) SetPaused(isPaused bool) {
	w.isPaused = isPaused
	w.resumeRequests()
}

// StartRequest counts cost as in flight.
func (w *Window) StartRequest(cost int) { w.inFlight += cost }

// FinishRequest ends a request that started at startTime, and resumes queued ones.
func (w *Window) FinishRequest(cost int, startTime, now time.Duration, err error) {
	if err == nil {
		w.adaptLimit(cost, now-startTime, now)
	}
	w.inFlight -= cost
	w.resumeRequests()
	if w.Queue.IsEmpty() {
		w.queueStartTime = 0
	} else if w.queueStartTime == 0 {
		w.queueStartTime = now
	}
}

func (w *Window) adaptLimit(cost int, latency, now time.Duration) {
	if now-w.intervalStart >= w.policy.Interval {
		w.intervalStart = now
		w.usualCosts, w.burstCost = [3]int{w.usualCosts[1], w.usualCosts[2] + w.burstCost}, 0
	}
	// A lasting queue behind about the least limit means that the round trip has grown.
	isStarved := w.queueStartTime != 0 && now-w.queueStartTime >= maxBurstDuration && w.limit < 2*w.policy.MinLimit
	if w.Queue.IsEmpty() || w.usualLatency.value == 0 || isStarved {
		w.usualLatency.Observe(latency, now)
	}
	if w.Queue.IsEmpty() {
		w.usualCosts[2] += cost
	} else if w.policy.CountsBursts {
		w.burstCost += cost
	}
	isBelowUsualRate := time.Duration(w.limit)*w.policy.Interval < usualRateFactor*time.Duration(slices.Max(w.usualCosts[:]))*latency
	if 2*w.inFlight > w.limit && (latency <= w.usualLatency.value*5/4 || isBelowUsualRate) {
		w.limit += cost
	} else if !isBelowUsualRate {
		w.limit = max(w.policy.MinLimit, w.limit-(cost+1)/2)
	}
}

// resumeRequests does not recurse when a resumed request fails at once.
func (w *Window) resumeRequests() {
	if w.isResuming {
		return
	}
	w.isResuming = true
	for !w.Queue.IsEmpty() && !w.IsFull() {
		w.Queue.Pop()()
	}
	w.isResuming = false
}
