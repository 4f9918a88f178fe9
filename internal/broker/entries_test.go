package broker_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

func TestEntriesSurviveNewRootsAndFailover(t *testing.T) {
	w := newTestWorld(t)
	members := []*scriptedMember{w.startMember("first", 1), w.startMember("second", 1)}
	write := func(pairs ...string) uint64 {
		members[0].write(pairs...)
		return members[1].write(pairs...)
	}
	w.startBroker("leaf", broker.Config{}, "first", "second")
	w.startBroker("sibling", broker.Config{}, "second")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(write("kept", "value", "changed", "old")), "kept", "absent", "changed"), "value", "", "old")

	w.SetBlocked("first", "leaf", true)
	version := write("changed", "new")
	w.Run(2 * time.Second)
	c.expectValues(c.sendRead(atLeast(version), "kept", "absent"), "value", "")
	if members[1].readKeyCount != 0 {
		t.Errorf("the new parent was asked for %d keys that had not changed", members[1].readKeyCount)
	}
	c.expectValues(c.sendRead(atLeast(version), "changed"), "new")
}

func TestConcurrentMissesShareOneFetch(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{LinkDelay: transport.Delay{Base: 50 * time.Millisecond}}, "member")
	var clients []*testClient
	for index := range 20 {
		w.startBroker(fmt.Sprint("leaf", index), broker.Config{}, "relay")
		clients = append(clients, w.connect(fmt.Sprint("leaf", index)))
	}
	version := member.write("first", "1", "second", "2")
	for _, c := range clients {
		c.sendRead(atLeast(version), "first", "second", "absent")
	}
	for _, c := range clients {
		c.expectValues(1, "1", "2", "")
	}
	if member.readKeyCount != 3 {
		t.Errorf("the member was asked for %d keys, expected 3", member.readKeyCount)
	}
}

func TestAuditStopsOnStaleEntry(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{Server: server.Options{ReadPath: server.ReadPathAudit}}, "member")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(member.write("key", "old")), "key"), "old")
	member.omitsFingerprints = true
	version := member.write("key", "new")
	w.Run(time.Second)
	defer func() {
		if message := fmt.Sprint(recover()); !strings.HasPrefix(message, "audit: ") {
			t.Errorf("the broker stopped with %q, expected the audit to stop it", message)
		}
	}()
	c.sendRead(atLeast(version), "key")
	w.Run(time.Second)
}

// TestRandomReadsEqualTheTree races multi-key reads with writes and prefix deletions
// of the same few keys, through every combination of read paths, with evictions and lost links.
func TestRandomReadsEqualTheTree(t *testing.T) {
	paths := []server.ReadPath{server.ReadPathEntries, server.ReadPathTree, server.ReadPathAudit}
	for seed := range 54 {
		relayPath, leafPath := paths[seed%3], paths[seed/3%3]
		t.Run(fmt.Sprint(seed, "-", relayPath, "-", leafPath), func(t *testing.T) {
			w := &testWorld{World: simulated.NewWorld(uint64(seed)), t: t}
			member := w.startMember("member", 1)
			delay := transport.Delay{Jitter: time.Duration(seed/9%3) * 10 * time.Millisecond}
			config := broker.Config{CacheBytes: 128 << 10, AnnounceDelay: delay, LinkDelay: delay}
			config.Server.ReadPath = relayPath
			w.startBroker("relay", config, "member")
			w.Run(time.Second)
			config.Server.ReadPath, config.FilterAnnouncements = leafPath, seed >= 27
			w.startBroker("leaf", config, "relay", "member")
			w.Run(time.Second)
			runRandomReads(w, member, w.connect("leaf"))
		})
	}
}

func runRandomReads(w *testWorld, member *scriptedMember, c *testClient) {
	drawKey := func() string {
		return fmt.Sprintf("%d/%d/%d", w.Random.IntN(2), w.Random.IntN(12), w.Random.IntN(1+w.Random.IntN(30)))
	}
	type sentRead struct {
		minVersion uint64
		keys       []string
	}
	var reads []sentRead
	for step := range 1500 {
		var prefixes []string
		if key := drawKey(); step%20 == 0 {
			prefixes = []string{key[:1+w.Random.IntN(len(key))]}
		}
		version := member.commit(prefixes, []string{drawKey(), strings.Repeat(fmt.Sprint(step), 1+w.Random.IntN(200))})
		read := sentRead{minVersion: version - min(version, w.Random.Uint64N(3)*w.Random.Uint64N(100))}
		for range 1 + w.Random.IntN(6) {
			read.keys = append(read.keys, drawKey())
		}
		reads = append(reads, read)
		c.sendRead(atLeast(read.minVersion), read.keys...)
		if step%500 == 250 {
			member.process.ResetConnections("relay")
		}
		w.Run(w.DrawDuration(0, 2*time.Millisecond))
	}
	requireTreeItems := func(read sentRead, reply *wire.ReadReply) {
		for keyIndex, key := range read.keys {
			_, expected := member.history[reply.Version].Value([]byte(key))
			if actual := reply.Items[keyIndex]; reply.Version < read.minVersion || actual.Version != expected.Version || !bytes.Equal(actual.Data, expected.Data) {
				w.t.Fatalf("read of %q at version %d, for at least %d, has the write of version %d, expected %d",
					key, reply.Version, read.minVersion, actual.Version, expected.Version)
			}
		}
	}
	var failed []sentRead
	answeredCount := 0
	for index, read := range reads {
		var reply wire.ReadReply
		// A reset fails the reads in flight, which on the tree path and a small cache are those of several round trips.
		if err := c.receive(uint64(index+1), &reply); err == nil {
			answeredCount++
		} else if kv.CodeOf(err) != kv.CodeUnavailable {
			w.t.Fatalf("read %d failed with %v, expected %v", index, err, kv.ErrUnavailable)
		} else {
			failed = append(failed, read)
			continue
		}
		requireTreeItems(read, &reply)
	}
	w.Run(time.Second)
	for _, read := range failed {
		var reply wire.ReadReply
		if err := c.receive(c.sendRead(atLeast(read.minVersion), read.keys...), &reply); err != nil {
			w.t.Fatalf("the repeated read of %q failed: %v", read.keys, err)
		}
		requireTreeItems(read, &reply)
	}
	if answeredCount < len(reads)/2 {
		w.t.Errorf("only %d of %d reads were answered", answeredCount, len(reads))
	}
}

func TestOneMissFetchesOneKeyOfAQuietStore(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	version := member.write("first", "1", "second", "2", "third", "3")
	w.startBroker("leaf", broker.Config{}, "member")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(version), "first", "second"), "1", "2")
	w.Run(time.Second)
	c.expectValues(c.sendRead(atLeast(version), "first", "second", "third"), "1", "2", "3")
	if member.readKeyCount != 3 {
		t.Errorf("the member was asked for %d keys, expected each of 3 once", member.readKeyCount)
	}
}
