package flow

import (
	"cmp"
	"time"
)

const (
	// maxOverloadDelay is the backlog of an overloaded leader. At 100,000 commits a second, it is less than the leader may have in flight to a follower.
	maxOverloadDelay = 200 * time.Millisecond
	// A window allows 1/queueTimeDivisor of its queue time beyond that, so windows with longer queues grow at the expense of the
	// others. Errors in their base latencies would otherwise put all of the store's shortage on a few brokers.
	queueTimeDivisor = 12
	// leastBacklogMargin lets every window see a new base latency before the first ones have grown.
	leastBacklogMargin = 1.5
	// maxBaseLatency bounds the error from a backlog that versions do not show, such as one of commits whose conditions fail.
	maxBaseLatency = 500 * time.Millisecond
)

// OverloadBound shrinks a commit window whose latency exceeds twice the base latency by maxOverloadDelay. See journal/overload.md.
//
// The base latency is the least one since the store was last slow without a backlog. A window that took the others' backlog
// for it would add to that backlog, and they would follow. The zero value bounds nothing.
type OverloadBound struct {
	// MinBacklogCount is the number of commits that the least windows of all brokers hold.
	MinBacklogCount int
	// QueueTime is how long the last commit that was sent had waited for the window.
	QueueTime time.Duration

	baseLatency time.Duration
	// recentLatency is the least one since nextRaiseTime.
	recentLatency, nextRaiseTime time.Duration
	slowStart                    slowStart
}

// ObserveBacklog precedes Window.FinishRequest for an applied commit. The store has committed versionCount versions since its startTime.
func (b *OverloadBound) ObserveBacklog(versionCount uint64, startTime, now time.Duration) {
	leastBacklog := leastBacklogMargin * float64(b.MinBacklogCount)
	b.baseLatency = max(b.baseLatency, b.slowStart.observeCommit(versionCount, leastBacklog, startTime, now))
	// Smaller windows would hardly lower such a latency. It must last for a round trip, so that a stall does not become the base.
	if float64(versionCount) <= leastBacklog && startTime >= b.nextRaiseTime {
		b.baseLatency, b.recentLatency, b.nextRaiseTime = max(b.baseLatency, b.recentLatency), now-startTime, now
	}
}

// limitGrowth takes each latency, and bounds the relative change of a window's limit in one round trip.
func (b *OverloadBound) limitGrowth(growth float64, latency time.Duration) float64 {
	if b.MinBacklogCount == 0 {
		return growth
	}
	b.baseLatency = min(cmp.Or(b.baseLatency, latency), latency, maxBaseLatency)
	b.recentLatency = min(b.recentLatency, latency)
	maxGrowth := (float64(2*b.baseLatency+maxOverloadDelay+b.QueueTime/queueTimeDivisor)/float64(max(latency, 1)) - 1) / 2
	return min(growth, b.slowStart.limitGrowth(maxGrowth, latency))
}
