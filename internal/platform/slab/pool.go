package slab

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// slabBytes is a multiple of 4 KiB that holds four tree chunks with their prefixes.
	slabBytes = 132 << 10
	// A region becomes resident as a whole, so its size bounds the memory that was never used.
	regionBytes    = 8 * hugePageBytes
	slabsPerRegion = regionBytes / slabBytes
	hugePageBytes  = 2 << 20
	// maxMappingRegions bounds a mapping. Mappings grow geometrically, because mmap(2) waits for a page fault in the mapping that it extends.
	maxMappingRegions = 64
	// peakEarlySlabs are populated before they are needed. On a new virtual machine a region takes 40 to 70 ms, in which
	// a peak allocates three or four. A large process, which loads faster, has up to maxEarlySlabs. See journal/cold-memory.md.
	peakEarlySlabs, maxEarlySlabs = 8 * slabsPerRegion, 16 * slabsPerRegion
	// minKeptSlabs, or a sixteenth of all slabs, may be empty and resident. That covers what one
	// garbage collection frees at a moderate load, which then neither releases pages nor faults them.
	minKeptSlabs = 512 << 20 / slabBytes
)

// region is guarded by the pool's mutex.
//
// Invariant: it is advised against huge pages while releasedCount is above 0.
// The kernel would otherwise fill the released pages again, to form huge ones.
type region struct {
	memory        []byte
	releasedCount int // the number of its slabs with isReleased
}

// setReleased restores the invariant of s.region. Both calls are advice, which a kernel may refuse.
func (s *slab) setReleased(isReleased bool) {
	switch r := s.region; {
	case s.isReleased == isReleased:
	case isReleased:
		r.releasedCount++
		if r.releasedCount == 1 {
			_ = unix.Madvise(r.memory, unix.MADV_NOHUGEPAGE)
		}
	default:
		r.releasedCount--
		if r.releasedCount == 0 {
			_ = unix.Madvise(r.memory, unix.MADV_HUGEPAGE)
		}
	}
	s.isReleased = isReleased
}

// slabPool holds the empty slabs. Regions are never unmapped, so a stale address never becomes part of the Go heap.
type slabPool struct {
	// slabs is append-only, and indexed by slab.index.
	slabs atomic.Pointer[[]*slab]

	mutex sync.Mutex
	// resident holds slabs whose pages were used, and absent those that may need page faults. Both are stacks.
	resident, absent []*slab
	// mapped is the part of the last mapping that is in no region yet.
	mapped []byte
	// reservedBytes is the size of the slots that were reserved since the last call of Limit.OnExceeded.
	reservedBytes atomic.Uint64
	// callbackMutex is held during that call.
	callbackMutex sync.Mutex
}

var pool slabPool

func (p *slabPool) findSlab(index uint32) *slab { return (*p.slabs.Load())[index] }

func (p *slabPool) takeSlab() *slab {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stack := &p.resident
	if len(p.resident) == 0 {
		if len(p.absent) < p.computeEarlySlabCount() {
			go populateRegion(p.addRegion())
		}
		stack = &p.absent
	}
	s := popLast(stack)
	s.setReleased(false)
	return s
}

// FillReserve adds resident slabs until byteCount are empty, or as many as ReleaseExcess always keeps. It populates them on the calling thread.
func FillReserve(byteCount uint64) {
	slabCount := int(min(byteCount/slabBytes, minKeptSlabs))
	// Allocations may take the slabs meanwhile, so the number of regions has a bound of its own.
	for range slabCount / slabsPerRegion {
		populateRegion(pool.addRegionBelow(slabCount))
	}
}

// addRegionBelow is addRegion if that leaves at most maxEmptyCount slabs empty.
func (p *slabPool) addRegionBelow(maxEmptyCount int) (unpopulated []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.resident)+len(p.absent)+slabsPerRegion > maxEmptyCount {
		return nil
	}
	return p.addRegion()
}

// computeEarlySlabCount returns how many slabs are populated ahead of their use. An Allocate that overtakes
// the population waits for a whole huge page, and each thread that faults on that page zeroes one of its own.
func (p *slabPool) computeEarlySlabCount() int {
	earlyCount := max(slabsPerRegion/2, min(p.countSlabs()/32, maxEarlySlabs))
	if current := limit.Load(); current != nil {
		earlyCount = max(earlyCount, min(p.countSlabs()/2, peakEarlySlabs, int(current.StepBytes/slabBytes)))
	}
	return earlyCount
}

func (p *slabPool) markSlab(s *slab, isReleased bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s.setReleased(isReleased)
}

func popLast[T slab | Allocator](stack *[]*T) *T {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}

func (p *slabPool) returnSlab(s *slab) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resident = append(p.resident, s)
}

// ReleaseExcess returns to the system the empty slabs and the free slots that a steady load would not need.
// It keeps at least neededBytes of each kind.
func ReleaseExcess(neededBytes uint64) {
	trimSparseSlabs(neededBytes)
	for s := pool.takeExcess(neededBytes); s != nil; s = pool.takeExcess(neededBytes) {
		// If this fails, the slab merely stays resident.
		_ = unix.Madvise(s.trimToPages(0, slabBytes, os.Getpagesize()), unix.MADV_DONTNEED)
		pool.mutex.Lock()
		pool.absent = append(pool.absent, s)
		pool.mutex.Unlock()
	}
}

// trimToPages returns the whole pages of s.memory[start:end]. madvise(2) rounds a length up, which would zero
// the next slot or, with pages above 4 KiB, the start of the next slab.
func (s *slab) trimToPages(start, end, pageBytes int) []byte {
	regionOffset := int(s.index)%slabsPerRegion*slabBytes + start
	start = min(start+(pageBytes-regionOffset%pageBytes)%pageBytes, end)
	return s.memory[start:][:(end-start)/pageBytes*pageBytes]
}

func (p *slabPool) takeExcess(neededBytes uint64) *slab {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.resident) <= max(minKeptSlabs, int(neededBytes/slabBytes)) || len(p.resident) <= len(*p.slabs.Load())/16 {
		return nil
	}
	s := popLast(&p.resident)
	s.setReleased(true)
	return s
}

// addRegion puts a new region's slabs at the bottom of absent, in the order in which its pages are populated.
// It returns the memory to populate. That is none for the first region, so a small process keeps only the pages that it touches.
func (p *slabPool) addRegion() (unpopulated []byte) {
	var slabs []*slab
	if known := p.slabs.Load(); known != nil {
		slabs = *known
	}
	memory := p.takeRegionMemory(len(slabs) / slabsPerRegion)
	owner, created, added := &region{memory: memory}, make([]slab, slabsPerRegion), make([]*slab, slabsPerRegion)
	for index := range created {
		created[index] = slab{memory: memory[index*slabBytes:][:slabBytes], index: uint32(len(slabs)), region: owner}
		slabs, added[slabsPerRegion-1-index] = append(slabs, &created[index]), &created[index]
	}
	p.slabs.Store(&slabs)
	if p.absent = slices.Concat(added, p.absent); len(slabs) == slabsPerRegion {
		return nil
	}
	return memory
}

// takeRegionMemory returns the memory that follows regionCount regions.
func (p *slabPool) takeRegionMemory(regionCount int) []byte {
	if len(p.mapped) == 0 {
		addedCount := min(3*regionCount, maxMappingRegions)
		if current := limit.Load(); current != nil {
			addedCount = min(addedCount, int(current.StepBytes/regionBytes)) // An rlimit counts pages that were never touched.
		}
		size := max(addedCount, 1) * regionBytes
		mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
		if err != nil {
			panic(fmt.Sprintf("slab: out of memory: mapping %d bytes: %v", size, err))
		}
		if regionCount > 0 {
			_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE)
		}
		p.mapped = mapping
	}
	memory := p.mapped[:regionBytes:regionBytes]
	p.mapped = p.mapped[regionBytes:]
	return memory
}
