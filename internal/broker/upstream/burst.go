package upstream

import "time"

const (
	// A burst is burstFactor times the usual keys in one burstInterval, plus those of the largest hedged read.
	burstInterval = 100 * time.Millisecond
	burstFactor   = 3
	// usualIntervalCount is the length of the moving average. A lasting rise of the rate is usual within 0.4 times that.
	usualIntervalCount = 128
)

// BurstDetector reports whether this broker fetches far more keys than usual. Its fetches are then late behind each
// other, which says nothing about the parent: a slow parent never raises the rate. See journal/exchange.md.
type BurstDetector struct {
	intervalEnd time.Duration
	keyCount    float64 // in the current interval
	// usualKeyCount is the mean of the last intervalCount intervals, from the first fetch on.
	usualKeyCount float64
	intervalCount int
	burstEnd      time.Duration
}

// CountKeys records that keyCount keys were fetched, or queued for a fetch. Both together stay below burstFactor.
func (d *BurstDetector) CountKeys(keyCount int, now time.Duration) {
	if d.intervalEnd == 0 {
		d.intervalEnd = now + burstInterval
	}
	d.intervalEnd = max(d.intervalEnd, now-usualIntervalCount*burstInterval)
	for ; now >= d.intervalEnd; d.intervalEnd += burstInterval {
		d.intervalCount = min(d.intervalCount+1, usualIntervalCount)
		d.usualKeyCount += (d.keyCount - d.usualKeyCount) / float64(d.intervalCount)
		d.keyCount = 0
	}
	d.keyCount += float64(keyCount)
	if d.intervalCount > 0 && d.keyCount > burstFactor*d.usualKeyCount+MaxHedgedKeys {
		d.burstEnd = d.intervalEnd + burstInterval
	}
}

func (d *BurstDetector) isActive(now time.Duration) bool { return now < d.burstEnd }
