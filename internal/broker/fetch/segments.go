package fetch

import (
	"cmp"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// segmentKeyCount keeps the reply of a typical segment within the transport's read buffer, and a fraction of a millisecond on a link.
	segmentKeyCount = 128
	// minSegmentLimit keys may always be in flight. More would only wait in a parent that paces its replies.
	minSegmentLimit = 16 * segmentKeyCount
	// maxUncountedKeys is the largest fetch that needs no space in the WideReadQueue, so it does not wait for a whole larger one.
	maxUncountedKeys = 8 * segmentKeyCount
)

// segmentQueue holds the wide reads whose next segment waits for earlier ones to return. They take turns.
//
// One fetch of thousands of keys would delay every other reply on the parent's link by its whole size, and needs buffers of that
// size at both ends. Segments bypass the fetch window, because the parent paces their replies. See journal/wide-reads.md.
type segmentQueue struct {
	waiting []*segmentedFetch
	// keyCount is the number of keys in flight. A key that another fetch has asked for does not count.
	keyCount   int
	isStarting bool
	// The limit of keyCount is minSegmentLimit plus extraKeyCount, which grows while replies take less than twice leastLatency.
	extraKeyCount int
	leastLatency  time.Duration
}

func (q *segmentQueue) hasSpace() bool { return q.keyCount < minSegmentLimit+q.extraKeyCount }

func (q *segmentQueue) observeReply(keyCount int, latency time.Duration) {
	q.leastLatency = min(cmp.Or(q.leastLatency, latency), latency)
	if latency >= 2*q.leastLatency {
		q.extraKeyCount = max(q.extraKeyCount-keyCount, 0)
	} else if len(q.waiting) > 0 {
		q.extraKeyCount = min(q.extraKeyCount+keyCount, kv.MaxReadKeys)
	}
}

// segmentedFetch is the first fetch of a wide read. It fills the cache, and then calls handleFetch.
type segmentedFetch struct {
	read *entryRead
	// remainingKeys are in no segment yet. With hasWaited, other fetches may have cached some of them.
	remainingKeys [][]byte
	hasWaited     bool
	openCount     int
	err           error
}

func (e *entryRead) fetchSegments(keys [][]byte) {
	m := e.reader
	m.counters.MissedReads++
	e.fetchCount++
	e.request.StartFetch()
	m.segments.waiting = append(m.segments.waiting, &segmentedFetch{read: e, remainingKeys: keys, hasWaited: !m.segments.hasSpace()})
	m.startSegments()
}

// startSegments does not recurse when a segment fails at once.
func (m *Reader) startSegments() {
	q := &m.segments
	if q.isStarting {
		return
	}
	q.isStarting = true
	for len(q.waiting) > 0 && q.hasSpace() {
		next := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		next.startSegment()
	}
	for _, f := range q.waiting {
		f.hasWaited = true
	}
	q.isStarting = false
}

// startSegment takes a fetch that has left the queue, and returns it there unless this is its last segment.
func (f *segmentedFetch) startSegment() {
	e, m := f.read, f.read.reader
	var keys [][]byte
	if f.err != nil || e.request.IsFinished() {
		f.remainingKeys = nil
	} else {
		count := min(len(f.remainingKeys), segmentKeyCount)
		keys, f.remainingKeys = f.remainingKeys[:count], f.remainingKeys[count:]
	}
	if len(f.remainingKeys) > 0 {
		m.segments.waiting = append(m.segments.waiting, f)
	}
	if f.hasWaited {
		if missing := m.entries.lookup.FillReply(m.entries, m.head, keys); len(missing) < len(keys) {
			keys = m.appendKeysToFetch(nil, keys, missing, m.entries.lookup.Reply.Items, false)
		}
	}
	f.openCount++
	if len(keys) == 0 {
		f.finishSegment(nil, nil)
		return
	}
	// The count is released after it was added, even if the fetch fails at once.
	sentCount, isFinished, startTime := 0, false, m.loop.TurnTime()
	sentCount = m.entries.fetchKeys(e.request, keys, e.keys, max(e.request.MinVersion(), m.head.Version()), routeShared, func(reply *wire.ReadReply, err error) {
		isFinished = true
		m.segments.keyCount -= sentCount
		if err == nil && sentCount > wire.MaxNarrowReadKeys {
			m.segments.observeReply(sentCount, m.loop.TurnTime()-startTime)
		}
		f.finishSegment(reply, err)
		m.startSegments()
	})
	if !isFinished {
		m.segments.keyCount += sentCount
	}
}

// finishSegment passes on the last segment's reply, which answers the read if it has all keys and the output has space.
func (f *segmentedFetch) finishSegment(reply *wire.ReadReply, err error) {
	if f.openCount--; f.err == nil {
		f.err = err
	}
	if f.openCount > 0 || len(f.remainingKeys) > 0 {
		return
	}
	if !f.read.reader.wideReads.HasOutputSpace(f.read.request) {
		reply = nil
	}
	f.read.handleFetch(reply, f.err)
}
