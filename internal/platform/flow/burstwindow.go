package flow

import (
	"math"
	"time"
)

const (
	// burstQueueTime is the work that all brokers' merged commits together may queue at the members. Every handoff waits for about that long.
	burstQueueTime = 15 * time.Millisecond
	// After urgencyStartTime, each urgencyStep of a queue adds burstQueueTime and the least limit once more, up to maxUrgency times. A noisy
	// host thus slows only the start of a very large job, which ends well within a fence's timeout.
	urgencyStartTime, urgencyStep, maxUrgency = time.Second, 2 * time.Second, 4
	// A BurstWindow sends its limit in maxSpacedRoundTrip at least, if one request in flight allows that.
	maxSpacedRoundTrip = 2 * burstQueueTime
	// A BurstWindow samples the usual latency rarely, because a burst through other brokers raises it too.
	burstSampleInterval = 100 * time.Millisecond
)

// BurstWindow bounds the bytes of merged commits that a broker has in flight to the leader. Its limit grows in each
// round trip while requests wait and their latency is within burstQueueTime of the usual one, and otherwise shrinks.
//
// One request from each of many brokers can already exceed that delay. So the limit may be below
// a request's size, and a pause after the request then makes it hold on average. See journal/fence-at-scale.md.
//
// Invariant: outside resumeRequests, Queue is empty unless the window is full.
type BurstWindow struct {
	Queue FairQueue[func()]
	// MinLimitBytes is also the limit of an idle window.
	MinLimitBytes int

	// extraBytes is the part of the limit above MinLimitBytes.
	extraBytes                     float64
	inFlightBytes                  int
	isResuming, isPaused, isSpaced bool
	usualLatency                   Median
	// queueStartTime is when a request last started without waiting.
	queueStartTime, nextSampleTime time.Duration
}

func (w *BurstWindow) getLimit() float64 { return float64(w.MinLimitBytes) + w.extraBytes }

// IsFull reports whether a new request must wait in Queue.
func (w *BurstWindow) IsFull() bool {
	return float64(w.inFlightBytes) >= w.getLimit() || w.isPaused || w.isSpaced
}

// SetPaused makes the window full, or ends that.
func (w *BurstWindow) SetPaused(isPaused bool) {
	w.isPaused = isPaused
	w.resumeRequests()
}

// ObserveLatency takes the latency of any successful request on the same path.
func (w *BurstWindow) ObserveLatency(latency, now time.Duration) {
	if now >= w.nextSampleTime && (w.Queue.IsEmpty() && !w.IsFull() || w.usualLatency.value == 0) {
		w.nextSampleTime = now + burstSampleInterval
		w.usualLatency.Observe(latency, now)
	}
}

// StartRequest counts byteCount as in flight.
func (w *BurstWindow) StartRequest(byteCount int, now time.Duration) {
	if w.inFlightBytes += byteCount; !w.isResuming {
		w.queueStartTime = now
	}
}

// FinishRequest ends a request, and resumes queued ones. If the result is positive, the window is full until the caller calls EndSpacing after that time.
func (w *BurstWindow) FinishRequest(byteCount int, startTime, now time.Duration, err error) (spacing time.Duration) {
	w.inFlightBytes -= byteCount
	if latency := now - startTime; w.Queue.IsEmpty() {
		w.extraBytes = min(w.extraBytes, float64(2*w.inFlightBytes))
	} else if err == nil {
		w.adaptLimit(byteCount, latency, now)
		cycle := time.Duration(float64(byteCount) / w.getLimit() * float64(min(latency, maxSpacedRoundTrip)))
		if cycle > latency && !w.isSpaced {
			spacing, w.isSpaced = cycle-latency, true
		}
	}
	w.resumeRequests()
	return spacing
}

func (w *BurstWindow) adaptLimit(byteCount int, latency, now time.Duration) {
	urgency := min(1+max(float64(now-w.queueStartTime-urgencyStartTime), 0)/float64(urgencyStep), maxUrgency)
	// growth is the relative change of the limit in one round trip.
	growth := min(max(math.Sqrt((float64(w.usualLatency.value*5/4)+urgency*float64(burstQueueTime))/float64(latency)), 0.5), 2) - 1
	w.extraBytes = max(w.extraBytes+growth*min(float64(byteCount), w.getLimit()), (urgency-1)*float64(w.MinLimitBytes))
}

// EndSpacing follows a positive result of FinishRequest.
func (w *BurstWindow) EndSpacing() {
	w.isSpaced = false
	w.resumeRequests()
}

// resumeRequests does not recurse when a resumed request fails at once.
func (w *BurstWindow) resumeRequests() {
	if w.isResuming {
		return
	}
	w.isResuming = true
	for !w.Queue.IsEmpty() && !w.IsFull() {
		w.Queue.Pop()()
	}
	w.isResuming = false
}
