package kv

import (
	"sync/atomic"
	"time"
)

// A caller's commits are occasional up to MaxOccasionalCommits at once, and one more in each occasionalInterval. Those
// of a job's ranks are, when they start or take a step. The store does not slow them as it does a heavy user's stream.
const (
	MaxOccasionalCommits = 4
	occasionalInterval   = time.Second
)

// CommitMeter tells which commits of one caller are occasional. It is safe for concurrent use, and its zero value has had none.
type CommitMeter struct {
	// endTime, in Unix nanoseconds, is when the counted commits would have ended at one in each occasionalInterval.
	endTime atomic.Int64
}

// CountCommit reports whether a commit at now is occasional. A stream has none until it pauses.
func (m *CommitMeter) CountCommit(now time.Time) (isOccasional bool) {
	const maxDebt = (MaxOccasionalCommits - 1) * occasionalInterval
	debt := time.Duration(max(m.endTime.Load()-now.UnixNano(), 0))
	m.endTime.Store(now.Add(min(debt, maxDebt) + occasionalInterval).UnixNano())
	return debt <= maxDebt
}
