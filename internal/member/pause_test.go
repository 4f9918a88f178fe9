package member

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

func TestPausedLeaderChallengesArrivalSets(t *testing.T) {
	leader := startTestCluster(t, 1, 1).waitForLeader()
	c := leader.cluster
	c.waitUntil("the level rises", func() bool { return leader.snapshot.Level == statemachine.NewestLevel })
	sendArrivalSet := func(rank uint32) {
		hold := wire.ArrivalSet{ID: uint64(rank) + 1, Epoch: 1, TTL: wire.MaxArrivalSetTTL, Callers: []wire.Caller{wire.NewCaller(rank, 1)}}
		leader.replica.Propose(statemachine.AppendArrivalSets(nil, 0, &wire.ArrivalSets{Name: "b", Size: 2, ArrivalSets: []wire.ArrivalSet{hold}}), c.requireNoError)
		c.world.Run(time.Second)
	}
	c.world.Run(2 * wire.MaxArrivalSetTTL)
	sendArrivalSet(0)
	leader.process.SetPaused(true)
	c.world.Run(13 * time.Second)
	leader.process.SetPaused(false)
	sendArrivalSet(1)
	if events := leader.barriers; len(events) != 1 || events[0].Reply.Outcome != wire.BarrierChallenged {
		t.Errorf("the barrier events are %+v, expected one challenge", events)
	}
}

// A key with a TTL expires on the clock of the leases.
func TestLogTimeOmitsStallOfCommits(t *testing.T) {
	for name, listStalled := range map[string]func(c *testCluster, leader *testMember) []*testMember{
		"the followers' disks": (*testCluster).listOthers,
		"all disks":            func(c *testCluster, _ *testMember) []*testMember { return c.members },
	} {
		c, leader := startQuietCluster(t, 1, 3)
		var resumes []func()
		for _, stalled := range listStalled(c, leader) {
			resumes = append(resumes, stalled.pauseLogWrites())
		}
		version := leader.snapshot.Version
		leader.proposeExpiringKeys(t, 1)
		for range 20 {
			c.world.Run(time.Second)
			leader.replica.supervisor.Node.ProposeEmptyEntry()
		}
		for _, resume := range resumes {
			resume()
		}
		if c.world.Run(200 * time.Millisecond); leader.snapshot.Version != version+1 {
			t.Errorf("after a stall of %s, the version is %d, expected %d: a put without its expiry", name, leader.snapshot.Version, version+1)
		}
		c.waitUntil("the key expires", func() bool { return leader.snapshot.Version == version+2 })
	}
}

// A build that waits for memory answers no renewal, although the log still commits.
func TestLogTimeOmitsStallOfApply(t *testing.T) {
	const stallTime = 20 * time.Second
	c, leader := startQuietCluster(t, 1, 3)
	version := leader.snapshot.Version
	leader.commitWorkTime = stallTime
	leader.proposeExpiringKeys(t, 1)
	c.world.Run(100 * time.Millisecond)
	leader.commitWorkTime = 0
	for range stallTime/time.Second - 1 {
		c.world.Run(time.Second)
		leader.replica.supervisor.Node.ProposeEmptyEntry()
	}
	follower := c.listOthers(leader)[0]
	if c.world.Run(500 * time.Millisecond); follower.snapshot.Version != version+1 {
		t.Errorf("during the leader's build, the version is %d, expected %d: a put without its expiry", follower.snapshot.Version, version+1)
	}
	c.waitUntil("the key expires", func() bool { return follower.snapshot.Version == version+2 })
}
