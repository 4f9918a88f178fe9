package flow

import (
	"slices"
	"time"
)

const (
	// burstQueueTime is the work that merged commits may queue at the members. Every handoff waits for about that long.
	burstQueueTime = 5 * time.Millisecond
	// A very large job must end well within a fence's timeout. So the queue grows by a queueGrowthDivisor-th of a burst's duration, up to
	// lastingQueueTime, which gives the last tenth of a real link. Jitter leaves the members idle, so it doubles that growth, up to jitterQueueTime.
	queueGrowthDivisor                = 200
	lastingQueueTime, jitterQueueTime = 4 * burstQueueTime, 7 * burstQueueTime
	// recentRoundCount round trips outlast most periods in which a host is slow.
	recentRoundCount = 8
	// The limit doubles in each round trip, however long that is, until the rate has not grown in maxFlatRoundCount of them.
	maxFlatRoundCount = 3
)

// admissionLimit is the bytes that the members finish, at their best recent rate, in their latency without a queue plus
// burstQueueTime. A stall delays commits whatever the limit is, so it lowers the limit only if it recurs in every round trip.
type admissionLimit struct {
	extraBytes int // above the least limit
	// baseLatency is the least median of latencies since the last round trip at the least limit.
	baseLatency, addedQueueTime time.Duration
	// latencies and rates, in bytes for each nanosecond, are the means of the last round trips.
	latencies  [recentRoundCount]time.Duration
	rates      [recentRoundCount]float64
	roundCount int
	// growthRate is the last rate that was a quarter above the previous one. flatRoundCount round trips have followed it.
	growthRate     float64
	flatRoundCount int
	round          admissionRound
}

// admissionRound sums the commits that finish in one round trip. The first commit from endOffset on ends it.
type admissionRound struct {
	endOffset                  int64
	commitCount, inFlightBytes int
	latency                    time.Duration
}

func (l *admissionLimit) observeCommit(finished Admission, admittedBytes int64, minLimitBytes int, now time.Duration) {
	l.round.commitCount++
	l.round.inFlightBytes += finished.inFlightBytes
	l.round.latency += max(now-finished.startTime, 1)
	if finished.offset < l.round.endOffset {
		return
	}
	// The rate follows from Little's law.
	latency, rate := l.round.latency/time.Duration(l.round.commitCount), float64(l.round.inFlightBytes)/float64(l.round.latency)
	l.latencies[l.roundCount%recentRoundCount], l.rates[l.roundCount%recentRoundCount] = latency, rate
	l.roundCount, l.round = l.roundCount+1, admissionRound{endOffset: admittedBytes}
	l.compareLatencies(latency)

	queueTime := burstQueueTime + l.addedQueueTime
	if l.flatRoundCount++; rate > l.growthRate*5/4 {
		l.growthRate, l.flatRoundCount = rate, 0
	}
	if l.flatRoundCount < maxFlatRoundCount {
		queueTime = max(queueTime, l.baseLatency)
	}
	limitBytes := min(slices.Max(l.rates[:])*float64(l.baseLatency+queueTime), float64(2*(minLimitBytes+l.extraBytes)))
	l.extraBytes = max(int(limitBytes)-minLimitBytes, 0)
}

// compareLatencies updates baseLatency and addedQueueTime after a round trip.
func (l *admissionLimit) compareLatencies(roundTrip time.Duration) {
	latencies := l.latencies
	sorted := latencies[:min(l.roundCount, recentRoundCount)]
	slices.Sort(sorted)
	median, step := sorted[(len(sorted)-1)/2], roundTrip/queueGrowthDivisor
	if l.extraBytes == 0 || median < l.baseLatency {
		l.baseLatency = median
	}
	if median > AddMargin(sorted[0]) {
		l.addedQueueTime = min(l.addedQueueTime+2*step, jitterQueueTime)
	} else {
		l.addedQueueTime += min(max(lastingQueueTime-l.addedQueueTime, -step), step)
	}
}
