package member

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
)

// A leader whose term is not durable could win that term again after a restart,
// and write other entries at the same indexes.
func TestLeaderHasDurableTerm(t *testing.T) {
	c := newTestCluster(t, 1, 3, 0)
	c.world.WorkLatency = func(name string) time.Duration {
		if slices.ContainsFunc(c.members, func(m *testMember) bool {
			return m.name == name && m.replica.supervisor.Node != nil && m.replica.supervisor.Node.State == raft.StateCandidate
		}) {
			return 50 * time.Millisecond
		}
		return time.Millisecond
	}
	for _, m := range c.members {
		m.start()
	}
	leader := c.waitForLeader().replica
	if term := leader.supervisor.Node.HardState.GetTerm(); leader.disk.Durable.Term != term {
		t.Errorf("the leader of term %d has term %d on its disk", term, leader.disk.Durable.Term)
	}
}
