package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"time"

	"holloway.example/rootcast/internal/event"
)

const (
	// largeInputPollInterval is how often a large frame that waits for the previous one checks again.
	largeInputPollInterval = 2 * time.Millisecond
	// minOverloadBytes is the counted memory from which a loop watches the heap.
	minOverloadBytes = 12 << 20
	// minBufferBytes of input and output remain however short memory is.
	minBufferBytes = 4 << 20
	// reportStepBytes is the change of the buffers that ReportBuffers ignores.
	reportStepBytes = 1 << 20
)

// ErrBufferOverflow closes the accepted connection that buffers the most when a loop's input and output together pass their bound.
var ErrBufferOverflow = errors.New("too much buffered input and output")

// setHeldInput records the memory of the connection's pending input.
func (c *conn) setHeldInput(byteCount int) {
	c.loop.heldBytes += byteCount - c.input.heldBytes
	c.input.heldBytes = byteCount
}

func (c *conn) setSpentBytes(byteCount int) {
	c.loop.heldBytes += byteCount - c.spentBytes
	if !c.isAccepted {
		c.loop.dialedOutputBytes += byteCount - c.spentBytes
	}
	c.spentBytes = byteCount
}

// popChunk takes the next chunk to write.
func (c *conn) popChunk() *chunk {
	next := c.output.popChunk()
	c.setSpentBytes(next.sharedOffset)
	// No limit counts the pool, so a backlog does not drain into it.
	next.isPooled = next.isPooled && c.loop.outputBytes <= c.loop.limits.pooledBytes
	return next
}

func (c *conn) countBufferBytes() int { return c.outputBytes + c.spentBytes + c.input.heldBytes }

// YieldBuffers lowers the bound on input and output by retainedBytes, the memory that the
// loop's handlers hold, until the next call. Limits.forwardBytes remain, less what
// retainedBytes exceed Limits.overloadBytes by, and a quarter of them in any case. Call it on the loop.
func (l *Loop) YieldBuffers(retainedBytes int) {
	excessBytes := min(max(retainedBytes-l.exemptBytes, l.limits.overloadBytes)-l.limits.overloadBytes, l.limits.forwardBytes/4*3)
	l.yieldedBytes = min(retainedBytes, l.limits.bufferBytes-l.limits.forwardBytes+excessBytes)
}

// ReportBuffers makes the loop call report with the memory of its input and output, as that changes and before a large
// buffer is allocated. report runs within methods of connections, and must not use one. Call it on the loop.
func (l *Loop) ReportBuffers(report func(bufferBytes int)) { l.reportBuffers = report }

// enforceBufferLimit closes accepted connections, slow readers first, until the loop is within Limits.bufferBytes.
// It spares dialed connections, which carry every client's requests. See journal/broker-memory.md.
func (l *Loop) enforceBufferLimit() {
	if totalBytes := l.outputBytes + l.heldBytes; l.reportBuffers != nil && max(totalBytes-l.reportedBufferBytes, l.reportedBufferBytes-totalBytes) > reportStepBytes {
		l.reportedBufferBytes = totalBytes
		l.reportBuffers(totalBytes)
	}
	for limit := min(l.limits.bufferBytes-l.yieldedBytes, l.measuredLimitBytes); l.outputBytes+l.heldBytes > limit; {
		victim := l.selectLargestConn(func(c *conn) int {
			if !c.isAccepted {
				return 0
			}
			return c.countBufferBytes()
		})
		if victim == nil {
			return
		}
		victim.abortSlowConn(fmt.Errorf("%w: %d bytes on this connection, and the limit per event loop is %d",
			ErrBufferOverflow, victim.countBufferBytes(), limit))
	}
}

// selectLargestConn returns the slow reader with the most bytes, or else any connection with the most, or nil if
// none has any. Clients that do not read then cannot displace a large request to a parent.
func (l *Loop) selectLargestConn(countBytes func(*conn) int) (largest *conn) {
	highestRank := 0
	for c := range l.conns {
		rank := countBytes(c)
		if c.isAccepted && c.outputBytes > 0 && (c.isFull || c.input.isPaused) {
			rank += l.outputBytes + l.heldBytes
		}
		if rank > highestRank {
			largest, highestRank = c, rank
		}
	}
	return largest
}

func (c *conn) abortSlowConn(err error) {
	slowConnCount.Add(1)
	c.loop.logLimiter.Do(func() { slog.Warn("closing a slow connection", "error", err) })
	c.abort(err)
}

func (c *conn) PrepareSend(frameBytes int) {
	c.loop.heldBytes += frameBytes
	c.loop.prepareAllocation(frameBytes)
	c.loop.heldBytes -= frameBytes
}

// MakeRoom runs yield on the loop, and then frees memory for an allocation of byteCount
// that the caller is about to make. yield may call YieldBuffers. Until the next call, exemptBytes of its argument do not
// count against Limits.overloadBytes: they are a request that still needs a buffer. Call it off the loop.
func (l *Loop) MakeRoom(byteCount, exemptBytes int, yield func()) {
	l.PostAndWait(func() {
		l.exemptBytes = exemptBytes
		yield()
		l.prepareAllocation(byteCount)
		l.limitGarbage(0)
	})
}

// prepareAllocation precedes the allocation of a buffer of byteCount, which heldBytes or yieldedBytes already includes.
func (l *Loop) prepareAllocation(byteCount int) {
	if l.enforceBufferLimit(); byteCount > event.MaxCopiedFrameBytes && l.limits.collectsGarbage {
		runtime.GC()
		l.limitGarbage(byteCount)
		l.enforceBufferLimit()
	}
}

// limitGarbage measures the memory of an overloaded loop's process, which is about to allocate allocationBytes. The estimates
// that the bounds rest on omit stacks and fragmentation, so what is still too much after a collection comes off the buffers.
func (l *Loop) limitGarbage(allocationBytes int) {
	l.measuredLimitBytes = math.MaxInt
	if bufferBytes := l.outputBytes + l.heldBytes; l.limits.collectsGarbage && bufferBytes+l.yieldedBytes >= minOverloadBytes {
		if excessBytes := measureExcessMemory() + allocationBytes; excessBytes > 0 {
			l.measuredLimitBytes = max(bufferBytes-excessBytes, minBufferBytes)
		}
	}
}

// postponeLargeInput blocks an accepted connection, whose frame has totalBytes, while the output to the parents leaves
// no room for it. The previous large commit is usually still being written, and closing clients would not free that.
func (c *conn) postponeLargeInput(totalBytes int) (isPostponed bool) {
	l := c.loop
	if !c.isAccepted || l.dialedOutputBytes+totalBytes <= l.limits.forwardBytes {
		return false
	}
	c.input.isBlocked = true
	l.NewTimer(func() {
		c.input.isBlocked = false
		c.scheduleRead()
	}).Reset(largeInputPollInterval)
	return true
}
