package member

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/platform/event"
)

// The replaced machine returns with its own disk and witness, and reaches only a member that missed the last commit.
func TestReplacedMachineDoesNotVoteUnderSuccessorsRaftID(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	holder, replaced, lagging := c.members[0], c.members[1], c.members[2]
	replaced.kill(false)
	oldDisk, oldWitness := replaced.disk, replaced.witness
	replaced.disk, replaced.witness = vfs.NewCrashableMem(), vfs.NewMem()
	replaced.start()
	c.requireConvergence()
	lagging.kill(false)
	holder.put("acknowledged", nil)
	holder.kill(false)
	replaced.kill(false)

	replaced.disk, replaced.witness = oldDisk, oldWitness
	replaced.start()
	lagging.start()
	if c.world.RunUntil(10*time.Second, func() bool { return lagging.health.HasLeader }) {
		t.Fatal("the replaced machine helped to elect a leader that lacks a commit")
	}
	holder.start()
	c.requireConvergence()
}

// The replaced machine keeps running and dials the members, which dial only its successor.
func TestReplacedMachineDoesNotCloseSuccessorsLinks(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	replaced := c.members[1]
	replaced.process.SetPaused(true)
	for _, m := range c.listOthers(replaced) {
		m.process.ResetConnections(replaced.name)
	}
	successor := &testMember{cluster: c, name: replaced.name, disk: vfs.NewCrashableMem(), witness: vfs.NewMem()}
	c.members[1] = successor
	successor.start()
	c.requireConvergence()
	replaced.process.SetPaused(false)
	c.waitUntil("the replaced machine stops serving", func() bool { return !replaced.health.IsServing })
	for _, step := range []string{"resume", "restart", "empty disk"} {
		if step != "resume" {
			replaced.kill(false)
			if step == "empty disk" {
				replaced.disk = vfs.NewCrashableMem()
			}
			replaced.start()
			successor.loop.Listen(event.ServicePeer, successor.replica.AcceptPeer)
		}
		peer := successor.replica.network.Peers[0]
		c.waitUntil("the successor is connected", func() bool { return peer.Control.Conn != nil && peer.Bulk.Conn != nil })
		control, bulk := peer.Control.Conn, peer.Bulk.Conn
		if c.world.RunUntil(10*time.Second, func() bool { return peer.Control.Conn != control || peer.Bulk.Conn != bulk }) {
			t.Fatalf("%s: a link of the successor was closed", step)
		}
	}
	c.requireConvergence()
}

func TestRecoveredMemberIsNotTakenForReplaced(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	for _, m := range c.members {
		c.requireConvergence()
		m.cutPower()
		m.start()
	}
	c.waitUntil("the last member has its witness", func() bool { return c.members[2].health.IsServing })
	for _, m := range c.members {
		m.kill(false)
	}
	c.startAll()
	c.requireConvergence()
	for _, m := range c.members {
		if count := m.replica.env.Counters.Recoveries.Load(); count != 0 {
			t.Errorf("%s had %d recoveries after a restart with its witness", m.name, count)
		}
	}
}
