package member

import "time"

const (
	initialCatchUpBytesPerSecond = 64 << 20
	// Whatever the latency, each lagging member gets minCatchUpFactor times the rate at which the log
	// grows, so it catches up, and all together get minCatchUpBytesPerSecond.
	minCatchUpFactor         = 2
	minCatchUpBytesPerSecond = 16 << 20
	// The rate falls while the commit latency exceeds its baseline by half, plus catchUpLatencyAllowance.
	catchUpLatencyAllowance = 5 * time.Millisecond
	// These are the inverses of one sample's weight in the moving averages.
	latencyWeight, baselineWeight = 4, 32
)

// catchUpPacer limits the rate at which the leader sends old entries and checkpoints. Unpaced, they fill its network
// queue, which every commit crosses twice. The rate rises in each tick until commits slow down. Without commits in the last
// tick there is no limit, because the store is then idle, or waits for a lagging member. See journal/catch-up.md.
type catchUpPacer struct {
	isActive bool
	// Nothing is sent before readyTime.
	readyTime      time.Duration
	bytesPerSecond int
	// appliedBytes and sentBytes count from the last tick.
	appliedBytes, sentBytes int

	// sampleIndex, unless it is zero, is an entry that was not committed at sampleTime.
	sampleIndex uint64
	sampleTime  time.Duration
	// baseline is the latency while there was nothing to pace, or the rate could fall no further.
	latency, baseline time.Duration
}

// sampleCommitLatency times one entry after another.
func (c *consensus) sampleCommitLatency() {
	p, commitIndex := &c.catchUpPacer, c.hardState.GetCommit()
	if !c.isLeader() {
		p.sampleIndex = 0
		return
	} else if p.sampleIndex > commitIndex {
		return
	}
	now := c.loop.Now()
	if p.sampleIndex != 0 {
		p.latency += (now - p.sampleTime - p.latency) / latencyWeight
	}
	if p.sampleIndex = 0; c.unapplied.hasUncommitted(commitIndex) {
		p.sampleIndex, p.sampleTime = c.unapplied.entries[len(c.unapplied.entries)-1].GetIndex(), now
	}
}

func (c *consensus) tickCatchUpPacer() {
	laggingCount := 0
	for _, peer := range c.remotes {
		if peer.transfer != nil || c.isLive(peer) && peer.appliedIndex+1 < c.log.tailStart {
			laggingCount++
		}
	}
	c.catchUpPacer.adaptRate(laggingCount, c.config.TickInterval)
}

func (p *catchUpPacer) adaptRate(laggingCount int, interval time.Duration) {
	measureRate := func(byteCount int) int { return int(float64(byteCount) / interval.Seconds()) }
	leastRate := max(minCatchUpFactor*laggingCount*measureRate(p.appliedBytes), minCatchUpBytesPerSecond)
	switch {
	case laggingCount == 0 || p.bytesPerSecond == 0:
		p.bytesPerSecond = initialCatchUpBytesPerSecond
	case p.latency > p.baseline*3/2+catchUpLatencyAllowance:
		p.bytesPerSecond -= p.bytesPerSecond / 8
	case 2*measureRate(p.sentBytes) > p.bytesPerSecond:
		p.bytesPerSecond += p.bytesPerSecond / 16
	}
	if laggingCount == 0 || p.bytesPerSecond <= leastRate {
		p.baseline += (p.latency - p.baseline) / baselineWeight
	}
	p.bytesPerSecond = max(p.bytesPerSecond, leastRate)
	p.isActive, p.appliedBytes, p.sentBytes = p.appliedBytes > 0, 0, 0
}

// measureDelay returns the time until more may be sent.
func (p *catchUpPacer) measureDelay(now time.Duration) time.Duration {
	return max(p.readyTime-now, 0)
}

// addSentBytes keeps the credit of at most one interval, for a sender that is woken only once a tick.
func (p *catchUpPacer) addSentBytes(byteCount int, now, interval time.Duration) {
	if p.isActive {
		p.sentBytes += byteCount
		p.readyTime = max(p.readyTime, now-interval) + time.Duration(byteCount)*time.Second/time.Duration(p.bytesPerSecond)
	}
}
