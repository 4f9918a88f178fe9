package flow

import "time"

const (
	minCongestionWindowBytes = 16 << 10
	// MaxCongestionWindowBytes is the congestion window while there is no commit to protect.
	MaxCongestionWindowBytes = 16 << 20
	// foregroundTimeout is the time without a small commit after which the store counts as idle.
	foregroundTimeout = 100 * time.Millisecond
	// applyPauseFactor leaves large commits a seventh of the time of the leader's state machine, while there are small ones.
	// Followers and relays then handle the same keys, so handoffs are delayed for about twice that share.
	applyPauseFactor = 6
	// stagedLatencyFactor bounds the latency of small commits beside large ones, as a multiple of the usual one. Where both
	// share a path, a stream gets the part of its time that it adds to that latency, so half of its rate needs over twice.
	stagedLatencyFactor = 3
)

// CongestionWindow is what the leader lets each background stream have in flight: the log for a lagging follower, a checkpoint, or the
// fragments of large commits. It grows until small commits are clearly slower than they are without such streams, or take
// stagedLatencyFactor times as long if large commits are the only stream.
// The zero value is ready for use.
type CongestionWindow struct {
	extraBytes int // above minCongestionWindowBytes
	// usualLatency is of the commits without a background stream.
	usualLatency Median
	// isUsed, hasCatchUp, isExhausted and sentBytes describe the time since the last sample.
	isUsed, hasCatchUp, isExhausted bool
	sentBytes                       int
	idleTime                        time.Duration
	applyResumeTime                 time.Duration
}

// ObserveProposal records that a small commit has entered the log.
func (c *CongestionWindow) ObserveProposal(now time.Duration) { c.idleTime = now + foregroundTimeout }

// ObserveCommit takes the time that a majority needed for one entry. Samples must not overlap.
func (c *CongestionWindow) ObserveCommit(latency, now time.Duration) {
	switch step := (minCongestionWindowBytes + c.extraBytes) / 4; {
	case !c.isUsed:
		c.usualLatency.Observe(latency, now)
	case latency <= AddMargin(c.usualLatency.value), !c.hasCatchUp && latency <= stagedLatencyFactor*c.usualLatency.value:
		// A stream that is stalled does not show that the network has spare bandwidth.
		if c.isExhausted && c.sentBytes >= step/2 {
			c.extraBytes = min(c.extraBytes+step/2, MaxCongestionWindowBytes-minCongestionWindowBytes)
		}
	case c.extraBytes > 0:
		c.extraBytes = max(c.extraBytes-step, 0)
	default:
		// The least congestion window is not the cause.
		c.usualLatency.Observe(latency, now)
	}
	c.isUsed, c.hasCatchUp, c.isExhausted, c.sentBytes = false, false, false, 0
}

// GetLimit returns the current congestion window in bytes.
func (c *CongestionWindow) GetLimit(now time.Duration) int {
	if now >= c.idleTime {
		return MaxCongestionWindowBytes
	}
	return minCongestionWindowBytes + c.extraBytes
}

// RequestBytes returns how much more a lagging follower's stream with inFlightBytes may send.
func (c *CongestionWindow) RequestBytes(inFlightBytes int, now time.Duration) int {
	c.hasCatchUp = true
	return c.RequestStagedBytes(inFlightBytes, now)
}

// RequestStagedBytes is RequestBytes for the fragments of large commits.
func (c *CongestionWindow) RequestStagedBytes(inFlightBytes int, now time.Duration) int {
	availableBytes := max(c.GetLimit(now)-inFlightBytes, 0)
	c.isUsed, c.isExhausted = true, c.isExhausted || availableBytes == 0
	return availableBytes
}

// RecordSent counts bytes that a stream has sent.
func (c *CongestionWindow) RecordSent(byteCount int) { c.sentBytes += byteCount }

// ObserveLargeApply takes the time for which a large commit has just held the state machine.
func (c *CongestionWindow) ObserveLargeApply(duration, now time.Duration) {
	c.applyResumeTime = max(c.applyResumeTime, now+applyPauseFactor*(duration-schedulingNoise))
}

// MayApplyLarge reports whether the last fragment of a large commit may enter the log.
func (c *CongestionWindow) MayApplyLarge(now time.Duration) bool {
	return now >= min(c.applyResumeTime, c.idleTime)
}
