package resp

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes bounds the replies that a connection's client has not read, besides the last one.
	maxQueuedBytes = 32 << 20
	// writeTimeout closes a connection whose client reads nothing in that time.
	writeTimeout = time.Minute
	// writeInterval is how long a write waits for space before it reconsiders queuing.
	writeInterval = stallCheckInterval
	// queueTimeout bounds one wait for the queue's memory. It outlasts a stalled overLimitAccount.
	queueTimeout = (maxStalledChecks + 2) * stallCheckInterval
	// readCheckInterval is the time without a read after which a client with more input counts as still sending.
	readCheckInterval = 50 * time.Millisecond
	// The memory of a queued segment's slice header, and of the goroutine that writes the queue.
	segmentOverheadBytes = 64
	drainerBytes         = 4 << 10
	// minLargeReplyBytes is the size from which the next command waits for a reply to be read.
	minLargeReplyBytes = 1 << 20
)

// output writes replies. Clients such as redis-py send a whole pipeline before
// they read, so what the socket does not accept is queued for a goroutine, and the
// connection keeps reading. Past the queue's limit or without memory, flush blocks.
type output struct {
	reply
	socket *socket
	// reservation covers the reply that is being built, unless it fits bufferLimitBytes.
	reservation      reservation
	bufferLimitBytes int
	// drained is closed when the last drainer has ended. It is nil before the first.
	drained chan struct{}
	// hasWritten is set by each write that makes progress. It is cleared before a wait for the client.
	hasWritten atomic.Bool
	// discardsReplies is set after the connection's last reply.
	discardsReplies bool
	withheld        withheldReplies
	// failedReplyBytes counts the replies since the pipelineGuard was armed.
	failedReplyBytes int
	// isolatesLastSegment gives the last segment of the queue a write of its own, so that the kernel does not split it.
	isolatesLastSegment atomic.Bool

	mutex sync.Mutex
	queue net.Buffers
	// reservedBytes of the account cover queue.
	reservedBytes int
	// queuedBytes includes the write in progress. The drainer runs while it is not 0.
	queuedBytes int
}

func (o *output) getQueuedBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.queuedBytes
}

// flush empties the reply and the reservation. A failed write closes the socket.
func (o *output) flush() {
	if o.socket.guard.isArmed.Load() {
		o.failedReplyBytes += countBytes(o.segments) + len(o.buffer)
	}
	o.withholdReply()
	o.writeReply()
}

func (o *output) writeReply() {
	if o.discardsReplies {
		o.segments, o.buffer = nil, nil
	}
	if len(o.segments) > 0 {
		o.writeOrQueue(append(o.segments, o.buffer))
		o.segments, o.buffer = nil, nil
	} else if len(o.buffer) > 0 {
		unwritten := o.buffer
		if o.getQueuedBytes() == 0 {
			unwritten = unwritten[o.socket.tryWrite(unwritten):]
		}
		if len(unwritten) > 0 {
			o.reservation.shrinkTo(len(unwritten))
			o.buffer = nil // a stalled connection holds only the copy
			o.writeOrQueue(net.Buffers{bytes.Clone(unwritten)})
		}
	}
	o.buffer = o.buffer[:0]
	if cap(o.buffer) > 2*o.bufferLimitBytes {
		o.buffer = nil
	}
	o.reservation.release()
}

func countBytes(segments net.Buffers) (totalBytes int) {
	for _, segment := range segments {
		totalBytes += len(segment)
	}
	return totalBytes
}

func (o *output) writeOrQueue(unwritten net.Buffers) {
	account := o.reservation.account
	account.writerCount.Add(1)
	defer account.writerCount.Add(-1)
	account.clientWaitCount.Add(1)
	defer account.clientWaitCount.Add(-1)
	defer account.needsQueue.Store(false)
	isLarge := countBytes(unwritten) >= minLargeReplyBytes
	if isLarge && o.getQueuedBytes() == 0 {
		// While the client reads, the connection holds one large reply at a time, and then lets others have the memory.
		for o.writeSegments(&unwritten) > 0 && len(unwritten) > 0 {
			continue
		}
	}
	unwritten = o.compactSegments(unwritten)
	for progressTime := time.Now(); len(unwritten) > 0 && !o.tryQueue(unwritten); {
		// A client that is blocked in sending reads nothing until the gateway has read its whole pipeline.
		costBytes, fitsQueue := o.measureQueueCost(unwritten)
		account.needsQueue.Store(fitsQueue && !o.hasWritten.Load() && o.socket.hasUnreadInput())
		if account.needsQueue.Load() && !o.socket.pollHangup() && o.reserveQueue(costBytes) {
			continue
		}
		o.hasWritten.Store(false)
		if o.getQueuedBytes() > 0 {
			select {
			case <-o.drained:
			case <-time.After(readCheckInterval):
			}
			progressTime = time.Now()
		} else {
			o.writeWithTimeout(&unwritten, &progressTime)
		}
	}
}

// compactSegments shrinks a reservation that is far above the size of segments, because it covered the largest possible
// result. It then returns a copy, because segments may alias larger buffers. Only a small copy can exceed the reservation.
func (o *output) compactSegments(segments net.Buffers) net.Buffers {
	costBytes, _ := o.measureQueueCost(segments)
	excessBytes := o.reservation.byteCount - costBytes
	if len(segments) == 0 || excessBytes <= costBytes && (costBytes >= minLargeReplyBytes || excessBytes <= costBytes/8) {
		return segments
	}
	copied := net.Buffers{bytes.Join(segments, nil)}
	clear(segments)
	costBytes, _ = o.measureQueueCost(copied)
	o.reservation.shrinkTo(costBytes)
	return copied
}

// reserveQueue waits in turn until the reservation has costBytes, and reports whether it has.
func (o *output) reserveQueue(costBytes int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), queueTimeout)
	defer cancel()
	added := reservation{account: o.reservation.account}
	err := added.growTo(ctx, costBytes-o.reservation.byteCount)
	o.reservation.byteCount += added.takeBytes()
	return err == nil
}

func (o *output) measureQueueCost(segments net.Buffers) (costBytes int, fitsQueue bool) {
	byteCount, queuedBytes := countBytes(segments), o.getQueuedBytes()
	costBytes = byteCount + len(segments)*segmentOverheadBytes
	if queuedBytes == 0 {
		costBytes += drainerBytes
	}
	return costBytes, queuedBytes == 0 || queuedBytes+byteCount <= maxQueuedBytes+standardBufferBytes
}

func (o *output) tryQueue(segments net.Buffers) bool {
	if costBytes, fitsQueue := o.measureQueueCost(segments); !fitsQueue || !o.reservation.tryGrowTo(costBytes) {
		return false
	}
	o.socket.guard.addUnwrittenBytes(countBytes(segments))
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queuedBytes == 0 {
		o.drained = make(chan struct{})
		go o.drainQueue(o.drained)
	}
	o.queue = append(o.queue, segments...)
	o.queuedBytes += countBytes(segments)
	o.reservedBytes += o.reservation.takeBytes()
	return true
}

func (o *output) drainQueue(drained chan<- struct{}) {
	defer close(drained)
	o.reservation.account.writerCount.Add(1)
	defer o.reservation.account.writerCount.Add(-1)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.queuedBytes > 0 {
		unwritten, byteCount, reservedBytes := o.queue, countBytes(o.queue), o.reservedBytes
		o.queue, o.reservedBytes = nil, 0
		o.mutex.Unlock()
		for progressTime := time.Now(); len(unwritten) > 0; {
			o.writeWithTimeout(&unwritten, &progressTime)
		}
		o.reservation.account.release(reservedBytes)
		o.mutex.Lock()
		o.queuedBytes -= byteCount
	}
}

// waitUntilDrained returns once the queue is written, or the socket has failed.
func (o *output) waitUntilDrained() {
	if o.drained != nil {
		o.reservation.account.clientWaitCount.Add(1)
		defer o.reservation.account.clientWaitCount.Add(-1)
		<-o.drained
	}
}

// writeWithTimeout is writeSegments, and closes the socket writeTimeout after the last progress, not counting the wait for a turn.
func (o *output) writeWithTimeout(unwritten *net.Buffers, progressTime *time.Time) {
	if o.writeSegments(unwritten) > 0 || o.reservation.account.isProtected() {
		*progressTime = time.Now()
	} else if time.Since(*progressTime) > writeTimeout {
		o.socket.abort()
	}
}

// writeSegments blocks for at most writeInterval, and consumes what it wrote. A failure closes the socket and consumes everything.
func (o *output) writeSegments(unwritten *net.Buffers) int {
	segments := *unwritten
	if len(segments) > 1 && o.isolatesLastSegment.Load() {
		segments = segments[:len(segments)-1]
	}
	writtenBytes, err := o.socket.writeSegments(segments, writeInterval)
	o.reservation.account.transferredBytes.Add(int64(writtenBytes))
	if writtenBytes > 0 {
		o.hasWritten.Store(true)
	}
	remaining, skippedBytes := *unwritten, writtenBytes
	for ; len(remaining) > 0 && len(remaining[0]) <= skippedBytes; remaining = remaining[1:] {
		skippedBytes, remaining[0] = skippedBytes-len(remaining[0]), nil
	}
	if err != nil {
		o.socket.abort()
		remaining = nil
	} else if skippedBytes > 0 {
		remaining[0] = remaining[0][skippedBytes:]
	}
	*unwritten = remaining
	return writtenBytes
}
