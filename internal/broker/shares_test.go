package broker_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
)

// fillWatches opens watches of keys under prefix until one is refused, and returns the request IDs of the others by key.
func (c *testClient) fillWatches(prefix string, since uint64) map[string]uint64 {
	ids := map[string]uint64{}
	for {
		key := fmt.Sprint(prefix, len(ids)+100)
		id := c.sendWatch(key, since)
		if c.world.Run(20 * time.Millisecond); c.frames[id] != nil {
			_ = c.expectError(id, kv.CodeQuotaExceeded)
			return ids
		}
		ids[key] = id
	}
}

// answerWatches writes value to the keys of ids, and checks the replies. It returns the version.
func (c *testClient) answerWatches(member *scriptedMember, ids map[string]uint64, value string) uint64 {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(ids)) {
		pairs = append(pairs, key, value)
	}
	version := member.write(pairs...)
	for key, id := range ids {
		c.expectChanges(id, key+"="+value)
	}
	return version
}

// repeatWatches sends the next request for each key of ids, and updates ids.
func (c *testClient) repeatWatches(ids map[string]uint64, since uint64) {
	for _, key := range slices.Sorted(maps.Keys(ids)) {
		ids[key] = c.sendWatch(key, since)
		c.world.Run(20 * time.Millisecond)
	}
}

// startPausedWatches fills a user's share of a small leaf with watches, and leaves them all between two requests.
func startPausedWatches(w *testWorld) (member *scriptedMember, c *testClient, ids map[string]uint64, version uint64) {
	member, _ = startSmallLeaf(w)
	member.setGrants(writableGrant)
	c = w.connectUser()
	ids = c.fillWatches("own/", 1)
	return member, c, ids, c.answerWatches(member, ids, "1")
}

func TestNewWatchesDoNotTakeTheMemoryOfEstablishedOnes(t *testing.T) {
	w := newTestWorld(t)
	member, c, ids, version := startPausedWatches(w)
	other := w.connect("leaf")
	for index := range 100 {
		other.sendWatch(fmt.Sprint("other/", index), version)
		c.sendWatch(fmt.Sprint("own/new/", index), version)
		w.Run(time.Millisecond)
	}
	c.repeatWatches(ids, version)
	c.answerWatches(member, ids, "2")
}

func TestWatchesOfASlowConsumerContinueBeyondTheShare(t *testing.T) {
	w := newTestWorld(t)
	member, c, ids, version := startPausedWatches(w)
	w.Run(30 * time.Second) // This outlasts the feeds and the reservations.
	other := w.connect("leaf")
	for index := range len(ids) / 3 {
		other.sendWatch(fmt.Sprint("other/", index), version)
	}
	c.repeatWatches(ids, version)
	_ = c.expectError(c.sendWatch("own/new", version), kv.CodeQuotaExceeded)
	c.answerWatches(member, ids, "2")
}

func TestResumedWatchesLeaveRoomForAnotherHolder(t *testing.T) {
	w := newTestWorld(t)
	member, c, ids, version := startPausedWatches(w)
	w.Run(30 * time.Second)
	w.connect("leaf").fillWatches("other/", version)
	c.repeatWatches(ids, version)
	third := w.connect("leaf")
	third.answerWatches(member, map[string]uint64{"third": third.sendWatch("third", version)}, "1")
}

func TestEndedWatchesHoldNoMemoryAfterTheirFeeds(t *testing.T) {
	for _, isSameUser := range []bool{false, true} {
		w := newTestWorld(t)
		member, c, ids, version := startPausedWatches(w)
		w.Run(6 * time.Second)
		if !isSameUser {
			c = w.connect("leaf")
		}
		newIDs := c.fillWatches("own/n", version)
		if len(newIDs) < len(ids)-2 {
			t.Errorf("isSameUser=%t: %d watches were admitted, expected about %d", isSameUser, len(newIDs), len(ids))
		}
		c.answerWatches(member, newIDs, "1")
	}
}

func TestEndOfALocalConnectionEndsNoWatchOfAChild(t *testing.T) {
	w := newTestWorld(t)
	member, relay := w.startMember("member", 1), w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "relay"})
	w.startBrokerInProcess(relay, broker.Config{Role: role.Relay, Server: server.Options{PendingBytes: 64 << 10}}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	member.setGrants(writableGrant)
	c := w.connectUser()
	ids := c.fillWatches("own/", 1)
	w.connect("leaf").fillWatches("other/", 1)
	local := w.dial("relay", event.Peer{Role: event.RoleLocal, UID: testUser})
	local.conn.Send(local.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	if err := local.receive(0, &local.welcome); err != nil {
		t.Fatalf("connecting to the relay: %v", err)
	}
	local.conn.Close()
	w.Run(10 * time.Millisecond)
	c.repeatWatches(ids, c.answerWatches(member, ids, "1"))
	c.answerWatches(member, ids, "2")
}

func TestRefusalAtTheParentEndsNoWatchOfAnotherUser(t *testing.T) {
	w := newTestWorld(t)
	member, relay := w.startMember("member", 1), w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "relay"})
	w.startBrokerInProcess(relay, broker.Config{Role: role.Relay, Server: server.Options{PendingBytes: 64 << 10}}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	member.setGrants(writableGrant, readOnlyGrant)
	c, other := w.connectUser(), w.connect("leaf")
	c.fillWatches("own/", 1)
	// Both watches join one feed before the relay refuses its request for the opener.
	relay.SetPaused(true)
	refusedID := c.sendWatch("shared/key", 1)
	w.Run(10 * time.Millisecond)
	otherID := other.sendWatch("shared/key", 1)
	w.Run(10 * time.Millisecond)
	relay.SetPaused(false)
	_ = c.expectError(refusedID, kv.CodeQuotaExceeded)
	member.write("shared/key", "1")
	other.expectChanges(otherID, "shared/key=1")
}

func TestWatchCountsAsNewAfterAPauseOfAMinute(t *testing.T) {
	w := newTestWorld(t)
	_, c, ids, version := startPausedWatches(w)
	w.Run(65 * time.Second)
	other := w.connect("leaf")
	for index := range len(ids) / 3 {
		other.sendWatch(fmt.Sprint("other/", index), version)
	}
	c.repeatWatches(ids, version)
	_ = c.expectError(ids[slices.Max(slices.Collect(maps.Keys(ids)))], kv.CodeQuotaExceeded)
}

func TestWatchesFromAnExpiredVersionStayWithinTheShare(t *testing.T) {
	countWatches := func(startsExpired bool) (watchCount int) {
		w := newTestWorld(t)
		member, _ := startSmallLeaf(w)
		member.setGrants(writableGrant)
		c, expiredVersion := w.connectUser(), member.write()
		member.oldestVersion = member.write()
		for index := 0; startsExpired && index < 100; index++ {
			c.sendWatch(fmt.Sprint("own/", index+100), expiredVersion)
			w.Run(4 * time.Millisecond) // The request and its feed end, and the reservation stays.
		}
		for index := range 100 {
			id := c.sendWatch(fmt.Sprint("own/", index+100), member.oldestVersion)
			if w.Run(time.Millisecond); c.frames[id] == nil {
				watchCount++
			}
		}
		return watchCount
	}
	if actual, expected := countWatches(true), countWatches(false); actual != expected {
		t.Errorf("after requests from an expired version, the user has %d watches, expected its share of %d", actual, expected)
	}
}
