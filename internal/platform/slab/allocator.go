package slab

import (
	"sync"
	"unsafe"

	"holloway.example/rootcast/internal/platform/prefetch"
)

const (
	// reservedBytes is what an Allocator takes from a class at a time.
	reservedBytes = 8 << 10
	// maxPrefetchedBytes covers a leaf of the tree.
	maxPrefetchedBytes = 2 << 10
)

// Allocator allocates from slots that it has reserved, so most blocks need no lock. One goroutine owns it.
type Allocator struct {
	reservations [][]reservedSlot // a stack for each class.index
	// blockCount and byteCount cover the allocations since AcquireAllocator.
	blockCount, byteCount uint64
}

// reservedSlot counts as allocated in its slab. It repeats the address, because other threads write the slab's cache lines.
type reservedSlot struct {
	memory unsafe.Pointer
	block  Block
}

// allocators holds the idle allocators, and the totals of their allocations. A sync.Pool would drop their reservations.
var allocators struct {
	mutex                 sync.Mutex
	idle                  []*Allocator
	blockCount, byteCount uint64
}

// AcquireAllocator returns an allocator, which the caller must release.
func AcquireAllocator() *Allocator {
	allocators.mutex.Lock()
	defer allocators.mutex.Unlock()
	if len(allocators.idle) == 0 {
		return &Allocator{reservations: make([][]reservedSlot, len(classes))}
	}
	return popLast(&allocators.idle)
}

// Release ends the use of a. Its blocks stay valid.
func (a *Allocator) Release() {
	allocators.mutex.Lock()
	defer allocators.mutex.Unlock()
	allocators.blockCount += a.blockCount
	allocators.byteCount += a.byteCount
	a.blockCount, a.byteCount = 0, 0
	allocators.idle = append(allocators.idle, a)
}

// Allocate returns size bytes, at most MaxBytes, with arbitrary content and aligned to 32 bytes.
func (a *Allocator) Allocate(size int) ([]byte, Block) {
	c := classBySize[(size+classStep-1)/classStep]
	reserved := a.reservations[c.index]
	if len(reserved) == 0 {
		reserved = c.reserveSlots(reserved)
	}
	last := len(reserved) - 1
	a.reservations[c.index] = reserved[:last]
	// A free block has left the CPU cache. The next one loads while the caller fills this one.
	if last > 0 {
		prefetch.Range((*byte)(reserved[last-1].memory), 0, min(c.size, maxPrefetchedBytes))
	}
	a.blockCount++
	a.byteCount += uint64(c.size)
	return unsafe.Slice((*byte)(reserved[last].memory), size), reserved[last].block
}
