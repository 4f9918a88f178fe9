package flow

import (
	"cmp"
	"time"
)

const (
	// defaultMinAdmittedBytes are about 3 ms of a member's work, or 5 ms of the leader's output at 200 MB/s.
	defaultMinAdmittedBytes = 256 << 10
	// maxOvertakingBytes bounds the commits that are admitted while an older one of their barrier waits. Each broker
	// has such a commit, and its keys are adjacent to no others in its build, so this is many times targetWaitedBytes.
	maxOvertakingBytes = 8 * targetWaitedBytes
)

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
