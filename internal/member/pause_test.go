package member

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

func TestPausedLeaderChallengesHolds(t *testing.T) {
	leader := startTestCluster(t, 1, 1).waitForLeader()
	c := leader.cluster
	c.waitUntil("the level rises", func() bool { return leader.snapshot.Level == statemachine.NewestLevel })
	sendHold := func(rank uint32) {
		hold := wire.Hold{ID: uint64(rank) + 1, Epoch: 1, TTL: wire.MaxHoldTTL, Callers: []wire.Caller{wire.NewCaller(rank, 1)}}
		leader.replica.Propose(statemachine.AppendHolds(nil, 0, &wire.Holds{Name: "b", Size: 2, Holds: []wire.Hold{hold}}), c.requireNoError)
		c.world.Run(time.Second)
	}
	c.world.Run(2 * wire.MaxHoldTTL)
	sendHold(0)
	leader.process.SetPaused(true)
	c.world.Run(13 * time.Second)
	leader.process.SetPaused(false)
	sendHold(1)
	if events := leader.barriers; len(events) != 1 || events[0].Reply.Outcome != wire.BarrierChallenged {
		t.Errorf("the barrier events are %+v, expected one challenge", events)
	}
}
