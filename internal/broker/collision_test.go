package broker_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/platform/transport"
)

// findCollidingKeys returns pairCount pairs of keys whose fingerprints in store 1 are equal.
func findCollidingKeys(pairCount int) (keys []string) {
	seen := map[uint32]string{}
	for number := 0; len(keys) < 2*pairCount; number++ {
		key := fmt.Sprintf("job/%d/%d", number%8, number)
		keyFingerprint := fingerprint.Hasher(1).HashString(key)
		if other, isCollision := seen[keyFingerprint]; isCollision {
			keys = append(keys, other, key)
		}
		seen[keyFingerprint] = key
	}
	return keys
}

func TestWideReadsOfCollidingKeysRepeatOnlyThoseKeys(t *testing.T) {
	const leafCount, readsPerLeaf = 8, 3
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	keys, colliding := writeWideKeys(w, member, 3000), findCollidingKeys(2)
	for index, key := range colliding {
		member.write(key, key)
		keys[index*700] = key
	}
	delay := transport.Delay{Base: 5 * time.Millisecond}
	w.startBroker("relay", broker.Config{Role: role.TopRelay, LinkDelay: delay}, "member")
	var leaves []*broker.Broker
	var clients []*testClient
	for index := range leafCount {
		name := fmt.Sprint("leaf", index)
		leaves, clients = append(leaves, w.startBroker(name, broker.Config{LinkDelay: delay}, "relay")), append(clients, w.connect(name))
	}
	for range readsPerLeaf {
		for _, c := range clients {
			c.sendRead(atLeast(0), keys...)
			w.Run(w.DrawDuration(0, 5*time.Millisecond))
		}
	}
	limit := len(keys) + 3*readsPerLeaf*len(colliding)
	for index, c := range clients {
		for id := range uint64(readsPerLeaf) {
			c.expectValues(id+1, keys...)
		}
		if keyCount := int(leaves[index].GetStats().FetchedKeys); keyCount > limit {
			t.Errorf("leaf %d fetched %d keys, expected at most %d", index, keyCount, limit)
		}
	}
	if limit := len(keys) * 11 / 10; member.readKeyCount > limit {
		t.Errorf("the member served %d keys, expected at most %d", member.readKeyCount, limit)
	}
}

// TestRandomWideReadsEqualTheTree races overlapping reads of all widths, on two leaves and their relay, with writes
// and prefix deletions. Some keys collide, and with some seeds the caches are too small for a read.
func TestRandomWideReadsEqualTheTree(t *testing.T) {
	keys := findCollidingKeys(4)
	for index := range 3000 {
		keys = append(keys, fmt.Sprintf("job/%d/%d/address", index%8, index))
	}
	for seed := range 12 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &testWorld{World: simulated.NewWorld(uint64(seed)), t: t}
			member := w.startMember("member", 1)
			delay := transport.Delay{Jitter: time.Duration(seed%3) * 3 * time.Millisecond}
			config := broker.Config{Role: role.TopRelay, CacheBytes: []int{256 << 10, 8 << 20}[seed/3%2], AnnounceDelay: delay, LinkDelay: delay, MinCommitWindow: 2}
			w.startBroker("relay", config, "member")
			config.Role, config.FilterAnnouncements = role.Leaf, seed >= 6
			w.startBroker("first", config, "relay")
			w.startBroker("second", config, "relay")
			runRandomWideReads(w, member, keys, []*testClient{w.connect("first"), w.connect("second"), w.connect("relay")})
		})
	}
}

func runRandomWideReads(w *testWorld, member *scriptedMember, keys []string, clients []*testClient) {
	type sentRead struct {
		client         *testClient
		id, minVersion uint64
		keys           []string
	}
	var pairs []string
	for _, key := range keys {
		pairs = append(pairs, key, key)
	}
	version := member.write(pairs...)
	var reads []sentRead
	for step := range 300 {
		// The first keys, which collide, are in most reads and are written most often.
		drawIndex := func() int { return w.Random.IntN(1 + w.Random.IntN(len(keys))>>w.Random.IntN(10)) }
		if step%50 == 49 {
			version = member.commit([]string{fmt.Sprintf("job/%d/", w.Random.IntN(8))}, nil)
		} else if w.Random.IntN(2) == 0 {
			version = member.write(keys[drawIndex()], strings.Repeat(fmt.Sprint(step), 1+w.Random.IntN(100)))
		}
		read := sentRead{client: clients[w.Random.IntN(len(clients))], minVersion: version - w.Random.Uint64N(2)}
		start := drawIndex()
		read.keys = slices.Concat(keys[start:min(start+1+w.Random.IntN(len(keys))>>w.Random.IntN(8), len(keys))], keys[:w.Random.IntN(9)])
		read.id = read.client.sendRead(atLeast(read.minVersion), read.keys...)
		reads = append(reads, read)
		if step == 150 {
			member.process.ResetConnections("relay")
		}
		w.Run(w.DrawDuration(0, 10*time.Millisecond))
	}
	for _, read := range reads {
		var reply wire.ReadReply
		err := read.client.receive(read.id, &reply)
		if kv.CodeOf(err) == kv.CodeUnavailable {
			err = read.client.receive(read.client.sendRead(atLeast(read.minVersion), read.keys...), &reply)
		}
		if err != nil || reply.Version < read.minVersion {
			w.t.Fatalf("a read of %d keys returned version %d and error %v, expected at least version %d", len(read.keys), reply.Version, err, read.minVersion)
		}
		for index, key := range read.keys {
			_, expected := member.history[reply.Version].Value([]byte(key))
			if actual := reply.Items[index]; actual.Version != expected.Version || !bytes.Equal(actual.Data, expected.Data) {
				w.t.Fatalf("key %q at version %d has the write of version %d, expected %d", key, reply.Version, actual.Version, expected.Version)
			}
		}
	}
}
