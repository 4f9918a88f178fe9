package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

// startSmallLeaf returns a member, and a function that returns the retained memory at the leaf's last admission.
func startSmallLeaf(w *testWorld) (*scriptedMember, func() int) {
	member, memory, limits := w.startMember("member", 1), budget.New(nil), budget.BrokerLimits(false)
	w.startBroker("leaf", broker.Config{Server: server.Options{Memory: memory}}, "member")
	limits.RequestBytes = 64 << 10
	memory.SetLimits(limits)
	return member, memory.GetDemandBytes
}

// inlineLoop is a budget.Loop without buffers, which runs callbacks on the test's goroutine.
type inlineLoop struct{}

func (inlineLoop) PostAndWait(callback func()) { callback() }
func (inlineLoop) ShrinkBuffers(int)           {}

func setGatewayBytes(memory *budget.MemoryBudget, byteCount int) {
	memory.AddGatewayBytes(byteCount - memory.GetGatewayBytes())
	memory.Rebalance(0)
}

func TestTimedOutRequestsCountUntilTheParentAnswers(t *testing.T) {
	w := newTestWorld(t)
	member, getRetainedBytes := startSmallLeaf(w)
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(0), "first"), "")
	idleBytes := getRetainedBytes()
	member.process.SetPaused(true)
	var lastID uint64
	for index := range 100 {
		lastID = c.send(&wire.Read{Timeout: time.Millisecond, Keys: [][]byte{fmt.Append(nil, "key", index)}})
		w.Run(3 * time.Millisecond)
	}
	_ = c.expectError(2, kv.CodeNotFresh)
	_ = c.expectError(lastID, kv.CodeOverloaded)
	member.process.SetPaused(false)
	w.Run(100 * time.Millisecond)
	if c.expectValues(c.sendRead(atLeast(0), "later"), ""); getRetainedBytes() != idleBytes {
		t.Errorf("the leaf retains %d bytes after the replies, expected %d", getRetainedBytes(), idleBytes)
	}
}

func TestWatchesLeaveMemoryForReadsAndReleaseIt(t *testing.T) {
	w := newTestWorld(t)
	_, getRetainedBytes := startSmallLeaf(w)
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(0), "first"), "")
	idleBytes := getRetainedBytes()
	var lastID uint64
	for index := range 100 {
		lastID = c.sendWatch(fmt.Sprint("key", index), 0)
	}
	_ = c.expectError(lastID, kv.CodeQuotaExceeded)
	c.expectValues(c.sendRead(atLeast(0), "other"), "")
	w.Run(5 * time.Minute)
	if c.expectValues(c.sendRead(atLeast(0), "later"), ""); getRetainedBytes() != idleBytes {
		t.Errorf("the leaf retains %d bytes after the watches ended, expected %d", getRetainedBytes(), idleBytes)
	}
}

func TestWideCachedReadReturnsEachValue(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	var keys, values, pairs []string
	for index := range 3000 {
		keys, values = append(keys, fmt.Sprint("key", index)), append(values, fmt.Sprintf("%02000d", index))
		pairs = append(pairs, keys[index], values[index])
	}
	c, freshness := w.connect("leaf"), atLeast(member.write(pairs...))
	// The first reply passes through, and the second comes from the cache.
	for range 2 {
		c.expectValues(c.sendRead(freshness, keys...), values...)
	}
	if member.readKeyCount != len(keys) {
		t.Errorf("the member read %d keys, expected %d", member.readKeyCount, len(keys))
	}
}

func TestWideSnapshotReadsTakeTurns(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	exact := wire.Freshness{Mode: wire.ModeExact, Version: member.write("key", "value")}
	c, keys := w.connect("leaf"), slices.Repeat([]string{"key"}, kv.MaxReadKeys)
	for _, id := range []uint64{c.sendRead(exact, keys...), c.sendRead(exact, keys...), c.sendRead(exact, keys...)} {
		c.expectValues(id, slices.Repeat([]string{"value"}, len(keys))...)
	}
}

func TestLeafYieldsToTheGatewayAndRecovers(t *testing.T) {
	w := newTestWorld(t)
	member, memory := w.startMember("member", 1), budget.New(inlineLoop{})
	member.write("key", "old")
	leaf := w.startBroker("leaf", broker.Config{Server: server.Options{Memory: memory}}, "member")
	c := w.connect("leaf")
	isCached := func() bool {
		_, _, isAnswered := leaf.ReadCached(0, kv.Token{Store: 1}, [][]byte{[]byte("key")})
		return isAnswered
	}
	c.expectValues(c.sendRead(atLeast(0), "key"), "old")
	setGatewayBytes(memory, 17<<20)
	if yieldedBytes := memory.GetDemandBytes(); yieldedBytes < 17<<20 || !isCached() {
		t.Errorf("buffers yielded %d bytes, key cached = %t; expected 17 MiB and an intact cache", yieldedBytes, isCached())
	}
	setGatewayBytes(memory, 64<<20)
	if isCached() {
		t.Error("the entry cache was not replaced")
	}
	c.expectValues(c.sendRead(atLeast(0), "key"), "old")
	if w.Run(time.Minute); !isCached() {
		t.Error("the entry cache was restored while the gateway held its memory")
	}
	setGatewayBytes(memory, 0)
	if w.Run(time.Minute); isCached() {
		t.Error("the entry cache was not restored")
	}
	c.expectValues(c.sendRead(atLeast(member.write("key", "new")), "key"), "new")
}

func TestEndedWatchesCountAgainstTheirUser(t *testing.T) {
	w := newTestWorld(t)
	member, getRetainedBytes := startSmallLeaf(w)
	member.setGrants(writableGrant)
	c := w.connectUser()
	for index := range 200 {
		c.send(&wire.Watch{Timeout: time.Millisecond, Since: 1, Target: kv.WatchTarget{Key: fmt.Sprint("own/", index)}})
		w.Run(5 * time.Millisecond)
	}
	_ = c.expectError(c.lastID, kv.CodeOverloaded)
	if retainedBytes := getRetainedBytes(); retainedBytes > 96<<10 {
		t.Errorf("the user's ended watches retain %d bytes, expected 32 of the 128 KiB to remain free", retainedBytes)
	}
	other := w.connect("leaf")
	other.expectChanges(other.sendWatch("a", member.write("a", "1")-1), "a=1")
}

func TestLargeCommitDoesNotBlockTheOtherRequestsOfItsUser(t *testing.T) {
	w := newTestWorld(t)
	member, _ := startSmallLeaf(w)
	member.setGrants(writableGrant)
	value := make([]byte, 12<<20)
	large := buildCommit(wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{
		{Kind: kv.OperationPut, Key: "own/a", Value: value}, {Kind: kv.OperationPut, Key: "own/b", Value: value},
	}}})
	c := w.connectUser()
	w.connectUser().send(large)
	w.Run(time.Second)
	c.expectValues(c.sendRead(atLeast(1), "own/c"), "")
	c.send(buildWrite(kv.OperationPut, "own/c"))
	_ = c.expectError(c.send(large), kv.CodeOverloaded)
	if w.Run(time.Second); member.commitCount != 2 {
		t.Errorf("%d commits reached the member, expected the first large one and the small one", member.commitCount)
	}
}

func TestReadAboveTheWaiterBudgetPullsItsVersion(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{AnnounceDelay: transport.Delay{Base: time.Hour}, Server: server.Options{PendingBytes: 256 << 10}}, "member")
	c, keys := w.connect("leaf"), slices.Repeat([]string{strings.Repeat("k", kv.MaxKeyBytes)}, 100)
	c.expectValues(c.sendRead(atLeast(member.write(keys[0], "1")), keys...), slices.Repeat([]string{"1"}, len(keys))...)
}
