package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/statemachine"
)

const barrierOutcomeCount = 4

// barrierStore applies the arrivals of scripted members to one state machine.
type barrierStore struct {
	world       *testWorld
	members     []*scriptedMember
	machine     *statemachine.Machine
	index       uint64
	appliedTime time.Duration
	waiters     []func(*wire.ArriveReply, error) // of the barrier "b"
}

// startBarrierStore starts two members, and a leaf whose parent is the first.
func startBarrierStore(t *testing.T) *barrierStore {
	w := newTestWorld(t)
	s := &barrierStore{world: w, machine: statemachine.New(1, 1, statemachine.Limits{OutcomeCount: barrierOutcomeCount})}
	s.members = []*scriptedMember{w.startMember("first", 1), w.startMember("second", 1)}
	for _, member := range s.members {
		member.onArrival = func(message *wire.ArrivalSets, done func(*wire.ArriveReply, error)) {
			s.applyBatch(statemachine.AppendArrivalSets(nil, 1, message), done)
		}
	}
	s.applyBatch(statemachine.AppendLevel(nil, statemachine.LevelIsolation), nil)
	w.startBroker("leaf", broker.Config{}, "first", "second")
	return s
}

func (s *barrierStore) applyBatch(batch []byte, done func(*wire.ArriveReply, error)) {
	now := s.members[1].loop.Now()
	s.index++
	s.machine.Apply(s.index, statemachine.EncodeEntry(now-s.appliedTime, batch))
	s.appliedTime = now
	for _, barrier := range s.machine.Publish().Barriers {
		switch {
		case barrier.IsPending:
			s.waiters = append(s.waiters, done)
		case barrier.Tag != 0:
			done(&barrier.Reply, barrier.Err)
		case barrier.Name == "b":
			for _, waiter := range s.waiters {
				waiter(&barrier.Reply, nil)
			}
			s.waiters = nil
		}
	}
}

func (s *barrierStore) expectMissing(expected string) {
	s.world.t.Helper()
	s.applyBatch(nil, nil)
	if _, missing := s.machine.DescribeBarrier("b", true); fmt.Sprint(missing.Ranks) != expected {
		s.world.t.Fatalf("missing ranks are %v, expected %s", missing.Ranks, expected)
	}
}

func (c *testClient) sendArrival(rank uint32) uint64 {
	return c.send(&wire.Arrive{Timeout: time.Hour, Name: "b", Size: 3, Ranks: []uint32{rank}, Ticket: 1})
}

func (c *testClient) expectOutcome(id uint64, expected wire.BarrierOutcome) {
	c.world.t.Helper()
	var reply wire.ArriveReply
	if err := c.receive(id, &reply); err != nil || reply.Outcome != expected {
		c.world.t.Fatalf("arrival %d got outcome %d and error %v, expected outcome %d", id, reply.Outcome, err, expected)
	}
}

func TestArrivalLasts30MinutesOnBusyStore(t *testing.T) {
	s := startBarrierStore(t)
	c := s.world.connect("leaf")
	ids := []uint64{c.sendArrival(0), c.sendArrival(1)}
	for index := range 30 * 2 * barrierOutcomeCount {
		s.world.Run(time.Minute / (2 * barrierOutcomeCount))
		other := wire.Arrive{Name: fmt.Sprint("other/", index), Size: 1, Ranks: []uint32{0}}
		other.Round, _ = s.machine.DescribeBarrier(other.Name, false)
		s.applyBatch(statemachine.AppendArrival(nil, 0, &other), nil)
		s.expectMissing("[2]")
	}
	for _, id := range append(ids, c.sendArrival(2)) {
		c.expectOutcome(id, wire.BarrierReleased)
	}
	if count := len(s.members[0].arrivals); count > 610 {
		t.Errorf("the member got %d requests, expected one every 3 s for both ranks", count)
	}
}

func TestArrivalDependsOnItsCallerAndNotOnThePath(t *testing.T) {
	s := startBarrierStore(t)
	closing, withdrawing := s.world.connect("leaf"), s.world.connect("leaf")
	closing.sendArrival(0)
	id := withdrawing.sendArrival(1)
	s.world.Run(time.Second)
	s.members[0].process.SetPaused(true)
	for range 200 {
		s.world.Run(wire.MaxArrivalSetTTL / 100)
		s.expectMissing("[2]")
	}
	closing.conn.Close()
	s.world.Run(10 * time.Millisecond)
	s.expectMissing("[0 2]")
	withdrawing.conn.Send(withdrawing.codec.AppendFrame(nil, id, &wire.Withdraw{}))
	withdrawing.expectOutcome(id, wire.BarrierTimedOut)
	s.world.Run(10 * time.Millisecond)
	s.expectMissing("[0 1 2]")
	s.applyBatch(statemachine.AppendArrivalSets(nil, 0, s.members[0].arrivals[0]), nil) // delayed on the old path
	s.expectMissing("[0 1 2]")
}

func TestWithdrawalIsRepeatedUntilTheStoreAnswers(t *testing.T) {
	s := startBarrierStore(t)
	c, member := s.world.connect("leaf"), s.members[0]
	c.sendArrival(0)
	s.world.Run(time.Second)
	s.expectMissing("[1 2]")
	applyArrival := member.onArrival
	member.onArrival = func(_ *wire.ArrivalSets, done func(*wire.ArriveReply, error)) { done(nil, kv.ErrUnavailable) }
	c.conn.Close()
	s.world.Run(time.Minute)
	s.appliedTime += time.Minute // An outage stops log time.
	member.onArrival = applyArrival
	s.world.Run(time.Second)
	s.expectMissing("[0 1 2]")
	requestCount := len(member.arrivals)
	s.world.Run(time.Minute)
	if count := len(member.arrivals) - requestCount; count > 0 {
		t.Errorf("the member got %d requests after it answered the withdrawal, expected none", count)
	}
}

func TestWithdrawalThatAFullStoreRefusesEnds(t *testing.T) {
	s := startBarrierStore(t)
	c, member := s.world.connect("leaf"), s.members[0]
	member.onArrival = func(_ *wire.ArrivalSets, done func(*wire.ArriveReply, error)) { done(nil, kv.ErrOverloaded) }
	_ = c.expectError(c.sendArrival(0), kv.CodeOverloaded)
	for _, test := range []struct {
		delay      time.Duration
		isRepeated bool
	}{{wire.MaxArrivalSetTTL, true}, {2 * wire.MaxArrivalSetTTL, false}} {
		s.world.Run(test.delay)
		requestCount := len(member.arrivals)
		s.world.Run(time.Second)
		if isRepeated := len(member.arrivals) > requestCount; isRepeated != test.isRepeated {
			t.Errorf("after a further %s, the withdrawal is repeated: %t, expected %t", test.delay, isRepeated, test.isRepeated)
		}
	}
}

func TestArrivalOfABlockedConnectionStopsCounting(t *testing.T) {
	s := startBarrierStore(t)
	loop := s.world.NewProcess(event.Peer{Role: event.RoleBroker, Name: "other"}).NewLoop()
	parents := []event.Endpoint{{Name: "first", Address: "first", Service: event.ServiceStore}}
	leaf := broker.New(loop, broker.Config{Parents: parents, Random: s.world.Random, Server: server.Options{Logger: discardLogger}})
	var handler event.Handler
	loop.Listen(event.ServiceStore, func(conn event.Conn, peer event.Peer) event.Handler {
		handler = leaf.Accept(conn, peer)
		return handler
	})
	loop.Post(leaf.Start)
	s.world.Run(time.Second)
	c := s.world.connect("other")
	id := c.sendArrival(0)
	s.world.Run(time.Second)
	s.expectMissing("[1 2]")
	blocked, isImplemented := handler.(event.BlockedInputHandler)
	if !isImplemented {
		t.Fatal("the broker's handler is not an event.BlockedInputHandler")
	}
	loop.Post(blocked.HandleBlockedInput)
	_ = c.expectError(id, kv.CodeUnavailable)
	s.world.Run(10 * time.Millisecond)
	s.expectMissing("[0 1 2]")
}

func TestResumedRelayForwardsNoArrivalOfDeadLeaf(t *testing.T) {
	for _, isLeafDead := range []bool{true, false} {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		relay, leaf := w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "relay"}), w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "leaf"})
		w.startBrokerInProcess(relay, broker.Config{Role: role.Relay}, "member")
		w.startBrokerInProcess(leaf, broker.Config{}, "relay")
		c := w.connect("leaf")
		relay.SetPaused(true)
		c.send(&wire.Arrive{Timeout: time.Hour, Name: "b", Size: 2, Ranks: []uint32{0}, Ticket: 1})
		w.Run(100 * time.Millisecond)
		leaf.SetPaused(true)
		w.Run(20 * time.Second)
		relay.SetPaused(false)
		leaf.SetPaused(isLeafDead)
		if w.Run(5 * time.Second); (len(member.arrivals) == 0) != isLeafDead {
			t.Errorf("the member got %d arrivals; the leaf is dead: %t", len(member.arrivals), isLeafDead)
		}
	}
}

func TestExpiredFenceIsReplacedWithoutAWithdrawal(t *testing.T) {
	const size = 1_000_000
	for _, arrivesAgain := range []bool{true, false} {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		member.onArrival = func(*wire.ArrivalSets, func(*wire.ArriveReply, error)) {}
		w.startBroker("leaf", broker.Config{}, "member")
		c, put := w.connect("leaf"), makeKeyCommit(0, "address")
		put.Timeout = wire.MaxFenceTimeout
		id := c.send(&wire.Fence{Commit: *put, Name: "b", Size: size, Ticket: 1})
		w.Run(time.Second)
		w.answerCommit(member, &wire.CommitReply{Version: 1, Results: wire.MergedResult{}.Pack()}, nil)
		if !w.RunUntil(wire.MaxFenceTimeout, func() bool { return c.frames[id] != nil }) {
			t.Fatal("the fence did not expire")
		}
		if arrivesAgain {
			c.send(&wire.Arrive{Timeout: time.Hour, Name: "b", Size: size, Ranks: []uint32{0}, Ticket: 1})
		}
		w.Run(time.Second)
		isWithdrawn := slices.ContainsFunc(member.arrivals, func(call *wire.ArrivalSets) bool { return len(call.ArrivalSets[0].Callers) == 0 })
		if isWithdrawn == arrivesAgain {
			t.Errorf("the rank was withdrawn: %t; it arrived again: %t", isWithdrawn, arrivesAgain)
		}
	}
}

func TestArrivalSetCarriesLastLogTime(t *testing.T) {
	s := startBarrierStore(t)
	member := s.members[0]
	member.onArrival = func(message *wire.ArrivalSets, done func(*wire.ArriveReply, error)) {
		reply := &wire.ArriveReply{Outcome: wire.BarrierChallenged, LogTime: time.Hour}
		if message.ArrivalSets[0].LogTime == reply.LogTime {
			reply.Outcome = wire.BarrierReleased
		}
		done(reply, nil)
	}
	c := s.world.connect("leaf")
	for range 2 {
		var reply wire.ArriveReply
		if err := c.receive(c.sendArrival(0), &reply); err != nil || reply.Outcome != wire.BarrierReleased || reply.LogTime != 0 {
			t.Fatalf("the client got %+v, %v; expected a release without LogTime", reply, err)
		}
	}
	if count := len(member.arrivals); count != 3 {
		t.Errorf("the member got %d requests, expected two arrivals and one answer", count)
	}
}
