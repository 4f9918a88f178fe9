package server

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRequestHeapPeeksTheLowestPriority(t *testing.T) {
	random, h, priorities := rand.New(rand.NewPCG(1, 1)), requestHeap{slot: wideReadHeap}, map[*Request]uint64{}
	requests := make([]Request, 200)
	for range 10_000 {
		r := &requests[random.IntN(len(requests))]
		if _, isQueued := priorities[r]; isQueued {
			h.remove(r)
			delete(priorities, r)
		} else {
			priorities[r] = random.Uint64N(40)
			h.add(r, priorities[r])
		}
		if len(h.entries) != len(priorities) {
			t.Fatalf("the heap has %d entries, expected %d", len(h.entries), len(priorities))
		}
		if remaining := slices.Collect(maps.Values(priorities)); len(remaining) > 0 && priorities[h.peek()] != slices.Min(remaining) {
			t.Fatalf("peek returned priority %d, expected %d", priorities[h.peek()], slices.Min(remaining))
		}
	}
}
