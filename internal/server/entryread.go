package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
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

// entryRead is a point read that could not be answered at once.
//
// Its answer is always one lookup at the head, or one reply of the parent, so it
// cannot mix snapshots. The first fetch asks only for what is missing. If a lookup
// still misses after it, the second asks for all keys and its reply is the answer,
// so keys that are written constantly cannot make the read loop. Among thousands of
// keys one is often lost meanwhile, so a wide read may first repeat a small fetch. See journal/exchange.md.
type entryRead struct {
	server  *Server
	request *request
	keys    [][]byte
	done    func(*wire.ReadReply)
	// onFetch is handleFetch, and selectedKeys backs the keys of a partial fetch.
	onFetch      func(*wire.ReadReply, error)
	selectedKeys [][]byte

	fetchCount int
	segment    segmentState
	// Of the fetch in flight: its shares of server.forwardedBytes and server.wideReads.
	forwardedBytes               int
	wideKeyCount, narrowKeyCount int
	// windowKeyCount is its share of server.fetchWindow, since fetchTime.
	windowKeyCount int
	fetchTime      time.Duration
}

func (e *entryRead) init(s *Server, r *request, keys [][]byte, done func(*wire.ReadReply)) {
	*e = entryRead{server: s, request: r, keys: keys, done: done, onFetch: e.handleFetch}
}

func (e *entryRead) step() { e.continueFrom(lookup{}) }

// continueFrom is step with a lookup at the head that has missed, or else the zero lookup.
func (e *entryRead) continueFrom(result lookup) {
	s, r := e.server, e.request
	keys, isWide := e.keys, e.segment == 0 && s.wideReads.isWide(len(e.keys))
	switch {
	case isWide && r.minVersion <= s.Version() && !s.wideReads.hasOutputSpace():
		s.wideReads.add(e)
		return
	case r.minVersion <= s.Version():
		missing, items := result.missingIndexes, result.items
		if len(missing) == 0 {
			missing = s.lookupKeys(keys)
			items = s.readReply.Items
		}
		if len(missing) == 0 {
			e.done(&s.readReply)
			return
		}
		// A fetch for a newer version is not paced, because a far-future token would hold the window.
		isPaced := s.options.HasSendWindows && e.fetchCount == 0 && e.segment == 0 && s.fetchWindow.IsFull()
		if isPaced && len(keys) <= maxNarrowReadKeys {
			r.waitForWindow(&s.fetchWindow, 0, keys[missing[0]], len(missing), e.step)
			return
		}
		if e.mayFetchPartially(len(missing)) {
			keys = e.selectKeysToFetch(missing, items, s.marks.getSettledVersion(s.loop.Now(), s.Version()))
		}
		if isPaced {
			s.segments.fetchSegments(e, keys)
			return
		}
		if isWide {
			if !s.wideReads.hasFetchSpace() {
				s.wideReads.add(e)
				return
			}
			e.wideKeyCount = len(keys)
			s.wideReads.fetchingCount += len(keys)
		} else {
			e.narrowKeyCount = len(keys)
			s.wideReads.narrowCount += len(keys)
		}
		if e.segment == segmentUnpaced {
			s.segments.unpacedCount++
		} else if s.options.HasSendWindows {
			if e.windowKeyCount, e.fetchTime = len(keys), s.loop.TurnTime(); isWide {
				// A wide read has a budget of its own, and must not close the window by itself.
				e.windowKeyCount = min(len(keys), maxNarrowReadKeys)
			}
			s.fetchWindow.StartRequest(e.windowKeyCount)
		}
	case s.fetcher == nil || len(keys) == 0 || isWide || s.forwardedBytes+r.cost > s.options.PendingBytes/8:
		// Reads that pile up share one pull, and the waiter table bounds them.
		s.waitForVersion(r, r.minVersion, e.step)
		return
	default:
		// One request both pulls the version and fetches the keys.
		e.forwardedBytes = r.cost
		s.forwardedBytes += r.cost
	}
	mayShare := e.fetchCount == 0
	if mayShare {
		s.counters.MissedReads++
	}
	e.fetchCount++
	r.enterStage(stageFetch)
	r.retain()
	s.fetcher.FetchKeys(keys, e.keys, max(r.minVersion, s.Version()), mayShare, e.onFetch)
}

func (e *entryRead) mayFetchPartially(missingCount int) bool {
	if e.fetchCount == 0 {
		return missingCount < len(e.keys)
	}
	// If most keys miss again, the cache cannot hold them.
	return len(e.keys) > maxNarrowReadKeys && e.fetchCount < maxPartialFetches && missingCount <= len(e.keys)/2
}

// selectKeysToFetch returns the missing keys and those that were written after settledVersion.
func (e *entryRead) selectKeysToFetch(missing []int, items []kv.Item, settledVersion uint64) [][]byte {
	selected := slices.Grow(e.selectedKeys[:0], len(e.keys))
	for index, key := range e.keys {
		if len(missing) > 0 && missing[0] == index {
			missing = missing[1:]
		} else if items[index].Version <= settledVersion {
			continue
		}
		selected = append(selected, key)
	}
	e.selectedKeys = selected
	return selected
}

func (e *entryRead) handleFetch(reply *wire.ReadReply, err error) {
	s, r := e.server, e.request
	r.release()
	s.forwardedBytes -= e.forwardedBytes
	s.wideReads.fetchingCount -= e.wideKeyCount
	s.wideReads.narrowCount -= e.narrowKeyCount
	e.forwardedBytes, e.wideKeyCount, e.narrowKeyCount = 0, 0, 0
	defer s.wideReads.resumeReads()
	if e.segment == segmentUnpaced {
		s.segments.unpacedCount--
		defer s.segments.startUnpacedSegments()
	}
	if keyCount := e.windowKeyCount; keyCount > 0 {
		e.windowKeyCount = 0
		defer s.fetchWindow.FinishRequest(keyCount, e.fetchTime, s.loop.TurnTime(), err)
	}
	switch {
	case r.isFinished:
	case err != nil && r.minVersion > s.Version():
		s.waitForVersion(r, r.minVersion, e.step)
	case err != nil && kv.CodeOf(err) != kv.CodeNotFresh:
		r.fail(err)
	case err == nil && reply != nil && len(reply.Items) == len(e.keys) && reply.Version >= r.minVersion:
		e.done(reply)
	default:
		e.step()
	}
}
