// Package slab allocates small blocks outside the Go heap, so that the cost of a garbage
// collection does not depend on their number. It is safe for concurrent use.
//
// A block must not hold the only pointer to Go memory. See journal/member-memory.md.
package slab

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// MaxBytes is the size of the largest block.
	MaxBytes = slabBytes / 4
	// minBytes is the size of the smallest class, and every class is a multiple of classStep.
	minBytes  = 64
	classStep = 32
	// classPrecision is the number of significant bits in a class's size, so a block wastes 3% on average.
	classPrecision = 5
)

// Block identifies an allocation. It has no pointer, so a list of them is never scanned.
type Block struct{ slabIndex, slot uint32 }

// slotBitmap has one bit for each slot of a slab.
type slotBitmap [slabBytes / minBytes / 64]uint64

// slab is a run of pages that holds blocks of one class. While it has a class, that class's mutex guards it.
type slab struct {
	memory       []byte
	index        uint32
	class        *class
	freeSlots    slotBitmap
	freeCount    int
	partialIndex int // in class.partial
	// residentFreeCount is the number of free slots whose pages trimSlab has not tried to release.
	residentFreeCount int
	isTrimmed         bool // since it was last full or empty

	region     *region
	isReleased bool // by ReleaseExcess, wholly or in part, and neither taken nor filled since
}

// class allocates the blocks of one size.
//
// Invariant: partial holds exactly the slabs that have both free and reserved or allocated slots.
type class struct {
	index, size, slotCount int
	_                      [64]byte // keeps the constants above off the mutex's cache line

	mutex   sync.Mutex
	partial []*slab
	// slabCount is the number of slabs that have this class, and usedCount that of their reserved or allocated slots.
	slabCount, usedCount int
	// freeCount is the number of blocks freed since the process started.
	freeCount uint64
	// residentFreeCount is the sum over partial.
	residentFreeCount int
	_                 [64]byte // keeps other classes off these cache lines
}

// classes lists the classes, and classBySize[n] is the smallest that holds n*classStep bytes.
var classes, classBySize = buildClasses()

func buildClasses() (list []*class, bySize [MaxBytes/classStep + 1]*class) {
	for index := range bySize {
		size := max(index*classStep, minBytes)
		if len(list) == 0 || list[len(list)-1].size < size {
			step := max(classStep, 1<<bits.Len(uint(size))>>classPrecision)
			size = min((size+step-1)/step*step, MaxBytes)
			list = append(list, &class{index: len(list), size: size, slotCount: slabBytes / size})
		}
		bySize[index] = list[len(list)-1]
	}
	return list, bySize
}

// reserveSlots fills the empty stack with at least one slot. It takes up to reservedBytes from any number of slabs,
// because scattered writes leave only a few free slots in each.
func (c *class) reserveSlots(stack []reservedSlot) []reservedSlot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.partial) == 0 && pool.findExceededLimit() != nil {
		c.mutex.Unlock()
		pool.reportExcess()
		c.mutex.Lock()
	}
	if len(c.partial) == 0 {
		c.addSlab(pool.takeSlab())
	}
	maxCount := (reservedBytes + c.size - 1) / c.size
	for len(stack) < maxCount && len(c.partial) > 0 {
		stack = c.appendFreeSlots(stack, c.partial[len(c.partial)-1], maxCount)
	}
	slices.Reverse(stack)
	c.usedCount += len(stack)
	pool.reservedBytes.Add(uint64(len(stack) * c.size))
	return stack
}

// appendFreeSlots reserves slots of s in address order, until s is full or stack has maxCount.
func (c *class) appendFreeSlots(stack []reservedSlot, s *slab, maxCount int) []reservedSlot {
	count := min(s.freeCount, maxCount-len(stack))
	for word, end := 0, len(stack)+count; len(stack) < end; {
		if s.freeSlots[word] == 0 {
			word++
			continue
		}
		slot := word*64 + bits.TrailingZeros64(s.freeSlots[word])
		s.freeSlots[word] &= s.freeSlots[word] - 1
		stack = append(stack, reservedSlot{unsafe.Pointer(&s.memory[slot*c.size]), Block{s.index, uint32(slot)}})
	}
	s.freeCount -= count
	c.setResidentFreeCount(s, max(s.residentFreeCount-count, 0))
	if s.freeCount == 0 {
		c.removePartial(s)
		if s.isTrimmed {
			s.isTrimmed = false
			pool.markSlab(s, false)
		}
	}
	return stack
}

// Free releases a block. Nothing may read its memory afterwards.
func Free(block Block) {
	s := pool.findSlab(block.slabIndex)
	c, word, bit := s.class, block.slot/64, uint64(1)<<(block.slot%64)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.freeSlots[word]&bit != 0 {
		panic(fmt.Sprintf("slab: slot %d of slab %d is freed twice", block.slot, block.slabIndex))
	}
	if ClearOnFree.Load() {
		clear(s.memory[int(block.slot)*c.size:][:c.size])
	}
	s.freeSlots[word] |= bit
	c.freeCount++
	c.usedCount--
	s.freeCount++
	c.setResidentFreeCount(s, s.residentFreeCount+1)
	switch s.freeCount {
	case 1:
		c.addPartial(s)
	case c.slotCount:
		c.removePartial(s)
		c.setResidentFreeCount(s, 0)
		c.slabCount--
		s.class, s.isTrimmed = nil, false
		pool.returnSlab(s)
	}
}

// ClearOnFree makes a read of a freed block fail at once, for tests. Builds with the race detector or the mutation tag set it.
var ClearOnFree atomic.Bool

func (c *class) addSlab(s *slab) {
	c.slabCount++
	s.class, s.freeCount = c, c.slotCount
	c.setResidentFreeCount(s, c.slotCount)
	for word := range s.freeSlots {
		s.freeSlots[word] = 1<<min(max(c.slotCount-word*64, 0), 64) - 1
	}
	c.addPartial(s)
}

func (c *class) addPartial(s *slab) {
	s.partialIndex = len(c.partial)
	c.partial = append(c.partial, s)
}

func (c *class) removePartial(s *slab) {
	last := c.partial[len(c.partial)-1]
	c.partial[s.partialIndex], last.partialIndex = last, s.partialIndex
	c.partial = c.partial[:len(c.partial)-1]
}

// Stats describes the blocks of the process. It includes an Allocator's from its Release on.
type Stats struct {
	// LiveCount and LiveBytes cover the blocks that are not freed.
	LiveCount, LiveBytes uint64
	// AllocatedBytes is the total since the process started.
	AllocatedBytes uint64
}

// ReadStats returns the current Stats.
func ReadStats() Stats {
	var freedCount, freedBytes uint64
	for _, c := range classes {
		c.mutex.Lock()
		freedCount += c.freeCount
		freedBytes += c.freeCount * uint64(c.size)
		c.mutex.Unlock()
	}
	allocators.mutex.Lock()
	defer allocators.mutex.Unlock()
	return Stats{
		LiveCount:      allocators.blockCount - min(freedCount, allocators.blockCount),
		LiveBytes:      allocators.byteCount - min(freedBytes, allocators.byteCount),
		AllocatedBytes: allocators.byteCount,
	}
}
