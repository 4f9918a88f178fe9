package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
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

func TestNewWatchesDoNotTakeTheMemoryOfEstablishedOnes(t *testing.T) {
	// The longer pause outlasts the feeds.
	for _, pause := range []time.Duration{0, 30 * time.Second} {
		w := newTestWorld(t)
		member, _ := startSmallLeaf(w)
		member.setGrants(writableGrant)
		c := w.connectUser()
		ids, pairs := c.fillWatches("own/", 1), []string{}
		for index := range len(ids) {
			pairs = append(pairs, fmt.Sprint("own/", index+100), "1")
		}
		version := member.write(pairs...)
		for key, id := range ids {
			c.expectChanges(id, key+"=1")
		}
		// All watches are between two requests while other connections open theirs.
		w.Run(pause)
		other := w.connect("leaf")
		for index := range 100 {
			if other.sendWatch(fmt.Sprint("other/", index), version); pause == 0 {
				c.sendWatch(fmt.Sprint("own/new/", index), version)
			}
			w.Run(time.Millisecond)
		}
		for index := 0; index < len(pairs); index += 2 {
			ids[pairs[index]], pairs[index+1] = c.sendWatch(pairs[index], version), "2"
			w.Run(20 * time.Millisecond)
		}
		member.write(pairs...)
		for key, id := range ids {
			c.expectChanges(id, key+"=2")
		}
	}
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
