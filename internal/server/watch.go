package server

import (
	"math"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// feedPollTimeout is how often an idle feed repeats its request to the parent.
	feedPollTimeout = 30 * time.Second
	// feedIdleTimeout is how long a feed outlives its last watcher, whose next request it then serves.
	feedIdleTimeout = 5 * time.Second
	// stepBudgetDivisor sets the share of Options.PendingBytes for the feeds' recent changes.
	stepBudgetDivisor = 16
)

// watchTable serves Watch requests. All requests for one target share a feed, and a broker's feed has
// one request to its parent, so a change is sent once on each link, and only where it is watched.
//
// A server keeps nothing for a watcher between two requests, except for a count in the pausedWatchTable.
type watchTable struct {
	loop    event.Loop
	head    *Head
	memory  *memoryLedger
	waiters *WaiterTable
	watch   func(*wire.Watch, func(*wire.WatchReply, error))
	// pollsParent is set on a broker. A member's feeds get their steps from PublishChanges.
	pollsParent bool
	broker      BrokerBackend
	comparisons *comparisonTable
	queue       *watchQueue
	paused      *pausedWatchTable

	feeds map[kv.WatchTarget]*feed
	index feedIndex // of feeds
	// retained lists the steps of all feeds, oldest first.
	retained []retainedStep

	// publishedVersion is the version up to which PublishChanges has added steps. It is zero on a broker.
	publishedVersion uint64
}

type retainedStep struct {
	feed    *feed
	version uint64
	cost    int
}

// watcher is an unanswered Watch request.
type watcher struct {
	request *Request
	message *wire.Watch
	paused  *pausedWatchTable
	key     pausedWatchKey
	// isWithdrawn is set if its sender will not repeat it.
	isWithdrawn bool
	// feed is set while the request waits for a change, at index of its watchers.
	feed  *feed
	index int
}

func newWatchTable(loop event.Loop, head *Head, memory *memoryLedger, waiters *WaiterTable, background *event.BackgroundQueue,
	broker BrokerBackend, watch func(*wire.Watch, func(*wire.WatchReply, error)),
) *watchTable {
	t := &watchTable{
		loop: loop, head: head, memory: memory, waiters: waiters, watch: watch, pollsParent: broker != nil, broker: broker,
		feeds: map[kv.WatchTarget]*feed{}, paused: newPausedWatchTable(loop, memory),
	}
	t.queue = &watchQueue{newWorkQueue(loop, background, maxLargeWatchBytes, (*connection).hasWatchBacklog), t.dispatch}
	t.comparisons = newComparisonTable(loop, memory, t.queue, watch)
	return t
}

// reset drops the feeds of the previous store, whose requests have all finished.
func (t *watchTable) reset() {
	for _, f := range t.index.appendFeeds(nil) {
		t.closeFeed(f)
	}
	t.comparisons.reset()
	if !t.pollsParent {
		t.publishedVersion = t.head.Version()
	}
}

func (t *watchTable) serveWatch(r *Request, message *wire.Watch) {
	c := r.connection
	if !r.proceed(message.Target.Validate()) || !r.proceed(kv.CheckLimit("start key size in bytes", len(message.Start), kv.MaxKeyBytes)) {
		return
	}
	key, feedBytes := t.paused.buildKey(r.holder, message.Target), 0
	if message.Until == 0 && t.feeds[message.Target] == nil {
		feedBytes = key.cost
	}
	if !r.proceed(t.memory.admitWatch(r, t.paused.getState(key), key.cost, feedBytes)) {
		return
	}
	w := &watcher{request: r, message: message, paused: t.paused, key: key}
	r.addCost(-key.cost)
	t.paused.removeWatch(key)
	t.memory.chargeWatch(r, key.cost)
	if c.watchers == nil {
		c.watchers = map[uint64]*watcher{}
	}
	r.watcher, c.watchers[r.id] = w, w
	t.waiters.WaitForVersion(r, max(message.Since, message.Until), func() { t.dispatch(w) })
}

// release is called when the request finishes.
func (w *watcher) release() {
	c := w.request.connection
	w.request.table.memory.chargeWatch(w.request, -w.key.cost)
	switch {
	case c.isBroker() && w.isWithdrawn:
		// A broker also closes a feed whose consumers only pause.
		w.paused.addWatch(w.key, watchDormant)
	case c.isBroker() || !w.isWithdrawn && !c.isClosed:
		w.paused.addWatch(w.key, watchReserved)
	}
	if delete(c.watchers, w.request.id); len(c.watchers) == 0 {
		c.watchers = nil // A map does not shrink.
	}
	if f := w.feed; f != nil {
		f.removeWatcher(w)
	}
}

// dispatch answers a request from its feed, makes it wait there, forwards it, or queues it.
func (t *watchTable) dispatch(w *watcher) {
	if w.message.Until != 0 {
		t.forward(w)
		return
	}
	f := t.feeds[w.message.Target]
	isNew := f == nil
	if isNew {
		f = t.openFeed(w.message, w.request.holder)
	}
	// A new feed has no changes.
	if !t.queue.admitReply(w, f.measureChangesAfter(w.message.Since)) {
		f.restartIdleTimer()
		return
	}
	switch reply, isCovered := f.collectChanges(w.message.Since); {
	case !isCovered:
		f.restartIdleTimer()
		t.forward(w)
	case len(reply.Entries) > 0:
		f.restartIdleTimer()
		w.request.reply(reply)
	default:
		f.addWatcher(w)
	}
	if isNew && t.pollsParent {
		t.pollParent(f)
	}
}

// forward passes on a request that its feed cannot answer. The reply brings the sender to a version that the feed covers.
func (t *watchTable) forward(w *watcher) {
	if t.pollsParent {
		t.comparisons.forward(w.request, *w.message)
		return
	}
	if !t.queue.admitWork(w) {
		return
	}
	w.request.enterStage(stageBackend)
	done := forwardReply[*wire.WatchReply](w.request)
	t.watch(w.message, func(reply *wire.WatchReply, err error) {
		if err == nil {
			t.queue.chargeWork(measureChanges(reply.Entries))
		}
		done(reply, err)
	})
}

// openFeed starts a member's feed at its head, and a broker's at the version of its first request.
func (t *watchTable) openFeed(message *wire.Watch, opener *share) *feed {
	f := &feed{publishedVersion: &t.publishedVersion, target: message.Target, opener: opener, memory: t.memory}
	f.restart(message.Since)
	if !t.pollsParent {
		f.restart(t.head.Version())
	}
	f.idleTimer = t.loop.NewTimer(func() {
		if len(f.watchers) == 0 {
			t.closeFeed(f)
		}
	})
	t.feeds[f.target] = f
	t.index.setFeed(f.target, f)
	t.memory.chargeFeed(opener, f.getCost())
	return f
}

// measureWatch returns the cost of a watch of target, and also that of its feed. It is the same for each request of the watch.
func measureWatch(target kv.WatchTarget) int { return requestOverheadBytes + len(target.Key) }

func (f *feed) getCost() int { return measureWatch(f.target) }

func (f *feed) releaseCost() { f.memory.chargeFeed(f.opener, -f.getCost()) }

// closeFeed leaves a feed charged while its request to the parent refers to it.
func (t *watchTable) closeFeed(f *feed) {
	f.isClosed, f.steps = true, nil
	f.idleTimer.Stop()
	delete(t.feeds, f.target)
	t.index.setFeed(f.target, nil)
	if f.isPolling {
		f.withdrawPoll()
	} else {
		f.releaseCost()
	}
}

// pollParent keeps one request open for a broker's feed, until the feed closes.
func (t *watchTable) pollParent(f *feed) {
	since := f.version
	message := &wire.Watch{Timeout: feedPollTimeout, Target: f.target, Since: since, User: f.opener.user}
	f.isPolling = true
	f.withdrawPoll = t.broker.PollChanges(message, func(reply *wire.WatchReply, err error) {
		f.isPolling = false
		switch {
		case f.isClosed:
			f.releaseCost()
			return
		case err != nil:
			t.failFeed(f, since, err)
			return
		case reply.IsContinuous:
			t.addStep(f, reply.Version, cloneEntries(reply.Entries))
		default:
			t.deliverComparison(f, since, reply)
		}
		t.pollParent(f)
	})
}

// deliverComparison restarts a broker's feed after reply, which is valid only for the state at since. That is the state of the older watchers too.
func (t *watchTable) deliverComparison(f *feed, since uint64, reply *wire.WatchReply) {
	f.restart(reply.Version)
	answered := &comparison{key: comparisonKey{target: f.target, since: since}}
	for _, w := range f.takeWatchers() {
		if w.message.Since <= since {
			w.message.Since = since
			answered.waiting.add(w.request)
		} else {
			t.dispatch(w)
		}
	}
	if !t.comparisons.deliverReply(answered, reply) {
		t.comparisons.cacheReply(answered, reply)
	}
}

// failFeed closes a feed whose request for the changes after since has failed. Clients retry.
func (t *watchTable) failFeed(f *feed, since uint64, err error) {
	watchers := f.takeWatchers()
	t.closeFeed(f)
	for _, w := range watchers {
		if kv.CodeOf(err) == kv.CodeSnapshotExpired && w.message.Since > since || w.request.isRefusedForAnother(f.opener, err) {
			t.dispatch(w)
		} else {
			w.request.Fail(err)
		}
	}
}

// addStep advances a feed to version, answers its watchers if entries is not
// empty, and then evicts the oldest steps of all feeds past the budget.
func (t *watchTable) addStep(f *feed, version uint64, entries []wire.ListEntry) {
	added := step{since: f.version, version: version, entries: entries, grantBoundary: t.findGrantBoundary(f.target, f.version, entries)}
	f.version = version
	if len(entries) == 0 {
		return
	}
	added.bytes = measureChanges(entries)
	f.steps = append(f.steps, added)
	t.retained = append(t.retained, retainedStep{f, version, added.bytes + requestOverheadBytes})
	t.memory.stepBytes += added.bytes + requestOverheadBytes
	t.dispatchWatchers(f)
	for t.memory.stepBytes > t.memory.limitBytes/stepBudgetDivisor {
		oldest := t.retained[0]
		t.retained[0] = retainedStep{}
		t.retained, t.memory.stepBytes = t.retained[1:], t.memory.stepBytes-oldest.cost
		oldest.feed.dropStep(oldest.version)
	}
}

func (t *watchTable) dispatchWatchers(f *feed) {
	for _, w := range f.takeWatchers() {
		t.dispatch(w)
	}
}

// findGrantBoundary returns the least StartVersion above since of a grant that covers target, if entries, the
// target's changes after since, have a deletion. Otherwise it returns math.MaxUint64. A deletion has no version, so
// a watcher at or above the boundary could learn from entries the name of a key that was deleted before its grant.
func (t *watchTable) findGrantBoundary(target kv.WatchTarget, since uint64, entries []wire.ListEntry) uint64 {
	boundary := uint64(math.MaxUint64)
	if t.head.Policy.Version <= since || !slices.ContainsFunc(entries, func(entry wire.ListEntry) bool { return !entry.Item.Exists() }) {
		return boundary
	}
	for grant := range t.head.Policy.FindEnclosingGrants(target.Key) {
		if grant.StartVersion > since {
			boundary = min(boundary, grant.StartVersion)
		}
	}
	return boundary
}
