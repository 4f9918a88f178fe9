package tree

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree/valuehash"
)

// ErrMalformedRun reports records that ExportRun cannot have produced.
var ErrMalformedRun = errors.New("malformed run")

// RunSource returns the next record of a run, or io.EOF after the last. A record is valid until the next call.
type RunSource func() ([]byte, error)

// runReader is positioned at one item of a run.
type runReader struct {
	readRecord RunSource
	// runIndex is higher for a later run.
	runIndex int
	rest     []byte // of the record

	key  []byte
	kind itemKind
	// item has no Data if it is chunked. readChunks must then precede readItem.
	item kv.Item
}

// readItem advances to the next item, or returns io.EOF.
func (r *runReader) readItem() (err error) {
	if len(r.rest) == 0 {
		if r.rest, err = r.readRecord(); err != nil {
			return err
		}
	}
	isValid := true
	readInteger := func(maxValue uint64) uint64 {
		value, size := binary.Uvarint(r.rest)
		if size <= 0 || value > maxValue {
			isValid = false
			return 0
		}
		r.rest = r.rest[size:]
		return value
	}
	readBytes := func(size int) (data []byte) {
		if isValid = isValid && size <= len(r.rest); isValid {
			data, r.rest = r.rest[:size], r.rest[size:]
		}
		return data
	}
	sharedBytes := readInteger(uint64(len(r.key)))
	tag := readInteger((kv.MaxKeyBytes-sharedBytes)<<itemKindBits | uint64(itemDeletedKey))
	r.key, r.kind = append(r.key[:sharedBytes], readBytes(int(tag>>itemKindBits))...), itemKind(tag&(1<<itemKindBits-1))
	if r.item = (kv.Item{}); r.kind == itemPut {
		r.item.Version = readInteger(^uint64(0))
		r.item.Size = uint32(readInteger(kv.MaxValueBytes))
		if !r.item.IsChunked() {
			r.item.Data = readBytes(int(r.item.Size))
		}
	}
	if !isValid || r.kind > itemDeletedKey || r.kind == itemPut && !r.item.Exists() || r.item.IsChunked() && len(r.rest) > 0 {
		return fmt.Errorf("%w: the item at or after key %q is invalid", ErrMalformedRun, r.key)
	}
	return nil
}

// readChunks appends the item's chunked value to value.
func (r *runReader) readChunks(value []byte) ([]byte, error) {
	for index := range valuehash.ComputeChunkCount(int(r.item.Size)) {
		chunk, err := r.readRecord()
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if expectedBytes := computeChunkBytes(int(r.item.Size), index); len(chunk) != expectedBytes {
			return nil, fmt.Errorf("%w: chunk %d of key %q has %d bytes, expected %d", ErrMalformedRun, index, r.key, len(chunk), expectedBytes)
		}
		value = append(value, chunk...)
	}
	return value, nil
}

// readerHeap implements heap.Interface. For each key, it orders the deletions of that prefix first, and then the latest run.
type readerHeap []*runReader

func (h *readerHeap) Len() int        { return len(*h) }
func (h *readerHeap) Swap(a, b int)   { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *readerHeap) Push(reader any) { *h = append(*h, reader.(*runReader)) }

func (h *readerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h *readerHeap) Less(a, b int) bool {
	left, right := (*h)[a], (*h)[b]
	if order := bytes.Compare(left.key, right.key); order != 0 {
		return order < 0
	}
	return cmp.Or(cmp.Compare(min(left.kind, itemPut), min(right.kind, itemPut)), right.runIndex-left.runIndex) < 0
}

// prefixDeletion deletes the keys that start with prefix from the runs before runIndex.
type prefixDeletion struct {
	prefix   []byte
	runIndex int
}

// runMerger builds the entries of sorted items.
type runMerger struct {
	builder  *builder
	span     Span
	segments []subtree
	// prefixes holds the deletions that cover the last item, each a prefix of the next. runIndex does not decrease.
	prefixes []prefixDeletion
	// lastKey is the last key that an item has decided, or nil.
	lastKey []byte
	value   []byte
}

// MergeRuns returns the tree of span that results from runs, which are ordered oldest first. It reads each once, and hashes each entry once.
func MergeRuns(seed uint64, span Span, runs []RunSource) (merged Tree, err error) {
	merged = buildFirst(seed, func(b *builder) subtree {
		m := runMerger{builder: b, span: span}
		err = m.mergeRuns(runs)
		return b.concatenate(append(m.segments, b.finish()))
	})
	return merged, err
}

func (m *runMerger) mergeRuns(runs []RunSource) error {
	var readers readerHeap
	for index, run := range runs {
		reader := &runReader{readRecord: run, runIndex: index}
		if err := reader.readItem(); err == nil {
			heap.Push(&readers, reader)
		} else if !errors.Is(err, io.EOF) {
			return err
		}
	}
	for len(readers) > 0 {
		if err := m.applyItem(readers[0]); err != nil {
			return err
		}
		switch err := readers[0].readItem(); {
		case err == nil:
			heap.Fix(&readers, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&readers)
		default:
			return err
		}
	}
	return nil
}

func (m *runMerger) applyItem(r *runReader) (err error) {
	for len(m.prefixes) > 0 && !bytes.HasPrefix(r.key, m.prefixes[len(m.prefixes)-1].prefix) {
		m.prefixes = m.prefixes[:len(m.prefixes)-1]
	}
	firstLiveIndex := 0
	if len(m.prefixes) > 0 {
		firstLiveIndex = m.prefixes[len(m.prefixes)-1].runIndex
	}
	if r.kind == itemDeletedPrefix {
		m.prefixes = append(m.prefixes, prefixDeletion{bytes.Clone(r.key), max(firstLiveIndex, r.runIndex)})
		return nil
	}
	if r.item.IsChunked() {
		if m.value, err = r.readChunks(m.value[:0]); err != nil {
			return err
		}
	}
	switch order := bytes.Compare(r.key, m.lastKey); {
	case order == 0 && m.lastKey != nil:
		return nil
	case order < 0 || bytes.Compare(r.key, m.span.Start) < 0 || m.span.End != nil && bytes.Compare(r.key, m.span.End) >= 0:
		return fmt.Errorf("%w: key %q follows key %q in the span from %q to %q", ErrMalformedRun, r.key, m.lastKey, m.span.Start, m.span.End)
	}
	m.lastKey = append(m.lastKey[:0], r.key...)
	if r.kind == itemPut && r.runIndex >= firstLiveIndex {
		m.addEntry(r.key, r.item)
	}
	return nil
}

func (m *runMerger) addEntry(key []byte, item kv.Item) {
	b := m.builder
	start := len(b.scratch)
	b.scratch = append(b.scratch, key...)
	entry := record{key: b.scratch[start:]}
	if item.IsChunked() {
		entry.payload, entry.link = b.encodeValue(nil, &pendingValue{version: item.Version, tail: m.value})
	} else {
		start = len(b.scratch)
		b.scratch = appendPayload(b.scratch, item)
		entry.payload = b.scratch[start:]
	}
	entry.shape = computeEntryShape(b.build.seed, entry.key, entry.payload)
	b.addEntry(entry)
	if len(b.scratch) >= segmentBytes {
		m.segments = append(m.segments, b.finish())
	}
}

// Concatenate returns the tree of all entries of parts, which are results of MergeRuns in key order. It takes
// their nodes, so they must not be used again.
func Concatenate(seed uint64, parts []Tree) Tree {
	defer runtime.KeepAlive(parts)
	roots := make([]subtree, 0, len(parts))
	for _, part := range parts {
		if part.KeyCount() > 0 {
			part.handle.generation.isClaimed.Store(true)
			roots = append(roots, part.root)
		}
	}
	return buildFirst(seed, func(b *builder) subtree { return b.concatenate(roots) })
}
