package raftnode

import (
	"time"

	"holloway.example/rootcast/internal/member/base"
)

const (
	// maxLogTimeGapTicks is the longest gap between two readings of the leader's clock that counts as log time.
	maxLogTimeGapTicks = 3
	// minReportedPause is the omitted time from which barriers must confirm their callers, who may have left meanwhile.
	minReportedPause = time.Second
	// maxStalledApplyTicks exceeds the time of an ordinary build, also on a busy machine.
	maxStalledApplyTicks = 2 * base.ElectionTicks
)

// logClock measures the log time between a leader's entries. It omits the time in which no lease could be renewed: a jump
// of the clock, a pause of the process, and a stall of commits or of their apply, as in a wait for memory. See journal/leases.md.
type logClock struct {
	*raftState
	// stampTime is when this leader stamped its last entry, or was elected, plus the time omitted since.
	stampTime time.Duration
	// clockTime is the last result of readTime.
	clockTime time.Duration
	// omittedTime is the sum of the gaps that log time has omitted since the last statemachine.AppendPause.
	omittedTime time.Duration

	// hasRefused is true from a refused proposal until the next accepted one.
	hasRefused bool
	// stalledTicks counts the ticks at commitIndex in which an entry was uncommitted, or hasRefused was true.
	commitIndex  uint64
	stalledTicks int
	// stalledApplyTicks counts the ticks at appliedIndex in which a later entry was committed. No renewal is answered meanwhile.
	appliedIndex      uint64
	stalledApplyTicks int
}

func (c *logClock) startTerm(now time.Duration) {
	c.stampTime, c.hasRefused, c.stalledTicks, c.stalledApplyTicks = now, false, 0, 0
}

func (c *logClock) areCommitsStalled() bool { return c.stalledTicks > base.ElectionTicks }

func (c *logClock) isStopped() bool {
	return c.areCommitsStalled() || c.stalledApplyTicks > maxStalledApplyTicks
}

// readTime must run at each tick and before each stamp.
func (c *logClock) readTime() time.Duration {
	now := c.Loop.Now()
	if gap := now - c.clockTime; gap > maxLogTimeGapTicks*c.Config.TickInterval || c.isStopped() {
		c.stampTime = min(c.stampTime+gap, now)
		if c.IsLeader() {
			c.omittedTime += gap
		}
	}
	c.clockTime = now
	return now
}

// tick returns the log time since the last entry.
func (c *logClock) tick(hasUncommitted bool) time.Duration {
	now := c.readTime()
	if commitIndex := c.HardState.GetCommit(); c.IsLeader() && commitIndex == c.commitIndex && (hasUncommitted || c.hasRefused) {
		c.stalledTicks++
	} else {
		c.commitIndex, c.stalledTicks = commitIndex, 0
	}
	if appliedIndex := c.applied.Snapshot.Index; c.IsLeader() && appliedIndex == c.appliedIndex && appliedIndex < c.commitIndex {
		c.stalledApplyTicks++
	} else {
		c.appliedIndex, c.stalledApplyTicks = appliedIndex, 0
	}
	return now - c.stampTime
}
