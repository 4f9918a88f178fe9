package client

import (
	"runtime"
	"slices"
	"syscall"

	"holloway.example/rootcast/internal/platform/rawio"
)

const (
	// maxIdleBufferBytes bounds the capacity that an output buffer keeps between writes.
	maxIdleBufferBytes = 64 << 10
	// maxCallerWrites bounds how long one caller writes other callers' requests.
	maxCallerWrites = 4
	// drainStepBytes is the granularity at which a long write counts as broker activity.
	drainStepBytes = 256 << 10
	// maxDeferredBytes of requests do not wait for a deferred flush.
	maxDeferredBytes = 16 << 10
)

// output coalesces the requests of a connection into few writes.
//
// At most one goroutine is the writer. A caller that finds none becomes it, and
// makes only non-blocking writes, so an idle connection costs no goroutine
// wakeup and no caller blocks. Requests queued meanwhile form the next batch. If
// the socket is full, the caller passes the role to a new goroutine.
type output struct {
	// Guarded by connection.mutex.
	queue     []byte
	hasWriter bool
	// isFlushDeferred is set while a goroutine of deferFlushAndUnlock has yet to flush.
	isFlushDeferred bool

	// Owned by the writer.
	batch        []byte
	writtenBytes int // of batch
	rawSocket    syscall.RawConn
	writeOnce    func(descriptor uintptr) bool // allocated once
}

func (o *output) attachSocket(socket syscall.RawConn) {
	o.rawSocket = socket
	o.writeOnce = func(descriptor uintptr) bool {
		// Any error leaves the batch incomplete, and the blocking write then handles it.
		o.writtenBytes, _ = rawio.Send(descriptor, o.batch)
		return true
	}
}

// takeBatch moves the queue to batch, or gives up the writer role and returns
// false if the queue is empty. The writer calls it with connection.mutex held.
func (o *output) takeBatch() bool {
	if cap(o.batch) > maxIdleBufferBytes {
		o.batch = nil
	}
	o.hasWriter = len(o.queue) > 0
	if o.hasWriter {
		o.batch, o.queue, o.writtenBytes = o.queue, o.batch[:0], 0
	}
	return o.hasWriter
}

// flushAndUnlock ensures that the queue will be written, and releases mutex. It does not block.
func (c *connection) flushAndUnlock() {
	if c.output.hasWriter {
		c.mutex.Unlock()
	} else {
		c.writeAndUnlock()
	}
}

// deferFlushAndUnlock is flushAndUnlock after the runnable goroutines have queued their requests, which then share one write.
func (c *connection) deferFlushAndUnlock() {
	if len(c.output.queue) >= maxDeferredBytes {
		c.flushAndUnlock()
		return
	}
	if !c.output.isFlushDeferred && !c.output.hasWriter {
		c.output.isFlushDeferred = true
		go func() {
			runtime.Gosched()
			c.mutex.Lock()
			c.output.isFlushDeferred = false
			c.flushAndUnlock()
		}()
	}
	c.mutex.Unlock()
}

// writeAndUnlock is flushAndUnlock for the writer.
func (c *connection) writeAndUnlock() {
	output := &c.output
	for writeCount := 0; output.takeBatch(); writeCount++ {
		c.mutex.Unlock()
		if writeCount == maxCallerWrites || output.rawSocket.Write(output.writeOnce) != nil ||
			output.writtenBytes < len(output.batch) {
			go c.drainOutput()
			return
		}
		c.mutex.Lock()
	}
	c.mutex.Unlock()
}

// drainOutput is the writer until the queue is empty or the socket fails.
func (c *connection) drainOutput() {
	for hasBatch := true; hasBatch; {
		for step := range slices.Chunk(c.output.batch[c.output.writtenBytes:], drainStepBytes) {
			if _, err := c.socket.Write(step); err != nil {
				c.Close(err)
				return
			}
			if len(step) == drainStepBytes {
				c.watchdog.recordActivity()
			}
		}
		c.mutex.Lock()
		hasBatch = c.output.takeBatch()
		c.mutex.Unlock()
	}
}
