package slab

import (
	"sync/atomic"
	"time"
	"unsafe"
)

const (
	minPageBytes = 4 << 10
	// initialPopulationTime is what a huge page takes on a virtual machine whose host has not backed it yet. A backed one takes 0.25 ms.
	initialPopulationTime = 8 * time.Millisecond
	// populationSampleCount is about the number of recent huge pages that populationTime averages.
	populationSampleCount = 32
)

// populationTime is the mean time to populate a huge page, or zero before the first. Concurrent updates may lose a sample.
var populationTime atomic.Int64

// MeasurePopulationRate returns the bytes a second that one thread has recently made resident.
func MeasurePopulationRate() uint64 {
	return uint64(hugePageBytes / loadPopulationTime().Seconds())
}

func loadPopulationTime() time.Duration {
	if mean := time.Duration(populationTime.Load()); mean > 0 {
		return mean
	}
	return initialPopulationTime
}

// populateRegion backs memory with huge pages before commits need it: on a virtual machine, the
// first touch of a page can take milliseconds.
func populateRegion(memory []byte) {
	for offset := 0; offset < len(memory); offset += hugePageBytes {
		start := time.Now()
		touchPages(unsafe.Pointer(&memory[offset]))
		mean := loadPopulationTime()
		populationTime.Store(int64(mean + (time.Since(start)-mean)/populationSampleCount))
	}
}

//go:linkname enterSyscall runtime.entersyscallblock
func enterSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// touchPages makes hugePageBytes resident, and changes none of it, even while it is in use. MADV_POPULATE_WRITE would hold the
// lock of the address space, for which the growth of the Go heap waits, and with it every allocation.
//
// To the runtime it is one system call, so a page fault neither occupies a P nor delays a collection. It must not grow its stack.
//
//go:nosplit
//go:norace
//go:nocheckptr
func touchPages(hugePage unsafe.Pointer) {
	enterSyscall()
	for offset := 0; offset < hugePageBytes; offset += minPageBytes {
		atomic.OrUint32((*uint32)(unsafe.Add(hugePage, offset)), 0)
	}
	exitSyscall()
}
