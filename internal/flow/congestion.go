package flow

import (
	"cmp"
	"time"
)

const (
	// minCongestedCost is the open cost below which latency is not blamed on a queue.
	minCongestedCost = 1024
	// The least latency is that of the last one or two periods of leastLatencyInterval.
	leastLatencyInterval = 5 * time.Second
)

// CongestionDetector decides, at a member, whether commits wait in a queue. The zero value is ready for use.
type CongestionDetector struct {
	// leastLatencies is of the previous interval and the current one.
	leastLatencies  [2]time.Duration
	intervalEndTime time.Duration
}

// ObserveCommit takes the time from a commit's arrival to its result, and the cost of the member's open commits.
func (d *CongestionDetector) ObserveCommit(latency time.Duration, openCost int64, now time.Duration) (isCongested bool) {
	if now >= d.intervalEndTime {
		d.leastLatencies = [2]time.Duration{cmp.Or(d.leastLatencies[1], latency), latency}
		d.intervalEndTime = now + leastLatencyInterval
	}
	d.leastLatencies[1] = min(d.leastLatencies[1], latency)
	return openCost >= minCongestedCost && latency > AddMargin(min(d.leastLatencies[0], d.leastLatencies[1]))
}
