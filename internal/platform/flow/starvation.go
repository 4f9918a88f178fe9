package flow

import "time"

const (
	// A window is starved if requests stay queued for starvedRoundTrips, in which its mean limit is below starvedLimitFactor times the least.
	// Fewer round trips would include the time that other brokers' windows need to shrink.
	starvedRoundTrips, starvedLimitFactor = 8, 1.5
	// starvationInterval spaces the reports while a queue lasts. Each lets the window add to the delay that other windows then report.
	starvationInterval = 5 * time.Second
)

// starvationDetector finds a latency that shrinking the window has not lowered, such as that of a jittery
// network or of a broker that is short of CPU time. The zero value is at the start of a queue.
type starvationDetector struct {
	// cost has finished in roundTrips, and latency is the moving average of the later half of them.
	cost                    int
	roundTrips              float64
	latency, nextReportTime time.Duration
}

// observeRequest takes a request that finishes while others are queued. It returns the latency of a starved window, or zero.
func (d *starvationDetector) observeRequest(cost int, latency, now time.Duration, limit float64, minLimit int) time.Duration {
	share := min(float64(cost)/limit, 1)
	d.cost, d.roundTrips = d.cost+cost, d.roundTrips+share
	d.latency += time.Duration(float64(latency-d.latency) * share / min(d.roundTrips, starvedRoundTrips/2))
	if d.roundTrips < starvedRoundTrips {
		return 0
	}
	isStarved := float64(d.cost)/d.roundTrips < starvedLimitFactor*float64(minLimit)
	d.cost, d.roundTrips = 0, 0
	if !isStarved || now < d.nextReportTime {
		return 0
	}
	d.nextReportTime = now + starvationInterval
	return d.latency
}
