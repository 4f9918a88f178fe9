package member

import (
	"testing"
	"time"
)

// The stale member joins the restored store while that has no leader, so it loads no state before it becomes a founder.
func TestDiscardedLogLeavesNoState(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 5)}
	members := f.members
	holder, rebooted, absent, stale := members[0], members[2], members[3], members[4]
	f.waitForLeader().put("old", nil)
	absent.kill(false)
	f.waitForLeader()
	f.removeMember(absent) // The replaced store has the higher membership version.
	f.world.Run(time.Second)
	oldDisk := stale.copyDisk()
	f.members = members
	f.restoreEmptyStore(members...)
	version := f.waitForLeader().put("new", nil)
	f.requireConvergence()
	f.pushClusterFile(f.members...)
	absent.kill(false)
	stale.cutPower()
	rebooted.cutPower()
	rebooted.start()
	stale.disk = oldDisk
	stale.start()
	f.world.Run(5 * time.Second)
	if status, state := stale.collectStatus(), stale.replica.GetState(); stale.replica.disk.Durable.HasLog() || status.KeyCount != 0 || state.Store != 0 {
		t.Errorf("the member has %d keys of store %s, expected an empty log and no state", status.KeyCount, state.Store)
	}
	f.requireContinuation(holder, stale, version)
	absent.start()
	f.waitUntil("the absent member serves", func() bool { return absent.health.IsServing && absent.snapshot.Store == holder.snapshot.Store })
}
