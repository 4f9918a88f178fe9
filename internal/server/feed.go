package server

import (
	"bytes"
	"slices"
	"sort"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// feed holds the recent changes of one target, and the requests that wait for the next.
//
// Invariant: every key of the target that was written or deleted at a version in
// (start, getVersion()] is in the first step at or above that version, with its item at that step.
// The feed can therefore answer for any version from start on, not only for those of its steps.
type feed struct {
	// publishedVersion points at watchTable.publishedVersion.
	publishedVersion *uint64
	target           kv.WatchTarget
	opener           *share // is charged for the feed
	memory           *memoryLedger
	start, version   uint64
	steps            []step // in version order
	watchers         []*watcher
	idleTimer        event.Timer
	isPolling        bool   // a request to the parent is open
	withdrawPoll     func() // is valid while isPolling is set
	isClosed         bool
	// openWatchCount is the number of watchers whose connections withdraw watches.
	openWatchCount int
}

type step struct {
	// The step has the changes after since.
	since, version uint64
	entries        []wire.ListEntry // in key order
	bytes          int
	// grantBoundary is the least version for whose watchers the step is unusable. See findGrantBoundary.
	grantBoundary uint64
}

// getVersion returns the newest version at which the feed knows the target's state.
func (f *feed) getVersion() uint64 { return max(f.version, *f.publishedVersion) }

// restart drops the changes up to version.
func (f *feed) restart(version uint64) { f.start, f.version, f.steps = version, version, nil }

// dropStep drops the oldest step, unless a restart already has.
func (f *feed) dropStep(version uint64) {
	if len(f.steps) > 0 && f.steps[0].version == version {
		f.steps[0] = step{}
		f.start, f.steps = version, f.steps[1:]
	}
}

func (f *feed) findStepsAfter(since uint64) []step {
	return f.steps[sort.Search(len(f.steps), func(i int) bool { return f.steps[i].version > since }):]
}

// measureChangesAfter returns the size of the changes that collectChanges reads.
func (f *feed) measureChangesAfter(since uint64) (totalBytes int) {
	if since < f.start {
		return 0
	}
	for _, later := range f.findStepsAfter(since) {
		if totalBytes += later.bytes; totalBytes > wire.MaxWatchReplyBytes {
			return wire.MaxWatchReplyBytes
		}
	}
	return totalBytes
}

// collectChanges returns the changes after since, unless the feed starts later. If they exceed a reply, it returns those up to
// an earlier version, provided that these fill half of it. Otherwise the same keys recur, and a comparison is shorter.
// An earlier version may have expired, so such a reply has no chunked item, whose value the watcher would fetch at that version.
func (f *feed) collectChanges(since uint64) (reply *wire.WatchReply, isCovered bool) {
	if since < f.start {
		return nil, false
	}
	steps := f.findStepsAfter(since)
	totalBytes, version, isPartial := 0, max(since, f.getVersion()), false
	for index, later := range steps {
		totalBytes += later.bytes
		isPartial = totalBytes > wire.MaxWatchReplyBytes
		if since >= later.grantBoundary || isPartial && index == 0 {
			return nil, false
		}
		if isPartial {
			steps, version = steps[:index], steps[index-1].version
			break
		}
	}
	var entries []wire.ListEntry
	for _, later := range slices.Backward(steps) {
		entries = append(entries, later.entries...)
	}
	if len(steps) > 1 {
		// The newest entry of each key is the first, which compaction keeps.
		slices.SortStableFunc(entries, func(a, b wire.ListEntry) int { return bytes.Compare(a.Key, b.Key) })
		entries = slices.CompactFunc(entries, func(a, b wire.ListEntry) bool { return bytes.Equal(a.Key, b.Key) })
	}
	entries = slices.DeleteFunc(entries, func(entry wire.ListEntry) bool { return entry.Item.Exists() && entry.Item.Version <= since })
	isChunked := func(entry wire.ListEntry) bool { return entry.Item.IsChunked() }
	if isPartial && (measureChanges(entries) < wire.MaxWatchReplyBytes/2 || slices.ContainsFunc(entries, isChunked)) {
		return nil, false
	}
	return &wire.WatchReply{ListReply: wire.ListReply{Version: version, Entries: entries}, IsContinuous: true}, true
}

func measureChanges(entries []wire.ListEntry) (totalBytes int) {
	for _, entry := range entries {
		totalBytes += wire.MeasureChange(entry.Key, entry.Item)
	}
	return totalBytes
}

func (f *feed) restartIdleTimer() {
	if !f.isClosed {
		f.idleTimer.Reset(feedIdleTimeout)
	}
}

// countOpenWatch follows the addition of w if sign is 1, and its removal if sign is -1.
func (f *feed) countOpenWatch(w *watcher, sign int) {
	if !w.request.connection.withdrawsWatches() {
		return
	}
	wasOpen := f.openWatchCount > 0
	if f.openWatchCount += sign; wasOpen != (f.openWatchCount > 0) {
		f.memory.openWatchBytes += sign * f.getCost()
	}
}

func (f *feed) addWatcher(w *watcher) {
	w.request.enterStage(stageWrite)
	f.countOpenWatch(w, 1)
	w.feed, w.index = f, len(f.watchers)
	f.watchers = append(f.watchers, w)
}

func (f *feed) removeWatcher(w *watcher) {
	var moved *watcher
	f.watchers, moved = swapRemove(f.watchers, w.index)
	moved.index, w.feed = w.index, nil
	f.countOpenWatch(w, -1)
	if len(f.watchers) == 0 {
		f.restartIdleTimer()
	}
}

func (f *feed) takeWatchers() []*watcher {
	watchers := f.watchers
	for _, w := range watchers {
		w.feed = nil
		f.countOpenWatch(w, -1)
	}
	f.watchers = nil
	if len(watchers) > 0 {
		f.restartIdleTimer()
	}
	return watchers
}

// reportProgress answers a request that waited until its deadline, and so has no change.
func (w *watcher) reportProgress() {
	version := max(w.message.Since, w.feed.getVersion())
	w.request.reply(&wire.WatchReply{ListReply: wire.ListReply{Version: version}, IsContinuous: true})
}

func cloneEntries(entries []wire.ListEntry) []wire.ListEntry {
	cloned := slices.Clone(entries)
	for index := range cloned {
		entry := &cloned[index]
		entry.Key, entry.Item.Data = bytes.Clone(entry.Key), bytes.Clone(entry.Item.Data)
	}
	return cloned
}
