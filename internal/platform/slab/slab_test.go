package slab

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

type filledBlock struct {
	memory []byte
	block  Block
	filler byte
}

func allocateBlock(size int) ([]byte, Block) {
	allocator := AcquireAllocator()
	defer allocator.Release()
	return allocator.Allocate(size)
}

func freeChecked(t *testing.T, filled filledBlock) {
	if bytes.Count(filled.memory, []byte{filled.filler}) != len(filled.memory) {
		t.Errorf("block %v of %d bytes was overwritten", filled.block, len(filled.memory))
	}
	Free(filled.block)
}

func TestBlocksDoNotOverlap(t *testing.T) {
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random, live := rand.New(rand.NewPCG(seed, 0)), make([]filledBlock, 3000)
			for step := range 20_000 {
				filled := &live[random.IntN(len(live))]
				if filled.memory != nil {
					freeChecked(t, *filled)
				}
				filled.memory, filled.block = allocateBlock(1 + random.IntN([]int{100, 2000, MaxBytes}[step%3]))
				filled.filler = byte(step) | 1
				copy(filled.memory, bytes.Repeat([]byte{filled.filler}, len(filled.memory)))
			}
			for _, filled := range live {
				if filled.memory != nil {
					freeChecked(t, filled)
				}
			}
		})
	}
	workers.Wait()
	if stats := ReadStats(); stats.LiveCount != 0 || stats.LiveBytes != 0 || stats.AllocatedBytes == 0 {
		t.Errorf("stats are %+v after every block was freed", stats)
	}
}

func countResidentBytes(t *testing.T, s *slab) (byteCount int) {
	pages := s.trimToPages(0, slabBytes, unix.Getpagesize())
	residency := make([]byte, len(pages)/unix.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, flags := range residency {
		byteCount += int(flags&1) * unix.Getpagesize()
	}
	return byteCount
}

func TestSparseSlabsReleaseTheirFreePages(t *testing.T) {
	const size, keepInterval = 3000, 20
	blocks, slabs := make([]filledBlock, 2*minKeptFreeBytes/size), map[*slab]bool{}
	fillBlock := func(index int) {
		filled := &blocks[index]
		filled.memory, filled.block = allocateBlock(size)
		filled.filler = byte(index) | 1
		copy(filled.memory, bytes.Repeat([]byte{filled.filler}, size))
		slabs[pool.findSlab(filled.block.slabIndex)] = true
	}
	for index := range blocks {
		fillBlock(index)
	}
	for index, filled := range blocks {
		if index%keepInterval != 0 {
			Free(filled.block)
		}
	}
	releaseAndMeasure := func(neededBytes uint64) (residentBytes int) {
		ReleaseExcess(neededBytes)
		for s := range slabs {
			residentBytes += countResidentBytes(t, s)
		}
		return residentBytes
	}
	if residentBytes := releaseAndMeasure(3 * minKeptFreeBytes); residentBytes < len(blocks)*size {
		t.Errorf("%d bytes are resident while the load needs them, expected at least %d", residentBytes, len(blocks)*size)
	}
	residentBytes := releaseAndMeasure(0)
	if limit := (len(blocks)/keepInterval + 100) * 2 * unix.Getpagesize(); residentBytes > limit {
		t.Errorf("%d bytes are resident, expected at most %d: two pages for each block", residentBytes, limit)
	}
	for index := range blocks {
		if index%keepInterval != 0 {
			fillBlock(index)
		}
	}
	for _, filled := range blocks {
		freeChecked(t, filled)
	}
}

// MADV_COLLAPSE does at once what khugepaged does in the background.
func TestHugePagesDoNotRefillReleasedSlabs(t *testing.T) {
	var own slabPool
	kept, released := own.takeSlab(), own.takeSlab()
	for range slabsPerRegion / 4 { // The start of a region need not be aligned for a huge page.
		kept, released = own.takeSlab(), own.takeSlab()
	}
	kept.memory[slabBytes-1] = 1
	released.setReleased(true)
	_ = unix.Madvise(released.region.memory, unix.MADV_COLLAPSE)
	if countResidentBytes(t, released) > 0 {
		t.Error("a released slab is resident after MADV_COLLAPSE")
	}
}

func TestEmptySlabsAreReusedAndReleased(t *testing.T) {
	for _, size := range []int{MaxBytes, MaxBytes / 2} {
		blocks := make([]Block, (minKeptSlabs+100)*(slabBytes/MaxBytes))
		for index := range blocks {
			_, blocks[index] = allocateBlock(size)
		}
		for _, block := range blocks {
			Free(block)
		}
		if ReleaseExcess((minKeptSlabs + 50) * slabBytes); size == MaxBytes && len(pool.resident) != minKeptSlabs+50 {
			t.Errorf("size %d: %d slabs are empty and resident while the load needs them, expected %d", size, len(pool.resident), minKeptSlabs+50)
		}
		ReleaseExcess(0)
		if slabCount := len(*pool.slabs.Load()); len(pool.resident) != minKeptSlabs || slabCount > minKeptSlabs+4*slabsPerRegion {
			t.Errorf("size %d: %d of %d slabs are empty and resident, expected %d", size, len(pool.resident), slabCount, minKeptSlabs)
		}
	}
}

// Kernels for arm64 also use pages of 16 and 64 KiB.
func TestReleasedPagesBelongToOneSlab(t *testing.T) {
	region := make([]byte, regionBytes)
	for _, pageBytes := range []int{4 << 10, 16 << 10, 64 << 10} {
		for index := range slabsPerRegion {
			s := slab{memory: region[index*slabBytes:][:slabBytes], index: uint32(slabsPerRegion + index)}
			pages := s.trimToPages(0, slabBytes, pageBytes)
			start := cap(region) - cap(pages)
			if end := start + len(pages); start%pageBytes != 0 || end%pageBytes != 0 ||
				start < index*slabBytes || end > (index+1)*slabBytes || len(pages) <= slabBytes-2*pageBytes {
				t.Fatalf("slab %d releases the range [%d, %d), expected its whole pages of %d bytes", index, start, end, pageBytes)
			}
		}
	}
}

func TestDoubleFreePanics(t *testing.T) {
	_, kept := allocateBlock(100)
	defer Free(kept)
	_, block := allocateBlock(100)
	Free(block)
	defer func() {
		if recover() == nil {
			t.Error("the second Free did not panic")
		}
	}()
	Free(block)
}
