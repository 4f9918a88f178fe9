package fetch

import (
	"slices"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/server"
)

const (
	// segmentKeys is a relay's least fetch window.
	segmentKeys = 256
	// maxUnpacedSegments is the number of segments that may be in flight beyond the fetch window.
	maxUnpacedSegments = 2
)

// segmentQueue fetches the keys of wide reads that meet a full fetch window, segmentKeys at a time.
//
// One fetch of thousands of keys would delay every other reply on the parent's link by its whole size. And behind a burst
// of narrow reads, the wide reads of all children would end together, and their replies would congest the relay's own link.
// So a segment starts at its turn in the window or at its turn here, whichever is first. See journal/exchange.md.
type segmentQueue struct {
	// waiting is in order of arrival, and may hold segments that the window has started.
	waiting      []*entryRead
	unpacedCount int
}

// segmentState is zero for a read that is not a segment.
type segmentState uint8

const (
	segmentWaiting segmentState = iota + 1
	segmentPaced
	segmentUnpaced
)

// fetchSegments fills the cache with keys, and then steps e again.
func (e *entryRead) fetchSegments(keys [][]byte) {
	m, remainingCount := e.reader, (len(keys)+segmentKeys-1)/segmentKeys
	finishSegment := func(*wire.ReadReply) {
		remainingCount--
		if remainingCount == 0 {
			e.step()
		}
	}
	e.fetchCount++
	for part := range slices.Chunk(keys, segmentKeys) {
		segment := m.allocateRead()
		segment.request, segment.keys, segment.done, segment.segment = e.request, part, finishSegment, segmentWaiting
		m.segments.waiting = append(m.segments.waiting, segment)
		m.waitForWindow(e.request, part[0], server.MaxNarrowReadKeys, func() { segment.startSegment(segmentPaced) })
	}
	m.segments.startUnpacedSegments()
}

func (q *segmentQueue) startUnpacedSegments() {
	for len(q.waiting) > 0 && q.unpacedCount < maxUnpacedSegments {
		oldest := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		oldest.startSegment(segmentUnpaced)
	}
}

func (e *entryRead) startSegment(state segmentState) {
	if e.segment == segmentWaiting && !e.request.IsFinished() {
		e.segment = state
		e.step()
	}
}
