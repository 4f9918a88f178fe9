package statemachine

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// sampleCount is how many of an update's keys estimate what the pins retain.
	sampleCount = 4
	// keyOverheadBytes is an upper estimate of a tree's memory for each key, apart from its data.
	keyOverheadBytes = 64
	// minShareDivisor sets the part of HistoryLimits.PinCount that a restricted user gets even if no pin is free.
	minShareDivisor = 64
)

type pin struct {
	version uint64
	tree    tree.Tree
	// generation is that of the newest published tree up to version.
	generation uint64
	pinExpiry
	// replacedTotal is windowEntry.replacedTotal at version.
	replacedTotal uint64
	// ownBytes is the size of the nodes that were built for an unpublished version.
	ownBytes uint64
	// divergedBytes estimates the size of its nodes that the newest tree does not share.
	divergedBytes uint64
}

type pinExpiry struct {
	// expiresAt omits transient requests. Past it, the pin stays until transientUntil, and is evicted before all others.
	expiresAt, transientUntil time.Duration
	// requestedUntil is the expiry that History.Pin alone would give. Only it is reported to
	// other members, so that they cannot renew each other's pins without a reader.
	requestedUntil time.Duration
	// The pin counts against the share of the restricted user owner until ownedUntil.
	owner      uint32
	ownedUntil time.Duration
}

func (e *pinExpiry) extend(other pinExpiry) {
	e.expiresAt, e.requestedUntil = max(e.expiresAt, other.expiresAt), max(e.requestedUntil, other.requestedUntil)
	e.transientUntil = max(e.transientUntil, other.transientUntil)
	// The first user that renews the pin after ownedUntil becomes its owner.
	if other.owner != 0 && (other.owner == e.owner || e.ownedUntil <= other.ownedUntil-wire.PinDuration) {
		e.owner, e.ownedUntil = other.owner, other.ownedUntil
	}
}

// isTransient reports whether only transient requests keep the pin. Other members must not use such a pin:
// their requests name no user, and would make it an ordinary pin outside every share.
func (e *pinExpiry) isTransient(now time.Duration) bool {
	return e.expiresAt <= now && e.expiresAt < e.transientUntil
}

// PinStatus describes a pin to other members.
type PinStatus struct {
	Version uint64
	// RequestedFor is how much longer this member's readers need the version. It is zero if the member only holds it.
	RequestedFor time.Duration
}

// ListPins returns the pins that are not transient, in version order.
func (h *History) ListPins(now time.Duration) []PinStatus {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	listed := make([]PinStatus, 0, len(h.pins))
	for _, p := range h.pins {
		if !p.isTransient(now) {
			listed = append(listed, PinStatus{p.version, max(p.requestedUntil-now, 0)})
		}
	}
	return listed
}

// PinForPeer is Pin for another member, whose copy of ListPins may be outdated. A transient pin gets kv.ErrSnapshotExpired.
func (h *History) PinForPeer(version uint64, now time.Duration) (tree.Tree, error) {
	h.mutex.RLock()
	index, isPinned := h.pins.searchVersion(version)
	isTransient := isPinned && h.pins[index].isTransient(now)
	h.mutex.RUnlock()
	if isTransient {
		return tree.Tree{}, kv.Errorf(kv.CodeSnapshotExpired, "version %d has only a transient pin", version)
	}
	return h.Pin(version, now)
}

// ExtendPins renews the pins that another member's readers need, and returns those that this member could add.
func (h *History) ExtendPins(reported []PinStatus, now time.Duration) (missing []PinStatus) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	freeCount := h.limits.PinCount
	for index := range h.pins {
		if h.pins[index].expiresAt > now {
			freeCount--
		}
	}
	for _, status := range reported {
		switch index, isPinned := h.pins.searchVersion(status.Version); {
		case status.RequestedFor == 0:
		case isPinned:
			h.pins[index].extend(pinExpiry{expiresAt: now + status.RequestedFor})
		case len(h.window) > 0 && status.Version >= h.window[0].version && len(missing) < freeCount:
			missing = append(missing, status)
		}
	}
	return missing
}

// AdoptPins adds the pins that ExtendPins returned. Each costs as much as a Pin.
func (h *History) AdoptPins(missing []PinStatus, now time.Duration) {
	for _, status := range missing {
		// The next report repeats a version that is not applied yet, and requests for an expired one are forwarded.
		_, _ = h.pinUntil(status.Version, pinExpiry{expiresAt: now + status.RequestedFor}, now)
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

func (s *pinSet) insertPin(added pin) {
	if index, ok := s.searchVersion(added.version); ok {
		(*s)[index].extend(added.pinExpiry)
	} else {
		*s = slices.Insert(*s, index, added)
	}
}

// checkShare returns an error unless user may request another version. It owns no more pins than remain free, so that it evicts none.
func (s *pinSet) checkShare(user uint32, now time.Duration, maxCount int) error {
	ownedCount, freeCount := 0, maxCount
	for index := range *s {
		p := &(*s)[index]
		if p.requestedUntil > now {
			freeCount--
		}
		if p.owner == user && p.ownedUntil > now {
			ownedCount++
		}
	}
	if ownedCount >= max(freeCount, maxCount/minShareDivisor, 1) {
		return kv.Errorf(kv.CodeOverloaded, "user %d has pinned %d versions within %s, and %d of the member's %d pins are free",
			user, ownedCount, wire.PinDuration, freeCount, maxCount)
	}
	return nil
}

// chargeUpdate raises divergedBytes by what update replaces of each pin. For paths, it samples the written keys, and tests which
// pins still share their leaves with previous. Large values and prefix deletions are too uneven to sample, and are charged by their births.
func (s *pinSet) chargeUpdate(previous tree.Tree, update *Update) {
	pins := *s
	if len(pins) == 0 {
		return
	}
	// charges[i] applies to pins[i:], because a node that an older pin shares
	// with previous is in every snapshot between them.
	charges := make([]struct{ nodeBytes, valueBytes uint64 }, len(pins)+1)
	keyCount := uint64(len(update.Keys))
	sampledCount := min(keyCount, sampleCount)
	for sample := range sampledCount {
		key := []byte(update.Keys[(hashNumbers(update.Version)%keyCount+sample*keyCount/sampledCount)%keyCount])
		leaf, pathBytes := findLeaf(previous, key)
		oldest := sort.Search(len(pins), func(i int) bool {
			pinnedLeaf, _ := findLeaf(pins[i].tree, key)
			return pinnedLeaf == leaf
		})
		charges[oldest].nodeBytes += pathBytes * keyCount / sampledCount
	}
	findOldestHolder := func(nodes tree.NodeGroup) int {
		return sort.Search(len(pins), func(i int) bool { return pins[i].generation >= nodes.Birth })
	}
	for _, nodes := range update.replaced.Values {
		charges[findOldestHolder(nodes)].valueBytes += nodes.Bytes
	}
	var prefixes kv.PrefixSet
	for index, prefix := range update.Prefixes {
		prefixes.Add(prefix, index+1)
	}
	previous.VisitDeletedNodes(&prefixes, pins[0].generation, func(nodes tree.NodeGroup) { charges[findOldestHolder(nodes)].nodeBytes += nodes.Bytes })
	var nodeBytes, valueBytes uint64
	for index := range pins {
		nodeBytes += charges[index].nodeBytes
		valueBytes += charges[index].valueBytes
		// Keys share paths, so nodeBytes needs a cap.
		pins[index].divergedBytes += min(nodeBytes+valueBytes, update.replaced.Bytes)
	}
}

// chargeWholeTrees records that the newest tree shares no node with the pins, and returns its replacedTotal.
func (s *pinSet) chargeWholeTrees() (replacedTotal uint64) {
	for index := range *s {
		p := &(*s)[index]
		p.generation, p.divergedBytes = 0, p.estimateTreeBytes()
		replacedTotal = max(replacedTotal, p.replacedTotal+p.divergedBytes)
	}
	return replacedTotal
}

func (p *pin) estimateTreeBytes() uint64 {
	return p.tree.DataBytes() + keyOverheadBytes*p.tree.KeyCount()
}

func findLeaf(searched tree.Tree, key []byte) (leaf tree.Hash, pathBytes uint64) {
	searched.View().Collect(key, 0, func(hash tree.Hash, node []byte) {
		leaf = hash
		pathBytes += uint64(len(node))
	})
	return leaf, pathBytes
}

// evictPins removes the expired pins, and then the least recently requested or renewed ones until the set is within
// its limits. So a pin that was adopted never displaces one of this member's readers. oldest is the first entry of the window.
func (s *pinSet) evictPins(now time.Duration, limits HistoryLimits, oldest *windowEntry) {
	*s = slices.DeleteFunc(*s, func(p pin) bool { return max(p.expiresAt, p.transientUntil) <= now })
	for len(*s) > limits.PinCount || s.estimateBytes(oldest) > limits.PinBytes {
		victim := slices.MinFunc(*s, func(a, b pin) int {
			return cmp.Or(cmp.Compare(max(a.requestedUntil, now), max(b.requestedUntil, now)), cmp.Compare(a.expiresAt, b.expiresAt))
		})
		index, _ := s.searchVersion(victim.version)
		*s = slices.Delete(*s, index, index+1)
	}
}

func (s *pinSet) estimateBytes(oldest *windowEntry) uint64 {
	var total uint64
	newerTotal := oldest.replacedTotal
	for index := len(*s) - 1; index >= 0; index-- {
		p := &(*s)[index]
		total += p.ownBytes
		if p.replacedTotal < newerTotal {
			total += min(newerTotal-p.replacedTotal, p.divergedBytes, p.estimateTreeBytes())
			newerTotal = p.replacedTotal
		}
	}
	return total
}
