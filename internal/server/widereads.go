package server

import (
	"encoding/binary"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// MaxNarrowReadKeys is the most keys of a read that is served without queuing.
	MaxNarrowReadKeys   = wire.MaxNarrowReadKeys
	maxNarrowReplyBytes = MaxNarrowReadKeys * kv.MaxInlineBytes
	// wideReadBudgetDivisor sets the share of Options.PendingBytes for the replies to wide reads.
	wideReadBudgetDivisor = 4
	// outputPollInterval is needed because a connection does not report that its output was written.
	outputPollInterval   = time.Millisecond
	receiverStallTimeout = 500 * time.Millisecond
	// maxSharedOutputAge is how long a restricted user's unwritten reply delays other users' reads.
	maxSharedOutputAge = 500 * time.Millisecond
	// A connection's turn has about turnKeyCount keys, so that several segments share a write and a wakeup of the child.
	turnKeyCount = 512
	// These set the least limit of the reply window, which decides the rate on a jittery network: about one segment for each child of a relay.
	// All leaves of a member's child wait for its segments, so those must not yield to a burst of narrow reads. See journal/wide-reads.md.
	relayBytesPerChild, memberBytesPerChild = 32 << 10, 128 << 10
)

// measureReadReply returns an upper bound on the size of reply's frame. Growing a buffer to it step by step allocates five times as much.
func measureReadReply(reply *wire.ReadReply) int {
	totalBytes := (len(reply.Items) + 2) * 2 * binary.MaxVarintLen64
	for _, item := range reply.Items {
		totalBytes += len(item.Data)
	}
	return totalBytes
}

// WideReadQueue bounds the memory of reads of more than MaxNarrowReadKeys: the keys that they are fetching,
// and their unwritten replies. A reply can be a hundred times larger than its request. It shares the
// parent's link with every other client's, and too much output makes the transport close connections.
//
// A fetch counts until the parent answers, even if its request has finished. Queued reads are
// ordered by the keys that their share has queued before, so holders divide the budget evenly.
type WideReadQueue struct {
	loop   event.Loop
	memory *memoryLedger
	queue  requestHeap
	// position is the priority of the last read that left the queue.
	position      uint64
	fetchingCount int
	receivers     []receiver
	// blockedUsers lists the users that have reads in their own queue.
	blockedUsers []*userOutput
	// isOutputFull is cleared only by pollTimer, so that new reads do not pass the queued ones.
	isOutputFull bool
	pollTimer    event.Timer
	// window holds the replies to child brokers. expiryTimer runs while isExpiryScheduled.
	window            flow.ReplyWindow[replyID]
	expiryTimer       event.Timer
	isExpiryScheduled bool
	connections       *connectionSet
	minBytesPerChild  int
}

type replyID struct {
	connection *connection
	id         uint64
}

// receiver is a connection that was sent a large reply, and the last change of its unwritten output.
type receiver struct {
	connection        *connection
	queuedBytes       int
	changedAt, sentAt time.Duration
}

// userOutput is the state of a restricted user that reads its replies slowly, and so delays only its own wide reads.
type userOutput struct {
	// totalBytes is its receivers' output at the last measurement, and sharedBytes the part of that which counts against other users.
	totalBytes, sharedBytes int
	// queue holds its reads while totalBytes exceeds its share.
	queue    requestHeap
	isListed bool // in WideReadQueue.blockedUsers
}

func (u *userOutput) remove(r *Request) {
	r.queue, r.resume = nil, nil
	u.queue.remove(r)
}

func newWideReadQueue(loop event.Loop, connections *connectionSet, isMember bool) *WideReadQueue {
	q := &WideReadQueue{loop: loop, memory: connections.memory, connections: connections, queue: requestHeap{slot: wideReadHeap}}
	if q.minBytesPerChild = relayBytesPerChild; isMember {
		q.minBytesPerChild = memberBytesPerChild
	}
	q.pollTimer = loop.NewTimer(func() {
		q.isOutputFull = false
		q.requeueUnblockedReads()
		q.ResumeReads()
	})
	q.expiryTimer = loop.NewTimer(func() {
		q.isExpiryScheduled = false
		q.expireReplies()
		q.ResumeReads()
	})
	return q
}

func (q *WideReadQueue) getMinWindowBytes() int {
	return q.connections.subscriberCount * q.minBytesPerChild
}

// awaitReceipt counts a reply that was just sent to a child broker.
func (q *WideReadQueue) awaitReceipt(c *connection, id uint64, frameBytes int) {
	q.window.AddReply(replyID{c, id}, frameBytes, q.loop.Now())
	if !q.isExpiryScheduled {
		q.expireReplies()
	}
}

func (q *WideReadQueue) expireReplies() {
	if delay := q.window.ExpireReplies(q.loop.Now()); delay > 0 {
		q.isExpiryScheduled = true
		q.expiryTimer.Reset(delay)
	}
}

func (q *WideReadQueue) handleReceipt(c *connection, id uint64) {
	q.window.ObserveReceipt(replyID{c, id}, q.getMinWindowBytes(), q.loop.Now())
	q.ResumeReads()
}

// getLimit bounds the largest possible replies to fetchingCount keys, and also the output of receivers.
func (q *WideReadQueue) getLimit() int { return q.memory.limitBytes / wideReadBudgetDivisor }

// getUserLimit bounds the output of a restricted user. One reply can exceed it, and the excess delays only that user.
func (q *WideReadQueue) getUserLimit() int { return q.getLimit() / 2 }

// HasFetchSpace reports whether another wide read may start a fetch.
func (q *WideReadQueue) HasFetchSpace() bool {
	return q.fetchingCount*kv.MaxInlineBytes <= q.getLimit()
}

// CountFetchingKeys adds keyCount to the keys in flight. ResumeReads must follow a negative keyCount.
func (q *WideReadQueue) CountFetchingKeys(keyCount int) { q.fetchingCount += keyCount }

// HasOutputSpace reports whether the wide read r may be answered.
func (q *WideReadQueue) HasOutputSpace(r *Request) bool { return q.hasOutputSpaceFor(r.connection) }

func (q *WideReadQueue) hasOutputSpaceFor(c *connection) bool {
	return q.hasSharedOutputSpace() && !q.isUserBlocked(c)
}

func (q *WideReadQueue) isUserBlocked(c *connection) bool {
	return c.account != nil && c.account.output.totalBytes > q.getUserLimit()
}

// hasSharedOutputSpace measures the receivers. It ignores stalled ones, which the transport closes if it needs their memory.
func (q *WideReadQueue) hasSharedOutputSpace() bool {
	if q.window.IsFull(q.getMinWindowBytes()) {
		return false
	}
	if q.isOutputFull || len(q.receivers) == 0 {
		return !q.isOutputFull
	}
	now, totalBytes := q.loop.Now(), 0
	for index := range q.receivers {
		r := &q.receivers[index]
		if user := r.connection.account; user != nil {
			user.output.totalBytes, user.output.sharedBytes = 0, 0
		}
		if r.queuedBytes != r.connection.conn.QueuedBytes() {
			r.queuedBytes, r.changedAt = r.connection.conn.QueuedBytes(), now
		}
	}
	q.receivers = slices.DeleteFunc(q.receivers, func(r receiver) bool {
		return r.connection.isClosed || r.queuedBytes <= maxNarrowReplyBytes || now-r.changedAt > receiverStallTimeout
	})
	for _, r := range q.receivers {
		sharedBytes := r.queuedBytes
		if user := r.connection.account; user != nil {
			if sharedBytes = min(sharedBytes, q.getUserLimit()-user.output.sharedBytes); now-r.sentAt > maxSharedOutputAge {
				sharedBytes = 0
			}
			user.output.totalBytes += r.queuedBytes
			user.output.sharedBytes += sharedBytes
		}
		totalBytes += sharedBytes
	}
	q.isOutputFull = totalBytes >= q.getLimit()
	if q.isOutputFull {
		q.pollTimer.Reset(outputPollInterval)
	}
	return !q.isOutputFull
}

// addReceiver counts the output of c until it is written. A large reply takes milliseconds of
// the loop, so the next wide read waits until the loop has served the other connections.
func (q *WideReadQueue) addReceiver(c *connection) {
	q.receivers = slices.DeleteFunc(q.receivers, func(r receiver) bool { return r.connection == c })
	q.receivers = append(q.receivers, receiver{c, c.conn.QueuedBytes(), q.loop.Now(), q.loop.Now()})
	if !q.isOutputFull {
		q.isOutputFull = true
		q.pollTimer.Reset(0)
	}
}

// Add queues a read of keyCount keys, and calls step at its turn.
func (q *WideReadQueue) Add(r *Request, keyCount int, step func()) {
	c := r.connection
	c.wideReadPosition = max(c.wideReadPosition, q.position) + uint64(keyCount)
	// The connection's index keeps the reads of one turn together.
	priority := c.wideReadPosition/turnKeyCount*turnKeyCount + uint64(c.index%turnKeyCount)
	r.enterStage(stageQueue)
	if !q.isUserBlocked(c) {
		r.queue, r.resume = q, step
		q.queue.add(r, priority)
		return
	}
	user := &c.account.output
	r.queue, r.resume, user.queue.slot = user, step, wideReadHeap
	user.queue.add(r, priority)
	if !user.isListed {
		user.isListed, q.blockedUsers = true, append(q.blockedUsers, user)
		q.pollTimer.Reset(outputPollInterval)
	}
}

// requeueUnblockedReads returns the reads of the users whose output was written to the shared queue.
func (q *WideReadQueue) requeueUnblockedReads() {
	if len(q.blockedUsers) == 0 {
		return
	}
	q.hasSharedOutputSpace()
	q.blockedUsers = slices.DeleteFunc(q.blockedUsers, func(user *userOutput) bool {
		for r := user.queue.peek(); r != nil && !q.isUserBlocked(r.connection); r = user.queue.peek() {
			priority := max(user.queue.entries[0].priority, q.position)
			user.queue.remove(r)
			r.queue = q
			q.queue.add(r, priority)
		}
		user.isListed = user.queue.peek() != nil
		return !user.isListed
	})
	if len(q.blockedUsers) > 0 {
		q.pollTimer.Reset(outputPollInterval)
	}
}

func (q *WideReadQueue) remove(r *Request) {
	r.queue, r.resume = nil, nil
	q.queue.remove(r)
}

// admitWalk calls start once a tree walk of keyCount keys fits. The walk counts as fetching them until
// its request finishes, because the items that it has found keep their nodes in memory.
func (q *WideReadQueue) admitWalk(r *Request, keyCount int, start func()) {
	if r.finishWalk == nil && keyCount > MaxNarrowReadKeys {
		if !q.HasFetchSpace() || !q.HasOutputSpace(r) {
			q.Add(r, keyCount, func() { q.admitWalk(r, keyCount, start) })
			return
		}
		q.fetchingCount += keyCount
		r.finishWalk = func() {
			q.fetchingCount -= keyCount
			q.loop.Defer(q.ResumeReads)
		}
	}
	start()
}

// ResumeReads steps queued reads while both budgets have space.
func (q *WideReadQueue) ResumeReads() {
	for r := q.queue.peek(); r != nil && q.HasFetchSpace() && q.hasSharedOutputSpace(); r = q.queue.peek() {
		step := r.resume
		q.position = q.queue.entries[0].priority
		q.remove(r)
		step()
	}
}
