package flow

import (
	"cmp"
	"slices"
	"time"
)

// maxOvertakingBytes bounds the commits that are admitted while an older one of their barrier waits. That one holds
// its broker's BurstWindow, for which the broker's other large jobs wait.
const maxOvertakingBytes = 6 << 20

// Admission is a commit that an AdmissionQueue has admitted.
type Admission struct {
	// WaitedBytes were admitted while the commit waited. Its broker's BurstWindow needs them.
	WaitedBytes int

	byteCount, inFlightBytes int
	startTime                time.Duration
	// offset is the number of bytes that were admitted before it.
	offset int64
}

// AdmissionQueue holds the merged commits that have reached the leader, and bounds those between their proposal and the
// end of their build. No delay on a broker's path therefore leaves the members idle. See journal/fence-admission.md.
//
// Invariant: it holds no commit unless the limit is reached. The zero value is empty.
type AdmissionQueue struct {
	// MinLimitBytes is also the limit of an idle queue. Zero selects the default.
	MinLimitBytes int

	waiting       MergedQueue[func(Admission)]
	admittedBytes int64
	inFlightBytes int
	limit         admissionLimit
}

// IsFull reports whether a new commit must be passed to Push, and not to Admit.
func (q *AdmissionQueue) IsFull() bool { return q.inFlightBytes >= q.getMinLimit()+q.limit.extraBytes }

func (q *AdmissionQueue) getMinLimit() int { return cmp.Or(q.MinLimitBytes, defaultMinAdmittedBytes) }

// Admit counts a commit as in flight until Finish.
func (q *AdmissionQueue) Admit(byteCount int, now time.Duration) Admission {
	q.inFlightBytes += byteCount
	q.admittedBytes += int64(byteCount)
	return Admission{byteCount: byteCount, inFlightBytes: q.inFlightBytes, startTime: now, offset: q.admittedBytes - int64(byteCount)}
}

// Push queues commit until a call of Finish admits it and calls start, which must not use the queue.
func (q *AdmissionQueue) Push(commit MergedCommit, start func(Admission)) {
	q.waiting.Push(commit, start)
}

// Finish ends an admitted commit, and admits queued ones. isBuilt is false if the commit failed or was never proposed.
func (q *AdmissionQueue) Finish(finished Admission, isBuilt bool, now time.Duration) {
	q.inFlightBytes -= finished.byteCount
	if isBuilt {
		q.limit.observeCommit(finished, q.admittedBytes, q.getMinLimit(), now)
	}
	for !q.waiting.IsEmpty() && !q.IsFull() {
		start, byteCount, waitedBytes := q.waiting.Pop(maxOvertakingBytes)
		admitted := q.Admit(byteCount, now)
		admitted.WaitedBytes = int(waitedBytes)
		start(admitted)
	}
	if q.inFlightBytes == 0 {
		q.limit = admissionLimit{} // The next burst may cost more for each byte.
	}
}

const (
	// defaultMinAdmittedBytes are about 3 ms of a member's work, or 5 ms of the leader's output at 200 MB/s.
	defaultMinAdmittedBytes = 256 << 10
	// burstQueueTime is the work that merged commits may queue at the members. Every handoff waits for about that long.
	burstQueueTime = 10 * time.Millisecond
	// rateRoundCount round trips outlast most periods in which a host is slow.
	rateRoundCount = 8
	// The limit doubles in each round trip, however long that is, until the rate has not grown in maxFlatRoundCount of them.
	maxFlatRoundCount = 3
)

// admissionLimit is the bytes that the members finish, at their best recent rate, in their latency without a queue plus
// burstQueueTime. A stall delays commits whatever the limit is, so it lowers the limit only if it recurs in every round trip.
type admissionLimit struct {
	extraBytes int // above the least limit
	// baseLatency is the least mean latency of a round trip since the last one at the least limit.
	baseLatency time.Duration
	rates       [rateRoundCount]float64 // in bytes for each nanosecond
	roundCount  int
	// growthRate is the last rate that was a quarter above the previous one. flatRoundCount round trips have followed it.
	growthRate     float64
	flatRoundCount int
	// The current round trip ends with the first commit from endOffset on. The sums are over its commits.
	endOffset                     int64
	commitCount, inFlightBytesSum int
	latencySum                    time.Duration
}

func (w *admissionLimit) observeCommit(finished Admission, admittedBytes int64, minLimitBytes int, now time.Duration) {
	w.commitCount++
	w.inFlightBytesSum += finished.inFlightBytes
	w.latencySum += max(now-finished.startTime, 1)
	if finished.offset < w.endOffset {
		return
	}
	if latency := w.latencySum / time.Duration(w.commitCount); w.extraBytes == 0 || latency < w.baseLatency {
		w.baseLatency = latency
	}
	rate, queueTime := float64(w.inFlightBytesSum)/float64(w.latencySum), burstQueueTime // By Little's law.
	w.rates[w.roundCount%rateRoundCount] = rate
	if w.flatRoundCount++; rate > w.growthRate*5/4 {
		w.growthRate, w.flatRoundCount = rate, 0
	}
	if w.flatRoundCount < maxFlatRoundCount {
		queueTime = max(queueTime, w.baseLatency)
	}
	limitBytes := min(slices.Max(w.rates[:])*float64(w.baseLatency+queueTime), float64(2*(minLimitBytes+w.extraBytes)))
	w.extraBytes = max(int(limitBytes)-minLimitBytes, 0)
	w.roundCount, w.endOffset, w.commitCount, w.inFlightBytesSum, w.latencySum = w.roundCount+1, admittedBytes, 0, 0, 0
}
