package server

import "holloway.example/rootcast/internal/platform/event"

const (
	// readBatchKeyCount is the number of keys at which a batch is answered without waiting for the end of the events.
	readBatchKeyCount = 96
	// readBatchBytes bounds the keys of a batch.
	readBatchBytes = 8 << 10
)

// readBatch collects the narrow reads that arrive together, and looks all their keys up at once. Half of all
// reads have one key, whose cache misses would otherwise overlap with no others. See journal/read-cost.md.
//
// Invariant: the head satisfies every read of an open connection, and no such connection is restricted.
type readBatch struct {
	loop   event.Loop
	answer func(reads []receivedRead, keys [][]byte)
	reads  []receivedRead
	// keys holds the keys of all reads, in order. They alias keyBytes.
	keys     [][]byte
	keyBytes []byte
	// deferredFlush is allocated once.
	deferredFlush func()
	isDeferred    bool
}

func (b *readBatch) init(loop event.Loop, answer func([]receivedRead, [][]byte)) {
	b.loop, b.answer = loop, answer
	b.deferredFlush = func() {
		b.isDeferred = false
		b.flush()
	}
}

// add copies read, whose keys have at most bodyBytes. That must not exceed readBatchBytes.
func (b *readBatch) add(read *receivedRead, bodyBytes int) {
	if len(b.keyBytes)+bodyBytes > readBatchBytes {
		b.flush()
	}
	firstKeyIndex := len(b.keys)
	b.keys, b.keyBytes = appendKeyCopies(b.keys, b.keyBytes, read.message.Keys)
	b.reads = append(b.reads, *read)
	b.reads[len(b.reads)-1].message.Keys = b.keys[firstKeyIndex:]
	if len(b.keys) >= readBatchKeyCount || len(b.reads) >= readBatchKeyCount {
		b.flush()
	} else if !b.isDeferred {
		b.isDeferred = true
		b.loop.Defer(b.deferredFlush)
	}
}

func (b *readBatch) flush() {
	if len(b.reads) > 0 {
		b.answer(b.reads, b.keys)
	}
	clear(b.reads)
	b.reads, b.keys, b.keyBytes = b.reads[:0], b.keys[:0], b.keyBytes[:0]
}

// appendKeyCopies appends to copies a copy of each of keys, whose bytes it appends to storage.
func appendKeyCopies(copies [][]byte, storage []byte, keys [][]byte) ([][]byte, []byte) {
	for _, key := range keys {
		storage = append(storage, key...)
		copies = append(copies, storage[len(storage)-len(key):])
	}
	return copies, storage
}
