package member

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/state/statemachine"
)

func TestRolledBackMembersRepeatNoTimeline(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	shared := c.members[0].snapshot.Version
	sharedID := c.members[0].snapshot.Timelines.FindID(shared)
	var copies []*vfs.MemFS
	for _, m := range c.members {
		m.cutPower()
		copies = append(copies, m.copyDisk())
	}
	seenIDs := map[uint64]bool{0: true, sharedID: true}
	for range 2 {
		clear(c.digests)
		clear(c.acknowledged)
		for index, m := range c.members {
			m.disk = copies[index].CrashClone(vfs.CrashCloneCfg{})
		}
		c.startAll()
		leader := c.waitForLeader()
		first, second := leader.put("key", nil), leader.put("key", nil)
		c.requireConvergence()
		timelines := leader.snapshot.Timelines
		if id := timelines.FindID(first); first != shared+1 || seenIDs[id] || timelines.FindID(second) != id || timelines.FindID(shared) != sharedID {
			t.Fatalf("the timelines are %+v, expected a new one for the versions after %d", timelines, shared)
		}
		seenIDs[timelines.FindID(first)] = true
		for _, m := range c.members {
			m.cutPower()
		}
	}
}

func TestMissingMembershipStopsOnlyMemberThatHasConfirmedIndex(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	m := c.members[0]
	m.replica.ReportMissingMembership(m.snapshot.Store, m.snapshot.Index+1000, 1, "the member lags")
	m.replica.ReportMissingMembership(m.snapshot.Store, m.snapshot.Index, 0, "only the frontend's roster lagged")
	if c.world.Run(time.Second); !m.health.IsServing {
		t.Fatal("the member stopped without proof")
	}
	m.replica.ReportMissingMembership(m.snapshot.Store, m.snapshot.Index, 1, "a broker has seen membership version 1")
	c.waitUntil("the member stops", func() bool { return !m.health.IsServing })
}

func TestBootstrappedStoreStopsOmittedMembers(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	kept, omitted := c.members[0], c.members[1:]
	kept.cutPower()
	c.members = []*testMember{kept, {cluster: c, name: "m4", witness: vfs.NewMem()}, {cluster: c, name: "m5", witness: vfs.NewMem()}}
	for _, m := range c.members {
		m.disk = vfs.NewCrashableMem()
		c.requireNoError(Bootstrap(m.buildConfig(), testStore, statemachine.DefaultLimits()))
	}
	for _, m := range omitted {
		c.blockLink(m, kept)
	}
	c.startAll()
	for _, m := range omitted {
		c.world.SetBlocked(m.name, kept.name, false)
		c.world.SetBlocked(kept.name, m.name, false)
	}
	c.waitUntil("only the new store serves", func() bool {
		return kept.health.IsServing && !omitted[0].health.IsServing && !omitted[1].health.IsServing
	})
	if !kept.health.Roster.IsBootstrapped {
		t.Errorf("the roster is %+v, expected IsBootstrapped", kept.health.Roster)
	}
}

func TestBootstrappedSoleVoterSetsNoMinGeneration(t *testing.T) {
	if roster := startTestCluster(t, 1, 1).waitForLeader().health.Roster; roster.Generation == 0 || roster.GetMinGeneration() != 0 {
		t.Errorf("the roster is %+v, expected a generation that is no minimum", roster)
	}
}
