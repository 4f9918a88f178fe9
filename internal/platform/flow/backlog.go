package flow

import (
	"math"
	"time"
)

const (
	backlogInterval = 100 * time.Millisecond
	// A backlog grows in an interval if it exceeds its peak by 1/minGrowthDivisor.
	minGrowthDivisor = 16
	// The backlog of a burst may grow for burstIntervalCount intervals.
	burstIntervalCount = 3
	// Each further one multiplies the allowed delay by delayStep, up to maxAllowedFactor. Once the queue is short, each divides it by delayDecay.
	delayStep, delayDecay, maxAllowedFactor = 1.5, 1.125, 5
)

// backlogTrend tells a constant load that a window holds back from a burst. The backlog of a burst, and that of
// blocking callers, soon stops growing. The zero value has no backlog. See journal/window-jitter.md.
type backlogTrend struct {
	// extraFactor is getDelayFactor less 1.
	extraFactor float64
	// peakCost and growthCount describe the intervals since the queue was last short at the end of one.
	peakCost, growthCount int
	intervalEnd           time.Duration
}

// observeBacklog takes the cost of the queued requests and of those in flight.
func (t *backlogTrend) observeBacklog(backlogCost int, isQueueShort, isQueueLasting bool, now time.Duration) {
	if now < t.intervalEnd {
		return
	}
	switch {
	case isQueueShort:
		intervalCount := 1 + float64(now-t.intervalEnd)/float64(backlogInterval)
		t.extraFactor = max(t.getDelayFactor()/math.Pow(delayDecay, intervalCount), 1) - 1
		t.peakCost, t.growthCount = backlogCost, 0
	case isQueueLasting && t.extraFactor > 0:
		// A delay that merely stops the growth would not drain the backlog.
		t.raiseDelayFactor(lastingDelayFactor * maxAllowedFactor)
	case backlogCost > t.peakCost+t.peakCost/minGrowthDivisor:
		t.peakCost = backlogCost
		if t.growthCount++; t.growthCount > burstIntervalCount {
			t.raiseDelayFactor(maxAllowedFactor)
		}
	}
	t.intervalEnd = now + backlogInterval
}

func (t *backlogTrend) raiseDelayFactor(maxFactor float64) {
	t.extraFactor = max(min(t.getDelayFactor()*delayStep, maxFactor)-1, t.extraFactor)
}

// getDelayFactor returns the multiple of burstDelay that the load needs.
func (t *backlogTrend) getDelayFactor() float64 { return 1 + t.extraFactor }
