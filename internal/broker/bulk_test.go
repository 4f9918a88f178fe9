package broker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
)

// writeLargePrefix writes keyCount values of 1 KiB below "job/".
func (m *scriptedMember) writeLargePrefix(keyCount int) (version uint64) {
	var pairs []string
	for index := range keyCount {
		pairs = append(pairs, fmt.Sprintf("job/%d", index), strings.Repeat("a", 1<<10))
	}
	return m.write(pairs...)
}

func (c *testClient) listLargePrefix(version uint64, expectedCount int) {
	c.world.t.Helper()
	if keys := c.listKeys(wire.List{Freshness: atLeast(version), Prefix: []byte("job/")}, func() {}); len(keys) != expectedCount {
		c.world.t.Fatalf("the listing has %d keys, expected %d", len(keys), expectedCount)
	}
}

func TestStaggeredListingsCrossEachLinkOnce(t *testing.T) {
	// The listing exceeds a relay's node cache without its spare bytes.
	const keyCount = 80_000
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	member.writeLargePrefix(keyCount)
	w.startBroker("relay", broker.Config{Role: role.TopRelay}, "member")
	for index := range 3 {
		name := fmt.Sprint("leaf", index)
		w.startBroker(name, broker.Config{}, "relay")
		// Other jobs write meanwhile, so each reader has another root.
		w.connect(name).listLargePrefix(member.write("other", name), keyCount)
		w.Run(5 * time.Second)
	}
	// Each entry is a leaf node, and there is an inner node for about six.
	if member.fetchedNodeCount > keyCount*5/4 {
		t.Errorf("the member sent %d nodes for %d entries", member.fetchedNodeCount, keyCount)
	}
}

func TestLeafKeepsAListingOnlyWhileItIsUsed(t *testing.T) {
	const keyCount = 20_000
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	version := member.writeLargePrefix(keyCount)
	w.startBroker("leaf", broker.Config{}, "member")
	countFetchedNodes := func(delay time.Duration) int {
		w.Run(delay)
		member.fetchedNodeCount = 0
		w.connect("leaf").listLargePrefix(version, keyCount)
		return member.fetchedNodeCount
	}
	countFetchedNodes(0)
	for range 4 {
		if count := countFetchedNodes(25 * time.Second); count > 0 {
			t.Fatalf("a repeated listing fetched %d nodes", count)
		}
	}
	if count := countFetchedNodes(61 * time.Second); count < keyCount/2 {
		t.Errorf("after a minute without use, a listing fetched only %d nodes: the spare bytes were not released", count)
	}
}

func TestListedValuesAreFetchedInBatches(t *testing.T) {
	const keyCount = 2000
	w := newTestWorld(t)
	var pairs []string
	for index := range keyCount {
		pairs = append(pairs, fmt.Sprintf("job/%04d", index), strings.Repeat(fmt.Sprintf("%4d", index), 1000))
	}
	version := w.startMember("member", 1).write(pairs...)
	w.startBroker("relay", broker.Config{}, "member")
	const delay = 50 * time.Millisecond
	w.startBroker("leaf", broker.Config{LinkDelay: transport.Delay{Base: delay}}, "relay")
	c, startTime := w.connect("leaf"), w.Now()
	for request := (wire.List{Timeout: testTimeout, Freshness: atLeast(version)}); len(pairs) > 0; {
		var page wire.ListReply
		if err := c.receive(c.send(&request), &page); err != nil {
			t.Fatal(err)
		}
		for _, entry := range page.Entries {
			var value wire.ValueReply
			err := c.receive(c.send(&wire.ReadValue{Timeout: testTimeout, Version: version, Key: entry.Key, Manifest: wire.Hash(entry.Item.Data)}), &value)
			if err != nil || string(value.Data) != pairs[1] {
				t.Fatalf("key %q has the value %.16q and the error %v", entry.Key, value.Data, err)
			}
			pairs = pairs[2:]
		}
		request.Start = page.Next
	}
	// Single fetches would take two round trips for each value.
	if roundTripCount := (w.Now() - startTime) / delay; roundTripCount > keyCount/10 {
		t.Errorf("%d values took %d round trips", keyCount, roundTripCount)
	}
}

func TestListingKeepsSeveralSegmentsInFlight(t *testing.T) {
	const keyCount, delay = 30_000, 10 * time.Millisecond
	w := newTestWorld(t)
	version := w.startMember("member", 1).writeLargePrefix(keyCount)
	leaf := w.startBroker("leaf", broker.Config{LinkDelay: transport.Delay{Base: delay}}, "member")
	startTime := w.Now()
	w.connect("leaf").listLargePrefix(version, keyCount)
	if roundTripCount, fetchCount := uint64((w.Now()-startTime)/delay), leaf.GetStats().FetchedNodes; roundTripCount > fetchCount/4 {
		t.Errorf("%d fetches took %d round trips", fetchCount, roundTripCount)
	}
}
