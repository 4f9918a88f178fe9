package transport

import (
	"math/bits"
	"sync"
)

// maxChunkBytes is the unit of encryption and of a write system call.
const maxChunkBytes = 64 << 10

// chunk is a pooled piece of output, so that an idle connection holds no output buffer.
type chunk struct {
	data     []byte
	next     *chunk
	isShared bool // data is part of a sender's frame, so the chunk is not extended
	isPooled bool // release returns the chunk to chunkPool
	// sharedOffset is the position of data in the sender's frame, all of which the chunk keeps in memory.
	sharedOffset int
}

var chunkPool = sync.Pool{New: func() any { return &chunk{isPooled: true} }}

func allocateChunk() *chunk { return chunkPool.Get().(*chunk) }

func (c *chunk) release() {
	if c.isPooled {
		c.data, c.next = c.data[:0], nil
		chunkPool.Put(c)
	}
}

// outputQueue is a FIFO of bytes, without I/O. The zero value is empty.
type outputQueue struct{ head, tail *chunk }

// appendBytes copies data to the end of the queue.
func (q *outputQueue) appendBytes(data []byte) {
	for len(data) > 0 {
		if q.tail == nil || q.tail.isShared || len(q.tail.data) >= maxChunkBytes {
			q.pushChunk(allocateChunk())
		}
		byteCount := min(len(data), maxChunkBytes-len(q.tail.data))
		if size := len(q.tail.data) + byteCount; size > cap(q.tail.data) {
			// append would round a full chunk up by a quarter, which no limit counts.
			q.tail.data = append(make([]byte, 0, 1<<bits.Len(uint(size-1))), q.tail.data...)
		}
		q.tail.data = append(q.tail.data, data[:byteCount]...)
		data = data[byteCount:]
	}
}

// shareBytes queues data without a copy.
func (q *outputQueue) shareBytes(data []byte) {
	for offset := 0; offset < len(data); offset += maxChunkBytes {
		q.pushChunk(&chunk{data: data[offset:min(offset+maxChunkBytes, len(data))], isShared: true, sharedOffset: offset})
	}
}

func (q *outputQueue) pushChunk(last *chunk) {
	if q.tail == nil {
		q.head = last
	} else {
		q.tail.next = last
	}
	q.tail = last
}

// popChunk removes the first chunk of a non-empty queue. The caller releases it.
func (q *outputQueue) popChunk() *chunk {
	first := q.head
	q.head, first.next = first.next, nil
	if q.head == nil {
		q.tail = nil
	}
	return first
}
