package server

import (
	"encoding/binary"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxNarrowReadKeys is the most keys of a read that is fetched at once. Its reply has at most 128 KiB of values.
	maxNarrowReadKeys = 64
	// wideReadBudgetDivisor sets the share of Options.PendingBytes for the replies to wide reads.
	wideReadBudgetDivisor = 4
)

// measureReadReply returns an upper bound on the size of reply's frame. Growing a buffer to it step by step allocates five times as much.
func measureReadReply(reply *wire.ReadReply) int {
	totalBytes := (len(reply.Items) + 2) * 2 * binary.MaxVarintLen64
	for _, item := range reply.Items {
		totalBytes += len(item.Data)
	}
	return totalBytes
}

// wideReadQueue bounds the keys that reads of more than maxNarrowReadKeys are fetching. A reply
// can be a hundred times larger than its request, and shares the link with every other client's.
//
// A fetch counts until the parent answers, even if its request has finished. Queued reads are
// ordered by the keys that their connection has queued before, so connections share the budget evenly.
type wideReadQueue struct {
	queue                   requestHeap
	fetchingCount, keyLimit int
	// position is the priority of the last read that left the queue.
	position uint64
}

func (q *wideReadQueue) init(pendingBytes int) {
	q.queue.slot, q.keyLimit = wideReadHeap, max(pendingBytes/wideReadBudgetDivisor/kv.MaxInlineBytes, 1)
}

// admitFetch counts keyCount keys for read, or else queues read, whose step then runs again.
func (q *wideReadQueue) admitFetch(read *entryRead, keyCount int) (isAdmitted bool) {
	if q.fetchingCount < q.keyLimit {
		q.fetchingCount, read.wideKeyCount = q.fetchingCount+keyCount, keyCount
		return true
	}
	r, c := read.request, read.request.connection
	c.wideReadPosition = max(c.wideReadPosition, q.position) + uint64(keyCount)
	r.queuedRead = read
	q.queue.add(r, c.wideReadPosition)
	return false
}

func (q *wideReadQueue) remove(r *request) {
	if r.queuedRead != nil {
		r.queuedRead = nil
		q.queue.remove(r)
	}
}

// resumeReads steps queued reads while the budget has space.
func (q *wideReadQueue) resumeReads() {
	for r := q.queue.peek(); r != nil && q.fetchingCount < q.keyLimit; r = q.queue.peek() {
		read := r.queuedRead
		q.position = q.queue.entries[0].priority
		q.remove(r)
		read.step()
	}
}
