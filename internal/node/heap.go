package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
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

	hugePageBytes    = 2 << 20
	heapTuneInterval = 250 * time.Millisecond
)

// computeGCPercent returns the GOGC value for a live heap of liveBytes.
func computeGCPercent(liveBytes uint64) int {
	percent := int(100 * minHeadroomBytes / max(liveBytes, minLiveBytes))
	return max(minGCPercent, percent-percent%gcPercentStep)
}

// readHeapSize returns the live bytes at the last collection, and the size of the heap's address range.
func readHeapSize() (liveBytes, mappedBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples[1:] {
		mappedBytes += sample.Value.Uint64()
	}
	return samples[0].Value.Uint64(), mappedBytes
}

// heapProbe is allocated at startup, so its address is near the start of the heap, which grows upward.
var heapProbe = make([]byte, 64<<10)

// adviseHugePages moves the heap between two offsets to huge pages. The advice
// must follow the growth, because the runtime maps each extension anew. Errors are
// ignored: the heap works the same on a kernel or a range that has no huge pages.
func adviseHugePages(startOffset, endOffset uint64) {
	heapStart := uintptr(unsafe.Pointer(unsafe.SliceData(heapProbe))) &^ (hugePageBytes - 1)
	for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
		for offset := startOffset; offset < endOffset; offset += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, heapStart+uintptr(offset), hugePageBytes, advice)
		}
	}
}

// tuneHeap adapts the GC percent to the live heap, unless GOGC is set, and keeps
// the heap on huge pages, until ctx ends.
func tuneHeap(ctx context.Context) {
	var advisedBytes uint64
	gcPercent := 0
	ticker := time.NewTicker(heapTuneInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		liveBytes, mappedBytes := readHeapSize()
		if next := computeGCPercent(liveBytes); next != gcPercent && os.Getenv("GOGC") == "" {
			gcPercent = next
			debug.SetGCPercent(gcPercent)
		}
		// The limit keeps one pass short, so that the GC percent stays current.
		endOffset := min(mappedBytes&^(hugePageBytes-1), advisedBytes+256*hugePageBytes)
		adviseHugePages(advisedBytes, endOffset)
		advisedBytes = endOffset
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}
