package bench

import (
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// The ballast grows with the rate of garbage, which keeps collections seconds apart.
	ballastBytesPerRead = 512
	minBallastBytes     = 8 << 20
	maxBallastBytes     = 2 << 30
	// heapGrowthFactor is the heap that is allocated between collections, as a multiple of the live heap.
	heapGrowthFactor = 2
)

// prepareHeap keeps the generator's garbage collections and page faults out of the
// latencies, until restore is called. See journal/load-generator.md.
func prepareHeap(readRate float64) (restore func()) {
	// The ballast raises the heap target. It is never written, so it occupies no memory.
	ballast := make([]byte, min(max(int(readRate)*ballastBytesPerRead, minBallastBytes), maxBallastBytes))
	previous := debug.SetGCPercent(100 * heapGrowthFactor)

	// Later allocations reuse this range, which is then resident and in huge pages.
	// Most of a check's cost is TLB misses. Without huge pages, it is only slower.
	reserved := make([]byte, (heapGrowthFactor+1)*len(ballast))
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE)
	for offset := 0; offset < len(reserved); offset += os.Getpagesize() {
		reserved[offset] = 1
	}
	runtime.GC()
	return func() {
		debug.SetGCPercent(previous)
		runtime.KeepAlive(ballast)
	}
}
