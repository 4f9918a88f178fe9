package history

import (
	"time"

	"holloway.example/rootcast/internal/model/tree"
)

// A busy store replaces the same nodes again and again, so consecutive trees retain far more than a few of them and the commits
// in between. The older part of the window therefore keeps only the first tree of each run, and computes the other versions
// like unpublished ones. The window's limits still count every tree, so thinning changes no expiry. See journal/history-thinning.md.

const (
	// defaultDenseBytes is the default Limits.DenseBytes: half a second at peak.
	defaultDenseBytes = 256 << 20
	// A run covers at most 1/runTimeDivisor of Limits.Window, which bounds the time of a replay. It covers at most
	// 1/runBytesDivisor of Limits.WindowBytes, which bounds what the oldest run retains for versions that have expired.
	runTimeDivisor, runBytesDivisor = 10, 4
)

// snapshotRun computes the versions of consecutive entries of the window from the tree of the first, which it outlives.
type snapshotRun struct {
	// base is that entry, with the successorWrites of all of them.
	base windowEntry
	// retainedBytes is the sum over the entries.
	retainedBytes uint64
}

// thinner is the progress of thinSnapshots.
type thinner struct {
	// visitedCount entries at the start of the window have been visited. run is that of the last, or nil if it has none.
	visitedCount int
	run          *snapshotRun
	// No tree is released before resumeTime.
	resumeTime time.Duration
}

// dropOldest follows the eviction of the window's first entry.
func (t *thinner) dropOldest() {
	if t.visitedCount = max(t.visitedCount-1, 0); t.visitedCount == 0 {
		t.run = nil
	}
}

// thinSnapshots releases the trees since which updates have replaced more than Limits.DenseBytes, except the first of each run.
func (h *History) thinSnapshots(now time.Duration) {
	t := &h.thinner
	for ; h.isOld(&h.window[t.visitedCount]); t.visitedCount++ {
		entry := &h.window[t.visitedCount]
		switch {
		case entry.isProtected || now < t.resumeTime:
			t.run = nil
		case t.run == nil || entry.supersededAt-t.run.base.supersededAt >= h.limits.Window/runTimeDivisor ||
			t.run.retainedBytes+entry.retainedBytes > h.computeLimits().WindowBytes/runBytesDivisor:
			t.run = &snapshotRun{base: *entry, retainedBytes: entry.retainedBytes}
		default:
			t.run.base.successorWrites.appendList(entry.successorWrites)
			t.run.retainedBytes += entry.retainedBytes
			entry.tree, entry.successorWrites, entry.run = tree.Tree{}, CommitList{}, t.run
		}
	}
}

// isOld is false for the newest entry.
func (h *History) isOld(entry *windowEntry) bool {
	return h.measureReplacedSince(entry) > h.limits.DenseBytes
}

// findReplayBase returns the snapshot from which the versions of the window's entry at index are computed.
// A reader of an old version suspends thinning for Limits.Window, so readers that are always late replay only what is already thinned.
func (h *History) findReplayBase(index int, now time.Duration) windowEntry {
	entry := &h.window[index]
	if h.isOld(entry) {
		h.thinner.resumeTime = now + h.limits.Window
	}
	if entry.run != nil {
		return entry.run.base
	}
	return *entry
}
