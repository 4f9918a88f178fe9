package server

import (
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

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
	server *Server
	reads  []batchedRead
	// keys holds the keys of all reads, in order. They alias keyBytes.
	keys     [][]byte
	keyBytes []byte
	// deferredAnswer is allocated once.
	deferredAnswer func()
	isDeferred     bool

	// The remaining fields are scratch space.
	items          []kv.Item
	missingIndexes []int
	reply          wire.ReadReply
}

type batchedRead struct {
	connection *connection
	id         uint64
	// message.Keys is readBatch.keys from firstKeyIndex on.
	message       wire.Read
	firstKeyIndex int
	missingCount  int
}

func (b *readBatch) init(s *Server) {
	b.server = s
	b.deferredAnswer = func() {
		b.isDeferred = false
		b.answerReads()
	}
}

// add copies message, whose keys have at most bodyBytes. That must not exceed readBatchBytes.
func (b *readBatch) add(c *connection, id uint64, message *wire.Read, bodyBytes int) {
	if len(b.keyBytes)+bodyBytes > readBatchBytes {
		b.answerReads()
	}
	read := batchedRead{connection: c, id: id, message: *message, firstKeyIndex: len(b.keys)}
	b.keys, b.keyBytes = appendKeyCopies(b.keys, b.keyBytes, message.Keys)
	read.message.Keys = b.keys[read.firstKeyIndex:]
	if b.reads = append(b.reads, read); len(b.keys) >= readBatchKeyCount || len(b.reads) >= readBatchKeyCount {
		b.answerReads()
	} else if !b.isDeferred {
		b.isDeferred = true
		b.server.loop.Defer(b.deferredAnswer)
	}
}

// appendKeyCopies appends to copies a copy of each of keys, whose bytes it appends to storage.
func appendKeyCopies(copies [][]byte, storage []byte, keys [][]byte) ([][]byte, []byte) {
	for _, key := range keys {
		storage = append(storage, key...)
		copies = append(copies, storage[len(storage)-len(key):])
	}
	return copies, storage
}

func (b *readBatch) answerReads() {
	s, reads := b.server, b.reads
	b.items = slices.Grow(b.items[:0], len(b.keys))[:len(b.keys)]
	// A server without a store has no snapshot, and has closed the connections.
	if len(reads) > 0 && s.store != 0 {
		b.missingIndexes = s.backend.LookupKeys(b.keys, b.items, b.missingIndexes[:0])
		// A fetch can look keys up, which invalidates the items' Data.
		b.answerHits()
		b.startMisses()
	}
	clear(reads)
	clear(b.items)
	b.reads, b.keys, b.keyBytes = reads[:0], b.keys[:0], b.keyBytes[:0]
}

// answerHits also sets each missingCount, and makes missingIndexes relative to the reads' own keys.
func (b *readBatch) answerHits() {
	missing := b.missingIndexes
	for index := range b.reads {
		read := &b.reads[index]
		end := read.firstKeyIndex + len(read.message.Keys)
		for ; len(missing) > 0 && missing[0] < end; missing = missing[1:] {
			missing[0] -= read.firstKeyIndex
			read.missingCount++
		}
		if read.missingCount == 0 && !read.connection.isClosed {
			b.reply.Version, b.reply.Items = b.server.Version(), b.items[read.firstKeyIndex:end]
			read.connection.sendItems(read.id, &b.reply, read.message.Keys)
		}
	}
}

func (b *readBatch) startMisses() {
	missing := b.missingIndexes
	for index := 0; len(missing) > 0; index++ {
		read := &b.reads[index]
		if read.missingCount > 0 && !read.connection.isClosed {
			read.connection.startMissedRead(read.id, &read.message, lookup{b.items[read.firstKeyIndex:], missing[:read.missingCount]})
		}
		missing = missing[read.missingCount:]
	}
}
