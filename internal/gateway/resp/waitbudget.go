package resp

import (
	"sync/atomic"
	"time"
)

// waitBudgetLapseFactor is the multiple of the limit after which earlier waits no longer count.
const waitBudgetLapseFactor = 2

// waitBudget sums a pipeline's waits for memory. go-redis times a whole pipeline, so
// waits that each end within their command's timeout can still make it resend a commit.
type waitBudget struct {
	// limit is 0 if the sum is unlimited.
	limit time.Duration
	// isUsed is set from the first wait until the next pipeline. Unlike the other fields, any goroutine may read it.
	isUsed    atomic.Bool
	startTime time.Time
	total     time.Duration
}

// startWait returns the part of limit that the earlier waits have left.
func (b *waitBudget) startWait(now time.Time) (remaining time.Duration) {
	// A client that always has a command outstanding never starts a new pipeline.
	if !b.isUsed.Swap(true) || now.Sub(b.startTime) > waitBudgetLapseFactor*b.limit {
		b.startTime, b.total = now, 0
	}
	return b.limit - b.total
}

func (b *waitBudget) finishWait(startTime time.Time) { b.total += time.Since(startTime) }
