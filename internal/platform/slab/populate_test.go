package slab

import (
	"bytes"
	"os"
	"runtime"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestPopulationKeepsConcurrentWrites(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, regionBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	written := bytes.Repeat([]byte{0xa5}, regionBytes/2)
	var group sync.WaitGroup
	group.Go(func() { populateRegion(memory) })
	group.Go(runtime.GC)
	copy(memory, written)
	group.Wait()

	residency := make([]byte, regionBytes/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), regionBytes, uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if absentCount := bytes.Count(residency, []byte{0}); absentCount > 0 {
		t.Errorf("%d of %d pages are not resident", absentCount, len(residency))
	}
	if !bytes.Equal(memory, append(written, make([]byte, regionBytes/2)...)) {
		t.Error("the population changed the content of the region")
	}
}

func TestLimitBoundsEarlySlabs(t *testing.T) {
	defer SetLimit(nil)
	for _, test := range []struct{ slabCount, stepSlabs, expectedCount int }{
		{slabsPerRegion, 1 << 20, slabsPerRegion / 2},
		{4 * peakEarlySlabs, 1 << 20, peakEarlySlabs},
		{4 * peakEarlySlabs, 2 * slabsPerRegion, 2 * slabsPerRegion},
		{64 * maxEarlySlabs, 1 << 20, maxEarlySlabs},
	} {
		var sized slabPool
		sized.slabs.Store(new(make([]*slab, test.slabCount)))
		SetLimit(&Limit{StepBytes: uint64(test.stepSlabs) * slabBytes})
		if earlyCount := sized.computeEarlySlabCount(); earlyCount != test.expectedCount {
			t.Errorf("%d slabs with a step of %d have %d early ones, expected %d", test.slabCount, test.stepSlabs, earlyCount, test.expectedCount)
		}
	}
}

func TestFillReserveAddsOnlyMissingSlabs(t *testing.T) {
	countEmpty := func() int { return len(pool.resident) + len(pool.absent) }
	initialCount := countEmpty()
	for range 2 {
		FillReserve(uint64(initialCount+2*slabsPerRegion) * slabBytes)
		if expectedCount := initialCount + min(max(minKeptSlabs-initialCount, 0)/slabsPerRegion, 2)*slabsPerRegion; countEmpty() != expectedCount {
			t.Errorf("%d slabs are empty, expected %d", countEmpty(), expectedCount)
		}
	}
}
