package member

import (
	"slices"
	"testing"
	"time"
)

func TestStallDuringLargeCommitCausesNoElection(t *testing.T) {
	for _, isLeaderStalled := range []bool{false, true} {
		c := newTestCluster(t, 1, 3, 0)
		c.checkpointLogBytes = 0
		c.startAll()
		c.requireConvergence()
		leader := c.waitForLeader()
		stalled := c.listOthers(leader)
		if isLeaderStalled {
			stalled = []*testMember{leader}
		}
		proposed := c.listOthers(leader)[0].propose("large", make([]byte, 3*largeBatchBytes))
		c.waitUntil("the batch is announced", func() bool {
			return !slices.ContainsFunc(c.members, func(m *testMember) bool { return !m.replica.hasGrace() })
		})
		for _, isPaused := range []bool{true, false} {
			for _, m := range stalled {
				m.process.SetPaused(isPaused)
			}
			c.world.Run(2 * time.Second)
		}
		if _, err := proposed.getResult(); err != nil || proposed.member.health.Term != proposed.term {
			t.Errorf("isLeaderStalled=%t: the commit returned %v, and Health.Term went from %d to %d",
				isLeaderStalled, err, proposed.term, proposed.member.health.Term)
		}
	}
}

func TestRetriedLargeCommitDoesNotPreventFailover(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	leader := c.waitForLeader()
	c.setIsolated(leader, true)
	others := c.listOthers(leader)
	for range 4 {
		for _, m := range others {
			m.replica.Propose(make([]byte, largeBatchBytes), func(error) {})
		}
		c.world.Run(500 * time.Millisecond)
	}
	if !others[0].health.IsLeader && !others[1].health.IsLeader {
		t.Error("there is no new leader 2 s of simulated time after the partition")
	}
}
