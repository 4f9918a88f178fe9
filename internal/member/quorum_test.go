package member

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEmptyAndRolledBackDisksAwaitMemberWithCommit(t *testing.T) {
	c := startTestCluster(t, 1, 5)
	c.requireConvergence()
	emptied, rolledBack, holder, lagging := c.members[0], c.members[1], c.members[2], c.members[3:]
	oldDisk := rolledBack.copyDisk()
	for _, m := range lagging {
		m.kill(false)
	}
	holder.putMany("acknowledged", 3)
	holder.kill(false)
	emptied.cutPower()
	rolledBack.cutPower()
	emptied.disk, rolledBack.disk = vfs.NewCrashableMem(), oldDisk
	for _, m := range c.listOthers(holder) {
		m.start()
	}
	if c.world.RunUntil(10*time.Second, func() bool { return lagging[0].health.HasLeader }) {
		t.Fatal("the members elected a leader without the only holder of a commit")
	}
	requireAwaitedMembers(t, rolledBack, holder.name)
	holder.start()
	c.requireConvergence()
}
