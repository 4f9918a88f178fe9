package memory

import (
	"runtime/debug"
	"testing"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/history"
)

// A loop holds its input budget, one more frame, and the copy of a frame that it has admitted.
func TestLargeRequestsOfAllLoopsFitInAThirdOfTheHeap(t *testing.T) {
	const maxLoopCount, defaultInputBytes = 8, 64 << 20
	for limitBytes := uint64(MinLimitBytes); limitBytes <= 2<<30; limitBytes += 64 << 20 {
		limits := PlanServing(limitBytes, maxLoopCount)
		if heldBytes := limits.LoopCount * (limits.InputBytes + 2*event.MaxFrameBytes); uint64(heldBytes) > divideLimit(limitBytes).heapBytes/3 {
			t.Errorf("a limit of %d MiB has %+v, which hold %d MiB", limitBytes>>20, limits, heldBytes>>20)
		}
	}
	if limits := PlanServing(9<<30, maxLoopCount); limits.LoopCount != maxLoopCount || limits.InputBytes < defaultInputBytes || limits.PendingBytes < 256<<20 {
		t.Errorf("a limit of 9 GiB has %+v, expected the defaults", limits)
	}
}

func TestRlimitLeavesAddressSpaceForFragmentation(t *testing.T) {
	g := newGovernor(t, false)
	g.history.Store(history.New(history.Limits{}))
	current := &assessment{budget: divideLimit(16 << 30), selected: limit{isRlimit: true}}
	if g.limitHeap(current); uint64(debug.SetMemoryLimit(-1)) > current.heapBytes/2 {
		t.Errorf("the heap's limit is %d bytes, expected at most half of its budget of %d", debug.SetMemoryLimit(-1), current.heapBytes)
	}
}
