package slab

import (
	"os"

	"golang.org/x/sys/unix"
)

// minKeptFreeBytes of free slots in partial slabs, or a quarter of the live bytes, may be resident.
// A steady load reuses those, and keeps its huge pages.
const minKeptFreeBytes = 256 << 20

func (c *class) setResidentFreeCount(s *slab, count int) {
	c.residentFreeCount += count - s.residentFreeCount
	s.residentFreeCount = count
}

// trimSparseSlabs releases the pages of free slots. Blocks never move and a slot serves only its
// class, so a few surviving blocks would otherwise keep each class resident at its own peak.
func trimSparseSlabs(neededBytes uint64) {
	freeBytes := 0
	for _, c := range classes {
		c.mutex.Lock()
		freeBytes += c.residentFreeCount * c.size
		c.mutex.Unlock()
	}
	if uint64(freeBytes) <= max(minKeptFreeBytes, neededBytes, ReadStats().LiveBytes/4) {
		return
	}
	for _, c := range classes {
		// A slab that moves in partial meanwhile is left for a later call.
		for index := 0; c.trimSlab(index); {
			index++
		}
	}
}

// trimSlab releases the pages of c.partial[index] that hold only free slots. It returns false if there is no such slab.
func (c *class) trimSlab(index int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index >= len(c.partial) {
		return false
	}
	s, runStart := c.partial[index], 0
	if s.residentFreeCount == 0 {
		return true
	}
	c.setResidentFreeCount(s, 0)
	for slot := 0; slot <= c.slotCount; slot++ {
		if slot < c.slotCount && s.freeSlots[slot/64]>>(slot%64)&1 != 0 {
			continue
		}
		if pages := s.trimToPages(runStart*c.size, slot*c.size, os.Getpagesize()); len(pages) > 0 {
			s.isTrimmed = true
			pool.markSlab(s, true)
			_ = unix.Madvise(pages, unix.MADV_DONTNEED) // If this fails, the pages merely stay resident.
		}
		runStart = slot + 1
	}
	return true
}
