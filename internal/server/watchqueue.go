package server

import "holloway.example/rootcast/internal/model/wire"

// The work for watches is measured by wire.MeasureChange.
const (
	// maxSmallChangeBytes costs about as much as any other request, so such a reply never waits.
	maxSmallChangeBytes = 4 << 10
	// One batch of events spends maxLargeWatchBytes on any changes, and up to maxWatchBytes on collecting small ones.
	maxLargeWatchBytes, maxWatchBytes = 1 << 20, 4 << 20
)

// watchQueue is the workQueue of watches. One change can answer any number of them,
// so it also bounds their large replies in one connection's output.
type watchQueue struct {
	*workQueue
	dispatch func(*watcher)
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

// hasWatchBacklog reports whether the last large reply to a watch is far from written. Later output does not count, so it starves no watch.
func (c *connection) hasWatchBacklog() bool {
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
	isAdmitted := q.canProceed(w.request)
	if !isAdmitted {
		q.pushRequest(w.request, []byte(w.message.Target.Key), func() { q.dispatch(w) })
	}
	return isAdmitted
}
