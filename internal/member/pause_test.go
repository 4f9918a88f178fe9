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
