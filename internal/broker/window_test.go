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
	"holloway.example/rootcast/internal/platform/transport"
)

const (
	windowTestDelay = 50 * time.Millisecond
	minCommitWindow = 32
)

func startPacedRelay(t *testing.T) (*testWorld, *scriptedMember, *testClient) {
	return startRelayWithWindow(t, 0)
}

func startRelayWithWindow(t *testing.T, minCommitWindow int) (*testWorld, *scriptedMember, *testClient) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.TopRelay, MinCommitWindow: minCommitWindow, LinkDelay: transport.Delay{Base: windowTestDelay}}, "member")
	return w, member, w.connect("relay")
}

func TestReadPassesAnotherJobsBurst(t *testing.T) {
	// A window that doubles needs 7 round trips, and a fixed one 118.
	const windowCount = 117
	for brokerRole, leastKeyCount := range map[role.Role]int{role.TopRelay: 256, role.Relay: 256, role.Leaf: 96} {
		w, burstCount := newTestWorld(t), windowCount*leastKeyCount
		member := w.startMember("member", 1)
		w.startBroker("broker", broker.Config{Role: brokerRole, LinkDelay: transport.Delay{Base: windowTestDelay}}, "member")
		c := w.connect("broker")
		for index := range burstCount {
			c.sendRead(atLeast(0), fmt.Sprintf("jobs/large/%d/address", index))
		}
		otherID, expectedCount := c.sendRead(atLeast(0), "jobs/small/0/address"), leastKeyCount
		if brokerRole != role.TopRelay {
			expectedCount += 2 // The burst's first excess read and the other job's bypass the window.
		}
		if w.Run(windowTestDelay / 2); member.readKeyCount != expectedCount {
			t.Fatalf("role %d: %d keys were in flight, expected %d", brokerRole, member.readKeyCount, expectedCount)
		}
		if w.Run(2 * windowTestDelay); c.frames[otherID] == nil || c.frames[uint64(burstCount)] != nil {
			t.Fatalf("role %d: the other job's read did not pass the burst in the second round trip", brokerRole)
		}
		if w.Run(6 * windowTestDelay); len(c.frames) != burstCount+1 {
			t.Errorf("role %d: %d of %d reads were answered after 8 round trips", brokerRole, len(c.frames), burstCount+1)
		}
	}
}

func TestCommitPassesAnotherJobsBurstAtLeaf(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{Role: role.TopLeaf}, "member")
	c := w.connect("leaf")
	for index := range 200 {
		c.send(makeKeyCommit(index, fmt.Sprintf("jobs/large/%d/address", index)))
	}
	other := makeKeyCommit(200, "jobs/small/0/address")
	c.send(other)
	if w.Run(windowTestDelay); member.commitCount != 24 {
		t.Fatalf("%d commits were in flight, expected the least window of 24", member.commitCount)
	}
	// The reply frees one slot, and adds one.
	member.loop.Post(func() { member.finishCommit(&wire.CommitReply{Version: 1}, nil) })
	if w.Run(windowTestDelay); member.commitCount != 26 || !slices.Contains(member.commitBodies, string(other.Body)) {
		t.Errorf("%d commits were forwarded, expected 26 with that of the other job", member.commitCount)
	}
}

func TestChildrenOfMembersDivideLeastCommitWindow(t *testing.T) {
	for childCount, expectedCount := range map[int]int{2: 96, 16: 96, 32: 48, 64: 24, 1000: 24} {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		w.startBroker("leaf", broker.Config{Role: role.TopLeaf, MemberChildCount: childCount}, "member")
		c := w.connect("leaf")
		for index := range 200 {
			c.send(makeCommit(index))
		}
		if w.Run(windowTestDelay); member.commitCount != expectedCount {
			t.Errorf("%d commits were in flight at one of %d children, expected %d", member.commitCount, childCount, expectedCount)
		}
	}
}

func TestMergedCommitsHaveTheirOwnWindow(t *testing.T) {
	const mergedCount = 5
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.TopRelay, MemberChildCount: 110}, "member")
	leaf := w.dial("relay", event.Peer{Role: event.RoleBroker, Name: "leaf"})
	leaf.conn.Send(leaf.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	for index := range mergedCount {
		body := wire.CommitBody{ID: wire.NewGroupID(1, uint64(index+1)), Txn: wire.NewMergedTxn("jobs/large/start", make([]byte, 28<<10))}
		body.ID.MarkJobSize(1 << 30)
		leaf.send(&wire.Commit{Timeout: time.Minute, Body: new(wire.Codec).Append(nil, &body)})
	}
	for expectedCount := 1; expectedCount < mergedCount; expectedCount++ {
		if w.Run(200 * time.Millisecond); member.commitCount != expectedCount {
			t.Fatalf("%d merged commits were forwarded, expected %d", member.commitCount, expectedCount)
		}
		member.loop.Post(func() { member.finishCommit(&wire.CommitReply{Version: 1}, nil) })
	}
	w.Run(200 * time.Millisecond)
	other := makeKeyCommit(0, "jobs/small/0/address")
	leaf.send(other)
	if w.Run(windowTestDelay); !slices.Contains(member.commitBodies, string(other.Body)) {
		t.Error("the other job's commit waited behind a merged commit")
	}
	small := new(wire.Codec).Append(nil, &wire.CommitBody{ID: wire.NewGroupID(2, 1), Txn: wire.NewMergedTxn("jobs/small/start", nil)})
	leaf.send(&wire.Commit{Timeout: time.Minute, Body: small})
	if w.Run(windowTestDelay); !slices.Contains(member.commitBodies, string(small)) {
		t.Error("the small job's merged commit waited behind that of the large job")
	}
}

func TestFutureTokensDoNotHoldTheFetchWindow(t *testing.T) {
	w, _, c := startPacedRelay(t)
	for index := range 2000 {
		c.sendRead(atLeast(1000), fmt.Sprint("future/", index))
	}
	id := c.sendRead(atLeast(0), "key")
	if w.Run(2 * windowTestDelay); c.frames[id] == nil {
		t.Error("a read of the current version waited behind reads of a future one")
	}
}

func TestQueuedCommitKeepsItsBody(t *testing.T) {
	w, member, c := startPacedRelay(t)
	for index := range 200 {
		c.send(makeCommit(index))
	}
	w.Run(time.Second)
	member.loop.Post(func() { member.finishCommit(&wire.CommitReply{Version: 1}, nil) })
	w.Run(time.Second)
	if member.commitCount <= minCommitWindow || member.commitBodies[minCommitWindow] != string(makeCommit(minCommitWindow).Body) {
		t.Errorf("the commits after the first %d arrived with the bodies %q", minCommitWindow, member.commitBodies[minCommitWindow:])
	}
}

func TestQueuedCommitsFailWhenTheLinkCloses(t *testing.T) {
	const commitCount = 1000
	w, member, c := startPacedRelay(t)
	for index := range commitCount {
		c.send(makeCommit(index))
	}
	if w.Run(time.Second); member.commitCount != minCommitWindow {
		t.Fatalf("%d commits were forwarded, expected the least window of %d", member.commitCount, minCommitWindow)
	}
	member.process.Kill(false)
	for id := range uint64(commitCount) {
		expected := kv.CodeUnavailable
		if id < minCommitWindow {
			expected = kv.CodeOutcomeUnknown
		}
		if err := c.receive(id+1, &wire.CommitReply{}); kv.CodeOf(err) != expected {
			t.Fatalf("commit %d returned %v, expected %s", id, err, expected)
		}
	}
}

func TestWindowKeepsItsUsualRateWhenLatencyRises(t *testing.T) {
	// The least window carries 5,120 keys a second at the higher latency.
	const readsPerStep, step, highLatency = 100, 10 * time.Millisecond, 200 * time.Millisecond
	w := newTestWorld(t)
	w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.TopRelay}, "member")
	c, sentCount := w.connect("relay"), 0
	sendReads := func(duration time.Duration) {
		for range duration / step {
			for range readsPerStep {
				sentCount++
				c.sendRead(atLeast(0), fmt.Sprint("key", sentCount))
			}
			w.Run(step)
		}
	}
	sendReads(5 * time.Second)
	w.NetworkLatency = func(from, _ string) time.Duration {
		if from == "member" {
			return highLatency
		}
		return 0
	}
	sendReads(2 * time.Second)
	if openCount, limit := sentCount-len(c.frames), int(2*highLatency/step*readsPerStep); openCount > limit {
		t.Errorf("%d reads are unanswered, expected at most %d, which is two round trips", openCount, limit)
	}
}
