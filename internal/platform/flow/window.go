package flow

import "time"

// Whatever the latency, a window grows until it carries usualRateFactor times its usual rate.
const usualRateFactor = 2

// A queue of up to shortQueueFactor times the least limit is no burst. Blocking callers that commit constantly form one.
const shortQueueFactor = 2

// A queue that lasts for maxBurstDuration is no burst. It may add lastingDelayFactor times burstDelay, which gives the last fifth of the throughput.
const maxBurstDuration, lastingDelayFactor = 2 * time.Second, 3

// Above its least limit a window samples the usual latency rarely. That would otherwise follow a burst whose requests arrive gradually.
const loadedSampleDelay = 100 * time.Millisecond

// burstDelay is the latency that a burst may add to other requests, so that a member works in larger batches.
const burstDelay = 5 * time.Millisecond

// additiveGrowth of the least limit is added in each round trip. Windows that share a queue thus converge, and none starves beside larger ones.
const additiveGrowth = 0.4

// Window bounds the cost of the requests that a broker has in flight to its parent. A burst then waits in the
// broker, where other jobs' requests can pass it, and not in the parent's socket buffers, where it also delays Raft.
//
// The limit grows in each round trip while more than half of it is used and the latency is within burstDelay of the usual one,
// and otherwise shrinks. So it does not bound throughput, whatever the round trip is. While it carries less than the usual
// traffic needs, it ignores the latency, which other traffic may raise, and does not shrink. A backlog that keeps growing
// raises the allowed delay. See journal/{send-windows,bursts,window-jitter}.md.
//
// Invariant: outside resumeRequests, Queue is empty unless the window is full or paused. SetMinLimit precedes any other use.
type Window struct {
	Queue FairQueue[func()]
	// IsNested is set if the parent has a window too. A burst also waits there, so only a lasting queue shows starvation.
	IsNested bool
	// Overload overrides the other rules. They follow the usual rate and latency, so under overload they would raise the limit and the latency in turn.
	Overload OverloadBound

	minLimit             int
	limit                float64
	inFlight             int
	isResuming, isPaused bool
	// usualLatency is of the requests that finish while none is queued, or that of the last starvation.
	usualLatency Median
	starvation   starvationDetector
	// queueStartTime is when a request first finished and left others queued, or zero if the last one left none.
	queueStartTime time.Duration
	// usualRate is of the cost that finishes while the queue is short.
	usualRate peakRate
	backlog   backlogTrend
}

// SetMinLimit keeps the requests in flight and the queued ones.
func (w *Window) SetMinLimit(minLimit int) {
	w.minLimit, w.limit = minLimit, max(w.limit, float64(minLimit))
}

// IsFull reports whether a new request must wait in Queue.
func (w *Window) IsFull() bool { return float64(w.inFlight) >= w.limit || w.isPaused }

// ExceedsMinLimit reports whether more than the least limit is in flight.
func (w *Window) ExceedsMinLimit() bool { return w.inFlight > w.minLimit }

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
		w.queueStartTime, w.starvation = 0, starvationDetector{}
	} else if w.queueStartTime == 0 {
		w.queueStartTime = now
	}
}

func (w *Window) adaptLimit(cost int, latency, now time.Duration) {
	isLasting := w.queueStartTime != 0 && now-w.queueStartTime >= maxBurstDuration
	isQueueShort := w.Queue.totalCost <= shortQueueFactor*w.minLimit
	w.backlog.observeBacklog(w.inFlight+w.Queue.totalCost, isQueueShort, isLasting, now)
	allowedDelay := time.Duration(w.backlog.getDelayFactor() * float64(burstDelay))
	if isLasting {
		allowedDelay = max(allowedDelay, lastingDelayFactor*burstDelay)
	}
	if !w.Queue.IsEmpty() && (isLasting || !w.IsNested) {
		w.usualLatency.value = max(w.usualLatency.value, w.starvation.observeRequest(cost, latency, now, w.limit, w.minLimit))
	}
	isSampleDue := w.inFlight <= w.minLimit || now >= w.usualLatency.nextSampleTime+loadedSampleDelay
	if w.usualLatency.value == 0 || w.Queue.IsEmpty() && isSampleDue {
		w.usualLatency.Observe(latency, now)
	}
	if w.usualRate.advance(now); isQueueShort {
		w.usualRate.cost += cost
	} else {
		w.usualRate.periodStart = now // A window that forgot its rate would starve beside those that have no queue.
	}
	isBelowUsualRate := w.limit < usualRateFactor*w.usualRate.getRate()*latency.Seconds()
	// growth is the relative change of the limit in one round trip.
	headroom := w.usualLatency.value*5/4 + allowedDelay - latency
	growth := min(max(float64(headroom)/float64(2*allowedDelay), -0.5)+additiveGrowth*float64(w.minLimit)/w.limit, 1)
	switch isUsed := float64(2*w.inFlight) > w.limit; {
	case isBelowUsualRate && isUsed:
		growth = 1
	case isBelowUsualRate:
		growth = 0
	case !isUsed:
		growth = -0.5
	}
	w.limit = max(w.limit+w.Overload.limitGrowth(growth, latency)*float64(cost), float64(w.minLimit))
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
