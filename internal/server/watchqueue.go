package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

// The work for watches is measured by wire.MeasureChange. See journal/bounded-callbacks.md.
const (
	// maxSmallChangeBytes costs about as much as any other request, so such a reply never waits.
	maxSmallChangeBytes = 4 << 10
	// One batch of events spends maxLargeWatchBytes on any changes, and up to maxWatchBytes on collecting small ones.
	maxLargeWatchBytes, maxWatchBytes = 1 << 20, 4 << 20
	// watchPollInterval is how often the queue measures the output of backlogged connections.
	watchPollInterval = 5 * time.Millisecond
)

// watchQueue bounds the work for watches in one batch of events, and their large replies in one connection's output.
// One change can answer any number of watches, each with wire.MaxWatchReplyBytes. The excess waits here, without its
// reply, and is dispatched again in background tasks: by connection in turn, and by user and directory within each.
//
// Invariant: while turns is not empty, a background task or pollTimer is pending.
type watchQueue struct {
	loop       event.Loop
	background *event.BackgroundQueue
	dispatch   func(*watcher)
	// spentBytes is the work of the current batch. onBatchEnd is deferred while it is not zero.
	spentBytes int
	onBatchEnd func()

	turns        []*connectionWatchers
	byConnection map[*connection]*connectionWatchers
	// current is the watcher that has its turn.
	current     *watcher
	isScheduled bool // a background task is pending
	pollTimer   event.Timer
}

// connectionWatchers holds the queued watchers of one connection. Some may have finished.
type connectionWatchers struct {
	flow.FairQueue[*watcher]
	connection *connection
}

func newWatchQueue(loop event.Loop, background *event.BackgroundQueue, dispatch func(*watcher)) *watchQueue {
	q := &watchQueue{loop: loop, background: background, dispatch: dispatch, byConnection: map[*connection]*connectionWatchers{}}
	q.onBatchEnd, q.pollTimer = func() { q.spentBytes = 0 }, loop.NewTimer(q.scheduleTask)
	return q
}

// chargeWork counts the handling of one feed or watcher that has changeBytes of changes.
func (q *watchQueue) chargeWork(changeBytes int) {
	if q.spentBytes == 0 {
		q.loop.Defer(q.onBatchEnd)
	}
	q.spentBytes += requestOverheadBytes + changeBytes
}

// getStepLimit returns the size of the largest step that a feed may collect now.
func (q *watchQueue) getStepLimit() int {
	switch {
	case q.spentBytes < maxLargeWatchBytes:
		return wire.MaxWatchReplyBytes
	case q.spentBytes < maxWatchBytes:
		return maxSmallChangeBytes
	default:
		return 0
	}
}

func (c *connection) countFrame(message wire.Message, frameBytes int) {
	c.bytesAfterWatchReply += frameBytes
	if frameBytes > maxSmallChangeBytes && message.Type() == wire.TypeWatchReply {
		c.bytesAfterWatchReply = 0
	}
}

// isBacklogged reports whether the last large reply to a watch is far from written. Later output does not count, so it starves no watch.
func (c *connection) isBacklogged() bool {
	return c.conn.QueuedBytes()-c.bytesAfterWatchReply > maxAnnounceBacklogBytes/2
}

// admitReply reports whether w may get a reply of changeBytes now, and charges for it. Otherwise it queues w.
func (q *watchQueue) admitReply(w *watcher, changeBytes int) bool {
	if changeBytes <= maxSmallChangeBytes {
		return true
	}
	isAdmitted := q.admitWork(w)
	if isAdmitted {
		q.chargeWork(changeBytes)
	}
	return isAdmitted
}

// admitWork is admitReply for a reply of unknown size, for which the caller charges.
func (q *watchQueue) admitWork(w *watcher) bool {
	c := w.request.connection
	if w == q.current || q.spentBytes < maxLargeWatchBytes && !c.isBacklogged() {
		return true
	}
	queued := q.byConnection[c]
	if queued == nil {
		queued = &connectionWatchers{connection: c}
		q.byConnection[c], q.turns = queued, append(q.turns, queued)
		q.scheduleTask()
	}
	w.request.enterStage(stageQueue)
	queued.Push(w.request.GetRestrictedUser(), []byte(w.message.Target.Key), 1, w)
	return false
}

func (q *watchQueue) scheduleTask() {
	if !q.isScheduled {
		q.isScheduled = true
		q.background.Push(q.dispatchQueued)
	}
}

// dispatchQueued does the work of about one full reply.
func (q *watchQueue) dispatchQueued() {
	endBytes := q.spentBytes + wire.MaxWatchReplyBytes
	for q.spentBytes < endBytes {
		index := slices.IndexFunc(q.turns, func(queued *connectionWatchers) bool {
			return queued.connection.isClosed || !queued.connection.isBacklogged()
		})
		if index < 0 {
			break
		}
		queued := q.turns[index]
		q.turns = append(q.turns, q.turns[:index]...)
		clear(q.turns[:index+1])
		q.turns = q.turns[index+1:]
		w := queued.Pop()
		if queued.IsEmpty() || queued.connection.isClosed {
			delete(q.byConnection, queued.connection)
		} else {
			q.turns = append(q.turns, queued)
		}
		if q.chargeWork(0); !w.request.isFinished {
			q.current = w
			q.dispatch(w)
			q.current = nil
		}
	}
	switch q.isScheduled = false; {
	case len(q.turns) == 0:
	case q.spentBytes < endBytes:
		q.pollTimer.Reset(watchPollInterval)
	default:
		q.scheduleTask()
	}
}
