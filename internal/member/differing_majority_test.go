package member

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/state/statemachine"
)

// Neither can know which of them is right, so both wait for the third.
func TestTwoDifferingMembersFormNoMajority(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	leader.put("first", nil)
	c.requireConvergence()
	absent, diverged := c.listOthers(leader)[0], c.listOthers(leader)[1]
	absent.kill(false)
	diverged.mayDiverge = true
	_, batch := diverged.buildPut("phantom", nil)
	diverged.replica.applier.Machine.Apply(diverged.snapshot.Index+1, statemachine.EncodeEntry(0, batch))
	leader.put("second", nil)
	c.waitUntil("the leader steps down", func() bool { return !leader.health.IsLeader })
	endTime := c.world.Now() + 30*time.Second
	c.waitUntil("several elections have failed", func() bool {
		if leader.health.IsLeader || diverged.health.IsLeader {
			t.Fatal("a member leads with the vote of one whose state differs")
		}
		return c.world.Now() > endTime
	})

	absent.start()
	c.waitUntil("the diverged member stops", func() bool { return diverged.fatalErr != nil })
	c.waitForLeader().put("third", nil)
	diverged.cutPower()
	diverged.disk = vfs.NewCrashableMem()
	diverged.start()
	c.requireConvergence()
	absent.kill(false)
	c.waitForLeader().put("fourth", nil)
}
