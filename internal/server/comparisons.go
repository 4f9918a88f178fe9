package server

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// comparisonTTL is how long a reply serves further watchers, and the retry of one whose attempt has timed out.
const comparisonTTL = 2 * time.Second

// entryOverheadBytes estimates the memory of a reply's entry besides its key and data.
const entryOverheadBytes = 96

// comparisonTable forwards a broker's Watch requests that no feed can answer. Equal requests share one
// call and its reply, so each page of a large change is sent once on each link.
type comparisonTable struct {
	loop   event.Loop
	memory *memoryLedger
	queue  *watchQueue
	watch  func(*wire.Watch, func(*wire.WatchReply, error))
	byKey  map[comparisonKey]*comparison
	// cached lists the elements of byKey that have a reply, oldest first.
	cached      []*comparison
	expiryTimer event.Timer
}

// comparisonKey is the part of a wire.Watch that determines its reply.
type comparisonKey struct {
	target       kv.WatchTarget
	since, until uint64
	start        string
}

func (k comparisonKey) getCost() int { return requestOverheadBytes + len(k.target.Key) + len(k.start) }

// comparison is a call that is open until deadline, and then its reply, which is cached until deadline.
type comparison struct {
	key      comparisonKey
	waiting  keyWait
	deadline time.Duration
	reply    *wire.WatchReply
	// cost is its memory, and changeBytes the result of measureChanges for reply.
	cost, changeBytes int
}

func newComparisonTable(loop event.Loop, memory *memoryLedger, queue *watchQueue, watch func(*wire.Watch, func(*wire.WatchReply, error))) *comparisonTable {
	t := &comparisonTable{loop: loop, memory: memory, queue: queue, watch: watch, byKey: map[comparisonKey]*comparison{}}
	t.expiryTimer = loop.NewTimer(t.evictReplies)
	return t
}

// reset drops the state of the previous store.
func (t *comparisonTable) reset() {
	clear(t.byKey)
	t.cached, t.memory.comparisonBytes = nil, 0
}

func (t *comparisonTable) forward(r *Request, message wire.Watch) {
	key, now := comparisonKey{message.Target, message.Since, message.Until, string(message.Start)}, t.loop.Now()
	// The parent answers a later page as soon as it can, and that call must outlast an attempt that is too short. It may
	// hold another request for its whole timeout, and that reply must arrive before the request's deadline.
	message.Timeout = feedPollTimeout
	if message.Until == 0 {
		message.Timeout = (r.deadline - now) / 2
	}
	shared := t.byKey[key]
	if shared != nil && shared.reply != nil {
		if t.queue.admitReply(r.watcher, shared.changeBytes) {
			r.reply(shared.reply)
		}
		return
	}
	r.enterStage(stageBackend)
	if shared != nil && (message.Until != 0 || shared.deadline < r.deadline) {
		shared.waiting.add(r)
		return
	}
	opener := r.holder
	if !r.proceed(t.memory.checkLongLived(opener, opener.measureRequestBytes(), key.getCost(), t.memory.watchBytes)) {
		return
	}
	opened := &comparison{key: key, deadline: now + message.Timeout}
	opened.waiting.add(r)
	t.byKey[key] = opened
	t.memory.chargeCall(opener, key.getCost())
	t.watch(&message, func(reply *wire.WatchReply, err error) {
		t.memory.chargeCall(opener, -key.getCost())
		isCurrent := t.byKey[key] == opened
		if isCurrent {
			delete(t.byKey, key)
		}
		if err != nil {
			for len(opened.waiting.requests) > 0 {
				waiting := opened.waiting.requests[0]
				if opened.waiting.remove(waiting); waiting.isRefusedForAnother(opener, err) {
					t.queue.dispatch(waiting.watcher)
				} else {
					waiting.Fail(err)
				}
			}
			return
		}
		// An empty reply may not advance its watcher, which would then repeat the request at once.
		if isCurrent && len(reply.Entries) > 0 {
			t.cacheReply(opened, reply)
		}
		t.deliverReply(opened, reply)
	})
}

// deliverReply answers or queues the requests that wait for reply, and reports whether it has answered all.
// It always answers one, so that the others make progress even if the cache loses the reply.
func (t *comparisonTable) deliverReply(answered *comparison, reply *wire.WatchReply) (isComplete bool) {
	changeBytes, isComplete := measureChanges(reply.Entries), true
	for isFirst := true; len(answered.waiting.requests) > 0; isFirst = false {
		r := answered.waiting.requests[0]
		if answered.waiting.remove(r); isFirst || t.queue.admitReply(r.watcher, changeBytes) {
			r.reply(reply)
		} else {
			isComplete = false
		}
	}
	return isComplete
}

// cacheReply does nothing if the table has another comparison with that key.
func (t *comparisonTable) cacheReply(answered *comparison, reply *wire.WatchReply) {
	if t.byKey[answered.key] != nil {
		return
	}
	answered.cost, answered.changeBytes = answered.key.getCost(), measureChanges(reply.Entries)
	cloned := *reply
	cloned.Entries, cloned.Next = cloneEntries(reply.Entries), append([]byte(nil), reply.Next...)
	answered.reply, answered.deadline = &cloned, t.loop.Now()+comparisonTTL
	for _, entry := range reply.Entries {
		answered.cost += entryOverheadBytes + len(entry.Key) + len(entry.Item.Data)
	}
	t.byKey[answered.key], t.cached = answered, append(t.cached, answered)
	t.memory.comparisonBytes += answered.cost
	t.evictReplies()
}

// evictReplies drops the expired replies, and the oldest ones past a budget that equals that of the feeds' changes.
func (t *comparisonTable) evictReplies() {
	for now := t.loop.Now(); len(t.cached) > 0; {
		oldest := t.cached[0]
		if oldest.deadline > now && t.memory.comparisonBytes <= t.memory.limitBytes/stepBudgetDivisor {
			t.expiryTimer.Reset(oldest.deadline - now)
			return
		}
		delete(t.byKey, oldest.key)
		t.cached[0], t.cached = nil, t.cached[1:]
		t.memory.comparisonBytes -= oldest.cost
	}
}
