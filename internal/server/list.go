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
	// maxEntryOverheadBytes bounds the encoding of an entry apart from its key and data.
	maxEntryOverheadBytes = 32
	// A listing's read-ahead starts small, since most listings are, and grows with each miss up to tree.SegmentBytes.
	minReadAheadBytes = 16 << 10
	// entryReadAheadBytes is about a leaf, which is the most that one entry needs.
	entryReadAheadBytes = 2 << 10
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
	// end is the exclusive bound of the listing, or nil.
	end []byte

	reply wire.EncodedListReply
	// chargedBytes is what the page has added to the cost of request.
	chargedBytes int
	// workBytes is what the walk has not charged to treeReader.pages yet.
	workBytes int
	// cursor is the least key that is not in the page yet.
	cursor []byte
	// mustSeek is set when the scan stopped to skip the rest of a component.
	mustSeek bool
	// skipCount is how many more keys below cursor the scan may skip.
	skipCount      int
	readAheadBytes uint32
	// readAheadCredit is the read-ahead that the entries since the last fetch justify in a one-level listing.
	readAheadCredit int
	values          valuePrefetch
	// prefetchCursor is the cursor at the last prefetch.
	prefetchCursor []byte
	// subtree is the node from which the scan starts, and subtreeEnd the snapshot's first key after it, or nil.
	subtree    tree.Hash
	subtreeEnd []byte
}

func (t *treeReader) serveList(r *Request, message *wire.List) {
	if !r.proceed(message.Validate()) {
		return
	}
	span := computeSpan(message)
	t.openSnapshot(r, message.Freshness, func(snapshot Snapshot, retry func(error)) {
		if message.IsCount {
			t.countKeys(r, snapshot.Root.Version, tree.NewSpanCounter(snapshot.View, span), retry)
			return
		}
		walk := &pageWalk{
			trees: t, request: r, message: message, snapshot: snapshot, retry: retry, subtree: snapshot.Root.Hash, cursor: span.Start, end: span.End,
			reply: wire.EncodedListReply{Version: snapshot.Root.Version, Entries: t.listPage}, readAheadBytes: minReadAheadBytes,
		}
		t.listPage = nil
		if message.IsReverse {
			walk.stepReverse(tree.NewReverseScanner(snapshot.View, span))
			return
		}
		// These are the marks of a later page, and so of a large listing.
		if message.Freshness.Mode == wire.ModeExact && bytes.Compare(message.Start, message.Prefix) > 0 {
			walk.readAheadBytes = tree.SegmentBytes
			walk.prefetchSegments()
		}
		walk.step()
	})
}

func (w *pageWalk) isBelowEnd(key []byte) bool { return w.end == nil || bytes.Compare(key, w.end) < 0 }

// takeReadAhead returns the read-ahead of the next fetch. It keeps the fetched bytes in proportion to the page's entries.
func (w *pageWalk) takeReadAhead() uint32 {
	readAheadBytes := int(w.readAheadBytes)
	w.readAheadBytes = min(4*w.readAheadBytes, tree.SegmentBytes)
	if w.message.OneLevel {
		// The path itself supplies one entry, so a listing of large components fetches only paths.
		readAheadBytes, w.readAheadCredit = min(w.readAheadCredit-entryReadAheadBytes, tree.SegmentBytes), 0
	}
	if w.message.MaxEntries > 0 {
		readAheadBytes = min(readAheadBytes, (int(w.message.MaxEntries)-w.reply.EntryCount-1)*entryReadAheadBytes)
	}
	return uint32(max(readAheadBytes, 0))
}

// chargeBytes raises the cost of request to cover the retainedBytes that the walk keeps during a fetch. If it returns false, request has failed.
func (w *pageWalk) chargeBytes(retainedBytes int) bool {
	addedBytes := max(retainedBytes-w.chargedBytes, 0)
	w.chargedBytes += addedBytes
	return w.request.raiseCost(addedBytes)
}

func (w *pageWalk) step() {
	if !w.trees.pages.canProceed(w.request) {
		w.trees.pages.pushRequest(w.request, w.message.Prefix, w.step)
		return
	}
	defer w.chargeWork()
	for {
		w.mustSeek = false
		miss, isComplete := w.scanSubtree()
		if !isComplete && bytes.Compare(miss.Key, w.cursor) < 0 {
			continue // The missing node may hold only skipped keys.
		} else if !isComplete {
			w.cursor = bytes.Clone(miss.Key)
		}
		if !isComplete && w.isBelowEnd(w.cursor) {
			if w.isOverdue() && len(w.cursor) <= kv.MaxKeyBytes {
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
			readAheadBytes := w.takeReadAhead()
			if w.reply.EntryCount == 0 {
				// The first key may be in the next leaf, and an empty page cannot end before its timeout.
				readAheadBytes = max(readAheadBytes, 2*entryReadAheadBytes)
			} else if readAheadBytes == 0 {
				misses[0].Locator.Hash = miss.Hash
			}
			if w.chargeBytes(cap(w.reply.Entries)) {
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

func (w *pageWalk) chargeWork() {
	w.trees.pages.chargeWork(w.workBytes)
	w.workBytes = 0
}

// prefetchSegments streams the rest of a large recursive listing. A fetch at the cursor then joins that of its segment.
// If the cursor has not moved since, as in a tiny cache, that fetch asks for the whole path itself.
func (w *pageWalk) prefetchSegments() {
	isLarge := w.message.MaxEntries == 0 || w.message.MaxEntries > wire.MaxPageEntries
	if w.trees.broker != nil && !w.message.OneLevel && isLarge && !bytes.Equal(w.cursor, w.prefetchCursor) {
		w.prefetchCursor = w.cursor
		w.trees.broker.PrefetchRange(w.snapshot, w.cursor, w.end)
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
	return w.reply.EntryCount > 0 && w.request.deadline-w.trees.loop.TurnTime() < w.message.Timeout/2
}

func (w *pageWalk) visit(key []byte, item kv.Item) (shouldContinue bool) {
	if !w.isBelowEnd(key) {
		return false
	}
	if w.skipCount > 0 && bytes.Compare(key, w.cursor) < 0 {
		w.skipCount--
		w.mustSeek = w.skipCount == 0
		return !w.mustSeek
	}
	if w.isPageFull() {
		w.reply.Next = bytes.Clone(key)
		return false
	}
	if name, isComponent := w.appendEntry(key, item); isComponent {
		w.cursor, w.skipCount = kv.PrefixEnd(name), maxSkippedKeys
	}
	return true
}

func (w *pageWalk) isPageFull() bool {
	return len(w.reply.Entries) >= maxPageBytes || w.values.isFull ||
		w.reply.EntryCount == min(int(cmp.Or(w.message.MaxEntries, wire.MaxPageEntries)), wire.MaxPageEntries)
}

// appendEntry adds key to the page, or its component in a one-level listing, and returns the entry's name.
func (w *pageWalk) appendEntry(key []byte, item kv.Item) (name []byte, isComponent bool) {
	if w.message.OneLevel {
		w.readAheadCredit += entryReadAheadBytes
		if separator := bytes.IndexByte(key[len(w.message.Prefix):], '/'); separator >= 0 {
			key, item, isComponent = key[:len(w.message.Prefix)+separator+1], kv.Item{}, true
		} else {
			w.readAheadCredit += entryReadAheadBytes // so that the read-ahead grows even with one key in each leaf
		}
	}
	if w.message.KeysOnly {
		item.Data = nil
	} else if item.IsChunked() && item.Size <= tree.SegmentBytes && w.trees.broker != nil {
		w.values.addValue(w.trees.broker, w.reply.Version, key, item)
	}
	if w.workBytes += scanWorkBytes + len(key) + len(item.Data); isComponent {
		w.workBytes += seekWorkBytes
	}
	w.reservePage(len(key) + len(item.Data) + maxEntryOverheadBytes)
	w.reply.AppendEntry(key, item)
	return key, isComponent
}

// reservePage quadruples a full buffer, up to the largest page. The small steps of append would leave four times a page as garbage.
func (w *pageWalk) reservePage(addedBytes int) {
	if entries := w.reply.Entries; len(entries)+addedBytes > cap(entries) {
		capacity := min(4*(len(entries)+addedBytes), maxPageBytes+kv.MaxKeyBytes+kv.MaxInlineBytes+maxEntryOverheadBytes)
		w.reply.Entries = append(make([]byte, 0, capacity), entries...)
	}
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
