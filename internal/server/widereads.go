package server

import (
	"encoding/binary"
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxNarrowReadKeys is the most keys of a read that is served without queuing.
	maxNarrowReadKeys   = 64
	maxNarrowReplyBytes = maxNarrowReadKeys * kv.MaxInlineBytes
	// wideReadBudgetDivisor sets the share of Options.PendingBytes for the replies to wide reads.
	wideReadBudgetDivisor = 4
	// outputPollInterval is needed because a connection does not report that its output was written.
	outputPollInterval   = time.Millisecond
	receiverStallTimeout = 500 * time.Millisecond
)

// measureReadReply returns an upper bound on the size of reply's frame. Growing a buffer to it step by step allocates five times as much.
func measureReadReply(reply *wire.ReadReply) int {
	totalBytes := (len(reply.Items) + 2) * 2 * binary.MaxVarintLen64
	for _, item := range reply.Items {
		totalBytes += len(item.Data)
	}
	return totalBytes
}

// wideReadQueue bounds the memory of reads of more than maxNarrowReadKeys: the keys that they are fetching,
// and their unwritten replies. A reply can be a hundred times larger than its request. It shares the
// parent's link with every other client's, and too much output makes the transport close connections.
//
// A fetch counts until the parent answers, even if its request has finished. Queued reads are
// ordered by the keys that their connection has queued before, so connections share the budget evenly.
type wideReadQueue struct {
	loop  event.Loop
	queue requestHeap
	// position is the priority of the last read that left the queue.
	position uint64
	// limitBytes bounds the largest possible replies to fetchingCount keys, and also the output of receivers.
	limitBytes    int
	fetchingCount int
	// narrowCount is the keys that the other reads are fetching.
	narrowCount int
	receivers   []receiver
	// isOutputFull is cleared only by pollTimer, so that new reads do not pass the queued ones.
	isOutputFull bool
	pollTimer    event.Timer
}

// receiver is a connection that was sent a large reply, and the last change of its unwritten output.
type receiver struct {
	connection  *connection
	queuedBytes int
	changedAt   time.Duration
}

func (q *wideReadQueue) init(loop event.Loop, pendingBytes int) {
	q.loop, q.queue.slot, q.limitBytes = loop, wideReadHeap, pendingBytes/wideReadBudgetDivisor
	q.pollTimer = loop.NewTimer(func() {
		q.isOutputFull = false
		q.resumeReads()
	})
}

// isWide reports whether a read is subject to the queue. Smaller ones are too while the replies
// that they await could reach Options.PendingBytes, since those delay everything on the parent's link.
func (q *wideReadQueue) isWide(keyCount int) bool {
	return keyCount > maxNarrowReadKeys || keyCount > 1 && q.narrowCount*kv.MaxInlineBytes > q.limitBytes*wideReadBudgetDivisor
}

func (q *wideReadQueue) hasFetchSpace() bool {
	return q.fetchingCount*kv.MaxInlineBytes <= q.limitBytes
}

// hasOutputSpace ignores stalled receivers, which the transport closes if it needs their memory.
func (q *wideReadQueue) hasOutputSpace() bool {
	if q.isOutputFull || len(q.receivers) == 0 {
		return !q.isOutputFull
	}
	now, totalBytes := q.loop.Now(), 0
	for index := range q.receivers {
		if r := &q.receivers[index]; r.queuedBytes != r.connection.conn.QueuedBytes() {
			r.queuedBytes, r.changedAt = r.connection.conn.QueuedBytes(), now
		}
	}
	q.receivers = slices.DeleteFunc(q.receivers, func(r receiver) bool {
		return r.connection.isClosed || r.queuedBytes <= maxNarrowReplyBytes || now-r.changedAt > receiverStallTimeout
	})
	for _, r := range q.receivers {
		totalBytes += r.queuedBytes
	}
	if q.isOutputFull = totalBytes > q.limitBytes; q.isOutputFull {
		q.pollTimer.Reset(outputPollInterval)
	}
	return !q.isOutputFull
}

// addReceiver counts the output of c until it is written. A large reply takes milliseconds of
// the loop, so the next wide read waits until the loop has served the other connections.
func (q *wideReadQueue) addReceiver(c *connection) {
	q.receivers = slices.DeleteFunc(q.receivers, func(r receiver) bool { return r.connection == c || r.connection.isClosed })
	q.receivers = append(q.receivers, receiver{c, c.conn.QueuedBytes(), q.loop.Now()})
	if !q.isOutputFull {
		q.isOutputFull = true
		q.pollTimer.Reset(0)
	}
}

// add queues read, whose step then runs again.
func (q *wideReadQueue) add(read *entryRead) { q.addStep(read.request, len(read.keys), read.step) }

func (q *wideReadQueue) addStep(r *request, keyCount int, step func()) {
	c := r.connection
	c.wideReadPosition = max(c.wideReadPosition, q.position) + uint64(keyCount)
	r.enterStage(stageQueue)
	r.queuedStep = step
	q.queue.add(r, c.wideReadPosition)
}

func (q *wideReadQueue) remove(r *request) {
	if r.queuedStep != nil {
		r.queuedStep = nil
		q.queue.remove(r)
	}
	if r.walkKeyCount > 0 {
		q.fetchingCount -= r.walkKeyCount
		r.walkKeyCount = 0
		q.loop.Defer(q.resumeReads)
	}
}

// admitWalk calls start once a tree walk of keyCount keys fits. The walk counts as fetching them until
// its request finishes, because the items that it has found keep their nodes in memory.
func (q *wideReadQueue) admitWalk(r *request, keyCount int, start func()) {
	if r.walkKeyCount == 0 && keyCount > maxNarrowReadKeys {
		if !q.hasFetchSpace() || !q.hasOutputSpace() {
			q.addStep(r, keyCount, func() { q.admitWalk(r, keyCount, start) })
			return
		}
		r.walkKeyCount = keyCount
		q.fetchingCount += keyCount
	}
	start()
}

// resumeReads steps queued reads while both budgets have space.
func (q *wideReadQueue) resumeReads() {
	for r := q.queue.peek(); r != nil && q.hasFetchSpace() && q.hasOutputSpace(); r = q.queue.peek() {
		step := r.queuedStep
		q.position = q.queue.entries[0].priority
		q.remove(r)
		step()
	}
}
