package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// fillFetchWindow sends reads of one key each, which need several round trips.
func fillFetchWindow(c *testClient) (lastID uint64) {
	for index := range 30_000 {
		lastID = c.sendRead(atLeast(0), fmt.Sprintf("job/%d/narrow", index))
	}
	return lastID
}

// segmentTestWindow gives a fetch window of four segments.
const segmentTestWindow = 128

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
	const keyCount, readerCount = 1000, 10
	w, member, c := startRelayWithWindow(t, segmentTestWindow)
	keys, reader := writeWideKeys(w, member, keyCount), w.connect("relay")
	lastID := fillFetchWindow(c)
	w.Run(5 * time.Millisecond)
	for range readerCount {
		reader.sendRead(atLeast(0), keys...)
	}
	if w.Run(windowTestDelay / 2); member.readKeyCount != 1024+2*256 {
		t.Fatalf("%d keys were in flight, expected the least window of 1024 and two segments of 256", member.readKeyCount)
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

// Two segments in each round trip would need 20 round trips.
func TestSegmentsAlsoUseTheFetchWindow(t *testing.T) {
	for minWindow, maxDuration := range map[int]time.Duration{segmentTestWindow: 8 * windowTestDelay, 0: 9 * windowTestDelay} { // 0 selects the default.
		w, member, c := startRelayWithWindow(t, minWindow)
		keys := writeWideKeys(w, member, kv.MaxReadKeys)
		fillFetchWindow(c)
		startTime := w.Now()
		c.expectValues(c.sendRead(atLeast(0), keys...), keys...)
		if elapsed := w.Now() - startTime; elapsed > maxDuration {
			t.Errorf("with MinCommitWindow %d, the read took %v, expected at most %v", minWindow, elapsed, maxDuration)
		}
	}
}

func TestSegmentedReadComesFromOneSnapshot(t *testing.T) {
	w, member, c := startPacedRelay(t)
	keys := writeWideKeys(w, member, 2000)
	fillFetchWindow(c)
	id, values := c.sendRead(atLeast(0), keys...), slices.Clone(keys)
	w.Run(windowTestDelay / 2)
	values[0], values[len(keys)-1] = "new", "new"
	member.write(keys[0], "new", keys[len(keys)-1], "new")
	c.expectValues(id, values...)
}

func TestSegmentsRecoverFromAClosedLink(t *testing.T) {
	w, member, c := startPacedRelay(t)
	keys := writeWideKeys(w, member, 1000)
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
