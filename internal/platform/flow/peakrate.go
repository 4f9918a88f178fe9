package flow

import "time"

// A peakRate measures each rateInterval, and remembers it for one to two times ratePeriod.
const rateInterval, ratePeriod = time.Second, 5 * time.Second

// peakRate is the highest recent rate of a cost. The zero value has no cost.
type peakRate struct {
	// cost is that of the current interval. The caller adds to it after advance.
	cost                       int
	peakCost, previousPeakCost int
	intervalStart, periodStart time.Duration
}

func (r *peakRate) advance(now time.Duration) {
	if now-r.intervalStart < rateInterval {
		return
	}
	r.intervalStart, r.peakCost, r.cost = now, max(r.peakCost, r.cost), 0
	if now-r.periodStart >= ratePeriod {
		r.periodStart, r.previousPeakCost, r.peakCost = now, r.peakCost, 0
	}
}

// getRate returns the cost in a second.
func (r *peakRate) getRate() float64 {
	return float64(max(r.cost, r.peakCost, r.previousPeakCost)) / rateInterval.Seconds()
}
