package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"holloway.example/rootcast/internal/platform/slab"
)

// The settings of a member's heap. journal/member-memory.md has the measurements.
const (
	// minGCPercent limits the garbage of a large heap. The tree is not part of the heap.
	minGCPercent = 50
	// minHeadroomBytes is the least allocation between two collections: under half a second at peak.
	minHeadroomBytes = 96 << 20
	// gcPercentStep rounds the GC percent, because each change stops the world.
	gcPercentStep = 25
	// minLiveBytes stands in for a smaller live heap, and bounds the GC percent.
	minLiveBytes = 32 << 20

	// Only a collection frees replaced tree nodes, so one starts after this many bytes of
	// new nodes, or 1/nodeHeadroomDivisor of all nodes if that is more.
	minNodeHeadroomBytes = 128 << 20
	nodeHeadroomDivisor  = 32

	// A burst, such as a bulk load, leaves free pages in the heap. The runtime would return them 64 KiB at a time
	// for many seconds, and each step interrupts every running thread. So more than maxExcessBytes
	// are returned at once, after excessTickCount ticks.
	maxExcessBytes  = 128 << 20
	excessTickCount = 4

	// A collection starts once a headroom is used, in every second tick at most. The runtime's own goal is slackFactor times as
	// far away, so that it makes no goroutine of the commit path assist a collection. See journal/peak-tail.md.
	slackFactor = 4
	// The slack counts as unused after idleTime without a collection.
	idleTime = 2 * time.Second

	heapTuneInterval = 250 * time.Millisecond
)

// computeGCPercent returns the headroom of a live heap of liveBytes, in percent.
func computeGCPercent(liveBytes uint64) int {
	percent := int(100 * minHeadroomBytes / max(liveBytes, minLiveBytes))
	return max(minGCPercent, percent-percent%gcPercentStep)
}

// excessTimer counts the consecutive ticks in which the heap had more than maxExcessBytes above its goal.
type excessTimer int

// observeTick reports whether the excess should be returned now.
func (t *excessTimer) observeTick(residentBytes, goalBytes uint64) bool {
	*t++
	if residentBytes <= goalBytes+maxExcessBytes {
		*t = 0
	}
	return *t == excessTickCount
}

// tuneHeap runs until ctx ends. It starts the collections, returns what a burst left in the heap, and
// adapts the GC percent to the live heap unless GOGC is set.
func tuneHeap(ctx context.Context) {
	ticker := time.NewTicker(heapTuneInterval)
	defer ticker.Stop()
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	var excess excessTimer
	var collectionTime time.Time
	var previousCycles, previousNodeTotal, collectedNodeTotal uint64
	for gcPercent := 0; ctx.Err() == nil; <-ticker.C {
		metrics.Read(samples)
		liveBytes, cycleCount := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if next := computeGCPercent(liveBytes); next != gcPercent && os.Getenv("GOGC") == "" {
			gcPercent = next
			debug.SetGCPercent(slackFactor * gcPercent)
		}
		nodes, elapsed, objectBytes := slab.ReadStats(), time.Since(collectionTime), samples[3].Value.Uint64()
		headroomBytes := max(liveBytes, minLiveBytes) * uint64(gcPercent) / 100
		switch {
		case cycleCount != previousCycles:
			// The collection ran at the previous tick or after it, and did not free what was replaced since.
			collectedNodeTotal, collectionTime = previousNodeTotal, time.Now()
		case nodes.AllocatedBytes-collectedNodeTotal > max(minNodeHeadroomBytes, nodes.LiveBytes/nodeHeadroomDivisor),
			gcPercent > 0 && objectBytes > liveBytes+headroomBytes:
			runtime.GC()
		}
		previousCycles, previousNodeTotal = cycleCount, nodes.AllocatedBytes
		goalBytes := samples[2].Value.Uint64()
		if gcPercent > 0 && elapsed > idleTime {
			goalBytes = min(goalBytes, liveBytes+headroomBytes)
		}
		if excess.observeTick(objectBytes+samples[4].Value.Uint64(), goalBytes) {
			debug.FreeOSMemory()
		}
	}
}
