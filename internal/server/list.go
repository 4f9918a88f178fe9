package server

import (
	"bytes"
	"cmp"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// maxPageBytes bounds a page, and so the time for which one listing occupies the loop.
	maxPageBytes = 128 << 10
	// A listing's read-ahead starts small, since most listings are, and grows with each miss up to tree.SegmentBytes.
	minReadAheadBytes = 16 << 10
	// maxSkippedKeys is how many keys of a component a one-level listing scans, for about the cost of the seek that it then makes.
	maxSkippedKeys = 32
	// maxRescanDepth is far above the depth of a tree whose keys were not chosen by their priorities.
	// Past it, a scan continues from the missing node, because the whole path may exceed a reply and the cache.
	maxRescanDepth = 64
)

// pageWalk builds one page of a listing from one snapshot.
type pageWalk struct {
	trees    *treeReader
	request  *Request
	message  *wire.List
	snapshot Snapshot
	retry    func(error)

	reply wire.EncodedListReply
	// chargedBytes is what the page has added to the cost of request.
	chargedBytes int
	// cursor is the least key that is not in the page yet.
	cursor []byte
	// mustSeek is set when the scan stopped to skip the rest of a component.
	mustSeek bool
	// skipCount is how many more keys below cursor the scan may skip.
	skipCount      int
	readAheadBytes uint32
	values         valuePrefetch
	// prefetchCursor is the cursor at the last prefetch.
	prefetchCursor []byte
	// subtree is the node from which the scan starts, and subtreeEnd the snapshot's first key after it, or nil.
	subtree    tree.Hash
	subtreeEnd []byte
}

func (t *treeReader) serveList(r *Request, message *wire.List) {
	if !r.proceed(kv.CheckLimit("prefix size in bytes", len(message.Prefix), kv.MaxKeyBytes)) ||
		!r.proceed(kv.CheckLimit("start key size in bytes", len(message.Start), kv.MaxKeyBytes)) {
		return
	}
	t.openSnapshot(r, message.Freshness, func(snapshot Snapshot, retry func(error)) {
		walk := &pageWalk{
			trees: t, request: r, message: message, snapshot: snapshot, retry: retry, subtree: snapshot.Root.Hash,
			reply: wire.EncodedListReply{Version: snapshot.Root.Version, Entries: t.listPage}, cursor: message.Prefix, readAheadBytes: minReadAheadBytes,
		}
		t.listPage = nil
		if bytes.Compare(message.Start, message.Prefix) > 0 {
			walk.cursor, walk.readAheadBytes = message.Start, tree.SegmentBytes
			walk.prefetchSegments()
		}
		walk.step()
	})
}

func (w *pageWalk) step() {
	for {
		w.mustSeek = false
		miss, isComplete := w.scanSubtree()
		if !isComplete && bytes.Compare(miss.Key, w.cursor) < 0 {
			continue // The missing node may hold only skipped keys.
		} else if !isComplete {
			w.cursor = bytes.Clone(miss.Key)
		}
		if !isComplete && bytes.HasPrefix(w.cursor, w.message.Prefix) {
			if w.isOverdue() {
				w.reply.Next = w.cursor
				w.sendPage()
				return
			}
			if miss.Depth > maxRescanDepth {
				w.subtree = miss.Hash
				if miss.End != nil {
					w.subtreeEnd = miss.End
				}
			}
			// The locator starts at the scan's root, so that read-ahead can pass the missing node's last key.
			misses := []Miss{{miss.Hash, wire.Locator{Hash: w.subtree, Key: w.cursor}}}
			readAheadBytes := w.readAheadBytes
			w.readAheadBytes = min(4*readAheadBytes, tree.SegmentBytes)
			// The partial page is kept during the fetch.
			addedBytes := cap(w.reply.Entries) - w.chargedBytes
			w.chargedBytes += addedBytes
			if w.request.raiseCost(addedBytes) {
				if readAheadBytes == tree.SegmentBytes {
					w.prefetchSegments()
				}
				w.trees.fetchNodes(w.request, w.reply.Version, misses, readAheadBytes, w.step, w.retry)
			}
			return
		}
		if !w.mustSeek {
			w.sendPage()
			return
		}
	}
}

// prefetchSegments streams the rest of a large recursive listing. A fetch at the cursor then joins that of its segment.
// If the cursor has not moved since, as in a tiny cache, that fetch asks for the whole path itself.
func (w *pageWalk) prefetchSegments() {
	if w.trees.broker != nil && !w.message.OneLevel && w.message.MaxEntries == 0 && !bytes.Equal(w.cursor, w.prefetchCursor) {
		w.prefetchCursor = w.cursor
		w.trees.broker.PrefetchRange(w.snapshot, w.cursor, kv.PrefixEnd(w.message.Prefix))
	}
}

// sendPage answers the request, and keeps the page's buffer for the next one.
func (w *pageWalk) sendPage() {
	w.values.startFetch(w.trees.broker, w.reply.Version)
	w.request.reply(&w.reply)
	w.trees.listPage = w.reply.Entries[:0]
}

// scanSubtree scans from cursor. After the last key of subtree, it continues from the snapshot's root.
func (w *pageWalk) scanSubtree() (tree.Miss, bool) {
	if w.subtree != w.snapshot.Root.Hash && (w.subtreeEnd == nil || bytes.Compare(w.cursor, w.subtreeEnd) < 0) {
		shouldContinue := true
		miss, isComplete := w.snapshot.View.OpenSubtree(w.subtree).Scan(w.cursor, func(key []byte, item kv.Item) bool {
			shouldContinue = w.visit(key, item)
			return shouldContinue
		})
		if !isComplete || !shouldContinue || w.subtreeEnd == nil {
			return miss, isComplete
		}
		if bytes.Compare(w.cursor, w.subtreeEnd) < 0 {
			w.cursor = w.subtreeEnd
		}
	}
	w.subtree, w.subtreeEnd = w.snapshot.Root.Hash, nil
	return w.snapshot.View.Scan(w.cursor, w.visit)
}

// isOverdue reports whether the page should end at cursor in place of another fetch. A timeout would discard its entries.
func (w *pageWalk) isOverdue() bool {
	return w.reply.EntryCount > 0 && len(w.cursor) <= kv.MaxKeyBytes && w.request.deadline-w.trees.loop.TurnTime() < w.message.Timeout/2
}

func (w *pageWalk) visit(key []byte, item kv.Item) (shouldContinue bool) {
	rest, isInRange := bytes.CutPrefix(key, w.message.Prefix)
	if !isInRange {
		return false
	}
	if w.skipCount > 0 && bytes.Compare(key, w.cursor) < 0 {
		w.skipCount--
		w.mustSeek = w.skipCount == 0
		return !w.mustSeek
	}
	if len(w.reply.Entries) >= maxPageBytes || w.values.isFull ||
		w.reply.EntryCount == min(int(cmp.Or(w.message.MaxEntries, wire.MaxPageEntries)), wire.MaxPageEntries) {
		w.reply.Next = bytes.Clone(key)
		return false
	}
	if separator := bytes.IndexByte(rest, '/'); w.message.OneLevel && separator >= 0 {
		key, item = key[:len(w.message.Prefix)+separator+1], kv.Item{}
		w.cursor, w.skipCount = kv.PrefixEnd(key), maxSkippedKeys
	}
	if w.message.KeysOnly {
		item.Data = nil
	} else if item.IsChunked() && item.Size <= tree.SegmentBytes && w.trees.broker != nil {
		w.values.addValue(w.trees.broker, w.reply.Version, key, item)
	}
	w.reply.AppendEntry(key, item)
	return true
}

// valuePrefetch fetches the small chunked values of a page in batches of about a segment, since the client asks for each separately.
// A page ends with a batch, so all readers of a range have the same batches.
type valuePrefetch struct {
	manifests                []wire.Locator
	batchBytes, fetchedBytes int
	isFull                   bool
}

func (p *valuePrefetch) addValue(broker BrokerBackend, version uint64, key []byte, item kv.Item) {
	p.manifests = append(p.manifests, wire.Locator{Hash: tree.Hash(item.Data), Key: bytes.Clone(key)})
	if p.batchBytes += int(item.Size); p.batchBytes >= tree.SegmentBytes {
		p.startFetch(broker, version)
		p.isFull = p.fetchedBytes > broker.GetPrefetchDistance()
	}
}

func (p *valuePrefetch) startFetch(broker BrokerBackend, version uint64) {
	if len(p.manifests) > 0 {
		broker.PrefetchValues(version, p.manifests)
		p.manifests, p.batchBytes, p.fetchedBytes = p.manifests[:0], 0, p.fetchedBytes+p.batchBytes
	}
}
