package statemachine

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// Estimates of the memory that History's own records take.
const (
	windowEntryBytes   = 256
	appliedCommitBytes = 32
)

// HistoryLimits bounds the old snapshots of one member. A zero field selects the default.
type HistoryLimits struct {
	// Window is how long a snapshot stays after it was superseded. The default is 10 s.
	Window time.Duration
	// WindowBytes bounds the memory that only the window retains. Past it, the
	// oldest snapshots leave early. The default is 256 MiB plus a sixteenth of the data.
	WindowBytes uint64
	// PinBytes bounds the estimated memory that only pins retain. Past it, the
	// least recently renewed pins end early. The default is 1 GiB.
	PinBytes uint64
	// PinCount bounds the pinned versions in the same way, and so the work that
	// they add to each update. The default is 4,096.
	PinCount int
}

// windowEntry is a published snapshot. The fields about its successor are zero in the newest.
type windowEntry struct {
	version uint64
	tree    tree.Tree
	// replacedTotal is the sum of the node bytes that updates replaced up to this version.
	replacedTotal uint64

	supersededAt time.Duration
	// successorWrites leads from this snapshot to the next, through the unpublished versions.
	successorWrites []appliedCommit
	retainedBytes   uint64
}

// History keeps recent and pinned snapshots. It is safe for concurrent use.
// Callers pass the time, from one monotonic clock.
//
// Invariant: window is in version order, and every version from its first to its
// last can be computed from it. The last never expires.
type History struct {
	limits HistoryLimits

	mutex sync.RWMutex
	// maxWindowBytes and maxPinBytes are what the member's memory allows, whatever limits says.
	maxWindowBytes, maxPinBytes uint64
	store                       kv.StoreID
	window                      []windowEntry
	windowBytes                 uint64
	pins                        pinSet
	// resetCount tells a Pin that its computed tree belongs to a discarded history.
	resetCount uint64
}

// NewHistory returns a History that has no snapshot.
func NewHistory(limits HistoryLimits) *History {
	return &History{limits: HistoryLimits{
		Window:      cmp.Or(limits.Window, 10*time.Second),
		WindowBytes: limits.WindowBytes,
		PinBytes:    cmp.Or(limits.PinBytes, 1<<30),
		PinCount:    cmp.Or(limits.PinCount, 4096),
	}, maxWindowBytes: math.MaxUint64, maxPinBytes: math.MaxUint64}
}

// SetMaxBytes caps HistoryLimits.WindowBytes and PinBytes, from the next Add or Expire on.
func (h *History) SetMaxBytes(windowBytes, pinBytes uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.maxWindowBytes, h.maxPinBytes = windowBytes, pinBytes
}

// ReleaseSnapshots drops all pins, and all snapshots but the newest. It reports whether there were any.
func (h *History) ReleaseSnapshots() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hadSnapshots := len(h.window) > 1 || len(h.pins) > 0
	for len(h.window) > 1 {
		h.evictOldestSnapshot()
	}
	h.pins = nil
	return hadSnapshots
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
	case update.Version != update.PreviousVersion:
		previous := &h.window[len(h.window)-1]
		previous.supersededAt, previous.successorWrites = now, update.writes
		previous.retainedBytes = windowEntryBytes + update.replaced.Bytes + update.entryBytes +
			appliedCommitBytes*uint64(cap(update.writes))
		h.windowBytes += previous.retainedBytes
		h.pins.chargeUpdate(previous.tree, update)
		added.replacedTotal = previous.replacedTotal + update.replaced.Bytes
		h.window = append(h.window, added)
	}
	h.evictSnapshots(now)
}

// Expire releases the snapshots and pins whose time has passed. Add does so too,
// so only an idle store needs it.
func (h *History) Expire(now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.evictSnapshots(now)
}

// computeWindowLimit returns the bound on windowBytes. The window must not be empty.
func (h *History) computeWindowLimit() uint64 {
	return min(cmp.Or(h.limits.WindowBytes, 256<<20+h.window[len(h.window)-1].tree.DataBytes()/16), h.maxWindowBytes)
}

func (h *History) evictOldestSnapshot() {
	h.windowBytes -= h.window[0].retainedBytes
	h.window[0] = windowEntry{}
	h.window = h.window[1:]
}

func (h *History) evictSnapshots(now time.Duration) {
	for len(h.window) > 1 && (h.windowBytes > h.computeWindowLimit() || now-h.window[0].supersededAt >= h.limits.Window) {
		h.evictOldestSnapshot()
	}
	if len(h.pins) > 0 {
		limits := h.limits
		limits.PinBytes = min(limits.PinBytes, h.maxPinBytes)
		h.pins.evictPins(now, limits, &h.window[0])
	}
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
// memory permitting. Computing an unpublished version costs at most one update's
// writes, and holds no lock. The error matches kv.ErrSnapshotExpired, or
// kv.ErrNotFresh if version is above the newest.
func (h *History) Pin(version uint64, now time.Duration) (tree.Tree, error) {
	return h.PinForUser(version, 0, now)
}

// PinForUser is Pin for a restricted user, or for full access if user is zero. A new pin beyond the user's share gets kv.ErrOverloaded.
func (h *History) PinForUser(version uint64, user uint32, now time.Duration) (tree.Tree, error) {
	end := now + wire.PinDuration
	expiry := pinExpiry{expiresAt: end, requestedUntil: end}
	if user != 0 {
		expiry.owner, expiry.ownedUntil = user, end
	}
	return h.pinUntil(version, expiry, now)
}

// PinLocally is Pin for a read that can restart at a newer version. Other members do not adopt the pin.
func (h *History) PinLocally(version uint64, now time.Duration) (tree.Tree, error) {
	return h.pinUntil(version, pinExpiry{expiresAt: now + wire.PinDuration}, now)
}

// PinTransiently is PinLocally for wire.Pin.IsTransient. Once the pin is evicted, its reader depends on the window.
func (h *History) PinTransiently(version uint64, now time.Duration) (tree.Tree, error) {
	return h.pinUntil(version, pinExpiry{transientUntil: now + wire.TransientPinDuration}, now)
}

func (h *History) pinUntil(version uint64, expiry pinExpiry, now time.Duration) (tree.Tree, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	pinIndex, isPinned := h.pins.searchVersion(version)
	if expiry.owner != 0 && (!isPinned || h.pins[pinIndex].requestedUntil <= now) {
		if err := h.pins.checkShare(expiry.owner, now, h.limits.PinCount); err != nil {
			return tree.Tree{}, err
		}
	}
	if isPinned {
		h.pins[pinIndex].extend(expiry)
		return h.pins[pinIndex].tree, nil
	}
	index, isPublished := h.searchWindow(version)
	switch {
	case index == len(h.window):
		return tree.Tree{}, kv.Errorf(kv.CodeNotFresh, "version %d is above the member's newest snapshot", version)
	case index == 0 && !isPublished:
		return tree.Tree{}, kv.Errorf(kv.CodeSnapshotExpired,
			"version %d has left the history window, which starts at version %d", version, h.window[0].version)
	case !isPublished:
		index--
	}
	base, resetCount := h.window[index], h.resetCount
	added := pin{version: version, tree: base.tree, generation: base.tree.Generation(), pinExpiry: expiry, replacedTotal: base.replacedTotal}
	if !isPublished {
		h.mutex.Unlock()
		added.tree, added.ownBytes = replayWrites(base, version)
		h.mutex.Lock()
	}
	if h.resetCount != resetCount {
		return tree.Tree{}, kv.Errorf(kv.CodeSnapshotExpired, "version %d was discarded when the member replaced its state", version)
	}
	// The updates since version were not sampled for this pin, so it is charged for all of them.
	added.divergedBytes = h.window[len(h.window)-1].replacedTotal - base.replacedTotal
	h.pins.insertPin(added)
	h.evictSnapshots(now)
	return added.tree, nil
}

// replayWrites returns the tree at an unpublished version after base, and about how many node bytes are its own.
func replayWrites(base windowEntry, version uint64) (tree.Tree, uint64) {
	var (
		codec     wire.Codec
		body      wire.CommitBody
		bodyBytes uint64
		set       writeSet
	)
	editor := base.tree.Edit()
	for _, commit := range base.successorWrites {
		if commit.version > version {
			break
		}
		if err := codec.Parse(commit.body, &body); err != nil {
			panic("statemachine: the data of an applied entry changed in memory")
		}
		set.replayOperations(editor, body.Txn.Operations, commit.version)
		bodyBytes += uint64(len(commit.body))
	}
	computed, replacedBytes := editor.Finish()
	// Deleted data is replaced, but is no part of the computed tree.
	deletedBytes := base.tree.DataBytes() - min(base.tree.DataBytes(), computed.DataBytes())
	return computed, bodyBytes + replacedBytes - min(replacedBytes, deletedBytes)
}
