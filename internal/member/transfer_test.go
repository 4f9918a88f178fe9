package member

import (
	"testing"

	"holloway.example/rootcast/internal/member/base"
)

// shortMemory runs short during every export.
type shortMemory struct {
	base.UnlimitedMemory
	cluster *testCluster
}

func (m shortMemory) AddExport(abort func()) (remove func()) {
	isRemoved := false
	m.cluster.world.Schedule(0, func() {
		if !isRemoved {
			abort()
		}
	})
	return func() { isRemoved = true }
}

func (m shortMemory) AddRequiredExport(advance func(byteCount int) bool) (remove func()) {
	return m.AddExport(func() { advance(1) })
}

func TestFollowerReturnsWhileEveryExportRunsShortOfMemory(t *testing.T) {
	c := newTestCluster(t, 1, 3, 0)
	for _, m := range c.members {
		m.memory = shortMemory{cluster: c}
	}
	c.startAll()
	leader := c.waitForLeader()
	follower := c.listOthers(leader)[0]
	follower.kill(false)
	for leader.replica.disk.Store.FirstIndex() < 100 {
		leader.putMany("key", 100)
	}
	follower.start()
	c.requireConvergence()
	if count := follower.replica.Counters().InstalledCheckpoints.Load(); count != 1 {
		t.Errorf("the follower installed %d checkpoints, expected 1", count)
	}
	c.waitUntil("the spool is deleted", func() bool {
		return leader.measureFiles(leader.listCheckpointFiles()) == leader.replica.disk.Store.CheckpointBytes()
	})
}
