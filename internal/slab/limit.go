package slab

import "sync/atomic"

// Limit is a soft limit on Usage.OccupiedBytes.
type Limit struct {
	Bytes uint64
	// StepBytes is the growth past Bytes between two calls of OnExceeded. It also bounds what is mapped ahead of its use.
	StepBytes uint64
	// OnExceeded runs within an Allocate, which waits for it. It may free blocks, and must not allocate any.
	OnExceeded func()
}

var limit atomic.Pointer[Limit]

// SetLimit replaces the limit of the process. Initially there is none.
func SetLimit(next *Limit) { limit.Store(next) }

// chargeSlab records that a class has taken a slab. p.mutex is held.
func (p *slabPool) chargeSlab() {
	current := limit.Load()
	if current == nil || p.measureOccupiedBytes() <= current.Bytes {
		return
	}
	if p.excessBytes += slabBytes; p.excessBytes >= current.StepBytes {
		p.excessBytes = 0
		p.exceededLimit.Store(current)
	}
}

// reportExcess runs the callback that chargeSlab has made due. The caller holds no lock, because the callback frees blocks.
func (p *slabPool) reportExcess() {
	if p.exceededLimit.Load() != nil {
		if exceeded := p.exceededLimit.Swap(nil); exceeded != nil {
			exceeded.OnExceeded()
		}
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
	// StrandedBytes is the size of the free slots that even a second copy of every block would leave free.
	// Blocks never move, and a slot serves only its class. It omits one slab of each class.
	StrandedBytes uint64
}

// ReadUsage returns the current Usage.
func ReadUsage() (usage Usage) {
	for _, c := range classes {
		c.mutex.Lock()
		usage.StrandedBytes += uint64(max((c.slabCount-1)*c.slotCount-2*c.usedCount, 0) * c.size)
		c.mutex.Unlock()
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	usage.MappedBytes = uint64(pool.countSlabs()/slabsPerRegion*regionBytes + len(pool.mapped))
	usage.OccupiedBytes = pool.measureOccupiedBytes()
	return usage
}
