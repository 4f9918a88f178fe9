package broker_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

func TestBrokerWithoutRootRefusesEventualReads(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("member", 0)
	w.startBroker("leaf", broker.Config{}, "member")
	c := w.connect("leaf")
	_ = c.expectError(c.sendRead(atLeast(0), "key"), kv.CodeUnavailable)
	if err := c.receive(c.send(&wire.Status{Timeout: testTimeout}), &wire.StatusReply{}); err != nil || c.welcome.Store != 0 {
		t.Errorf("status returned %v for store %s, expected an answer without a store", err, c.welcome.Store)
	}
}

func TestBrokerLeavesFailedParent(t *testing.T) {
	faults := map[string]func(*testWorld, *scriptedMember){
		"killed":      func(_ *testWorld, m *scriptedMember) { m.process.Kill(false) },
		"powered off": func(_ *testWorld, m *scriptedMember) { m.process.Kill(true) },
		"paused":      func(_ *testWorld, m *scriptedMember) { m.process.SetPaused(true) },
		"partitioned": func(w *testWorld, _ *scriptedMember) { w.SetBlocked("first", "leaf", true) },
		"no majority": func(_ *testWorld, m *scriptedMember) { m.quorumAge = time.Minute },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			first, second := w.startMember("first", 1), w.startMember("second", 1)
			w.startBroker("leaf", broker.Config{}, "first", "second")
			c := w.connect("leaf")
			injectFault(w, first)
			version := second.write("key", "value")
			w.Run(time.Second)
			c.expectValues(c.sendRead(atLeast(version), "key"), "value")
		})
	}
}

func TestBrokerReturnsToPreferredParent(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("second", 1)
	w.startBroker("leaf", broker.Config{}, "first", "second")
	c := w.connect("leaf")
	version := w.startMember("first", 1).write("key", "value")
	w.Run(10 * time.Second)
	c.expectValues(c.sendRead(atLeast(version), "key"), "value")
}

func TestRelayReadsFromAFollowerAfterEachElection(t *testing.T) {
	w := newTestWorld(t)
	first, second := w.startMember("first", 1), w.startMember("second", 1)
	w.startBroker("relay", broker.Config{Role: role.TopRelay}, "first", "second")
	c := w.connect("relay")
	for _, term := range []struct {
		leaderName       string
		leader, follower *scriptedMember
	}{{"first", first, second}, {"second", second, first}} {
		first.leaderName, second.leaderName, term.leader.readKeyCount = term.leaderName, term.leaderName, 0
		w.Run(10 * time.Second)
		term.leader.write("key", term.leaderName)
		c.expectValues(c.sendRead(atLeast(term.follower.write("key", term.leaderName)), "key"), term.leaderName)
		if term.leader.readKeyCount != 0 {
			t.Errorf("leader %q served %d keys, expected 0", term.leaderName, term.leader.readKeyCount)
		}
	}
}

func TestBrokerNeverMovesBackward(t *testing.T) {
	w := newTestWorld(t)
	ahead, behind := w.startMember("ahead", 1), w.startMember("behind", 1)
	ahead.write("key", "old")
	behind.write("key", "old")
	ahead.write("key", "new")
	w.startBroker("leaf", broker.Config{}, "ahead", "behind")
	ahead.process.Kill(false)
	w.Run(time.Second)
	c := w.connect("leaf")
	id := c.sendRead(atLeast(0), "key")
	w.Run(time.Second)
	behind.write("key", "new")
	c.expectValues(id, "new")
}

func TestEventualReadsContinueWithoutMajority(t *testing.T) {
	w := newTestWorld(t)
	for _, name := range []string{"first", "second"} {
		member := w.startMember(name, 1)
		member.write(makePairs("key/", 1000)...)
		member.quorumAge = time.Minute
	}
	w.startBroker("leaf", broker.Config{}, "first", "second")
	c := w.connect("leaf")
	for pairs := makePairs("key/", 1000); len(pairs) > 0; pairs = pairs[2:] {
		c.expectValues(c.sendRead(atLeast(0), pairs[0]), pairs[1])
		w.Run(10 * time.Millisecond)
	}
}

func TestNewStoreResetsBrokerTree(t *testing.T) {
	w := newTestWorld(t)
	original := w.startMember("member", 1)
	original.write("key", "first store")
	version := original.write("other", "value")
	w.startBroker("relay", broker.Config{}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(version), "key"), "first store")

	original.process.Kill(false)
	w.startMember("member", 2).write("key", "second store")
	w.Run(3 * time.Second)
	if !c.isClosed {
		t.Error("a connection to the first store is still open")
	}
	if c = w.connect("leaf"); c.welcome.Store != 2 {
		t.Fatalf("the leaf serves store %s, expected 2", c.welcome.Store)
	}
	c.expectValues(c.sendRead(atLeast(0), "key", "other"), "second store", "")
}

func makeCommit(sequence int) *wire.Commit { return makeKeyCommit(sequence, "key") }

func makeKeyCommit(sequence int, key string) *wire.Commit {
	body := &wire.CommitBody{ID: wire.CommitID{Sequence: uint64(sequence)}, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: key}}}}
	return &wire.Commit{Timeout: testTimeout, Body: new(wire.Codec).Append(nil, body)}
}

func TestCommitsGoStraightToReachableLeader(t *testing.T) {
	w := newTestWorld(t)
	follower, leader := w.startMember("follower", 1), w.startMember("leader", 1)
	follower.leaderName, leader.leaderName = "leader", "leader"
	w.startBroker("relay", broker.Config{}, "follower", "leader")
	c := w.connect("relay")
	for index := range 4 {
		if index == 3 {
			w.SetBlocked("leader", "relay", true)
			w.Run(time.Second)
		}
		c.send(makeCommit(index))
		w.Run(10 * time.Millisecond)
	}
	// The first commit does not wait for the new connection.
	if follower.commitCount != 2 || leader.commitCount != 2 {
		t.Errorf("the follower got %d commits and the leader %d, expected 2 each", follower.commitCount, leader.commitCount)
	}
}

func TestCommitErrorSaysWhetherItWasForwarded(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	c := w.connect("leaf")
	commit := makeCommit(1)

	_ = c.expectError(c.send(&wire.Commit{Timeout: testTimeout, Body: []byte("garbage")}), kv.CodeInvalidArgument)
	_ = c.expectError(c.send(commit), kv.CodeOutcomeUnknown)
	forwarded := c.send(commit)
	w.Run(10 * time.Millisecond)
	member.process.Kill(false)
	_ = c.expectError(forwarded, kv.CodeOutcomeUnknown)
	_ = c.expectError(c.send(commit), kv.CodeUnavailable)
}

func TestRetryOfAnOpenCommitIsNotForwarded(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c := w.connect("leaf")
	_ = c.expectError(c.send(makeCommit(1)), kv.CodeOutcomeUnknown)
	retry := c.send(makeCommit(1))
	w.Run(time.Second)
	member.loop.Post(func() { member.finishCommit(&wire.CommitReply{Version: 7}, nil) })
	var reply wire.CommitReply
	if err := c.receive(retry, &reply); err != nil || reply.Version != 7 || member.commitCount != 1 {
		t.Fatalf("got %+v and error %v after %d forwarded commits, expected version 7 after 1", reply, err, member.commitCount)
	}
	c.send(makeCommit(1))
	if w.Run(time.Second); member.commitCount != 2 {
		t.Errorf("%d commits were forwarded, expected 2: the first call has ended", member.commitCount)
	}
}

func TestCommitWithOldIndexIsNotForwarded(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	for range 20 {
		member.write("key", "value")
	}
	w.startBroker("broker", broker.Config{}, "member")
	c := w.connect("broker")
	body := c.codec.Append(nil, &wire.CommitBody{RecentIndex: 5, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "key"}}}})
	var reply wire.CommitReply
	err := c.receive(c.send(&wire.Commit{Timeout: testTimeout, Body: body, MaxIndexAge: 14}), &reply)
	if err != nil || reply.Result != kv.CodeOutcomeUnknown || reply.LogIndex != 20 || member.commitCount != 0 {
		t.Fatalf("got %+v and error %v after %d forwarded commits, expected a refusal with log index 20", reply, err, member.commitCount)
	}
	c.send(&wire.Commit{Timeout: testTimeout, Body: body, MaxIndexAge: 15})
	c.send(makeCommit(1)) // older still, but without MaxIndexAge
	if w.Run(time.Second); member.commitCount != 2 {
		t.Errorf("%d commits were forwarded, expected 2", member.commitCount)
	}
}

func TestArrivalsAreMergedAtEachHop(t *testing.T) {
	const size = 1000
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c := w.connect("leaf")
	for rank := range uint32(size) {
		c.send(&wire.Arrive{Timeout: testTimeout, Name: "barrier", Size: size, Ranks: []uint32{rank}})
	}
	for id := range uint64(size) {
		if err := c.receive(id+1, &wire.ArriveReply{}); err != nil {
			t.Fatal(err)
		}
	}
	rankCount := 0
	for _, arrival := range member.arrivals {
		for _, hold := range arrival.ArrivalSets {
			rankCount += len(hold.Callers)
		}
	}
	if rankCount != size || len(member.arrivals) > 5 {
		t.Errorf("the member got %d ranks in %d arrivals, expected %d in a few", rankCount, len(member.arrivals), size)
	}
}

func TestOneClientCannotOpenEveryBarrierRound(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	greedy, other := w.connect("leaf"), w.connect("leaf")
	member.process.SetPaused(true)
	makeArrival := func(index int) *wire.Arrive {
		return &wire.Arrive{Timeout: time.Minute, Name: fmt.Sprint("barrier/", index), Size: 2, Ranks: []uint32{0}}
	}
	var lastID uint64
	for index := range 17_000 {
		lastID = greedy.send(makeArrival(index))
	}
	_ = greedy.expectError(lastID, kv.CodeOverloaded)
	repeatedID, otherID := greedy.send(makeArrival(0)), other.send(makeArrival(-1))
	w.Run(10 * time.Millisecond)
	member.process.SetPaused(false)
	if err := errors.Join(greedy.receive(repeatedID, &wire.ArriveReply{}), other.receive(otherID, &wire.ArriveReply{})); err != nil {
		t.Error(err)
	}
}

func TestProtocolViolationsCloseTheConnection(t *testing.T) {
	var codec wire.Codec
	hello := codec.AppendFrame(nil, 0, &wire.Hello{Protocol: wire.ProtocolVersion})
	for name, test := range map[string]struct {
		uid      uint32
		frames   [][]byte
		expected kv.Code
	}{
		"no hello":       {0, [][]byte{codec.AppendFrame(nil, 1, &wire.Read{})}, kv.CodeInvalidArgument},
		"newer protocol": {0, [][]byte{codec.AppendFrame(nil, 0, &wire.Hello{Protocol: 99})}, kv.CodeInvalidArgument},
		"other user":     {1234, [][]byte{hello}, kv.CodePermissionDenied},
		"subscription":   {0, [][]byte{codec.AppendFrame(nil, 0, &wire.Hello{Protocol: wire.ProtocolVersion, Subscribe: true})}, kv.CodePermissionDenied},
		"unknown type":   {0, [][]byte{hello, {200, 1}}, kv.CodeInvalidArgument},
		"truncated body": {0, [][]byte{hello, {byte(wire.TypeRead), 1, 5}}, kv.CodeInvalidArgument},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			w.startMember("member", 1)
			w.startBroker("leaf", broker.Config{}, "member")
			c := w.dial("leaf", event.Peer{Role: event.RoleLocal, UID: test.uid})
			for _, frame := range test.frames {
				c.conn.Send(frame)
			}
			if !w.RunUntil(time.Second, func() bool { return c.isClosed }) {
				t.Fatal("the connection is still open")
			}
			_ = c.expectError(0, test.expected)
		})
	}
}

// FuzzClientFrame checks that no frame from a client stops a broker or its parent from serving.
func FuzzClientFrame(f *testing.F) {
	var codec wire.Codec
	for _, message := range []wire.Message{
		&wire.Read{Timeout: time.Second, Keys: [][]byte{[]byte("key")}},
		&wire.WaitKey{Timeout: time.Second, Key: []byte("key")},
		&wire.List{Timeout: time.Second, Prefix: []byte("k"), OneLevel: true},
		&wire.ReadValue{Timeout: time.Second, Key: []byte("key")},
		&wire.Pin{Timeout: time.Second, Version: 1},
		&wire.Fetch{Timeout: time.Second, Locators: []wire.Locator{{}}},
		&wire.ReadIndex{Timeout: time.Second, Barrier: "barrier"},
		&wire.Arrive{Timeout: time.Second, Name: "barrier", Size: 2, Ranks: []uint32{1}},
		&wire.Commit{Timeout: time.Second},
	} {
		f.Add(codec.AppendFrame(nil, 1, message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		w := newTestWorld(t)
		version := w.startMember("member", 1).write("key", "value")
		w.startBroker("leaf", broker.Config{CacheBytes: 64 << 10}, "member")
		w.connect("leaf").conn.Send(frame)
		w.Run(20 * time.Millisecond)
		c := w.connect("leaf")
		c.expectValues(c.sendRead(atLeast(version), "key"), "value")
	})
}
