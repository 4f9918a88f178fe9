package fetch

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/server"
)

// volatileInterval is the age, within a factor of two, below which a cached key is
// likely to be written again before a fetch returns.
const volatileInterval = 150 * time.Millisecond

// maxPartialFetches bounds the fetches of a wide read that ask for only some of its keys.
const maxPartialFetches = 3

// versionMarks samples the head's version once in each volatileInterval.
type versionMarks struct {
	previous, current uint64
	currentTime       time.Duration
}

// getSettledVersion returns a version above which writes are recent.
func (m *versionMarks) getSettledVersion(now time.Duration, headVersion uint64) uint64 {
	if age := now - m.currentTime; age >= 2*volatileInterval {
		*m = versionMarks{headVersion, headVersion, now}
	} else if age >= volatileInterval {
		*m = versionMarks{m.current, headVersion, now}
	}
	return m.previous
}

// Reader completes the point reads that the entry cache could not answer at once. It decides when each
// fetch starts and which keys it has, and Entries shares and hedges it.
type Reader struct {
	loop      event.Loop
	head      *server.Head
	entries   *Entries
	waiters   *server.WaiterTable
	wideReads *server.WideReadQueue
	counters  *Counters
	// pendingBytes is server.Options.PendingBytes.
	pendingBytes int
	window       flow.Window
	segments     segmentQueue
	// forwardedBytes is the cost of the reads that were forwarded because the head was too old for them.
	forwardedBytes int
	// narrowKeyCount is the number of keys that reads other than wide ones are fetching at the head.
	narrowKeyCount int
	// bypassKeyCount of those are beyond the window. No more start from bypassLimit on.
	bypassKeyCount, bypassLimit int
	marks                       versionMarks
	freeReads                   server.FreeList[entryRead]
}

// NewReader returns a Reader on which ConfigureReads must be called first.
func NewReader(entries *Entries, waiters *server.WaiterTable, wideReads *server.WideReadQueue) *Reader {
	return &Reader{
		loop: entries.loop, head: entries.head, entries: entries, waiters: waiters, wideReads: wideReads, counters: entries.counters,
	}
}

// ConfigureReads keeps the reads in flight and the queued ones. minWindow is the least limit of the send window, in keys.
func (m *Reader) ConfigureReads(pendingBytes, minWindow int, isBelowRelay bool) {
	m.pendingBytes, m.window.IsNested = pendingBytes, isBelowRelay
	m.window.SetMinLimit(minWindow)
	m.bypassLimit = minWindow / 2
}

// DropScratch releases the items of the last lookup.
func (m *Reader) DropScratch() { m.entries.lookup = new(server.Lookup) }

// ReadKeys implements server.BrokerBackend.
func (m *Reader) ReadKeys(r *server.Request, keys [][]byte, items []kv.Item, missing []int, done func(*wire.ReadReply)) {
	e := m.freeReads.Take(m.allocateRead)
	e.request, e.keys, e.done = r, keys, done
	e.continueFrom(items, missing)
}

// isWide reports whether a read is subject to wideReads. Smaller ones are too while the replies
// that they await could reach pendingBytes, since those delay everything on the parent's link.
func (m *Reader) isWide(keyCount int) bool {
	return keyCount > server.MaxNarrowReadKeys || keyCount > 1 && m.narrowKeyCount*kv.MaxInlineBytes > m.pendingBytes
}

// mayBypassWindow reports whether a read that is not part of a burst may start beside the full window. Below a
// relay, the burst's fetches wait in that relay's queue, so even the next turn in this window can be far away.
func (m *Reader) mayBypassWindow(key []byte, cost int) bool {
	if !m.window.IsNested || m.bypassKeyCount >= m.bypassLimit {
		return false
	}
	return m.bypassKeyCount == 0 && m.window.Queue.IsEmpty() || m.window.Queue.IsOvertaking(0, key, cost)
}

// waitForWindow queues r under user zero, because a relay does not know the user of a read.
func (m *Reader) waitForWindow(r *server.Request, key []byte, cost int, resume func()) {
	m.counters.PacedReads++
	m.entries.upstream.Burst.CountKeys(cost, m.loop.TurnTime()) // A small window would hide the start of a burst.
	m.window.Queue.Push(0, key, cost, r.Postpone(resume))
}

// entryRead is a point read that could not be answered at once.
//
// Its answer is one lookup at the head, one reply of the parent, or both at one
// version, so it cannot mix snapshots. The first fetch asks only for what is missing. If a lookup
// still misses after it, the second asks for all keys and its reply is the answer,
// so keys that are written constantly cannot make the read loop. Among thousands of
// keys one is often lost meanwhile, so a wide read may first repeat a small fetch. See journal/exchange.md.
type entryRead struct {
	reader  *Reader
	request *server.Request
	keys    [][]byte
	done    func(*wire.ReadReply)
	// onFetch is handleFetch, and selectedKeys backs the keys of a partial fetch.
	onFetch      func(*wire.ReadReply, error)
	selectedKeys [][]byte

	fetchCount int
	// hasWaited is set once the read has been in the queue of the window.
	hasWaited bool
	// Of the fetch in flight: its shares of Reader.forwardedBytes and Reader.wideReads.
	forwardedBytes                               int
	wideKeyCount, narrowKeyCount, bypassKeyCount int
	// windowKeyCount is its share of Reader.fetchWindow, since fetchTime.
	windowKeyCount int
	fetchTime      time.Duration
}

func (m *Reader) allocateRead() *entryRead {
	e := &entryRead{reader: m}
	e.onFetch = e.handleFetch
	return e
}

// finish answers the read, and recycles it.
func (e *entryRead) finish(reply *wire.ReadReply) {
	e.done(reply)
	if len(e.keys) <= maxFreeKeyCount {
		clear(e.selectedKeys)
		*e = entryRead{reader: e.reader, onFetch: e.onFetch, selectedKeys: e.selectedKeys}
		e.reader.freeReads.Put(e)
	}
}

func (e *entryRead) step() { e.continueFrom(nil, nil) }

// continueFrom is step with the result of a lookup at the head, unless missing is empty.
func (e *entryRead) continueFrom(items []kv.Item, missing []int) {
	m, r := e.reader, e.request
	isWide := m.isWide(len(e.keys))
	if r.MinVersion() > m.head.Version() {
		if len(e.keys) == 0 || isWide || m.forwardedBytes+r.Cost() > m.pendingBytes/8 {
			// Reads that pile up share one pull, and the waiter table bounds them.
			m.waiters.WaitForVersion(r, r.MinVersion(), e.step)
			return
		}
		// One request both pulls the version and fetches the keys.
		e.forwardedBytes = r.Cost()
		m.forwardedBytes += r.Cost()
		e.startFetch(e.keys, routeShared)
		return
	}
	if isWide && !m.wideReads.HasOutputSpace(r) {
		m.wideReads.Add(r, len(e.keys), e.step)
		return
	}
	if len(missing) == 0 {
		missing = m.entries.lookup.FillReply(m.entries, m.head, e.keys)
		items = m.entries.lookup.Reply.Items
	}
	if len(missing) == 0 {
		e.finish(&m.entries.lookup.Reply)
	} else {
		e.fetchMissing(items, missing, isWide)
	}
}

// fetchMissing starts a fetch at the head, or queues the read. Only such fetches are paced, because a far-future token would hold the window.
func (e *entryRead) fetchMissing(items []kv.Item, missing []int, isWide bool) {
	m, keys := e.reader, e.keys
	isSegmented := e.fetchCount == 0 && len(keys) > server.MaxNarrowReadKeys
	isBypassing := e.fetchCount == 0 && !isSegmented && m.window.IsFull()
	if isBypassing && !m.mayBypassWindow(keys[missing[0]], len(missing)) {
		e.hasWaited = true
		m.waitForWindow(e.request, keys[missing[0]], len(missing), e.step)
		return
	}
	if e.fetchCount > 0 {
		for _, index := range missing {
			m.entries.contended.add(m.entries.getHasher().HashKey(keys[index]))
		}
	}
	if e.mayFetchPartially(len(missing)) {
		e.selectedKeys = m.appendKeysToFetch(slices.Grow(e.selectedKeys[:0], len(keys)), keys, missing, items, e.fetchCount > 0)
		keys = e.selectedKeys
	}
	switch {
	case isSegmented && len(keys) <= maxUncountedKeys:
	case isWide && !m.wideReads.HasFetchSpace():
		m.wideReads.Add(e.request, len(e.keys), e.step)
		return
	case isWide:
		if e.wideKeyCount = len(keys); e.fetchCount > 0 {
			e.wideKeyCount = len(e.keys) // The reply answers the read without a wait for output space.
		}
		m.wideReads.CountFetchingKeys(e.wideKeyCount)
	default:
		e.narrowKeyCount = len(keys)
		m.narrowKeyCount += len(keys)
	}
	if isSegmented {
		e.fetchSegments(keys)
		return
	}
	route := routeShared
	if isBypassing {
		e.bypassKeyCount = len(keys)
		m.bypassKeyCount += len(keys)
	} else if len(keys) <= server.MaxNarrowReadKeys { // The latency of a larger fetch includes its wait for the parent's reply window.
		e.windowKeyCount, e.fetchTime = len(keys), m.loop.TurnTime()
		m.window.StartRequest(len(keys))
		if e.hasWaited {
			route = routeQueued
		} else if m.window.ExceedsMinLimit() {
			route = routeAboveMinWindow
		}
	}
	e.startFetch(keys, route)
}

// startFetch uses route only for the first fetch of the read.
func (e *entryRead) startFetch(keys [][]byte, route fetchRoute) {
	m := e.reader
	if e.fetchCount == 0 {
		m.counters.MissedReads++
	} else {
		route = routeExclusive
	}
	e.fetchCount++
	e.request.StartFetch()
	m.entries.fetchKeys(e.request, keys, e.keys, max(e.request.MinVersion(), m.head.Version()), route, e.onFetch)
}

func (e *entryRead) mayFetchPartially(missingCount int) bool {
	if e.fetchCount == 0 {
		return missingCount < len(e.keys)
	}
	// If most keys miss again, the cache cannot hold them.
	return len(e.keys) > server.MaxNarrowReadKeys && e.fetchCount < maxPartialFetches && missingCount <= len(e.keys)/2
}

// appendKeysToFetch takes a lookup of keys, and appends to selected the missing ones and those that were written recently.
// A repeated fetch also takes the contended ones, which include each key that has the fingerprint of a missing one.
func (m *Reader) appendKeysToFetch(selected, keys [][]byte, missing []int, items []kv.Item, isRepeated bool) [][]byte {
	settledVersion := m.marks.getSettledVersion(m.loop.TurnTime(), m.head.Version())
	for index, key := range keys {
		if len(missing) > 0 && missing[0] == index {
			missing = missing[1:]
		} else if items[index].Version <= settledVersion && (!isRepeated || !m.entries.contended.contains(m.entries.getHasher().HashKey(key))) {
			continue
		}
		selected = append(selected, key)
	}
	return selected
}

func (e *entryRead) handleFetch(reply *wire.ReadReply, err error) {
	m, r := e.reader, e.request
	r.Release()
	m.forwardedBytes -= e.forwardedBytes
	m.wideReads.CountFetchingKeys(-e.wideKeyCount)
	m.narrowKeyCount -= e.narrowKeyCount
	m.bypassKeyCount -= e.bypassKeyCount
	e.forwardedBytes, e.wideKeyCount, e.narrowKeyCount, e.bypassKeyCount = 0, 0, 0, 0
	defer m.wideReads.ResumeReads()
	if keyCount := e.windowKeyCount; keyCount > 0 {
		e.windowKeyCount = 0
		defer m.window.FinishRequest(keyCount, e.fetchTime, m.loop.TurnTime(), err)
	}
	switch {
	case r.IsFinished():
	case err != nil && r.MinVersion() > m.head.Version():
		m.waiters.WaitForVersion(r, r.MinVersion(), e.step)
	case err != nil && kv.CodeOf(err) != kv.CodeNotFresh:
		r.Fail(err)
	case err == nil && reply != nil && len(reply.Items) == len(e.keys) && reply.Version >= r.MinVersion():
		e.finish(reply)
	default:
		e.step()
	}
}
