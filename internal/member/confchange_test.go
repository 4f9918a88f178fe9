package member

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
)

func (m *testMember) proposeRemoval(removed *testMember) {
	m.loop.Post(func() {
		c := m.replica.supervisor.Node
		m.cluster.requireNoError(c.Changer.ProposeChange(raftpb.ConfChangeRemoveNode, c.Members.FindName(removed.name), c.Members.RemoveMember(removed.name)))
	})
}

// An announced membership must not commit an unsynced entry that has overwritten the membership's entry.
func TestAnnouncementDoesNotCommitOverwritingEntry(t *testing.T) {
	for _, variant := range []string{"empty entry", "client write", "shorter log"} {
		t.Run(variant, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 2)
			c.startAll()
			c.requireConvergence()
			first := c.waitForLeader()
			voters, stalled, removed := c.listOthers(first)[:2], c.members[3], c.members[4]
			setBlocked := func(a, b *testMember, isBlocked bool) {
				c.world.SetBlocked(a.name, b.name, isBlocked)
				c.world.SetBlocked(b.name, a.name, isBlocked)
			}
			removed.kill(false)
			c.members = c.listOthers(removed)
			c.world.Run(time.Second)

			// The change reaches only the disks of the first leader and of the learner.
			changeIndex := first.replica.disk.Store.LastIndex() + 1
			setBlocked(first, voters[0], true)
			setBlocked(first, voters[1], true)
			if variant != "empty entry" {
				first.propose("earlier", nil)
				c.waitUntil("the earlier entry", func() bool { return stalled.replica.disk.Store.LastIndex() == changeIndex })
				changeIndex++
			}
			first.proposeRemoval(removed)
			c.waitUntil("the learner syncs the change", func() bool { return stalled.replica.disk.Store.LastIndex() == changeIndex })
			setBlocked(first, stalled, true)
			paused := &pausedWorker{Worker: stalled.replica.env.DiskWorker}
			stalled.replica.env.DiskWorker = paused

			// The second leader's first entry reaches only the learner's memory.
			var second, other *testMember
			c.waitUntil("a second leader", func() bool {
				for index, m := range voters {
					if m.replica.supervisor.Node.IsLeader() {
						second, other = m, voters[1-index]
					}
				}
				return second != nil
			})
			setBlocked(second, other, true)
			secondTerm := second.replica.supervisor.Node.HardState.GetTerm()
			if variant == "client write" {
				second.propose("uncommitted", []byte("value"))
				c.waitUntil("the client's entry", func() bool {
					entries := stalled.replica.supervisor.Node.Applies.Unapplied.Entries
					return len(entries) == 2 && entries[1].GetTerm() == secondTerm
				})
			}
			c.waitUntil("the overwrite", func() bool {
				entries := stalled.replica.supervisor.Node.Applies.Unapplied.Entries
				return len(entries) > 0 && entries[len(entries)-1].GetTerm() == secondTerm
			})
			second.kill(true)

			// The first leader returns and commits the change. The learner hears only the announcement.
			setBlocked(first, other, false)
			c.waitUntil("the announcement", func() bool { return stalled.replica.network.Known.Position.Index == changeIndex })
			c.world.Run(20 * DefaultTickInterval)
			if commitIndex := stalled.replica.supervisor.Node.HardState.GetCommit(); commitIndex >= changeIndex {
				t.Errorf("the learner has commit index %d, expected less than %d", commitIndex, changeIndex)
			}
			stalled.replica.env.DiskWorker = paused.Worker
			for _, task := range paused.tasks {
				paused.Worker.Do(task[0], task[1])
			}
			c.world.Run(time.Second)
			if _, item := stalled.snapshot.Tree.Value([]byte("uncommitted")); item.Version != 0 {
				t.Errorf("the learner serves an uncommitted write as version %d", item.Version)
			}
			setBlocked(first, stalled, false)
			setBlocked(second, other, false)
			setBlocked(first, second, false)
			second.start()
			c.requireConvergence()
		})
	}
}

// A build ends at each sampled index, so the applied state can be in the leader's term before Raft is told of it.
// Raft replaces a change that is proposed then by an empty entry.
func TestChangeWaitsUntilRaftHasAppliedTerm(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	c.checkpointLogBytes = 1 << 20
	c.startAll()
	c.requireConvergence()
	first, learner := c.waitForLeader(), c.members[3]
	for first.snapshot.Index < apply.DigestSampleInterval-2 {
		first.put("key", nil)
	}
	c.world.Run(time.Second)
	followers := c.listOthers(first)[:2]
	for _, m := range followers {
		c.world.SetBlocked(m.name, first.name, true)
	}
	first.propose("uncommitted", nil)
	c.world.Run(DefaultTickInterval)
	first.kill(false)

	// The new leader's first entry has the sampled index. Raft releases it together with the previous and the next one.
	second := c.waitForLeader()
	second.propose("next", nil)
	paused := new(pausedWorker)
	second.interceptor = paused
	second.replica.pipeline.Do(func() {}, func() {})
	second.interceptor = nil
	c.world.Run(2 * DefaultTickInterval)
	paused.Worker.Do(paused.tasks[0][0], paused.tasks[0][1])

	c.waitUntil("a change is allowed", func() bool { return !second.replica.supervisor.Node.Changer.HasPendingChange() })
	second.proposeRemoval(learner)
	c.waitUntil("the change is applied", func() bool { return second.replica.pipeline.Applied.Members.Version == 1 })
}
