package slab

import "sync/atomic"

// Limit is a soft limit on Usage.OccupiedBytes.
//
// OnExceeded runs before a slab is taken past Bytes, so that the slots that it frees serve instead. Its interval
// counts allocations, and not new slabs: scattered frees empty no slab, so each interval would add to the last.
type Limit struct {
	Bytes uint64
	// StepBytes is the least that is allocated between two calls of OnExceeded. It also bounds what is mapped ahead of its use.
	StepBytes uint64
	// OnExceeded runs within an Allocate, and every Allocate that needs a slab waits for it.
	// It may free blocks, and must not allocate any.
	OnExceeded func()
}

var limit atomic.Pointer[Limit]

// SetLimit replaces the limit of the process. Initially there is none.
func SetLimit(next *Limit) { limit.Store(next) }

// findExceededLimit returns the limit if its callback must run before a class takes a slab.
func (p *slabPool) findExceededLimit() *Limit {
	current := limit.Load()
	if current == nil || p.reservedBytes.Load() < current.StepBytes {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.measureOccupiedBytes() < current.Bytes {
		return nil
	}
	return current
}

// reportExcess runs the callback, or waits for the running one. The caller holds no lock, because the callback frees blocks.
func (p *slabPool) reportExcess() {
	p.callbackMutex.Lock()
	defer p.callbackMutex.Unlock()
	if exceeded := p.findExceededLimit(); exceeded != nil {
		exceeded.OnExceeded()
		p.reservedBytes.Store(0)
	}
}

func (p *slabPool) countSlabs() int {
	if slabs := p.slabs.Load(); slabs != nil {
		return len(*slabs)
	}
	return 0
}

func (p *slabPool) measureOccupiedBytes() uint64 {
	return uint64(p.countSlabs()-len(p.resident)-len(p.absent)) * slabBytes
}

// Usage describes the slabs of the process.
type Usage struct {
	// MappedBytes never decreases.
	MappedBytes uint64
	// OccupiedBytes is the size of the slabs that are not empty.
	OccupiedBytes uint64
}

// MeasureStrandedBytes returns the size of the free slots that would stay free if the blocks of each class grew by growthFactor.
// Blocks never move, and a slot serves only its class. It omits one slab of each class.
func MeasureStrandedBytes(growthFactor float64) (strandedBytes uint64) {
	for _, c := range classes {
		c.mutex.Lock()
		strandedBytes += uint64(max((c.slabCount-1)*c.slotCount-int(growthFactor*float64(c.usedCount)), 0) * c.size)
		c.mutex.Unlock()
	}
	return strandedBytes
}

// ReadUsage returns the current Usage.
func ReadUsage() (usage Usage) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	usage.MappedBytes = uint64(pool.countSlabs()/slabsPerRegion*regionBytes + len(pool.mapped))
	usage.OccupiedBytes = pool.measureOccupiedBytes()
	return usage
}
