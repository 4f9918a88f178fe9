package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/wire"
)

func TestFilterCoversAwaitedKey(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.Relay}, "member")
	w.startBroker("leaf", broker.Config{FilterAnnouncements: true}, "relay")
	c := w.connect("leaf")
	id := c.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("key")})
	w.Run(time.Second)
	// The leaf has read the key as absent. Restarting the filter leaves only the wait's reply to record it.
	overflowFilter(c, member)
	member.write("key", "old")
	c.expectValues(id, "old")
	expectValueAfterAnnouncement(c, member.write("key", "new"), "key", "new")
}

func TestFilterOverflowDropsEntries(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{FilterAnnouncements: true, CacheBytes: 128 << 20}, "member")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(member.write("key", "old")), "key"), "old")
	overflowFilter(c, member)
	expectValueAfterAnnouncement(c, member.write("key", "new"), "key", "new")
}

func TestFilteredBrokerDropsEntriesOnNewParent(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{FilterAnnouncements: true}, "member")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(member.write("key", "old")), "key"), "old")
	member.process.ResetConnections("leaf")
	w.Run(time.Second)
	expectValueAfterAnnouncement(c, member.write("key", "new"), "key", "new")
}

// The leaves need two banks of filters, and those that reconnect reuse bits.
func TestFiltersOfManyLeavesCoverTheirKeys(t *testing.T) {
	const leafCount = 70
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	clients := make([]*testClient, leafCount)
	for index := range clients {
		name := fmt.Sprint("leaf", index)
		w.startBroker(name, broker.Config{FilterAnnouncements: true, CacheBytes: 1 << 20}, "member")
		clients[index] = w.connect(name)
		member.write(name, "0")
	}
	for round := range 6 {
		for index, c := range clients {
			c.expectValues(c.sendRead(atLeast(member.write("unrelated", "value")), fmt.Sprint("leaf", index)), fmt.Sprint(round))
		}
		var version uint64
		for index := range clients {
			version = member.write(fmt.Sprint("leaf", index), fmt.Sprint(round+1))
			w.Run(w.DrawDuration(0, 5*time.Millisecond))
		}
		for index, c := range clients {
			expectValueAfterAnnouncement(c, version, fmt.Sprint("leaf", index), fmt.Sprint(round+1))
		}
		for range 20 {
			member.process.ResetConnections(fmt.Sprint("leaf", w.Random.IntN(leafCount)))
		}
		w.Run(2 * time.Second)
	}
}

// overflowFilter reads more keys than a filter holds, and then causes the announcement that restarts it.
func overflowFilter(c *testClient, member *scriptedMember) {
	const readCount, keysPerRead = 16, 10_000
	for readIndex := range readCount {
		keys := make([]string, keysPerRead)
		for index := range keys {
			keys[index] = fmt.Sprint("absent/", readIndex*keysPerRead+index)
		}
		c.expectValues(c.sendRead(atLeast(0), keys...), make([]string, keysPerRead)...)
	}
	member.write("unrelated", "value")
	c.world.Run(time.Second)
}

// expectValueAfterAnnouncement waits first, because a broker that is behind version would bypass its cache.
func expectValueAfterAnnouncement(c *testClient, version uint64, key, expected string) {
	c.world.t.Helper()
	c.world.Run(time.Second)
	c.expectValues(c.sendRead(atLeast(version), key), expected)
}
