package flow

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

const (
	// maxOvertakingBytes bounds the commits that are admitted while an older one of their barrier waits. That one holds
	// its broker's BurstWindow, for which the broker's other jobs wait.
	maxOvertakingBytes = 6 << 20
	// admissionUnitBytes of a commit take one turn of the fair queue.
	admissionUnitBytes = 4 << 10
)

// MergedCommit describes a commit for an AdmissionQueue. The queue retains FirstKey.
type MergedCommit struct {
	User              uint32
	Barrier, FirstKey []byte
	ByteCount         int
}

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
// Barriers take turns. A barrier's commits leave in the order of their keys, so that one build writes adjacent keys even if
// consecutive ranks are on different brokers. The zero value is empty.
//
// Invariant: it holds no commit unless the limit is reached.
type AdmissionQueue struct {
	// MinLimitBytes is also the limit of an idle queue. Zero selects the default.
	MinLimitBytes int

	// turns has an element for each commit of barriers.
	turns         FairQueue[*barrierQueue]
	barriers      map[barrierKey]*barrierQueue
	admittedBytes int64
	inFlightBytes int
	limit         admissionLimit
}

type barrierKey struct {
	user uint32
	name string
}

type barrierQueue struct {
	key     barrierKey
	commits []waitingCommit // oldest first
}

type waitingCommit struct {
	firstKey  []byte
	byteCount int
	// arrivalOffset is AdmissionQueue.admittedBytes at its arrival.
	arrivalOffset int64
	start         func(Admission)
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
	queue := q.barriers[barrierKey{commit.User, string(commit.Barrier)}]
	if queue == nil {
		if q.barriers == nil {
			q.barriers = map[barrierKey]*barrierQueue{}
		}
		queue = &barrierQueue{key: barrierKey{commit.User, string(commit.Barrier)}}
		q.barriers[queue.key] = queue
	}
	queue.commits = append(queue.commits, waitingCommit{commit.FirstKey, commit.ByteCount, q.admittedBytes, start})
	q.turns.Push(commit.User, commit.Barrier, 1+commit.ByteCount/admissionUnitBytes, queue)
}

// Finish ends an admitted commit, and admits queued ones. isBuilt is false if the commit failed or was never proposed.
func (q *AdmissionQueue) Finish(finished Admission, isBuilt bool, now time.Duration) {
	q.inFlightBytes -= finished.byteCount
	if isBuilt {
		q.limit.observeCommit(finished, q.admittedBytes, q.getMinLimit(), now)
	}
	for !q.turns.IsEmpty() && !q.IsFull() {
		next := q.takeCommit(q.turns.Pop())
		admitted := q.Admit(next.byteCount, now)
		admitted.WaitedBytes = int(admitted.offset - next.arrivalOffset)
		next.start(admitted)
	}
	if q.inFlightBytes == 0 {
		q.limit, q.barriers = admissionLimit{}, nil // The next burst may cost more for each byte.
	}
}

// takeCommit takes linear time: the brokers' windows keep the queue at a few hundred commits.
func (q *AdmissionQueue) takeCommit(queue *barrierQueue) waitingCommit {
	nextIndex := 0
	if q.admittedBytes-queue.commits[0].arrivalOffset < maxOvertakingBytes {
		for index := range queue.commits {
			if compareRankKeys(queue.commits[index].firstKey, queue.commits[nextIndex].firstKey) < 0 {
				nextIndex = index
			}
		}
	}
	next := queue.commits[nextIndex]
	if queue.commits = slices.Delete(queue.commits, nextIndex, nextIndex+1); len(queue.commits) == 0 {
		delete(q.barriers, queue.key)
	}
	return next
}

// compareRankKeys orders keys that differ only in a decimal number by that number, which is the order in which brokers send them.
func compareRankKeys(left, right []byte) int {
	if len(left) != len(right) {
		return cmp.Compare(len(left), len(right))
	}
	return bytes.Compare(left, right)
}

const (
	// defaultMinAdmittedBytes are about 3 ms of a member's work, or 5 ms of the leader's output at 200 MB/s.
	defaultMinAdmittedBytes = 256 << 10
	// burstQueueTime is the work that merged commits may queue at the members. Every handoff waits for about that long.
	burstQueueTime = 10 * time.Millisecond
	// rateRoundCount round trips outlast most periods in which a host is slow.
	rateRoundCount = 8
)

// admissionLimit is the bytes that the members finish, at their best recent rate, in their latency without a queue plus
// burstQueueTime. A stall delays commits whatever the limit is, so it lowers the limit only if it recurs in every round trip.
type admissionLimit struct {
	extraBytes int // above the least limit
	// baseLatency is the least mean latency of a round trip since the last one at the least limit.
	baseLatency time.Duration
	rates       [rateRoundCount]float64 // in bytes for each nanosecond
	roundCount  int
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
	// This is Little's law.
	w.rates[w.roundCount%rateRoundCount] = float64(w.inFlightBytesSum) / float64(w.latencySum)
	limitBytes := min(slices.Max(w.rates[:])*float64(w.baseLatency+burstQueueTime), float64(2*(minLimitBytes+w.extraBytes)))
	w.extraBytes = max(int(limitBytes)-minLimitBytes, 0)
	w.roundCount, w.endOffset, w.commitCount, w.inFlightBytesSum, w.latencySum = w.roundCount+1, admittedBytes, 0, 0, 0
}
