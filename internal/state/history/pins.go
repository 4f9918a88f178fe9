package history

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/prefixset"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

const (
	// sampleCount is how many of an update's keys estimate what the pins retain.
	sampleCount = 4
	// evictedShareDivisor sets the part of the transient pins that is evicted at once, so that each eviction serves many new pins.
	evictedShareDivisor = 16
	// A transient pin that is renewed minReuseAge after its creation has a reader that continues, and is evicted later.
	minReuseAge = time.Second
)

type pin struct {
	version uint64
	tree    tree.Tree
	// generation is that of the newest published tree up to version.
	generation uint64
	createdAt  time.Duration
	pinExpiry
	// replacedTotal is windowEntry.replacedTotal at version.
	replacedTotal uint64
	// segment is nil for a published version.
	segment *segment
	// divergedBytes estimates the size of its nodes that the newest tree does not share.
	divergedBytes uint64
	// successorWrites is set for a protected snapshot that left the window early. It takes writeBytes.
	successorWrites CommitList
	writeBytes      uint64
}

// PinHolder identifies a caller that releases its pins. It must be comparable.
type PinHolder any

type pinRequest struct {
	holder    PinHolder
	expiresAt time.Duration
}

type pinExpiry struct {
	// requests has at most one for each holder, and requestedUntil is their last expiry. Only
	// that is reported to other members, so that they cannot renew each other's pins without a reader.
	requests       []pinRequest
	requestedUntil time.Duration
	// keptUntil is the expiry from other members' reports and for a protected snapshot.
	keptUntil time.Duration
	// orphanedUntil is the expiry from the renewals for a silent member. A pin that has no other is orphaned, and is evicted first.
	orphanedUntil time.Duration
	// Past all three, the pin stays until transientUntil, and is evicted next.
	transientUntil time.Duration
	// The members share a transient pin until sharedUntil, which covers the released requests of
	// all of them. releasedUntil covers those of this one. Neither exceeds transientUntil.
	sharedUntil, releasedUntil time.Duration
	// reader is the user of the requests on all members, or kv.UnmappedUser for several. Each user's transient pins displace only its own.
	reader    uint32
	hasReader bool
	// The pin counts against the share of the restricted user owner until ownedUntil.
	owner      uint32
	ownedUntil time.Duration
}

func (e *pinExpiry) extend(other pinExpiry) {
	for _, request := range other.requests {
		e.requests = append(slices.DeleteFunc(e.requests, func(old pinRequest) bool { return old.holder == request.holder }), request)
	}
	e.keptUntil, e.requestedUntil = max(e.keptUntil, other.keptUntil), max(e.requestedUntil, other.requestedUntil)
	e.orphanedUntil, e.transientUntil = max(e.orphanedUntil, other.orphanedUntil), max(e.transientUntil, other.transientUntil)
	e.sharedUntil, e.releasedUntil = max(e.sharedUntil, other.sharedUntil), max(e.releasedUntil, other.releasedUntil)
	if !e.hasReader {
		e.reader, e.hasReader = other.reader, other.hasReader
	} else if other.hasReader && other.reader != e.reader {
		e.reader = kv.UnmappedUser
	}
	// The first user that renews the pin after ownedUntil becomes its owner.
	if other.owner != 0 && (other.owner == e.owner || e.ownedUntil <= other.ownedUntil-wire.PinDuration) {
		e.owner, e.ownedUntil = other.owner, other.ownedUntil
	}
}

func (e *pinExpiry) extendReleased(end time.Duration) {
	e.extend(pinExpiry{transientUntil: end, sharedUntil: end, releasedUntil: end})
}

func (e *pinExpiry) releaseRequest(holder PinHolder, now time.Duration) {
	e.extendReleased(e.requestedUntil)
	e.requestedUntil = 0
	e.requests = slices.DeleteFunc(e.requests, func(request pinRequest) bool { return request.holder == holder })
	for _, request := range e.requests {
		e.requestedUntil = max(e.requestedUntil, request.expiresAt)
	}
	if e.requestedUntil <= now {
		e.owner, e.ownedUntil = 0, 0
	}
}

// getExpiry omits transient requests.
func (e *pinExpiry) getExpiry() time.Duration {
	return max(e.requestedUntil, e.keptUntil, e.orphanedUntil)
}

// isOrphaned reports whether only the renewals for a silent member keep the pin.
func (e *pinExpiry) isOrphaned(now time.Duration) bool {
	return e.orphanedUntil > now && max(e.requestedUntil, e.keptUntil, e.transientUntil) <= now
}

// isTransient reports whether only transient and released requests keep the pin.
func (e *pinExpiry) isTransient(now time.Duration) bool {
	return e.getExpiry() <= now && e.getExpiry() < e.transientUntil
}

// isReused reports whether this member's readers have returned to a transient pin.
func (p *pin) isReused() bool { return p.releasedUntil-wire.PinDuration >= p.createdAt+minReuseAge }

// PinStatus describes a pin to other members.
type PinStatus struct {
	Version uint64
	// RequestedFor is how much longer this member's readers need the version. It is zero if the member only holds it.
	RequestedFor time.Duration
	// IsReleased means that their requests were released, so that an adopted pin is transient too.
	IsReleased bool
	// Reader, if HasReader, is their restricted user, zero for full access, or kv.UnmappedUser for several.
	Reader    uint32
	HasReader bool
}

func (s PinStatus) buildExpiry(now time.Duration) pinExpiry {
	expiry, end := pinExpiry{reader: s.Reader, hasReader: s.HasReader}, now+s.RequestedFor
	if s.IsReleased {
		expiry.transientUntil, expiry.sharedUntil = end, end
	} else {
		expiry.keptUntil = end
	}
	return expiry
}

// ListPins returns the pins that the members share, in version order.
func (h *History) ListPins(now time.Duration) []PinStatus {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	listed := make([]PinStatus, 0, len(h.pins))
	for index := range h.pins {
		switch p := &h.pins[index]; {
		case p.requestedUntil <= now && p.releasedUntil > now:
			listed = append(listed, PinStatus{p.version, p.releasedUntil - now, true, p.reader, p.hasReader})
		case !p.isTransient(now) || p.sharedUntil > now:
			listed = append(listed, PinStatus{p.version, max(p.requestedUntil-now, 0), false, p.reader, p.hasReader})
		}
	}
	return listed
}

// PinForPeer is Pin for another member, whose copy of ListPins may be outdated. Its request names no user, so the pin keeps its reader, and
// a transient pin must not become an ordinary one outside every share. It stays transient, or gets kv.ErrSnapshotExpired if it is not shared.
func (h *History) PinForPeer(version uint64, now time.Duration) (tree.Tree, error) {
	h.mutex.RLock()
	index, isPinned := h.pins.searchVersion(version)
	isTransient := isPinned && h.pins[index].isTransient(now)
	isShared := isPinned && h.pins[index].sharedUntil > now
	h.mutex.RUnlock()
	switch {
	case !isTransient:
		end := now + wire.PinDuration
		return h.pinUntil(version, pinExpiry{requests: []pinRequest{{expiresAt: end}}, requestedUntil: end}, now)
	case !isShared:
		return tree.Tree{}, kv.Errorf(kv.CodeSnapshotExpired, "version %d has only a transient pin", version)
	}
	var expiry pinExpiry
	expiry.extendReleased(now + wire.PinDuration)
	return h.pinUntil(version, expiry, now)
}

// ExtendPins renews the pins that another member's readers need, and returns those that this member could add.
func (h *History) ExtendPins(reported []PinStatus, now time.Duration) (missing []PinStatus) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.window) == 0 {
		return nil
	}
	limits, transientCount := h.computeLimits(), h.pins.countTransient(now)
	unusedCount := limits.PinCount - len(h.pins) + h.pins.countOrphaned(now)
	freeCount, freeTransientCount := unusedCount+transientCount, min(limits.getTransientPinCount()-transientCount, unusedCount)
	for _, status := range reported {
		switch index, isPinned := h.pins.searchVersion(status.Version); {
		case status.RequestedFor == 0:
		case isPinned:
			h.pins[index].extend(status.buildExpiry(now))
		case status.Version < h.window[0].version:
		case status.IsReleased && len(missing) < freeTransientCount, !status.IsReleased && len(missing) < freeCount:
			missing = append(missing, status)
		}
	}
	return missing
}

// ExtendSilentMemberPins renews the pins of a silent member's last report for wire.PinDuration. Those without a reader are transient.
func (h *History) ExtendSilentMemberPins(reported []PinStatus, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, status := range reported {
		switch index, isPinned := h.pins.searchVersion(status.Version); {
		case !isPinned:
		case status.IsReleased || status.RequestedFor == 0:
			h.pins[index].extend(PinStatus{RequestedFor: wire.PinDuration, IsReleased: true}.buildExpiry(now))
		default:
			h.pins[index].extend(pinExpiry{orphanedUntil: now + wire.PinDuration})
		}
	}
}

// AdoptPins adds the pins that ExtendPins returned. Each costs as much as a Pin.
func (h *History) AdoptPins(missing []PinStatus, now time.Duration) {
	for _, status := range missing {
		// The next report repeats a version that is not applied yet, and requests for an expired one are forwarded.
		_, _ = h.pinUntil(status.Version, status.buildExpiry(now), now)
	}
}

// pinSet holds pins in version order.
//
// A pin retains the nodes that the next newer pin, or the window, does not share.
// That is at most the bytes replaced between the two, at most divergedBytes, and
// at most its whole tree. The first bound alone is far too high on a busy store,
// which replaces the same paths again and again.
type pinSet []pin

func (s *pinSet) searchVersion(version uint64) (int, bool) {
	index := sort.Search(len(*s), func(i int) bool { return (*s)[i].version >= version })
	return index, index < len(*s) && (*s)[index].version == version
}

// findBase returns the pin whose successorWrites lead to version, or nil.
func (s *pinSet) findBase(version uint64) *pin {
	index, _ := s.searchVersion(version)
	for index--; index >= 0; index-- {
		if p := &(*s)[index]; p.successorWrites.reachesVersion(version) {
			return p
		}
	}
	return nil
}

func (s *pinSet) measureLargestTree() (maxBytes uint64) {
	for index := range *s {
		maxBytes = max(maxBytes, (*s)[index].tree.Size().Footprint)
	}
	return maxBytes
}

func (s *pinSet) insertPin(added pin) {
	if index, ok := s.searchVersion(added.version); ok {
		(*s)[index].extend(added.pinExpiry)
	} else {
		*s = slices.Insert(*s, index, added)
	}
}

// chargeUpdate raises divergedBytes by what update replaces of each pin. A node is charged to the pins from its birth on.
// For paths, it samples the written keys. Large values and prefix deletions are too uneven to sample.
func (s *pinSet) chargeUpdate(previous tree.Tree, update *Update) {
	pins := *s
	if len(pins) == 0 {
		return
	}
	// A charge applies to the pins from its index on, because a node that an older pin shares with previous is in every snapshot between them.
	type charge struct {
		index     int
		byteCount uint64
	}
	var charges []charge
	addCharge := func(birth, byteCount uint64) {
		index := sort.Search(len(pins), func(i int) bool { return pins[i].generation >= birth })
		if last := len(charges) - 1; last >= 0 && charges[last].index == index {
			charges[last].byteCount += byteCount
		} else if index < len(pins) {
			charges = append(charges, charge{index, byteCount})
		}
	}
	keyCount := uint64(len(update.Keys))
	sampledCount := min(keyCount, sampleCount)
	for sample := range sampledCount {
		key := []byte(update.Keys[(replicated.HashNumbers(update.Version)%keyCount+sample*keyCount/sampledCount)%keyCount])
		previous.VisitPath(key, func(nodes tree.NodeGroup) {
			addCharge(nodes.Birth, nodes.Bytes*keyCount/sampledCount)
		})
	}
	for _, nodes := range update.Replaced.Values {
		addCharge(nodes.Birth, nodes.Bytes)
	}
	var prefixes prefixset.Set
	for index, prefix := range update.Prefixes {
		prefixes.Add(prefix, index+1)
	}
	previous.VisitDeletedNodes(&prefixes, pins[0].generation, func(nodes tree.NodeGroup) { addCharge(nodes.Birth, nodes.Bytes) })
	slices.SortFunc(charges, func(a, b charge) int { return cmp.Compare(a.index, b.index) })
	charges = append(charges, charge{index: len(pins)})
	var totalBytes uint64
	for position, next := range charges[:len(charges)-1] {
		totalBytes += next.byteCount
		for index := next.index; index < charges[position+1].index; index++ {
			// Keys share paths, so the sum needs a cap.
			pins[index].divergedBytes += min(totalBytes, update.Replaced.Bytes)
		}
	}
}

// chargeWholeTrees records that the newest tree shares no node with the pins, and returns its replacedTotal.
func (s *pinSet) chargeWholeTrees() (replacedTotal uint64) {
	for index := range *s {
		p := &(*s)[index]
		// The versions that successorWrites lead to may be above the new state.
		p.generation, p.divergedBytes, p.successorWrites = 0, p.tree.Size().Footprint, CommitList{}
		replacedTotal = max(replacedTotal, p.replacedTotal+p.divergedBytes)
	}
	return replacedTotal
}

func (s *pinSet) removeExpired(now time.Duration) {
	*s = slices.DeleteFunc(*s, func(p pin) bool { return max(p.getExpiry(), p.transientUntil) <= now })
}

// evictPins follows removeExpired. It removes pins until the set is within its limits. oldest is the first entry of the window.
func (s *pinSet) evictPins(now time.Duration, limits Limits, oldest *windowEntry) {
	exceedsLimits := func() bool { return len(*s) > limits.PinCount || s.estimateBytes(oldest) > limits.PinBytes }
	for s.countOrphaned(now) > 0 && exceedsLimits() {
		s.evictOrphanedPins(now, 1+len(*s)/evictedShareDivisor)
	}
	maxCount := limits.getTransientPinCount()
	if excessCount := max(s.countTransient(now)-maxCount, len(*s)-limits.PinCount); excessCount > 0 {
		s.evictTransientPins(now, excessCount+maxCount/evictedShareDivisor, true)
	}
	for exceedsLimits() {
		if s.evictTransientPins(now, 1+len(*s)/evictedShareDivisor, false) {
			continue
		}
		index := s.selectVictim(now, limits, oldest)
		*s = slices.Delete(*s, index, index+1)
	}
}

func (s *pinSet) countTransient(now time.Duration) int { return s.countPins((*pin).isTransient, now) }

func (s *pinSet) countOrphaned(now time.Duration) int { return s.countPins((*pin).isOrphaned, now) }

func (s *pinSet) countPins(isCounted func(*pin, time.Duration) bool, now time.Duration) (count int) {
	for index := range *s {
		if isCounted(&(*s)[index], now) {
			count++
		}
	}
	return count
}

// evictOrphanedPins removes up to maxCount orphaned pins, in version order.
func (s *pinSet) evictOrphanedPins(now time.Duration, maxCount int) {
	for index := range *s {
		if p := &(*s)[index]; maxCount > 0 && p.isOrphaned(now) {
			p.orphanedUntil, maxCount = now, maxCount-1
		}
	}
	s.removeExpired(now)
}

// evictTransientPins removes up to maxCount transient pins, and reports whether there were any. It takes them from the
// users who have the most. A user keeps its reused pins longest, and then those that it has used most recently.
func (s *pinSet) evictTransientPins(now time.Duration, maxCount int, includesReused bool) bool {
	type candidate struct {
		*pin
		// rank is the number of the user's pins that are kept in preference.
		rank int
	}
	var candidates []candidate
	for index := len(*s) - 1; index >= 0; index-- {
		if p := &(*s)[index]; p.isTransient(now) && (includesReused || !p.isReused()) {
			candidates = append(candidates, candidate{pin: p})
		}
	}
	computePreference := func(c candidate) time.Duration {
		if c.isReused() {
			return c.releasedUntil + wire.PinDuration
		}
		return c.releasedUntil
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(computePreference(b), computePreference(a)), cmp.Compare(b.transientUntil, a.transientUntil))
	})
	userCounts := map[uint32]int{}
	for index := range candidates {
		candidates[index].rank = userCounts[candidates[index].reader]
		userCounts[candidates[index].reader]++
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	for _, victim := range candidates[max(len(candidates)-maxCount, 0):] {
		victim.transientUntil = now
	}
	s.removeExpired(now)
	return len(candidates) > 0
}

func (s *pinSet) estimateBytes(oldest *windowEntry) uint64 {
	total := s.measureSegments()
	s.visitRetainedBytes(oldest, func(_ *pin, byteCount uint64) { total += byteCount })
	return total
}

// visitRetainedBytes passes each pin to visit, with what it retains besides its segments.
func (s *pinSet) visitRetainedBytes(oldest *windowEntry, visit func(p *pin, byteCount uint64)) {
	newerTotal := oldest.replacedTotal
	for index := len(*s) - 1; index >= 0; index-- {
		p := &(*s)[index]
		byteCount := p.writeBytes
		if p.replacedTotal < newerTotal {
			byteCount += min(newerTotal-p.replacedTotal, p.divergedBytes, p.tree.Size().Footprint)
			newerTotal = p.replacedTotal
		}
		visit(p, byteCount)
	}
}
