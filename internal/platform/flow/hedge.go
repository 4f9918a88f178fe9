package flow

import "time"

const (
	// hedgeShare bounds the hedges, as a share of the requests.
	hedgeShare = 0.04
	// hedgeHalfLife is how long unused budget lasts, and so the size of a burst.
	hedgeHalfLife = 8 * time.Second
	// maxDelayFactor bounds how much a used budget lengthens the delay.
	maxDelayFactor = 8
	// suspectReplyCount consecutive late replies are unlikely to be outliers.
	suspectReplyCount = 4
)

// HedgeBudget decides when one kind of request is repeated on a second link. The delay rises as the budget is
// used, so hedges go to the latest requests whatever the distribution of latencies. The zero value is ready for use.
type HedgeBudget struct {
	latency                  Median
	requestCount, hedgeCount float64
	// lateReplyCount is the number of the last replies that were all late.
	lateReplyCount  int
	nextHalvingTime time.Duration
}

// ObserveReply counts a request that its first link has answered.
func (b *HedgeBudget) ObserveReply(latency, now time.Duration) {
	b.lateReplyCount++
	if latency <= AddMargin(b.latency.value) {
		b.lateReplyCount = 0
	}
	b.latency.Observe(latency, now)
	if now >= b.nextHalvingTime {
		b.requestCount, b.hedgeCount, b.nextHalvingTime = b.requestCount/2, b.hedgeCount/2, now+hedgeHalfLife
	}
	b.requestCount++
}

func (b *HedgeBudget) computeUnusedShare() float64 {
	return 1 - b.hedgeCount/(1+hedgeShare*b.requestCount)
}

// ComputeDelay returns the age at which an unanswered request is late.
func (b *HedgeBudget) ComputeDelay() time.Duration {
	return time.Duration(float64(AddMargin(b.latency.value)) / max(b.computeUnusedShare(), 1.0/maxDelayFactor))
}

// HasReply reports whether ComputeDelay is based on a measured latency.
func (b *HedgeBudget) HasReply() bool { return b.requestCount > 0 }

// TakeHedge reports whether a late request may be hedged, and then counts it.
func (b *HedgeBudget) TakeHedge() bool {
	if b.computeUnusedShare() <= 0 {
		return false
	}
	b.hedgeCount++
	return true
}

// IsLinkSuspect reports whether the last replies call for a comparison of the first link with its alternatives.
func (b *HedgeBudget) IsLinkSuspect() bool { return b.lateReplyCount >= suspectReplyCount }

// HedgeGate tells a relay whether its own commits are late. The cause is then the leader, to whose load a hedge would
// only add. It times one commit at a time. The zero value is ready for use.
type HedgeGate struct {
	usualLatency Median
	lastLatency  time.Duration
	// sampleTime is zero unless a timed commit is in flight.
	sampleTime time.Duration
}

// StartSample reports whether the commit that starts now is timed. FinishSample must then follow.
func (g *HedgeGate) StartSample(now time.Duration) bool {
	if g.sampleTime != 0 {
		return false
	}
	g.sampleTime = now
	return true
}

// FinishSample takes the result of the timed commit.
func (g *HedgeGate) FinishSample(now time.Duration, err error) {
	if err == nil {
		g.lastLatency = now - g.sampleTime
		g.usualLatency.Observe(g.lastLatency, now)
	}
	g.sampleTime = 0
}

// IsLate reports whether the last timed commit, or the one in flight, is slow.
func (g *HedgeGate) IsLate(now time.Duration) bool {
	limit := AddMargin(g.usualLatency.value)
	return g.lastLatency > limit || g.sampleTime != 0 && now-g.sampleTime > limit
}
