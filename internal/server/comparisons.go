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

// comparison is a call that is open until deadline, and then its reply, which is cached until deadline.
type comparison struct {
	key      comparisonKey
	waiting  keyWait
	deadline time.Duration
	reply    *wire.WatchReply
	cost     int
}

func newComparisonTable(loop event.Loop, memory *memoryLedger, watch func(*wire.Watch, func(*wire.WatchReply, error))) *comparisonTable {
	t := &comparisonTable{loop: loop, memory: memory, watch: watch, byKey: map[comparisonKey]*comparison{}}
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
		r.reply(shared.reply)
		return
	}
	r.enterStage(stageBackend)
	if shared != nil && (message.Until != 0 || shared.deadline < r.deadline) {
		shared.waiting.add(r)
		return
	}
	opened := &comparison{key: key, deadline: now + message.Timeout, cost: requestOverheadBytes + len(key.target.Key) + len(key.start)}
	opened.waiting.add(r)
	t.byKey[key] = opened
	opener := r.connection.share
	t.memory.chargeFeed(opener, opened.cost)
	t.watch(&message, func(reply *wire.WatchReply, err error) {
		t.memory.chargeFeed(opener, -opened.cost)
		// An empty reply may not advance its watcher, which would then repeat the request at once.
		if t.byKey[key] == opened {
			delete(t.byKey, key)
			if err == nil && len(reply.Entries) > 0 {
				t.cacheReply(opened, reply)
			}
		}
		for len(opened.waiting.requests) > 0 {
			if waiting := opened.waiting.requests[0]; waiting.proceed(err) {
				waiting.reply(reply)
			}
		}
	})
}

func (t *comparisonTable) cacheReply(answered *comparison, reply *wire.WatchReply) {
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
