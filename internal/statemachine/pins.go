package statemachine

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"holloway.example/rootcast/internal/tree"
)

const (
	// sampleCount is how many of an update's keys estimate what the pins retain.
	sampleCount = 4
	// keyOverheadBytes is an upper estimate of a tree's memory for each key, apart from its data.
	keyOverheadBytes = 64
)

type pin struct {
	version uint64
	tree    tree.Tree
	pinExpiry
	// replacedTotal is windowEntry.replacedTotal at version.
	replacedTotal uint64
	// ownBytes is the size of the nodes that were built for an unpublished version.
	ownBytes uint64
	// divergedBytes estimates the size of its nodes that the newest tree does not share.
	divergedBytes uint64
}

type pinExpiry struct {
	expiresAt time.Duration
	// requestedUntil is the expiry that History.Pin alone would give. Only it is reported to
	// other members, so that they cannot renew each other's pins without a reader.
	requestedUntil time.Duration
}

func (e *pinExpiry) extend(other pinExpiry) {
	e.expiresAt, e.requestedUntil = max(e.expiresAt, other.expiresAt), max(e.requestedUntil, other.requestedUntil)
}

// PinStatus describes a pin to other members.
type PinStatus struct {
	Version uint64
	// RequestedFor is how much longer this member's readers need the version. It is zero if the member only holds it.
	RequestedFor time.Duration
}

// ListPins returns the pins in version order.
func (h *History) ListPins(now time.Duration) []PinStatus {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	listed := make([]PinStatus, len(h.pins))
	for index, p := range h.pins {
		listed[index] = PinStatus{p.version, max(p.requestedUntil-now, 0)}
	}
	return listed
}

// ExtendPins renews the pins that another member's readers need, and returns those that this member could add.
func (h *History) ExtendPins(reported []PinStatus, now time.Duration) (missing []PinStatus) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, status := range reported {
		switch index, isPinned := h.pins.searchVersion(status.Version); {
		case status.RequestedFor == 0:
		case isPinned:
			h.pins[index].extend(pinExpiry{expiresAt: now + status.RequestedFor})
		case len(h.window) > 0 && status.Version >= h.window[0].version && len(h.pins)+len(missing) < h.limits.PinCount:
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

// chargeUpdate raises divergedBytes by what update replaces of each pin. It
// samples the written keys, and tests which pins still share their leaves with previous.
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
		if item, _, _ := previous.View().Get(key); item.IsChunked() {
			oldest, _ = s.searchVersion(item.Version)
			charges[oldest].valueBytes += uint64(item.Size) * keyCount / sampledCount
		}
	}
	if len(update.Prefixes) > 0 {
		// Prefix deletions are too uneven to sample, so every pin pays for the data that is gone.
		dataBytesBound := previous.DataBytes() + update.entryBytes
		charges[0].nodeBytes += dataBytesBound - min(dataBytesBound, update.Tree.DataBytes())
	}
	var nodeBytes, valueBytes uint64
	for index := range pins {
		nodeBytes += charges[index].nodeBytes
		valueBytes += charges[index].valueBytes
		// Keys share paths, so nodeBytes needs a cap. valueBytes must have none: a
		// sampled large value also stands for those that other updates' samples missed.
		pins[index].divergedBytes += min(nodeBytes, update.replacedBytes) + valueBytes
	}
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
	*s = slices.DeleteFunc(*s, func(p pin) bool { return p.expiresAt <= now })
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
			total += min(newerTotal-p.replacedTotal, p.divergedBytes, p.tree.DataBytes()+keyOverheadBytes*p.tree.KeyCount())
			newerTotal = p.replacedTotal
		}
	}
	return total
}
