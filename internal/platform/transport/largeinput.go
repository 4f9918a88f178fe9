package transport

import (
	"os"
	"sync"

	"holloway.example/rootcast/internal/platform/event"
)

// maxPooledInputBytes covers a full log entry and a full reply of tree nodes. Handlers do not retain such frames.
const maxPooledInputBytes = event.MaxCopiedFrameBytes / 3

// inputPool avoids the page faults and the garbage of a new buffer for each large frame.
var inputPool sync.Pool

// recycleBuffer is called when no handler is running, and pending is about to be dropped.
func (in *input) recycleBuffer() {
	if in.pooled != nil {
		inputPool.Put(in.pooled)
	}
}

// growInput moves the pending input to a buffer of capacity. If it returns false, the connection is blocked until a worker has
// allocated that. The page faults of a largest frame, and the garbage collection that it must assist, take tens of milliseconds.
// A leaf, which has just collected, has one thread and allocates on the loop.
func (c *conn) growInput(capacity int) (isGrown bool) {
	in := &c.input
	if capacity <= maxPooledInputBytes {
		in.pooled, _ = inputPool.Get().(*[]byte)
		// The budgets count only capacity.
		if in.pooled == nil || cap(*in.pooled) < capacity || cap(*in.pooled) > capacity+capacity/4 {
			in.pooled = new(make([]byte, capacity+capacity/16))
		}
		in.pending = append((*in.pooled)[:0:capacity], in.pending...)
		return true
	}
	in.pooled = nil
	if capacity <= event.MaxCopiedFrameBytes || c.loop.memory.NeedsCollection(capacity) {
		in.pending = append(make([]byte, 0, capacity), in.pending...)
		return true
	}
	in.isBlocked, in.isAllocating = true, true
	var buffer []byte
	received := in.pending
	if c.loop.allocator == nil {
		c.loop.allocator = c.loop.NewWorker()
	}
	c.loop.allocator.Do(func() {
		buffer = make([]byte, capacity)
		for offset := 0; offset < capacity; offset += os.Getpagesize() {
			buffer[offset] = 0
		}
		buffer = buffer[:copy(buffer, received)]
	}, func() {
		if !c.isClosed {
			in.pending, in.isBlocked, in.isAllocating = buffer, false, false
			c.scheduleRead()
		}
	})
	return false
}
