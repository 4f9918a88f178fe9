package simulation

import (
	"slices"
	"time"
)

// maxChurnStep bounds the time between two steps of a leaderChurn. It allows one election.
const maxChurnStep = 1500 * time.Millisecond

// leaderChurn interrupts membership changes. A leader that has just proposed a change, or won an election, reaches
// only a few members, whose syncs then stall. Uncommitted changes are therefore overwritten, or committed by a later leader.
type leaderChurn struct {
	*schedule
	counts map[*memberNode]leaderCounts // as of the last call of observeMembers
	// minority holds the members that the interrupted leaders reach.
	minority       []*memberNode
	remainingCount int // of the leaders to interrupt
	stepCount      int
	unblock        func()
}

type leaderCounts struct{ electionCount, changeCount uint64 }

func newLeaderChurn(s *schedule) *leaderChurn {
	return &leaderChurn{schedule: s, counts: map[*memberNode]leaderCounts{}, unblock: func() {}}
}

// injectFaults runs the world for duration, and then heals the partition.
func (c *leaderChurn) injectFaults(duration time.Duration) {
	c.world.RunUntil(duration, func() bool {
		c.observeMembers()
		return false
	})
	c.blockPaths(nil)
}

// observeMembers runs after each event, so a leader's new entry is still in flight.
func (c *leaderChurn) observeMembers() {
	for _, m := range c.members {
		var counts leaderCounts
		if m.replica != nil {
			counts = leaderCounts{m.replica.Counters().Elections.Load(), m.replica.Counters().ProposedChanges.Load()}
		}
		previous := c.counts[m]
		c.counts[m] = counts
		if c.remainingCount == 0 && counts.changeCount > previous.changeCount && !c.drawChance(4) {
			c.chooseMinority(m)
			c.remainingCount = choose(c.random, 2, 3, 3, 3, 4)
			c.interruptLeader(m)
		} else if c.remainingCount > 0 && counts.electionCount > previous.electionCount {
			c.stallMinority()
			c.interruptLeader(m)
		}
	}
}

func (c *leaderChurn) chooseMinority(leader *memberNode) {
	c.minority = nil
	size := choose(c.random, 1, 1, 2)
	for _, index := range c.random.Perm(len(c.members)) {
		if m := c.members[index]; m != leader && c.operator.isCurrentMember(m) && len(c.minority) < size {
			c.minority = append(c.minority, m)
		}
	}
}

func (c *leaderChurn) stallMinority() {
	for _, m := range c.minority {
		if !c.drawChance(4) {
			c.coverage["sync stalled during an interrupted change"]++
			c.network.stallEnds[m.name] = c.world.Now() + c.world.DrawDuration(maxChurnStep/2, 2*maxChurnStep)
		}
	}
}

func (c *leaderChurn) interruptLeader(leader *memberNode) {
	c.remainingCount--
	c.logger.Info("interrupting a leader", "name", leader.name, "remaining_count", c.remainingCount)
	// The last leader reaches all but the minority, and each earlier one only the minority.
	var paths []direction
	for _, m := range c.members {
		if slices.Contains(c.minority, m) == (c.remainingCount == 0) {
			paths = append(paths, direction{leader.name, m.name}, direction{m.name, leader.name})
			leader.process.ResetConnections(m.name)
		}
	}
	c.blockPaths(paths)
	stepCount := c.stepCount
	c.world.Schedule(maxChurnStep, func() {
		if c.stepCount == stepCount {
			c.remainingCount = 0
			c.blockPaths(nil)
		}
	})
}

// blockPaths replaces the paths that the previous call blocked.
func (c *leaderChurn) blockPaths(paths []direction) {
	unblockPrevious := c.unblock
	c.unblock = c.network.blockDirections(paths)
	c.stepCount++
	unblockPrevious()
}
