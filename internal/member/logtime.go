package member

import "time"

// maxLogTimeGapTicks is the longest gap between two readings of the leader's clock that counts as log time.
const maxLogTimeGapTicks = 3

// readLogClock returns the time, and keeps log time from counting a jump of the clock or a pause of the
// process, during which no lease could be renewed. It must run at each tick and before each stamp.
func (c *consensus) readLogClock() time.Duration {
	p, now := &c.proposer, c.Loop.Now()
	if gap := now - p.clockTime; gap > maxLogTimeGapTicks*c.Config.TickInterval {
		p.stampTime = min(p.stampTime+gap, now)
	}
	p.clockTime = now
	return now
}
