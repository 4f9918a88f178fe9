package broker_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/server"
)

func (w *testWorld) startChain(leafOptions server.Options) (*scriptedMember, *testClient) {
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.Relay}, "member")
	w.startBroker("leaf", broker.Config{Server: leafOptions}, "relay")
	return member, w.connect("leaf")
}

func (c *testClient) sendWatch(key string, since uint64) uint64 {
	target := kv.WatchTarget{Key: key, IsPrefix: strings.HasSuffix(key, "/")}
	return c.send(&wire.Watch{Timeout: 50 * time.Second, Target: target, Since: since})
}

// expectChanges checks a reply against "key=value" for each put and "key" for each deletion.
func (c *testClient) expectChanges(id uint64, expected string) (version uint64) {
	c.world.t.Helper()
	var reply wire.WatchReply
	err := c.receive(id, &reply)
	var changes []string
	for _, entry := range reply.Entries {
		changes = append(changes, strings.TrimSuffix(fmt.Sprintf("%s=%s", entry.Key, entry.Item.Data), "="))
	}
	if actual := strings.Join(changes, " "); err != nil || actual != expected {
		c.world.t.Fatalf("watch returned %.200q and error %v, expected %q", actual, err, expected)
	}
	return reply.Version
}

// consul 4984: a change must not wake the other watchers, however many there are.
func TestWatchWakesOnlyAffectedWatchers(t *testing.T) {
	const jobCount = 5000
	w := newTestWorld(t)
	member, c := w.startChain(server.Options{})
	c.expectValues(c.sendRead(atLeast(member.write("job/7/a", "1", "job/8/a", "1"))))
	var prefixIDs, keyIDs []uint64
	for job := range jobCount {
		prefixIDs = append(prefixIDs, c.sendWatch(fmt.Sprintf("job/%d/", job), 1))
		keyIDs = append(keyIDs, c.sendWatch(fmt.Sprintf("job/%d/a", job), 1))
	}
	all := c.sendWatch("job/", 1)
	w.Run(time.Second)
	readKeyCount := member.readKeyCount
	member.commit([]string{"job/7/", "job/9/"}, []string{"job/8/b", "2"})
	c.expectChanges(prefixIDs[7], "job/7/a")
	c.expectChanges(keyIDs[7], "job/7/a")
	c.expectChanges(prefixIDs[8], "job/8/b=2")
	c.expectChanges(all, "job/7/a job/8/b=2")
	w.Run(time.Second)
	if len(c.frames) != 0 || member.watchCount != 0 || member.readKeyCount != readKeyCount {
		t.Errorf("%d other watchers woke, and the member made %d comparisons and %d reads, expected none",
			len(c.frames), member.watchCount, member.readKeyCount-readKeyCount)
	}
	// Progress takes one poll timeout for each hop.
	if version := c.expectChanges(c.sendWatch("job/8/a", c.expectChanges(keyIDs[8], "")), ""); version != 2 {
		t.Errorf("an idle watch progressed to version %d, expected 2", version)
	}
}

func TestWatchersShareOneRequest(t *testing.T) {
	w := newTestWorld(t)
	member, c := w.startChain(server.Options{})
	member.write("a", "1")
	member.write("a", "2")
	var ids []uint64
	for range 100 {
		ids = append(ids, c.sendWatch("a", 1))
	}
	for _, id := range ids {
		c.expectChanges(id, "a=2")
	}
	// The feeds answer a returning watcher, even after the history has expired.
	member.write("a", "3")
	member.oldestVersion = member.write("a", "4")
	w.Run(time.Second)
	c.expectChanges(c.sendWatch("a", 2), "a=4")
	if member.watchCount != 1 {
		t.Errorf("the member made %d comparisons, expected 1", member.watchCount)
	}
	w.Run(2 * time.Minute)
	_ = c.expectError(c.sendWatch("a", 2), kv.CodeSnapshotExpired)
}

func TestWatchesHaveTheirOwnBudget(t *testing.T) {
	w := newTestWorld(t)
	member, c := w.startChain(server.Options{PendingBytes: 64 << 10})
	var lastID uint64
	for index := range 200 {
		lastID = c.sendWatch(fmt.Sprint("key", index), 0)
	}
	_ = c.expectError(lastID, kv.CodeQuotaExceeded)
	c.expectValues(c.sendRead(atLeast(member.write("a", "1")), "a"), "1")
	other := w.connect("leaf")
	other.expectChanges(other.sendWatch("a", 0), "a=1")
}

// modelWatcher applies replies to a copy of its target's state.
type modelWatcher struct {
	client  *testClient
	request wire.Watch
	id      uint64
	state   map[string]uint64
}

func readVersions(member *scriptedMember, target kv.WatchTarget, version uint64) map[string]uint64 {
	state := map[string]uint64{}
	for key, item := range member.history[version].All(nil) {
		if string(key) == target.Key || target.IsPrefix && strings.HasPrefix(string(key), target.Key) {
			state[string(key)] = item.Version
		}
	}
	return state
}

func (m *modelWatcher) handleReply(t *testing.T, member *scriptedMember) {
	var reply wire.WatchReply
	if err := m.client.receive(m.id, &reply); err != nil || reply.Version < m.request.Since {
		t.Fatalf("watch after version %d returned version %d and error %v", m.request.Since, reply.Version, err)
	}
	for _, entry := range reply.Entries {
		m.state[string(entry.Key)] = entry.Item.Version
		if !entry.Item.Exists() {
			delete(m.state, string(entry.Key))
		}
	}
	m.request.Since, m.request.Until, m.request.Start = reply.Base, reply.Version, reply.Next
	if len(reply.Next) == 0 {
		m.request.Since, m.request.Until = reply.Version, 0
		if expected := readVersions(member, m.request.Target, reply.Version); !maps.Equal(m.state, expected) {
			t.Fatalf("watcher of %q has %d keys at version %d, which differ from the snapshot's %d",
				m.request.Target.Key, len(m.state), reply.Version, len(expected))
		}
	}
	m.id = m.client.send(&m.request)
}

// TestWatchersMatchSnapshots starts watchers at random versions and lets them lag, with small budgets and large commits.
func TestWatchersMatchSnapshots(t *testing.T) {
	w := newTestWorld(t)
	member, _ := w.startChain(server.Options{})
	w.startBroker("small", broker.Config{Server: server.Options{PendingBytes: 128 << 10}}, "relay")
	clients := []*testClient{w.connect("leaf"), w.connect("small"), w.connect("relay")}
	targets := []kv.WatchTarget{{IsPrefix: true}, {Key: "0/", IsPrefix: true}, {Key: "0/1", IsPrefix: true}, {Key: "0/1"}}
	watchers := make([]*modelWatcher, 24)
	for range 600 {
		var prefixes, pairs []string
		key := fmt.Sprintf("%d/%d", w.Random.IntN(2), w.Random.IntN(3))
		switch choice := w.Random.IntN(50); {
		case choice == 0:
			for index := range 150 {
				pairs = append(pairs, fmt.Sprint(key, index), strings.Repeat("v", kv.MaxInlineBytes))
			}
		case choice < 15:
			prefixes = append(prefixes, key[:1+w.Random.IntN(3)])
		default:
			pairs = append(pairs, key, "v")
		}
		version := member.commit(prefixes, pairs)
		w.Run(time.Duration(w.Random.IntN(1000)) * time.Microsecond)
		for index, m := range watchers {
			if m == nil || w.Random.IntN(100) == 0 {
				m = &modelWatcher{client: clients[index%len(clients)]}
				m.request = wire.Watch{Timeout: time.Second, Target: targets[index%len(targets)], Since: version - w.Random.Uint64N(min(version, 10))}
				m.state, m.id = readVersions(member, m.request.Target, m.request.Since), m.client.send(&m.request)
				watchers[index] = m
			} else if m.client.frames[m.id] != nil && w.Random.IntN(1+index/2) == 0 {
				m.handleReply(t, member)
			}
		}
	}
	version := member.write("0/1", "last")
	for _, m := range watchers {
		for m.request.Since < version {
			m.handleReply(t, member)
		}
	}
}
