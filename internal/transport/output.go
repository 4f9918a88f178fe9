package transport

import (
	"slices"
	"sync"
)

// maxChunkBytes is the unit of encryption and of a write system call.
const maxChunkBytes = 64 << 10

// chunk is a pooled piece of output, so that an idle connection holds no output buffer.
type chunk struct {
	data     []byte
	next     *chunk
	isShared bool // data is part of a sender's frame, so the chunk is neither extended nor pooled
}

var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

func allocateChunk() *chunk { return chunkPool.Get().(*chunk) }

func (c *chunk) release() {
	if !c.isShared {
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
		q.tail.data = append(q.tail.data, data[:byteCount]...)
		data = data[byteCount:]
	}
}

// shareBytes queues data without a copy.
func (q *outputQueue) shareBytes(data []byte) {
	for part := range slices.Chunk(data, maxChunkBytes) {
		q.pushChunk(&chunk{data: part, isShared: true})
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
