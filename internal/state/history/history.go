package history

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// pinCheckDivisor sets the part of Limits.PinBytes that updates may replace between two comparisons of the pins with it.
const pinCheckDivisor = 64

// windowEntryBytes estimates the memory that History's own record of a snapshot takes.
const windowEntryBytes = 256

// windowEntry is a published snapshot. The fields about its successor are zero in the newest.
type windowEntry struct {
	version uint64
	tree    tree.Tree
	// replacedTotal is the sum of the node bytes that updates replaced up to this version.
	replacedTotal uint64

	supersededAt time.Duration
	// successorWrites leads from this snapshot to the next, through the unpublished versions.
	successorWrites CommitList
	retainedBytes   uint64
	// writeBytes is the part of retainedBytes that successorWrites takes.
	writeBytes uint64
	// isProtected is the successor's Update.IsProtected.
	isProtected bool
}

// History keeps recent and pinned snapshots. It is safe for concurrent use.
// Callers pass the time, from one monotonic clock.
//
// Invariant: window is in version order, and every version from its first to its
// last can be computed from it. The last never expires.
type History struct {
	Pinner
	limits Limits
	// replayMutex admits one replay at a time. That bounds their memory, and each starts from the results of the earlier ones.
	replayMutex sync.Mutex

	mutex       sync.RWMutex
	memory      Memory
	store       kv.StoreID
	window      []windowEntry
	windowBytes uint64
	growth      growthPacer
	pins        pinSet
	// uncheckedBytes is what updates and new pins have added since the pins were last compared with their limits.
	uncheckedBytes uint64
	// maxPinnedTreeBytes is the size of the largest pinned tree at that comparison.
	maxPinnedTreeBytes uint64
	// resetCount tells a Pin that its computed tree belongs to a discarded history.
	resetCount uint64
}

// New returns a History that has no snapshot.
func New(limits Limits) *History {
	limits.Window = cmp.Or(limits.Window, 10*time.Second)
	h := &History{limits: limits, memory: defaultMemory}
	h.Pinner = Pinner{history: h, canReplay: true}
	return h
}

// Pinner pins the versions of a History. The one that History embeds computes an unpublished version, which takes as
// long as the commits since the nearest computed one, and waits for other such calls. So no loop may use it.
type Pinner struct {
	history   *History
	canReplay bool
}

// WithoutReplay returns a Pinner that fails with ErrNeedsReplay instead.
func (h *History) WithoutReplay() Pinner { return Pinner{history: h} }

// SetMemory changes the default limits, from the next Add or Expire on.
func (h *History) SetMemory(memory Memory) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.memory = memory
}

// ReleaseWindow drops all snapshots but the newest and the pinned ones. It reports whether there were any.
func (h *History) ReleaseWindow() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hadSnapshots := len(h.window) > 1
	for len(h.window) > 1 {
		h.evictOldestSnapshot(h.window[0].supersededAt)
	}
	return hadSnapshots
}

// ReleaseSnapshots is ReleaseWindow for the pins too.
func (h *History) ReleaseSnapshots() bool {
	hadSnapshots := h.ReleaseWindow()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hadPins := len(h.pins) > 0
	h.pins = nil
	return hadSnapshots || hadPins
}

// Add records the next update. A reset, or an update that does not follow the
// last one, discards the window, which shares no memory with it. Pins of the same store stay.
func (h *History) Add(update *Update, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	added := windowEntry{version: update.Version, tree: update.Tree}
	switch {
	case update.IsReset || len(h.window) == 0 || h.window[len(h.window)-1].version != update.PreviousVersion:
		h.pins = slices.DeleteFunc(h.pins, func(p pin) bool { return update.Store != h.store || p.version > update.Version })
		added.replacedTotal = h.pins.chargeWholeTrees()
		h.store, h.window, h.windowBytes = update.Store, []windowEntry{added}, 0
		h.resetCount++
		h.evictPins(now)
	case update.Version != update.PreviousVersion:
		previous := &h.window[len(h.window)-1]
		h.growth.refill(previous.tree.Size().Footprint+h.windowBytes, h.memory.GrowthRate, now)
		previous.supersededAt, previous.successorWrites = now, update.Commits
		previous.writeBytes, previous.isProtected = update.EntryBytes+update.Commits.measureBytes(), update.IsProtected
		previous.retainedBytes = windowEntryBytes + update.Replaced.Bytes + previous.writeBytes
		h.windowBytes += previous.retainedBytes
		h.uncheckedBytes += previous.retainedBytes
		h.pins.chargeUpdate(previous.tree, update)
		added.replacedTotal = previous.replacedTotal + update.Replaced.Bytes
		h.window = append(h.window, added)
	}
	h.evictSnapshots(now)
}

// Expire releases the snapshots and pins whose time has passed. The caller repeats it several times a second.
func (h *History) Expire(now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.window) > 0 {
		h.evictSnapshots(now)
		h.evictPins(now)
	}
}

// evictOldestSnapshot turns a protected snapshot into a pin for the rest of its Limits.Window.
func (h *History) evictOldestSnapshot(now time.Duration) {
	if oldest := &h.window[0]; oldest.isProtected && now < oldest.supersededAt+h.limits.Window {
		h.pins.insertPin(h.buildPin(oldest, pinExpiry{keptUntil: oldest.supersededAt + h.limits.Window}, now))
		index, _ := h.pins.searchVersion(oldest.version)
		h.pins[index].successorWrites, h.pins[index].writeBytes = oldest.successorWrites, oldest.writeBytes
	}
	h.windowBytes -= h.window[0].retainedBytes
	h.window[0] = windowEntry{}
	h.window = h.window[1:]
}

// evictSnapshots visits the pins only if they may have passed their limit in bytes, so that their number adds little to an update.
func (h *History) evictSnapshots(now time.Duration) {
	for len(h.window) > 1 && (h.windowBytes > h.computeLimits().WindowBytes || now-h.window[0].supersededAt >= h.limits.Window) {
		h.evictOldestSnapshot(now)
	}
	if h.uncheckedBytes > h.computeLimits().PinBytes/pinCheckDivisor {
		h.evictPins(now)
	}
}

func (h *History) evictPins(now time.Duration) {
	h.uncheckedBytes = 0
	h.pins.removeExpired(now)
	h.maxPinnedTreeBytes = h.pins.measureLargestTree()
	h.pins.evictPins(now, h.computeLimits(), &h.window[0])
}

// MeasureNewestTree returns the footprint of the newest tree, or zero if there is none.
func (h *History) MeasureNewestTree() uint64 {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if len(h.window) == 0 {
		return 0
	}
	return h.window[len(h.window)-1].tree.Size().Footprint
}

// Lookup returns the tree at version, if it was published and is in the window, or is pinned.
func (h *History) Lookup(version uint64) (tree.Tree, bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if index, ok := h.searchWindow(version); ok {
		return h.window[index].tree, true
	}
	if index, ok := h.pins.searchVersion(version); ok {
		return h.pins[index].tree, true
	}
	return tree.Tree{}, false
}

func (h *History) searchWindow(version uint64) (int, bool) {
	return slices.BinarySearchFunc(h.window, version, func(entry windowEntry, version uint64) int {
		return cmp.Compare(entry.version, version)
	})
}

// Pin returns the tree at exactly version, and keeps it for wire.PinDuration,
// memory permitting. The error matches kv.ErrSnapshotExpired, or kv.ErrNotFresh if version is above the newest.
func (p Pinner) Pin(version uint64, now time.Duration) (tree.Tree, error) {
	return p.PinForHolder(version, nil, 0, now)
}

// PinForHolder is Pin until holder calls Unpin. user is a restricted user, or zero for full access.
// A new pin beyond the user's share gets kv.ErrOverloaded.
func (p Pinner) PinForHolder(version uint64, holder PinHolder, user uint32, now time.Duration) (tree.Tree, error) {
	end := now + wire.PinDuration
	expiry := pinExpiry{requests: []pinRequest{{holder, end}}, requestedUntil: end}
	if user != 0 {
		expiry.owner, expiry.ownedUntil = user, end
	}
	expiry.reader, expiry.hasReader = user, true
	return p.pinUntil(version, expiry, now)
}

// PinForRead has the effect of PinForHolder and Unpin, and no share refuses it.
func (p Pinner) PinForRead(version uint64, user uint32, now time.Duration) (tree.Tree, error) {
	expiry := pinExpiry{reader: user, hasReader: true}
	expiry.extendReleased(now + wire.PinDuration)
	return p.pinUntil(version, expiry, now)
}

// Unpin releases the request of holder. The pin becomes transient unless it has another, but the members still share it.
func (h *History) Unpin(version uint64, holder PinHolder, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index, isPinned := h.pins.searchVersion(version); isPinned {
		h.pins[index].releaseRequest(holder, now)
	}
}

// PinTransiently is Pin for a read that can restart at a newer version, as with wire.Pin.IsTransient.
// Other members do not adopt the pin. Once it is evicted, its reader depends on the window.
func (p Pinner) PinTransiently(version uint64, now time.Duration) (tree.Tree, error) {
	return p.pinUntil(version, pinExpiry{transientUntil: now + wire.PinDuration}, now)
}

func (p Pinner) pinUntil(version uint64, expiry pinExpiry, now time.Duration) (tree.Tree, error) {
	h := p.history
	h.mutex.Lock()
	content, err := h.pinComputed(version, expiry, now)
	h.mutex.Unlock()
	if !p.canReplay || !errors.Is(err, ErrNeedsReplay) {
		return content, err
	}
	h.replayMutex.Lock()
	defer h.replayMutex.Unlock()
	return h.replayAndPin(version, expiry, now)
}

// pinComputed pins a version that is published or pinned.
func (h *History) pinComputed(version uint64, expiry pinExpiry, now time.Duration) (tree.Tree, error) {
	pinIndex, isPinned := h.pins.searchVersion(version)
	if expiry.owner != 0 && len(h.window) > 0 && (!isPinned || h.pins[pinIndex].requestedUntil <= now) {
		if err := h.pins.checkShare(expiry.owner, now, h.computeLimits().PinCount); err != nil {
			return tree.Tree{}, err
		}
	}
	if isPinned {
		h.pins[pinIndex].extend(expiry)
		return h.pins[pinIndex].tree, nil
	}
	base, err := h.findBase(version)
	if err != nil {
		return tree.Tree{}, err
	}
	if version != base.version {
		return tree.Tree{}, ErrNeedsReplay
	}
	h.addPin(h.buildPin(&base, expiry, now), now)
	return base.tree, nil
}

func (h *History) addPin(added pin, now time.Duration) {
	h.pins.insertPin(added)
	if len(h.pins) > h.computeLimits().getTransientPinCount() {
		h.evictPins(now)
	}
	h.evictSnapshots(now)
}

// findBase returns the snapshot at version, or else the one whose successorWrites lead to it.
func (h *History) findBase(version uint64) (windowEntry, error) {
	switch index, isPublished := h.searchWindow(version); {
	case index == len(h.window):
		return windowEntry{}, kv.Errorf(kv.CodeNotFresh, "version %d is above the member's newest snapshot", version)
	case isPublished:
		return h.window[index], nil
	case index > 0:
		return h.window[index-1], nil
	}
	if p := h.pins.findBase(version); p != nil {
		return windowEntry{version: p.version, tree: p.tree, replacedTotal: p.replacedTotal, successorWrites: p.successorWrites}, nil
	}
	return windowEntry{}, kv.Errorf(kv.CodeSnapshotExpired,
		"version %d has left the history window, which starts at version %d", version, h.window[0].version)
}

func (h *History) buildPin(base *windowEntry, expiry pinExpiry, now time.Duration) pin {
	return pin{
		version: base.version, tree: base.tree, generation: base.tree.Generation(), createdAt: now, pinExpiry: expiry,
		replacedTotal: base.replacedTotal, divergedBytes: h.measureReplacedSince(base),
	}
}

// measureReplacedSince returns the divergedBytes of a new pin. The updates since base were not sampled for it, so all of them count.
func (h *History) measureReplacedSince(base *windowEntry) uint64 {
	return h.window[len(h.window)-1].replacedTotal - base.replacedTotal
}
