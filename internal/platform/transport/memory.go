package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"holloway.example/rootcast/internal/platform/budget"
)

// largeInputPollInterval is how often a large frame that waits for the previous one checks again.
const largeInputPollInterval = 2 * time.Millisecond

// ErrBufferOverflow closes the accepted connection that buffers the most when a loop's input and output together pass their bound.
var ErrBufferOverflow = errors.New("too much buffered input and output")

// setHeldInput records the memory of the connection's pending input.
func (c *conn) setHeldInput(byteCount int) {
	c.loop.heldBytes += byteCount - c.input.heldBytes
	c.input.heldBytes = byteCount
}

func (c *conn) setSentSharedBytes(byteCount int) {
	c.loop.heldBytes += byteCount - c.sentSharedBytes
	if !c.isAccepted {
		c.loop.dialedOutputBytes += byteCount - c.sentSharedBytes
	}
	c.sentSharedBytes = byteCount
}

// popChunk takes the next chunk to write.
func (c *conn) popChunk() *chunk {
	next := c.output.popChunk()
	c.setSentSharedBytes(next.sharedOffset)
	// No limit counts chunkPool, so chunks return to it only while outputBytes is within pooledBytes.
	next.isPooled = next.isPooled && c.loop.outputBytes <= c.loop.limits.pooledBytes
	return next
}

func (c *conn) countBufferBytes() int {
	return c.outputBytes + c.sentSharedBytes + c.input.heldBytes + c.input.readAheadBytes
}

// GetMemoryBudget returns the memory budget that counts the loop's input and output.
func (l *Loop) GetMemoryBudget() *budget.MemoryBudget { return l.memory }

// ShrinkBuffers implements budget.Loop.
func (l *Loop) ShrinkBuffers(allocationBytes int) {
	l.memory.MeasureHeap(l.outputBytes+l.heldBytes, allocationBytes)
	l.enforceBufferLimit()
}

// enforceBufferLimit closes accepted connections, slow readers first, until input and output are within the memory budget's limit.
// It never closes a dialed connection, which carries every client's requests. See journal/broker-memory.md.
func (l *Loop) enforceBufferLimit() {
	for limit := l.memory.SetBufferBytes(l.outputBytes + l.heldBytes); l.outputBytes+l.heldBytes > limit; {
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

// prepareAllocation precedes the allocation of a buffer of byteCount, which heldBytes already includes.
func (l *Loop) prepareAllocation(byteCount int) {
	l.enforceBufferLimit()
	if l.memory.NeedsCollection(byteCount) {
		runtime.GC()
		l.ShrinkBuffers(byteCount)
	}
}

// postponeLargeInput blocks an accepted connection, whose frame has totalBytes, while that does not fit beside the output
// to the parents. The previous large commit is usually still being written, and closing clients would not free that.
func (c *conn) postponeLargeInput(totalBytes int) (isPostponed bool) {
	l := c.loop
	if !c.isAccepted || l.memory.CanForward(l.dialedOutputBytes+totalBytes) {
		return false
	}
	c.input.isBlocked = true
	l.NewTimer(func() {
		c.input.isBlocked = false
		c.scheduleRead()
	}).Reset(largeInputPollInterval)
	return true
}
