package tree

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/prefixset"
)

const (
	// minKeptWrites is the capacity up to which the buffer of writes is always kept.
	minKeptWrites = 512
	// typicalRetiredNodes is about how many nodes each write of a batch retires.
	typicalRetiredNodes = 4
	// The bounds on the size of a block of an Editor's arena.
	minBlockBytes = 1 << 10
	maxBlockBytes = 2 << 20
	// MaxBufferedBytes bounds the keys and values that an Editor holds. It applies them before a further write.
	MaxBufferedBytes = 2 * kv.MaxCommitBytes
)

// Editor buffers writes over a tree, so that each changed node is built and
// hashed once for the whole batch. One goroutine owns it.
//
// It copies keys and values before a method returns, except that it retains a put's value above
// kv.MaxInlineBytes until the batch is applied. Keys and values must be within the limits of package kv,
// and versions must not be zero. The slices that it returns stay valid, and the caller must not modify them.
type Editor struct {
	// MaxRewrittenBytes, unless it is zero, bounds the chunks that the buffered appends will replace. Applying them early frees those if
	// nothing else retains the previous tree, but a later append to the same value then rewrites its chunk again.
	MaxRewrittenBytes int

	base   Tree
	writes []write // not yet applied to base, oldest first
	// deletedPrefixes is not yet applied to base. A deletion at position p cancels the first p-1 writes.
	deletedPrefixes prefixset.Set
	// lastWrites maps a key to the index of its last write in writes[:indexedCount].
	// Only reads extend it, so that a batch of blind writes never pays for it.
	lastWrites   map[string]int
	indexedCount int
	arena        []byte      // backs the keys and payloads of writes
	added        Size        // a bound on the growth by writes
	replaced     Replacement // by flushes since the last Seal
	chunkHashes  ChunkHashes
	scans        scanState
	sizes        sizeState
	// bufferedBytes counts against MaxBufferedBytes, and rewrittenBytes against MaxRewrittenBytes.
	bufferedBytes, rewrittenBytes int
	// flushedBytes is the result of TakeFlushedBytes.
	flushedBytes uint64

	// From Seal until waitForBase, base is zero, buildBase returns it, and sealedBound bounds its Size.
	buildBase   func() Tree
	sealedBound Size
	// The buffers of the last sealed batch, which the one after the current batch reuses.
	spareWrites []write
	spareArena  []byte
}

type builtTree struct {
	tree     Tree
	replaced Replacement
}

// Edit returns an editor whose initial content is t. If another editor changes t
// first, this one's trees keep all of t in memory.
func (t Tree) Edit() *Editor { return &Editor{base: t} }

// Item returns key's item, buffered writes included. A buffered chunked value has no Data, since it is not hashed yet.
func (e *Editor) Item(key string) kv.Item {
	defer runtime.KeepAlive(e)
	switch last := e.findWrite(key); {
	case last == nil:
		return e.base.root.node.copyItem(borrowBytes(key))
	case last.pending != nil:
		return last.pending.describeItem()
	default:
		return decodePayload(bytes.Clone(last.payload))
	}
}

// Value returns key's whole value and its Item, buffered writes included.
func (e *Editor) Value(key string) ([]byte, kv.Item) {
	item := e.Item(key)
	if !item.IsChunked() {
		return item.Data, item
	}
	last := e.findWrite(key)
	if last != nil && last.pending.keptBytes == 0 {
		return slices.Clip(last.pending.tail), item
	}
	value, _ := e.base.Value(borrowBytes(key))
	if last != nil {
		value = append(value, last.pending.tail...)
	}
	return value, item
}

// findWrite returns the write that decides key's item. If there is none, it waits for e.base, which then does.
func (e *Editor) findWrite(key string) *write {
	if e.lastWrites == nil {
		e.lastWrites = make(map[string]int, len(e.writes))
	}
	for ; e.indexedCount < len(e.writes); e.indexedCount++ {
		e.lastWrites[borrowString(e.writes[e.indexedCount].key)] = e.indexedCount
	}
	switch index, isBuffered := e.lastWrites[key]; {
	case isBuffered && !isCanceled(&e.deletedPrefixes, key, index):
		return &e.writes[index]
	case e.deletedPrefixes.FindPosition(key) > 0:
		return &absentWrite
	}
	e.waitForBase()
	return nil
}

// absentWrite stands for the deletion of a key by its prefix. It never changes.
var absentWrite write

func isCanceled(deletedPrefixes *prefixset.Set, key string, writeIndex int) bool {
	return deletedPrefixes.FindPosition(key) > writeIndex+1
}

// Put sets key's value.
func (e *Editor) Put(key string, value []byte, version uint64) {
	e.flushIfFull()
	if len(value) > kv.MaxInlineBytes {
		e.addPending(key, &pendingValue{version: version, tail: slices.Clip(value), chunkHashes: e.chunkHashes.findHashes(value)})
		return
	}
	e.addWrite(key, kv.Item{Version: version, Size: uint32(len(value)), Data: value}, nil)
}

// Append appends suffix to key's value. An absent key counts as empty. Only a
// batch's first append to a key takes time beyond that for suffix.
func (e *Editor) Append(key string, suffix []byte, version uint64) {
	e.flushIfFull()
	if last := e.findWrite(key); last != nil && last.pending != nil {
		e.chargeAppend(key, last.pending.keptBytes+len(last.pending.tail), len(suffix))
		last.pending.version, last.pending.tail = version, append(last.pending.tail, suffix...)
		if index := e.lastWrites[key]; index < e.sizes.writeCount {
			e.measureWrite(index)
		}
	} else if item := e.Item(key); item.IsChunked() {
		e.chargeAppend(key, int(item.Size), len(suffix))
		e.rewrittenBytes += ComputeRewrittenBytes(int(item.Size))
		e.addWrite(key, kv.Item{}, &pendingValue{version: version, keptBytes: int(item.Size), tail: slices.Clone(suffix)})
	} else {
		e.addPending(key, &pendingValue{version: version, tail: append(item.Data, suffix...)})
	}
}

func (e *Editor) chargeAppend(key string, oldBytes, suffixBytes int) {
	before, after := ComputeFootprint(len(key), oldBytes), ComputeFootprint(len(key), oldBytes+suffixBytes)
	e.added = e.added.add(Size{uint64(suffixBytes), after - min(before, after)})
	e.bufferedBytes += suffixBytes
}

func (e *Editor) addPending(key string, value *pendingValue) {
	e.addWrite(key, kv.Item{}, value)
	e.added = e.added.add(computeEntrySize(len(key), len(value.tail)))
	e.bufferedBytes += len(value.tail)
}

// Delete removes key, if it is present.
func (e *Editor) Delete(key string) {
	e.flushIfFull()
	e.addWrite(key, kv.Item{}, nil)
}

func (e *Editor) flushIfFull() {
	if e.bufferedBytes >= MaxBufferedBytes || e.MaxRewrittenBytes != 0 && e.rewrittenBytes > e.MaxRewrittenBytes {
		e.flush()
	}
}

// addWrite buffers a put of item or of pending, or a deletion if both are zero.
func (e *Editor) addWrite(key string, item kv.Item, pending *pendingValue) {
	if size := len(key) + 2*binary.MaxVarintLen64 + len(item.Data); size > cap(e.arena)-len(e.arena) {
		e.arena = make([]byte, 0, max(size, minBlockBytes, min(2*cap(e.arena), maxBlockBytes)))
	}
	keyStart, keyEnd := len(e.arena), len(e.arena)+len(key)
	e.arena = append(e.arena, key...)
	next := write{key: e.arena[keyStart:keyEnd], pending: pending}
	if item.Exists() {
		e.arena = appendPayload(e.arena, item)
		next.payload = slices.Clip(e.arena[keyEnd:])
		e.added = e.added.add(computeEntrySize(len(key), int(item.Size)))
	}
	e.writes, e.bufferedBytes = append(e.writes, next), e.bufferedBytes+len(e.arena)-keyStart
}

// DeletePrefix removes every key that starts with prefix, in time that does not depend on their number.
func (e *Editor) DeletePrefix(prefix string) {
	e.deletedPrefixes.Add(prefix, len(e.writes)+1)
	e.sizes.newDeletions = append(e.sizes.newDeletions, prefix)
}

// DataBytesBound returns an upper bound on DataBytes in constant time. The bound
// depends on batching, so a replicated decision may use it only to skip DataBytes.
func (e *Editor) DataBytesBound() uint64 { return e.SizeBound().DataBytes }

// SizeBound is DataBytesBound for Size.
func (e *Editor) SizeBound() Size { return e.base.Size().add(e.sealedBound).add(e.added) }

// Finish returns the tree with every write applied, and an estimate of the
// memory that only the previous tree still needs. It divides a large batch among
// goroutines, whose work ends before it returns. The editor continues from the new tree.
func (e *Editor) Finish() (tree Tree, replacedBytes uint64) {
	e.flush()
	replacedBytes, e.replaced = e.replaced.Bytes, Replacement{}
	return e.base, replacedBytes
}

// Seal ends a batch in constant time, once the previous one is built. build is Finish for that batch, and passes
// the results to done. It runs once, on any goroutine. Further puts and deletions overlap with
// it. A method that reads the tree calls build itself, and so waits until done has returned.
func (e *Editor) Seal(done func(tree Tree, replaced Replacement)) (build func() Tree) {
	e.waitForBase()
	base, writes, deletions, replaced := e.base, e.writes, e.deletedPrefixes, e.replaced
	e.buildBase = sync.OnceValue(func() Tree {
		built := applyBatch(base, writes, &deletions)
		clear(writes)
		replaced.add(built.replaced)
		done(built.tree, replaced)
		return built.tree
	})
	e.base, e.sealedBound = Tree{}, e.SizeBound()
	e.writes, e.spareWrites = e.spareWrites, writes[:0]
	e.arena, e.spareArena = e.spareArena, e.arena[:0]
	// Consecutive batches have similar sizes, so a buffer is kept unless it is far too large.
	if cap(writes) > max(4*len(writes), minKeptWrites) {
		e.spareWrites = nil
	}
	e.deletedPrefixes, e.lastWrites, e.indexedCount, e.added, e.replaced = prefixset.Set{}, nil, 0, Size{}, Replacement{}
	e.scans, e.sizes, e.bufferedBytes, e.rewrittenBytes = scanState{}, sizeState{}, 0, 0
	return e.buildBase
}

func (e *Editor) waitForBase() {
	if e.buildBase != nil {
		e.base, e.buildBase, e.sealedBound = e.buildBase(), nil, Size{}
	}
}

func (e *Editor) flush() {
	e.waitForBase()
	previousBytes, previousFootprint := e.replaced.Bytes, e.base.Size().Footprint
	e.Seal(func(_ Tree, replaced Replacement) { e.replaced = replaced })
	e.waitForBase()
	// A prefix deletion drops whole subtrees without work.
	replacedBytes, deletedBytes := e.replaced.Bytes-previousBytes, previousFootprint-min(previousFootprint, e.base.Size().Footprint)
	e.flushedBytes += replacedBytes - min(replacedBytes, deletedBytes)
}

// TakeFlushedBytes returns the size of the nodes that were rewritten since its last call, other than by the builds of Seal.
// It depends on batching, so no replicated decision may use it.
func (e *Editor) TakeFlushedBytes() (byteCount uint64) {
	byteCount, e.flushedBytes = e.flushedBytes, 0
	return byteCount
}

// applyBatch returns base with the prefix deletions and the writes applied. It may overwrite writes.
func applyBatch(base Tree, writes []write, deletedPrefixes *prefixset.Set) builtTree {
	var ranges []keyRange
	if !deletedPrefixes.IsEmpty() {
		ranges, writes = listRanges(deletedPrefixes), removeCanceled(writes, deletedPrefixes)
	}
	if len(writes)+len(ranges) == 0 {
		return builtTree{tree: base}
	}
	writes = sortWrites(writes)
	deletions := encodeDeletions(ranges, writes)
	built := base.buildSuccessor(min((len(writes)+len(ranges))*typicalRetiredNodes, maxPooledNodes), func(b *builder) subtree {
		root := base.root
		if len(ranges) > 0 {
			root = b.fillEmpty(b.deleteRanges(root, ranges))
		}
		if len(writes) == 0 {
			return root
		}
		return b.applyInParallel(root, writes)
	})
	built.tree.logDeletions(deletions)
	return built
}

func removeCanceled(writes []write, deletedPrefixes *prefixset.Set) []write {
	kept := writes[:0]
	for index, next := range writes {
		if !isCanceled(deletedPrefixes, borrowString(next.key), index) {
			kept = append(kept, next)
		}
	}
	return kept
}
