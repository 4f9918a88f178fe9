package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
)

// fillFetchWindow sends reads of one key each, which need several round trips.
func fillFetchWindow(c *testClient) (lastID uint64) {
	for index := range 30_000 {
		lastID = c.sendRead(atLeast(0), fmt.Sprintf("job/%d/narrow", index))
	}
	return lastID
}

// writeWideKeys gives each of keyCount keys its own name as its value.
func writeWideKeys(w *testWorld, member *scriptedMember, keyCount int) (keys []string) {
	var pairs []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("job/wide-%d/address", index))
		pairs = append(pairs, keys[index], keys[index])
	}
	member.write(pairs...)
	w.Run(time.Second)
	return keys
}

func TestWideReadsPassABurstInSegmentsAndShareThem(t *testing.T) {
	const keyCount, readerCount = 3000, 10
	w, member, c := startPacedRelay(t)
	keys, reader := writeWideKeys(w, member, keyCount), w.connect("relay")
	lastID := fillFetchWindow(c)
	w.Run(5 * time.Millisecond)
	for range readerCount {
		reader.sendRead(atLeast(0), keys...)
	}
	if w.Run(windowTestDelay / 2); member.readKeyCount != 256+16*128 {
		t.Fatalf("%d keys were in flight, expected the least window of 256 and 16 segments of 128", member.readKeyCount)
	}
	for id := range uint64(readerCount) {
		reader.expectValues(id+1, keys...)
	}
	if c.frames[lastID/2] != nil {
		t.Error("the wide reads waited for half of the burst")
	}
	if c.expectValues(lastID, ""); member.readKeyCount != int(lastID)+keyCount {
		t.Errorf("the member served %d keys, expected %d", member.readKeyCount, int(lastID)+keyCount)
	}
}

// 16 segments in each round trip would need 5 round trips for each read.
func TestSegmentsInFlightGrowWhileTheParentAnswersPromptly(t *testing.T) {
	w, member, c := startPacedRelay(t)
	keys := writeWideKeys(w, member, 2*kv.MaxReadKeys)
	for index, limit := range []time.Duration{9 * windowTestDelay / 2, 5 * windowTestDelay / 2} {
		part, startTime := keys[index*kv.MaxReadKeys:][:kv.MaxReadKeys], w.Now()
		c.expectValues(c.sendRead(atLeast(0), part...), part...)
		if elapsed := w.Now() - startTime; elapsed > limit {
			t.Errorf("read %d took %v, expected at most %v", index, elapsed, limit)
		}
	}
}

// The wide replies take 1.2 s on the relay's link, and the least window of 20 children takes 33 ms.
func TestSmallRepliesPassTheWideRepliesOfAllLeaves(t *testing.T) {
	const leafCount, maxLatency, goalLatency = 20, 80 * time.Millisecond, 40 * time.Millisecond
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	var keys, values, pairs []string
	for index := range 4000 {
		keys, values = append(keys, fmt.Sprint("job/", index)), append(values, fmt.Sprintf("%300d", index))
		pairs = append(pairs, keys[index], values[index])
	}
	member.write(pairs...)
	w.limitBandwidth(20e6, "relay")
	w.startBroker("relay", broker.Config{Role: role.TopRelay}, "member")
	var clients []*testClient
	for index := range leafCount {
		name := fmt.Sprint("leaf", index)
		w.limitBandwidth(1e9, name)
		w.startBroker(name, broker.Config{}, "relay")
		clients = append(clients, w.connect(name))
	}
	other, startTime := w.connect("leaf0"), w.Now()
	for _, c := range clients {
		c.sendRead(atLeast(0), keys...)
	}
	var longestLatency time.Duration
	for slices.ContainsFunc(clients, func(c *testClient) bool { return c.frames[1] == nil }) {
		sendTime := w.Now()
		if other.expectValues(other.sendRead(atLeast(0), fmt.Sprint("other/", sendTime)), ""); w.Now()-sendTime > maxLatency {
			t.Fatalf("a small read took %v, expected at most %v", w.Now()-sendTime, maxLatency)
		}
		longestLatency = max(longestLatency, w.Now()-sendTime)
	}
	// This and the other expected failures of this package are in journal/restored-test-checks.md.
	if t.Log("the slowest small read took", longestLatency); longestLatency <= goalLatency {
		t.Errorf("no small read took over %v: remove the known issue, and make that maxLatency", goalLatency)
	}
	if elapsed := w.Now() - startTime; elapsed > 1500*time.Millisecond {
		t.Errorf("the wide reads took %v, expected at most 1.5s", elapsed)
	}
	for _, c := range clients {
		c.expectValues(1, values...)
	}
}

func TestSegmentedReadComesFromOneSnapshot(t *testing.T) {
	w, member, c := startPacedRelay(t)
	keys := writeWideKeys(w, member, 4000)
	fillFetchWindow(c)
	id, values := c.sendRead(atLeast(0), keys...), slices.Clone(keys)
	w.Run(windowTestDelay / 2)
	values[0], values[len(keys)-1] = "new", "new"
	member.write(keys[0], "new", keys[len(keys)-1], "new")
	c.expectValues(id, values...)
}

func TestSegmentsRecoverFromAClosedLink(t *testing.T) {
	w, member, c := startPacedRelay(t)
	keys := writeWideKeys(w, member, 4000)
	fillFetchWindow(c)
	id := c.sendRead(atLeast(0), keys...)
	w.Run(windowTestDelay / 2)
	member.process.ResetConnections("relay")
	_ = c.expectError(id, kv.CodeUnavailable)
	w.Run(5 * time.Second)

	lastID := fillFetchWindow(c)
	c.expectValues(c.sendRead(atLeast(0), keys...), keys...)
	if c.frames[lastID] != nil {
		t.Error("the wide read waited for the whole burst")
	}
}
