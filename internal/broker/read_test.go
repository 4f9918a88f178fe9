package broker_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

func makePairs(prefix string, count int) (pairs []string) {
	for index := range count {
		pairs = append(pairs, fmt.Sprintf("%s%06d", prefix, index), fmt.Sprintf("value %0100d", index))
	}
	return pairs
}

func TestTokenReadIsFreshBehindDelayedLinks(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	config := broker.Config{LinkDelay: transport.Delay{Base: 200 * time.Millisecond}}
	member.write("key", "old")
	w.startBroker("relay", config, "member")
	w.startBroker("leaf", config, "relay")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(1), "key", "other"), "old", "")

	version := member.write("key", "new", "other", "present")
	c.expectValues(c.sendRead(atLeast(0), "key", "other"), "old", "")
	c.expectValues(c.sendRead(atLeast(version), "key", "other"), "new", "present")
}

func TestFutureTokenTimesOutAndDelaysNobody(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	config := broker.Config{AnnounceDelay: transport.Delay{Base: time.Minute}}
	w.startBroker("relay", config, "member")
	w.startBroker("leaf", config, "relay")
	c := w.connect("leaf")
	future := c.sendRead(atLeast(1000), "key")
	w.Run(10 * time.Millisecond)
	start := w.Now()
	c.expectValues(c.sendRead(atLeast(member.write("key", "value")), "key"), "value")
	if elapsed := w.Now() - start; elapsed > 10*time.Millisecond {
		t.Errorf("the read took %v of simulated time behind a far-future token", elapsed)
	}
	err := c.expectError(future, kv.CodeNotFresh)
	if !strings.Contains(err.Error(), "version 1000 is required") || !strings.Contains(err.Error(), "has version 1") {
		t.Errorf("error %q does not name both versions", err)
	}
}

func TestFullWaiterTableRefusesHighestVersions(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{Server: server.Options{PendingBytes: 64 << 10}}, "member")
	var clients []*testClient
	for index := range 200 {
		clients = append(clients, w.connect("leaf"))
		clients[index].sendRead(atLeast(uint64(1000 - index)))
	}
	c := w.connect("leaf")
	next := c.sendRead(atLeast(1), "key")
	w.Run(10 * time.Millisecond)
	member.write("key", "value")
	c.expectValues(next, "value")
	_ = clients[0].expectError(1, kv.CodeOverloaded)
	_ = clients[199].expectError(1, kv.CodeNotFresh)
}

func TestGreedyConnectionLeavesRoomForOthers(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{Server: server.Options{PendingBytes: 64 << 10}}, "member")
	greedy, other := w.connect("leaf"), w.connect("leaf")
	var lastID uint64
	for range 1000 {
		lastID = greedy.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("never")})
	}
	_ = greedy.expectError(lastID, kv.CodeOverloaded)
	other.expectValues(other.sendRead(atLeast(member.write("key", "value")), "key"), "value")
}

func TestLatestAndMaxStaleness(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{AnnounceDelay: transport.Delay{Base: time.Second}}, "member")
	c := w.connect("leaf")
	member.write("key", "first")
	c.expectValues(c.sendRead(wire.Freshness{Mode: wire.ModeLatest}, "key"), "first")

	member.write("key", "second")
	c.expectValues(c.sendRead(wire.Freshness{Mode: wire.ModeMaxStaleness, Staleness: time.Minute}, "key"), "first")
	if member.confirmCount != 1 {
		t.Errorf("the member confirmed %d times, expected the first confirmation to be reused", member.confirmCount)
	}
	w.Run(20 * time.Millisecond)
	c.expectValues(c.sendRead(wire.Freshness{Mode: wire.ModeMaxStaleness, Staleness: 10 * time.Millisecond}, "key"), "second")
}

func TestLatestDoesNotJoinAnEarlierConfirmation(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{LinkDelay: transport.Delay{Base: 200 * time.Millisecond}}, "member")
	c := w.connect("leaf")
	c.sendRead(wire.Freshness{Mode: wire.ModeLatest})
	w.Run(50 * time.Millisecond)
	version := member.write("key", "value")
	if actual := c.expectValues(c.sendRead(wire.Freshness{Mode: wire.ModeLatest})); actual < version {
		t.Errorf("the read returned version %d, expected at least %d", actual, version)
	}
}

func TestExpiredRootIsReplaced(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	member.write("key", "old")
	w.startBroker("leaf", broker.Config{AnnounceDelay: transport.Delay{Base: time.Second}}, "member")
	member.oldestVersion = member.write("key", "new")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(0), "key"), "new")
	_ = c.expectError(c.sendRead(wire.Freshness{Mode: wire.ModeExact, Version: 1}, "key"), kv.CodeSnapshotExpired)
}

func TestLargestReadPassesThroughSmallCaches(t *testing.T) {
	w := newTestWorld(t)
	pairs := makePairs("key/", 4*kv.MaxReadKeys)
	version := w.startMember("member", 1).write(pairs...)
	w.startBroker("relay", broker.Config{CacheBytes: 4 << 20}, "member")
	w.startBroker("leaf", broker.Config{CacheBytes: 4 << 20}, "relay")
	var keys, values []string
	for _, index := range w.Random.Perm(len(pairs) / 2)[:kv.MaxReadKeys] {
		keys, values = append(keys, pairs[2*index]), append(values, pairs[2*index+1])
	}
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(version), keys...), values...)
}

func TestReplyLargerThanTheCacheIsUsed(t *testing.T) {
	w := newTestWorld(t)
	pairs := makePairs("key/", 5000)
	version := w.startMember("member", 1).write(pairs...)
	w.startBroker("relay", broker.Config{CacheBytes: 8 << 10}, "member")
	w.startBroker("leaf", broker.Config{CacheBytes: 8 << 10}, "relay")
	if keys := w.connect("leaf").listKeys(wire.List{Freshness: atLeast(version), Prefix: []byte("key/")}, func() {}); len(keys) != len(pairs)/2 {
		t.Errorf("the listing has %d keys, expected %d", len(keys), len(pairs)/2)
	}
}

// listKeys pages through a listing, and calls afterPage between pages.
func (c *testClient) listKeys(message wire.List, afterPage func()) (keys []string) {
	c.world.t.Helper()
	for message.Timeout = testTimeout; ; afterPage() {
		var reply wire.ListReply
		if err := c.receive(c.send(&message), &reply); err != nil {
			c.world.t.Fatalf("listing %q: %v", message.Prefix, err)
		}
		for _, entry := range reply.Entries {
			keys = append(keys, string(entry.Key))
		}
		if len(reply.Next) == 0 {
			return keys
		}
		message.Freshness = wire.Freshness{Mode: wire.ModeExact, Version: reply.Version}
		if message.IsReverse {
			message.End = reply.Next
		} else {
			message.Start = reply.Next
		}
	}
}

func TestListingPagesComeFromOneSnapshot(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	version := member.write(slices.Concat(makePairs("a/", 500), makePairs("b/x/", 9000), makePairs("b/y", 2), makePairs("c/", 500))...)
	w.startBroker("relay", broker.Config{}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c := w.connect("leaf")

	keys := c.listKeys(wire.List{Freshness: atLeast(version), Prefix: []byte("b/"), OneLevel: true}, func() {})
	if expected := []string{"b/x/", "b/y000000", "b/y000001"}; !slices.Equal(keys, expected) {
		t.Errorf("the one-level listing is %q, expected %q", keys, expected)
	}
	keys = c.listKeys(wire.List{Freshness: atLeast(version), Prefix: []byte("b/")}, func() { member.write("b/z", "late") })
	if len(keys) != 9002 || !slices.IsSorted(keys) || len(slices.Compact(keys)) != 9002 {
		t.Errorf("the listing has %d keys, expected 9002 distinct ones in order", len(keys))
	}
}

func (c *testClient) readLargeValue(key string, version uint64) (value []byte) {
	t := c.world.t
	t.Helper()
	var read wire.ReadReply
	if err := c.receive(c.sendRead(atLeast(version), key), &read); err != nil || !read.Items[0].IsChunked() {
		t.Fatalf("reading %q returned %+v and error %v, expected a chunked item", key, read, err)
	}
	for item := read.Items[0]; len(value) < int(item.Size); {
		var page wire.ValueReply
		message := &wire.ReadValue{
			Timeout: testTimeout, Version: read.Version, Key: []byte(key), Manifest: wire.Hash(item.Data), Offset: uint32(len(value)),
		}
		if err := c.receive(c.send(message), &page); err != nil {
			t.Fatalf("reading %q at offset %d: %v", key, len(value), err)
		}
		value = append(value, page.Data...)
	}
	return value
}

func TestMissStormReachesMemberOncePerRelay(t *testing.T) {
	value := make([]byte, 1<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	countFetchedNodes := func(leafCount int) int {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		w.startBroker("relay", broker.Config{}, "member")
		var clients []*testClient
		for index := range leafCount {
			w.startBroker(fmt.Sprint("leaf", index), broker.Config{}, "relay")
			clients = append(clients, w.connect(fmt.Sprint("leaf", index)))
		}
		version := member.write(append(makePairs("key/", 500), "large", string(value))...)
		for _, c := range clients {
			c.sendRead(atLeast(version), "key/000007", "large")
			c.send(&wire.List{Timeout: testTimeout, Freshness: atLeast(version), Prefix: []byte("key/")})
		}
		for _, c := range clients {
			if !bytes.Equal(c.readLargeValue("large", version), value) {
				t.Fatal("the large value differs from what was written")
			}
		}
		return member.fetchedNodeCount
	}
	if one, many := countFetchedNodes(1), countFetchedNodes(30); many > one*12/10 {
		t.Errorf("the member sent %d nodes for 30 leaves and %d for one", many, one)
	}
}

func TestWaitKeyReturnsOnceTheKeyExists(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c := w.connect("leaf")
	id := c.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("key")})
	never := c.send(&wire.WaitKey{Timeout: time.Second, Key: []byte("never")})
	member.write("other", "value")
	w.Run(30 * time.Second)
	member.write("key", "value")
	c.expectValues(id, "value")
	_ = c.expectError(never, kv.CodeNotFresh)
}

func TestKeyWaitsAreMergedAndPushed(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	config := broker.Config{AnnounceDelay: transport.Delay{Base: time.Minute}}
	w.startBroker("relay", config, "member")
	var clients []*testClient
	for index := range 30 {
		if index%10 == 0 {
			w.startBroker(fmt.Sprint("leaf", index/10), config, "relay")
		}
		clients = append(clients, w.connect(fmt.Sprint("leaf", index/10)))
		clients[index].send(&wire.WaitKey{Timeout: testTimeout, Key: []byte("key")})
	}
	for range 100 {
		member.write("other", "value")
		w.Run(10 * time.Millisecond)
	}
	member.write("key", "value")
	for _, c := range clients {
		c.expectValues(1, "value")
	}
	if member.keyWaitCount != 1 || member.readKeyCount > 2 {
		t.Errorf("the member served %d waits and %d reads, expected one wait and no read for each write", member.keyWaitCount, member.readKeyCount)
	}
}

func TestGreedyKeyWaitsLeaveRoomForOthers(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{Server: server.Options{PendingBytes: 64 << 10}}, "member")
	greedy, other := w.connect("leaf"), w.connect("leaf")
	var lastID uint64
	for index := range 200 {
		lastID = greedy.send(&wire.WaitKey{Timeout: time.Minute, Key: fmt.Append(nil, "never/", index)})
		w.Run(3 * time.Millisecond)
	}
	_ = greedy.expectError(lastID, kv.CodeOverloaded)
	id := other.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("key/000000")})
	w.Run(10 * time.Millisecond)
	member.write("key/000000", "value")
	other.expectValues(id, "value")
}

func TestOneClientCannotTakeEveryPin(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	greedy, other := w.connect("leaf"), w.connect("leaf")
	var lastID, lastVersion uint64
	for range 2100 {
		lastVersion = member.write("key", "value")
		lastID = greedy.send(&wire.Pin{Timeout: testTimeout, Version: lastVersion})
	}
	_ = greedy.expectError(lastID, kv.CodeOverloaded)
	greedy.expectValues(greedy.sendRead(wire.Freshness{Mode: wire.ModeExact, Version: 1}, "key"), "value")
	other.expectValues(other.sendRead(wire.Freshness{Mode: wire.ModeExact, Version: lastVersion}, "key"), "value")
	w.Run(wire.PinDuration)
	greedy.expectValues(greedy.sendRead(wire.Freshness{Mode: wire.ModeExact, Version: lastVersion}, "key"), "value")
}

func TestWaitKeyAtAnExactVersionReturnsNoLaterEntry(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	c, exact := w.connect("leaf"), wire.Freshness{Mode: wire.ModeExact, Version: member.write("other", "value")}
	member.write("key", "value")
	_ = c.expectError(c.send(&wire.WaitKey{Timeout: testTimeout, Freshness: exact, Key: []byte("key")}), kv.CodeInvalidArgument)
}
