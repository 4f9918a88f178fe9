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
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

func TestWideReadsAreFetchedInTurn(t *testing.T) {
	const greedyCount = 10
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{LinkDelay: transport.Delay{Base: 100 * time.Millisecond}}, "member")
	sendRead := func(c *testClient, freshness wire.Freshness, keyCount int) uint64 {
		keys := make([]string, keyCount)
		for index := range keys {
			keys[index] = fmt.Sprint(w.Random.Uint64())
		}
		return c.sendRead(freshness, keys...)
	}
	greedy, other := w.connect("leaf"), w.connect("leaf")
	sendRead(greedy, atLeast(1000), kv.MaxReadKeys)
	var greedyIDs []uint64
	for range greedyCount {
		greedyIDs = append(greedyIDs, sendRead(greedy, atLeast(0), kv.MaxReadKeys))
	}
	w.Run(10 * time.Millisecond)
	other.expectValues(sendRead(other, atLeast(0), 100), make([]string, 100)...)
	if limit := 3*kv.MaxReadKeys + 100; member.readKeyCount > limit {
		t.Errorf("the member read %d keys before the other connection had its reply, expected at most %d", member.readKeyCount, limit)
	}
	for _, id := range greedyIDs {
		greedy.expectValues(id, make([]string, kv.MaxReadKeys)...)
	}
}

func TestWideReadsWaitForUnwrittenReplies(t *testing.T) {
	const clientCount, keyCount = 40, 100
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	keys, values := make([]string, keyCount), slices.Repeat([]string{strings.Repeat("v", 2000)}, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprint(index)
		member.write(keys[index], values[index])
	}
	// The budget is below the size of one reply.
	w.startBroker("leaf", broker.Config{Server: server.Options{PendingBytes: 512 << 10}}, "member")
	clients := make([]*testClient, clientCount)
	for index := range clients {
		clients[index] = w.connect("leaf")
	}
	clients[0].expectValues(clients[0].sendRead(atLeast(keyCount), keys...), values...)
	startTime := w.Now()
	for _, c := range clients {
		c.sendRead(atLeast(keyCount), keys...)
	}
	for _, c := range clients {
		c.expectValues(c.lastID, values...)
	}
	if elapsed := w.Now() - startTime; elapsed < (clientCount-1)*time.Millisecond {
		t.Errorf("%d cached replies took %v of simulated time, expected each to wait for the previous one", clientCount, elapsed)
	}
}

func TestNarrowReadPassesCachedWideReads(t *testing.T) {
	const wideCount, keyCount = 10, 100
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	value := strings.Repeat("v", 2000)
	version := member.write("key", value)
	w.startBroker("leaf", broker.Config{}, "member")
	c, keys := w.connect("leaf"), slices.Repeat([]string{"key"}, keyCount)
	c.expectValues(c.sendRead(atLeast(version), "key"), value)
	w.NetworkLatency = func(string, string) time.Duration { return time.Millisecond }
	for range wideCount {
		c.sendRead(atLeast(version), keys...)
	}
	lastWideID := c.lastID
	if c.expectValues(c.sendRead(atLeast(version), "key"), value); c.frames[lastWideID] != nil {
		t.Errorf("the narrow read was answered after all %d wide reads", wideCount)
	}
	c.expectValues(lastWideID, slices.Repeat([]string{value}, keyCount)...)
}

func TestWideReadRefetchesOnlyTheKeysThatChanged(t *testing.T) {
	const keyCount = 1000
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprint("key/", index)
	}
	w.startBroker("relay", broker.Config{LinkDelay: transport.Delay{Base: 10 * time.Millisecond}}, "member")
	c, values := w.connect("relay"), make([]string, keyCount)
	c.expectValues(c.sendRead(atLeast(0), keys[1:]...), values[1:]...)
	// The announcement of this write precedes the reply to the fetch of the first key.
	values[1] = "new"
	member.write(keys[1], values[1])
	c.expectValues(c.sendRead(atLeast(0), keys...), values...)
	if expected := keyCount + 1; member.readKeyCount != expected {
		t.Errorf("the member served %d keys, expected %d", member.readKeyCount, expected)
	}
}

// Each write is to another key, so that no fetch of some keys can anticipate it.
func TestWideReadEndsWhileItsKeysAreWritten(t *testing.T) {
	const keyCount, linkDelay = 1000, 10 * time.Millisecond
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprint("key/", index)
	}
	w.startBroker("relay", broker.Config{LinkDelay: transport.Delay{Base: linkDelay}}, "member")
	c, values := w.connect("relay"), make([]string, keyCount)
	c.expectValues(c.sendRead(atLeast(0), keys[1:]...), values[1:]...)
	id := c.sendRead(atLeast(0), keys...)
	for startTime := w.Now(); c.frames[id] == nil; w.Run(time.Millisecond) {
		if w.Now()-startTime > 5*linkDelay {
			t.Fatal("the read took more than 4 round trips")
		}
		member.write(keys[len(member.history)], "new")
	}
	var reply wire.ReadReply
	if err := c.receive(id, &reply); err != nil {
		t.Fatal(err)
	}
	for index, item := range reply.Items {
		if expected := index > 0 && uint64(index) <= reply.Version; item.Exists() != expected {
			t.Fatalf("key %d exists at version %d: %t, expected %t", index, reply.Version, item.Exists(), expected)
		}
	}
}

// A broker sends a large commit on a new link without waiting for the Welcome.
func TestCommitOnLinkToAnotherStoreIsNotProposed(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 2)
	c := w.dial("member", event.Peer{Role: event.RoleBroker, Name: "leaf"})
	c.conn.Send(c.codec.AppendFrame(nil, wire.OldestRevision, &wire.Hello{Protocol: wire.ProtocolVersion, Since: kv.Token{Store: 1}}))
	c.send(makeCommit(1))
	if w.Run(time.Second); member.commitCount != 0 || !c.isClosed {
		t.Errorf("commitCount is %d and isClosed is %t, expected 0 and true", member.commitCount, c.isClosed)
	}
}

// The replies are 25 MB, and the budget for unwritten ones is 1 MB.
func TestFetchedSegmentsWaitForUnwrittenReplies(t *testing.T) {
	const readCount, keyCount = 100, 128
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	var keys, pairs []string
	value := strings.Repeat("v", 2000)
	for index := range readCount * keyCount {
		keys = append(keys, fmt.Sprint(index))
		pairs = append(pairs, keys[index], value)
	}
	member.write(pairs...)
	w.startBroker("leaf", broker.Config{Server: server.Options{PendingBytes: 4 << 20}}, "member")
	c := w.connect("leaf")
	w.NetworkLatency = func(from, to string) time.Duration {
		if from == "leaf" && to != "member" {
			return 100 * time.Millisecond // Output counts as unwritten until it arrives.
		}
		return time.Millisecond
	}
	for part := range slices.Chunk(keys, keyCount) {
		c.sendRead(atLeast(0), part...)
	}
	if w.Run(190 * time.Millisecond); len(c.frames) > 10 {
		t.Errorf("%d replies were unwritten at once, expected at most 10", len(c.frames))
	}
	c.expectValues(c.lastID, slices.Repeat([]string{value}, keyCount)...)
}
