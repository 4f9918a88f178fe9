package lease

import (
	"slices"
	"time"
)

// slotsPerPage balances the copy of a page for each renewal against the copy of the directory for each Publish.
// With its generation, a page fills a size class of the allocator.
const slotsPerPage = 63

type renewalPage struct {
	// generation is that of the renewalSlots which may write to the page.
	generation uint64
	times      [slotsPerPage]time.Duration
}

// renewalPages holds the log time of each lease's last renewal.
type renewalPages []*renewalPage

func locateSlot(slot int) (pageIndex, offset int) { return slot / slotsPerPage, slot % slotsPerPage }

func (p renewalPages) getTime(slot int) time.Duration {
	pageIndex, offset := locateSlot(slot)
	return p[pageIndex].times[offset]
}

// renewalSlots is a copy-on-write array of renewal times. Captured pages are never written again.
type renewalSlots struct {
	pages renewalPages
	// isShared is set while a captured state refers to pages itself.
	isShared   bool
	generation uint64
	slotCount  int
	free       []int
}

func (s *renewalSlots) capturePages() renewalPages {
	s.isShared = true
	s.generation++
	return s.pages
}

func (s *renewalSlots) allocateSlot() (slot int) {
	if last := len(s.free) - 1; last >= 0 {
		slot, s.free = s.free[last], s.free[:last]
		return slot
	}
	if pageIndex, _ := locateSlot(s.slotCount); pageIndex == len(s.pages) {
		s.pages = append(s.pages, &renewalPage{generation: s.generation})
	}
	s.slotCount++
	return s.slotCount - 1
}

func (s *renewalSlots) setTime(slot int, renewedAt time.Duration) {
	pageIndex, offset := locateSlot(slot)
	if s.isShared {
		s.pages, s.isShared = slices.Clone(s.pages), false
	}
	if s.pages[pageIndex].generation != s.generation {
		s.pages[pageIndex] = &renewalPage{generation: s.generation, times: s.pages[pageIndex].times}
	}
	s.pages[pageIndex].times[offset] = renewedAt
}
