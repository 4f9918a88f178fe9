package slab

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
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
// first touch of a page can take milliseconds. A kernel may refuse the advice.
func populateRegion(memory []byte) {
	// Each call holds the lock of the address space, so it covers only one huge page.
	for offset := 0; offset < len(memory); offset += hugePageBytes {
		start := time.Now()
		_ = unix.Madvise(memory[offset:][:hugePageBytes], unix.MADV_POPULATE_WRITE)
		mean := loadPopulationTime()
		populationTime.Store(int64(mean + (time.Since(start)-mean)/populationSampleCount))
	}
}
