package broker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

var jobTarget = kv.WatchTarget{Key: "job/", IsPrefix: true}

// writeAddresses commits keyCount values of 1,000 bytes within jobTarget.
func (m *scriptedMember) writeAddresses(firstRank, keyCount int) uint64 {
	var pairs []string
	for index := range keyCount {
		pairs = append(pairs, fmt.Sprintf("job/%04d", firstRank+index), strings.Repeat("a", 1000))
	}
	return m.write(pairs...)
}

// countChanges follows jobTarget from version since up to version until, and returns the number of entries.
func (c *testClient) countChanges(since, until uint64) (entryCount int) {
	c.world.t.Helper()
	for request := (wire.Watch{Timeout: testTimeout, Target: jobTarget, Since: since}); request.Since < until; {
		var reply wire.WatchReply
		if err := c.receive(c.send(&request), &reply); err != nil {
			c.world.t.Fatal(err)
		}
		entryCount += len(reply.Entries)
		request.Since, request.Until, request.Start = reply.Base, reply.Version, reply.Next
		if len(reply.Next) == 0 {
			request.Since, request.Until = reply.Version, 0
		}
	}
	return entryCount
}

func TestWatchersShareThePagesOfALargeCommit(t *testing.T) {
	const keyCount, watcherCount = 600, 20
	w := newTestWorld(t)
	member, c := w.startChain(server.Options{})
	version := member.writeAddresses(0, keyCount)
	for range watcherCount {
		if count := c.countChanges(0, version); count != keyCount {
			t.Fatalf("a watcher got %d entries, expected %d", count, keyCount)
		}
	}
	if member.watchCount > 4 {
		t.Errorf("the member made %d comparisons, expected at most 4 for 3 pages", member.watchCount)
	}
}

func TestFeedAnswersALaggingWatcherInSeveralReplies(t *testing.T) {
	const commitCount, keyCount = 12, 50
	w := newTestWorld(t)
	member, c := w.startChain(server.Options{})
	c.sendWatch(jobTarget.Key, 0)
	for index := range commitCount {
		w.Run(50 * time.Millisecond)
		member.writeAddresses(index*keyCount, keyCount)
	}
	w.Run(50 * time.Millisecond)
	if count := c.countChanges(0, commitCount); count != commitCount*keyCount || member.watchCount > 0 {
		t.Errorf("the watcher got %d entries with %d comparisons, expected %d with none", count, member.watchCount, commitCount*keyCount)
	}
}

func TestRetryOfAWatchPageGetsTheReplyToAnEarlierAttempt(t *testing.T) {
	const attemptTimeout, linkDelay = 300 * time.Millisecond, 400 * time.Millisecond
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	version := member.writeAddresses(0, 1)
	w.startBroker("relay", broker.Config{Role: role.Relay, LinkDelay: transport.Delay{Base: linkDelay}}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c, page := w.connect("leaf"), &wire.Watch{Timeout: attemptTimeout, Target: jobTarget, Until: version}
	_ = c.expectError(c.send(page), kv.CodeNotFresh)
	var reply wire.WatchReply
	if err := c.receive(c.send(page), &reply); err != nil || len(reply.Entries) != 1 {
		t.Errorf("the second attempt returned %d entries and %v, expected 1 entry", len(reply.Entries), err)
	}
}

func TestFeedNamesNoEarlierVersionForAChunkedValue(t *testing.T) {
	const commitCount, keyCount = 12, 50
	w := newTestWorld(t)
	member, c := w.startChain(server.Options{})
	c.sendWatch(jobTarget.Key, 0)
	w.Run(50 * time.Millisecond)
	version := member.write("job/large", strings.Repeat("a", 2*kv.MaxInlineBytes))
	for index := range commitCount {
		w.Run(50 * time.Millisecond)
		version = member.writeAddresses(index*keyCount, keyCount)
	}
	w.Run(50 * time.Millisecond)
	var reply wire.WatchReply
	if err := c.receive(c.send(&wire.Watch{Timeout: testTimeout, Target: jobTarget}), &reply); err != nil || reply.Version != version {
		t.Errorf("the reply has version %d and error %v, expected version %d", reply.Version, err, version)
	}
}
