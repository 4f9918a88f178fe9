package broker_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/server"
)

// maxPublishBytes is far above what one batch may collect, and far below what the tests' watches would need together.
const maxPublishBytes = 32 << 20

// requireBoundedPublication commits, and fails the test if the member's callback allocates more than maxPublishBytes.
func (w *testWorld) requireBoundedPublication(member *scriptedMember, prefixes, pairs []string) {
	w.t.Helper()
	var before, after runtime.MemStats
	member.loop.Post(func() { runtime.ReadMemStats(&before) })
	member.commit(prefixes, pairs)
	member.loop.Post(func() { runtime.ReadMemStats(&after) })
	w.RunUntil(time.Second, func() bool { return after.TotalAlloc > 0 })
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxPublishBytes {
		w.t.Fatalf("publishing one commit allocated %d bytes, expected at most %d", allocatedBytes, maxPublishBytes)
	}
}

func buildPairs(prefix string, keyCount int) (pairs []string) {
	for index := range keyCount {
		pairs = append(pairs, fmt.Sprintf("%s%04d", prefix, index), "v")
	}
	return pairs
}

func (c *testClient) sendPrefixWatch(prefix string, since uint64) uint64 {
	return c.send(&wire.Watch{Timeout: 50 * time.Second, Target: kv.WatchTarget{Key: prefix, IsPrefix: true}, Since: since})
}

func (c *testClient) requireEntryCount(ids []uint64, expected int) {
	c.world.t.Helper()
	for _, id := range ids {
		var reply wire.WatchReply
		if err := c.receive(id, &reply); err != nil || len(reply.Entries) != expected {
			c.world.t.Fatalf("watch %d returned %d entries and error %v, expected %d entries", id, len(reply.Entries), err, expected)
		}
	}
}

func TestNestedWatchesDoNotMultiplyOneCallback(t *testing.T) {
	const keyCount, watchCount = 200, 300
	w, directory := newTestWorld(t), "job/"+strings.Repeat("x", 1000)
	member, c := w.startChain(server.Options{})
	version := member.write(buildPairs(directory, keyCount)...)
	var ids []uint64
	for index := range watchCount {
		ids = append(ids, c.sendPrefixWatch(directory[:len(directory)-index], version))
	}
	otherID := c.sendWatch("other/", version)
	w.Run(time.Second)
	w.requireBoundedPublication(member, []string{"job/"}, []string{"other/key", "1"})
	c.expectChanges(otherID, "other/key=1")
	if len(c.frames) > watchCount/10 {
		t.Errorf("a small change arrived after %d of %d large ones", len(c.frames), watchCount)
	}
	c.requireEntryCount(ids, keyCount)
}

func TestRepeatedPrefixDeletionVisitsEachWatchOnce(t *testing.T) {
	const watchCount = 1000
	w := newTestWorld(t)
	member, c := w.startChain(server.Options{})
	var pairs []string
	var ids []uint64
	for index := range watchCount {
		pairs = append(pairs, fmt.Sprintf("job/%d/key", index), "v")
		ids = append(ids, c.sendWatch(fmt.Sprintf("job/%d/", index), 1))
	}
	member.write(pairs...)
	w.Run(time.Second)
	w.requireBoundedPublication(member, slices.Repeat([]string{"job/"}, 2000), nil)
	c.requireEntryCount(ids, 1)
}

func TestLargeRepliesWaitForTheirConnection(t *testing.T) {
	const watchCount, pageEntryCount = 200, wire.MaxWatchReplyBytes / (64 + 1004)
	// The first is a step of the feeds, and the second a comparison.
	for _, keyCount := range []int{pageEntryCount, 2 * pageEntryCount} {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		w.startBroker("leaf", broker.Config{}, "member")
		c := w.connect("leaf")
		var ids []uint64
		for range watchCount {
			ids = append(ids, c.sendWatch("job/", 0))
		}
		w.Run(time.Second)
		w.SetBlocked("leaf", "client", true)
		member.write(buildPairs("job/"+strings.Repeat("x", 995), keyCount)...)
		w.Run(100 * time.Millisecond)
		w.SetBlocked("leaf", "client", false)
		if w.Run(time.Millisecond); len(c.frames) > 2 {
			t.Errorf("the broker held %d full replies for a client that did not read, expected at most 2", len(c.frames))
		}
		c.requireEntryCount(ids, pageEntryCount)
		if member.watchCount > 1 {
			t.Errorf("the member made %d comparisons, expected at most 1", member.watchCount)
		}
	}
}

func TestSmallListingPassesLargeOnesOfItsBatch(t *testing.T) {
	const listingCount, componentCount = 40, 2000
	w := newTestWorld(t)
	member, c := w.startChain(server.Options{})
	var pairs []string
	for index := range componentCount {
		pairs = append(pairs, fmt.Sprintf("job/%04d/key", index), "v")
	}
	sendListing := func(prefix string, version uint64) uint64 {
		return c.send(&wire.List{Timeout: testTimeout, Freshness: atLeast(version), Prefix: []byte(prefix), OneLevel: true})
	}
	requireListing := func(id uint64, expectedCount int) {
		t.Helper()
		var reply wire.ListReply
		if err := c.receive(id, &reply); err != nil || len(reply.Entries) != expectedCount {
			t.Fatalf("the listing returned %d entries and error %v, expected %d entries", len(reply.Entries), err, expectedCount)
		}
	}
	version := member.write(append(pairs, "other/key", "v")...)
	requireListing(sendListing("job/", version), componentCount)
	requireListing(sendListing("other/", version), 1)
	w.SetBlocked("client", "leaf", true)
	var ids []uint64
	for range listingCount {
		ids = append(ids, sendListing("job/", version))
	}
	smallID := sendListing("other/", version)
	w.Run(10 * time.Millisecond)
	w.SetBlocked("client", "leaf", false)
	requireListing(smallID, 1)
	for _, id := range ids {
		requireListing(id, componentCount)
	}
	if c.lastFrameID == smallID {
		t.Errorf("a small listing waited for all %d large ones", listingCount)
	}
}
