package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The settings of a member's heap. journal/member-memory.md has the measurements.
const (
	// minGCPercent keeps a large member under twice its data, since the tree takes about 1.2 times that.
	minGCPercent = 50
	// minHeadroomBytes is the least allocation between two collections, so that a small store collects rarely.
	minHeadroomBytes = 256 << 20
	// gcPercentStep rounds the GC percent, because each change stops the world.
	gcPercentStep = 25
	// minLiveBytes stands in for a smaller live heap, and bounds the GC percent.
	minLiveBytes = 32 << 20

	heapTuneInterval = 250 * time.Millisecond
)

// computeGCPercent returns the GOGC value for a live heap of liveBytes.
func computeGCPercent(liveBytes uint64) int {
	percent := int(100 * minHeadroomBytes / max(liveBytes, minLiveBytes))
	return max(minGCPercent, percent-percent%gcPercentStep)
}

// tuneHeap adapts the GC percent to the live heap until ctx ends, unless GOGC is set.
func tuneHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	ticker := time.NewTicker(heapTuneInterval)
	defer ticker.Stop()
	liveBytes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for gcPercent := 0; ctx.Err() == nil; <-ticker.C {
		metrics.Read(liveBytes)
		if next := computeGCPercent(liveBytes[0].Value.Uint64()); next != gcPercent {
			gcPercent = next
			debug.SetGCPercent(gcPercent)
		}
	}
}
