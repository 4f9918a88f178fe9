package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// expectParentState checks the broker's parent, and how many parents it has had.
func (w *testWorld) expectParentState(b *broker.Broker, name string, connectionCount uint64) {
	w.t.Helper()
	if stats := b.GetStats(); stats.ParentName != name || stats.ParentConnections != connectionCount {
		w.t.Fatalf("the parent is %q after %d connections, expected %q after %d", stats.ParentName, stats.ParentConnections, name, connectionCount)
	}
}

// limitBandwidth applies to the output of the named processes, which must start later.
func (w *testWorld) limitBandwidth(bytesPerSecond float64, names ...string) {
	for _, name := range names {
		w.Machines[name] = &simulated.Machine{BytesPerSecond: bytesPerSecond}
	}
}

func TestLargeReplyOnASlowLinkKeepsTheParent(t *testing.T) {
	for _, brokerRole := range []role.Role{role.TopLeaf, role.TopRelay} {
		w := newTestWorld(t)
		w.limitBandwidth(1e9, "first", "second", "broker")
		var keys, values, pairs []string
		for index := range 2000 {
			keys, values = append(keys, fmt.Sprint("key/", index)), append(values, strings.Repeat("v", 2000))
			pairs = append(pairs, keys[index], values[index])
		}
		w.startMember("first", 1).write(pairs...)
		w.startMember("second", 1).write(pairs...)
		b := w.startBroker("broker", broker.Config{Role: brokerRole}, "first", "second")
		w.Machines["broker"].ReceiveBytesPerSecond = 500e3
		c, request := w.connect("broker"), &wire.Read{Timeout: 30 * time.Second}
		for _, key := range keys {
			request.Keys = append(request.Keys, []byte(key))
		}
		c.expectValues(c.send(request), values...)
		w.expectParentState(b, "first", 1)
	}
}

func TestFetchWithoutWaitersIsNotResent(t *testing.T) {
	w := newTestWorld(t)
	first, second := w.startMember("first", 1), w.startMember("second", 1)
	w.startBroker("leaf", broker.Config{}, "first", "second")
	departing, remaining := w.connect("leaf"), w.connect("leaf")
	first.process.SetPaused(true)
	departing.sendRead(atLeast(0), "abandoned")
	departing.sendRead(atLeast(0), "shared")
	w.Run(10 * time.Millisecond)
	id := remaining.sendRead(atLeast(0), "shared")
	departing.conn.Close()
	remaining.expectValues(id, "")
	if w.Run(time.Second); second.readKeyCount != 1 {
		t.Errorf("the new parent served %d keys, expected only the shared one", second.readKeyCount)
	}
}

func TestBrokerLeavesParentThatReceivesNoRequests(t *testing.T) {
	for _, request := range []wire.Request{
		&wire.Read{Timeout: time.Minute, Keys: [][]byte{[]byte("key")}},
		&wire.ReadIndex{Timeout: time.Minute},
		&wire.Arrive{Timeout: time.Minute, Name: "barrier", Size: 2, Ranks: []uint32{0}},
		makeCommit(1),
		makeLargeCommit(3000, time.Minute),
	} {
		t.Run(fmt.Sprintf("%T", request), func(t *testing.T) {
			w := newTestWorld(t)
			w.startMember("first", 1)
			w.startMember("second", 1)
			leaf := w.startBroker("leaf", broker.Config{}, "first", "second")
			w.SetBlocked("leaf", "first", true)
			w.connect("leaf").send(request)
			w.Run(3500 * time.Millisecond)
			w.expectParentState(leaf, "second", 2)
		})
	}
}

func TestCommitLeavesLeaderLinkThatReceivesNoRequests(t *testing.T) {
	f := newRelayFixture(t)
	f.SetBlocked("relay", "leader", true)
	startTime := f.Now()
	_ = f.client.expectError(f.client.send(makeCommit(1)), kv.CodeOutcomeUnknown)
	commitCount := f.followers[0].commitCount
	f.client.send(makeCommit(1))
	f.Run(10 * time.Millisecond)
	if elapsed := f.Now() - startTime; elapsed > 4*time.Second || f.followers[0].commitCount != commitCount+1 {
		t.Errorf("the follower got %d retries after %v, expected 1 within 4s", f.followers[0].commitCount-commitCount, elapsed)
	}
}

func TestSlowStoreAndLongPollsChangeNoParent(t *testing.T) {
	f := newRelayPairFixture(t)
	for index := range 30 {
		f.client.send(makeCommit(index))
		f.client.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte(fmt.Sprint("absent/", index))})
		f.client.sendRead(atLeast(1000), "key")
		f.Run(time.Second)
	}
	f.expectParentState(f.leaf, "first", 1)
	f.expectParentState(f.first, "member", 1)
}

func makeLargeCommit(valueBytes int, timeout time.Duration) *wire.Commit {
	body := &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "key", Value: make([]byte, valueBytes)}}}}
	return &wire.Commit{Timeout: timeout, Body: new(wire.Codec).Append(nil, body)}
}

func TestSlowUploadKeepsItsLink(t *testing.T) {
	for _, bytesPerSecond := range []int{200e3, 30e3} {
		w := newTestWorld(t)
		w.limitBandwidth(float64(bytesPerSecond), "member", "leaf")
		member := w.startMember("member", 1)
		w.startBroker("leaf", broker.Config{}, "member")
		c := w.connect("leaf")
		id := c.send(makeLargeCommit(45*bytesPerSecond, time.Minute))
		if !w.RunUntil(time.Minute, func() bool { return member.commitCount == 1 }) {
			t.Fatalf("at %d bytes/s, the commit did not reach the member", bytesPerSecond)
		}
		w.answerCommit(member, &wire.CommitReply{Version: 1}, nil)
		if err := c.receive(id, &wire.CommitReply{}); err != nil {
			t.Errorf("at %d bytes/s, the commit failed: %v", bytesPerSecond, err)
		}
	}
}

// The upload takes 30 s, and each call of the leaf times out after 15 s.
func TestRetriesWaitForSlowUploadOfRelay(t *testing.T) {
	w := newTestWorld(t)
	w.limitBandwidth(1e9, "member", "relay", "leaf")
	w.Machines["member"].ReceiveBytesPerSecond = 200e3
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.Relay}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c, commit := w.connect("leaf"), makeLargeCommit(6e6, testTimeout)
	var id uint64
	for endTime := w.Now() + time.Minute; w.Now() < endTime && member.commitCount == 0; {
		id = c.send(commit)
		w.RunUntil(time.Second, func() bool { return member.commitCount > 0 })
	}
	w.Run(time.Millisecond)
	w.answerCommit(member, &wire.CommitReply{Version: 1}, nil)
	if err := c.receive(id, &wire.CommitReply{}); err != nil {
		t.Errorf("the last attempt failed: %v", err)
	}
	if w.Run(time.Minute); member.commitCount != 1 || member.withdrawalCount != 0 {
		t.Errorf("the member has %d commits and %d withdrawals, expected 1 and 0", member.commitCount, member.withdrawalCount)
	}
}

// relayPairFixture is a leaf below the relays "first" and "second", with "member" as its last fallback.
type relayPairFixture struct {
	*testWorld
	member      *scriptedMember
	first, leaf *broker.Broker
	client      *testClient
}

func newRelayPairFixture(t *testing.T) *relayPairFixture {
	f := &relayPairFixture{testWorld: newTestWorld(t)}
	f.member = f.startMember("member", 1)
	f.member.write("key", "value")
	f.first = f.startBroker("first", broker.Config{Role: role.TopRelay}, "member")
	f.Run(300 * time.Millisecond) // The relays' timers differ in phase.
	f.startBroker("second", broker.Config{Role: role.TopRelay}, "member")
	f.leaf = f.startBroker("leaf", buildLeafConfig("first", "second"), "member")
	f.client = f.connect("leaf")
	return f
}

// delayRelayInput raises the latency from the member to the named relays to delay within 10 s, while one client confirms once a second.
func (f *relayPairFixture) delayRelayInput(delay time.Duration, relays ...string) {
	startTime, drawLatency := f.Now(), f.NetworkLatency
	f.NetworkLatency = func(from, to string) time.Duration {
		if from == "member" && slices.Contains(relays, to) {
			return min(time.Duration((f.Now()-startTime).Seconds()/10*float64(delay)), delay) + drawLatency(from, to)
		}
		return drawLatency(from, to)
	}
	for range 20 {
		f.client.send(&wire.ReadIndex{Timeout: testTimeout})
		f.Run(time.Second)
	}
}

func TestLeafLeavesRelayWithASlowParentLink(t *testing.T) {
	f := newRelayPairFixture(t)
	f.delayRelayInput(1500*time.Millisecond, "first")
	f.Run(time.Minute)
	f.expectParentState(f.leaf, "second", 2)
}

func TestLeafStaysWhileEveryRelayHasASlowParentLink(t *testing.T) {
	f := newRelayPairFixture(t)
	busy := f.connect("second")
	var sendReadIndex func()
	sendReadIndex = func() {
		busy.send(&wire.ReadIndex{Timeout: testTimeout})
		f.Schedule(time.Second, sendReadIndex)
	}
	sendReadIndex()
	f.delayRelayInput(1500*time.Millisecond, "first", "second")
	f.expectParentState(f.leaf, "first", 1)
}

func TestBrokerLeavesParentThatAcceptsNoBulkLink(t *testing.T) {
	w := newTestWorld(t)
	first := w.startMember("first", 1)
	const keyCount = 300 // A short listing needs no bulk link.
	var pairs []string
	for index := range keyCount {
		pairs = append(pairs, fmt.Sprint("key", index), strings.Repeat("v", 1500))
	}
	first.write(pairs...)
	w.startMember("second", 1).write(pairs...)
	leaf := w.startBroker("leaf", broker.Config{}, "first", "second")
	first.loop.Listen(event.ServiceStore, func(conn event.Conn, _ event.Peer) event.Handler {
		conn.Close()
		return nil
	})
	c := w.connect("leaf")
	if count := c.countKeys(wire.List{Timeout: time.Second, IsCount: true}); count != keyCount {
		t.Errorf("the count without a bulk link is %d, expected %d", count, keyCount)
	}
	w.Run(100 * time.Millisecond)
	w.expectParentState(leaf, "first", 1)
	_ = c.receive(c.send(&wire.List{Timeout: time.Second}), &wire.ListReply{})
	w.Run(100 * time.Millisecond)
	w.expectParentState(leaf, "second", 2)
	if keys := c.listKeys(wire.List{}, func() {}); len(keys) != keyCount {
		t.Errorf("the listing has %d keys, expected %d", len(keys), keyCount)
	}
}

func TestRelayWithoutCommitsLeavesFollowerThatReportsNoLag(t *testing.T) {
	f := newRelayFixture(t)
	for range 50 {
		version := f.leader.write("key", "value")
		f.followers[1].write("key", "value")
		f.followers[2].write("key", "value")
		f.Schedule(800*time.Millisecond, func() { f.followers[0].write("key", "value") })
		f.client.sendRead(atLeast(version), "key")
		f.Run(100 * time.Millisecond)
	}
	f.expectParent("follower1")
}
