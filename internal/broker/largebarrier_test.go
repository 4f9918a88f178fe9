package broker_test

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const maxArrivalSetRanks = 1 << 20

func TestOversizedArrivalIsRefused(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	member.onArrival = func(*wire.ArrivalSets, func(*wire.ArriveReply, error)) {}
	buildArrival := func(rankCount int) *wire.Arrive {
		return &wire.Arrive{Timeout: time.Second, Name: "own/b", Size: 2, Ranks: make([]uint32, rankCount), Ticket: 1}
	}
	user, root := w.connectUser(), w.connect("leaf")
	if err := user.receive(user.send(buildArrival(2)), new(wire.ArriveReply)); kv.CodeOf(err) != kv.CodeTooLarge {
		t.Errorf("a restricted user's arrival of 2 ranks returned %v, expected %v", err, kv.ErrTooLarge)
	}
	// The second iteration needs the room that the timeout of the first has freed.
	user.send(&wire.Arrive{Timeout: time.Hour, Name: "own/b", Size: 2, Ranks: []uint32{0}, Ticket: 2})
	w.Run(time.Second)
	for range 2 {
		accepted := root.send(buildArrival(maxArrivalSetRanks - 1))
		if err := root.receive(root.send(buildArrival(1)), new(wire.ArriveReply)); kv.CodeOf(err) != kv.CodeTooLarge {
			t.Errorf("an arrival at a full hold returned %v, expected %v", err, kv.ErrTooLarge)
		}
		root.expectOutcome(accepted, wire.BarrierTimedOut)
	}
}

func TestRelayMergesNoOversizedArrivalSets(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	var callerCounts []int
	member.onArrival = func(message *wire.ArrivalSets, done func(*wire.ArriveReply, error)) {
		callerCounts = append(callerCounts, len(message.ArrivalSets)*len(message.ArrivalSets[0].Callers))
		done(&wire.ArriveReply{Outcome: wire.BarrierReleased}, nil)
	}
	child := w.dial("relay", event.Peer{Role: event.RoleBroker, Name: "child"})
	child.conn.Send(child.codec.AppendFrame(nil, wire.OldestRevision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	if err := child.receive(0, &child.welcome); err != nil {
		t.Fatal(err)
	}
	var ids []uint64
	for range 5 {
		ids = append(ids, child.send(&wire.ArrivalSets{Timeout: testTimeout, Name: "b", Size: 2, ArrivalSets: []wire.ArrivalSet{{Callers: make([]wire.Caller, maxArrivalSetRanks/2)}}}))
	}
	for _, id := range ids {
		child.expectOutcome(id, wire.BarrierReleased)
	}
	if slices.Max(callerCounts) > maxArrivalSetRanks {
		t.Errorf("the member got messages of %d callers, expected at most %d in each", callerCounts, maxArrivalSetRanks)
	}
}
