package tree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"
)

// The changes since an earlier tree are found without retaining that tree. A put gives its entry a higher version,
// in a leaf of a later generation. Only deletions leave no trace, so each lineage has a log of them.

const (
	// A deletionLog holds at most minDeletionBytes plus the data size divided by deletionDivisor.
	minDeletionBytes = 1 << 20
	deletionDivisor  = 64
	// batchOverheadBytes is the size of a deletionBatch.
	batchOverheadBytes = 32
)

// deletionLog holds the deletions of all generations of a lineage after completeNumber.
type deletionLog struct {
	mutex          sync.Mutex
	completeNumber uint64
	batches        []deletionBatch
	totalBytes     uint64
}

// deletionBatch is the deletions that built one generation. Each is a kind, a 2-byte length and a key.
type deletionBatch struct {
	number  uint64
	encoded []byte
}

// deletion has the kind itemDeletedPrefix or itemDeletedKey.
type deletion struct {
	key  []byte
	kind itemKind
}

func compareDeletions(a, b deletion) int {
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.kind, b.kind))
}

// encodeDeletions returns deletionBatch.encoded. The start of each of ranges is a deleted prefix.
func encodeDeletions(ranges []keyRange, writes []write) (encoded []byte) {
	appendDeletion := func(kind itemKind, key []byte) {
		encoded = append(binary.LittleEndian.AppendUint16(append(encoded, byte(kind)), uint16(len(key))), key...)
	}
	for _, deleted := range ranges {
		appendDeletion(itemDeletedPrefix, deleted.start)
	}
	for index := range writes {
		if next := &writes[index]; next.payload == nil && next.pending == nil {
			appendDeletion(itemDeletedKey, next.key)
		}
	}
	return encoded
}

// logDeletions records the deletions that built t. A full log is emptied.
func (t Tree) logDeletions(encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	log := t.handle.generation.deletions
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.batches = append(log.batches, deletionBatch{t.Generation(), encoded})
	log.totalBytes += uint64(cap(encoded) + batchOverheadBytes)
	if log.totalBytes > minDeletionBytes+t.DataBytes()/deletionDivisor {
		log.completeNumber, log.batches, log.totalBytes = t.Generation(), nil, 0
	}
}

// Mark identifies a tree, and retains none of its nodes. The zero Mark precedes all entries.
type Mark struct {
	deletions       *deletionLog
	number, version uint64
}

// NewMark returns the Mark of t. No entry of t has a version above version, and every later put must.
func (t Tree) NewMark(version uint64) Mark {
	return Mark{t.handle.generation.deletions, t.Generation(), version}
}

// DropEarlierDeletions frees the deletions that only the changes since an earlier Mark need.
func (m Mark) DropEarlierDeletions() {
	log := m.deletions
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.completeNumber = max(log.completeNumber, m.number)
	log.batches = slices.DeleteFunc(log.batches, func(batch deletionBatch) bool {
		if batch.number <= m.number {
			log.totalBytes -= uint64(cap(batch.encoded) + batchOverheadBytes)
		}
		return batch.number <= m.number
	})
}

// Changes describes how a tree differs from a marked predecessor, and retains none of its nodes. One goroutine owns it.
// The zero value has every entry as a put.
type Changes struct {
	// HasDeletions is false if the deletions are unknown, so that ExportRun cannot describe the difference.
	HasDeletions bool
	since        Mark
	// batches is sorted into deletions when they are first needed.
	batches   []deletionBatch
	deletions []deletion
}

// FindChanges returns the changes since the predecessor of t that has the Mark since.
func (t Tree) FindChanges(since Mark) *Changes {
	log := t.handle.generation.deletions
	if log != since.deletions {
		return &Changes{since: Mark{version: since.version}}
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	changes := &Changes{since: since, HasDeletions: log.completeNumber <= since.number}
	for _, batch := range log.batches {
		if since.number < batch.number && batch.number <= t.Generation() {
			changes.batches = append(changes.batches, batch)
		}
	}
	return changes
}

var errPutFound = errors.New("the span has a put")

// HasPut reports whether changes, which are those of t, include an entry in span.
func (t Tree) HasPut(span Span, changes *Changes) bool {
	defer runtime.KeepAlive(t.handle)
	return (*Sweep)(nil).visitEntries(t.root.node, span, changes.since.number, func(leaf *node, index int) error {
		if decodePayload(leaf.encoding().payload(index)).Version > changes.since.version {
			return errPutFound
		}
		return nil
	}) != nil
}

// listDeletions returns the sorted deletions that can affect span.
func (c *Changes) listDeletions(span Span) (selected []deletion) {
	if c.batches != nil {
		for _, batch := range c.batches {
			for rest := batch.encoded; len(rest) > 0; {
				end := 3 + int(binary.LittleEndian.Uint16(rest[1:]))
				c.deletions, rest = append(c.deletions, deletion{rest[3:end], itemKind(rest[0])}), rest[end:]
			}
		}
		slices.SortFunc(c.deletions, compareDeletions)
		c.batches, c.deletions = nil, slices.CompactFunc(c.deletions, func(a, b deletion) bool { return compareDeletions(a, b) == 0 })
	}
	searchPrefix := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(c.deletions, deletion{key, itemDeletedPrefix}, compareDeletions)
	}
	for length := range len(span.Start) {
		if index, isDeleted := searchPrefix(span.Start[:length]); isDeleted {
			selected = append(selected, c.deletions[index])
		}
	}
	first, _ := searchPrefix(span.Start)
	end := len(c.deletions)
	if span.End != nil {
		end, _ = searchPrefix(span.End)
	}
	return append(selected, c.deletions[first:end]...)
}
