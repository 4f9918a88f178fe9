package server

import (
	"bytes"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// computeSpan returns the keys that message selects. The span is within the prefix, which is what grants are checked against.
func computeSpan(message *wire.List) tree.Span {
	span := tree.Span{End: kv.PrefixEnd(message.Prefix)}
	for _, start := range [][]byte{message.Prefix, message.Start} {
		if bytes.Compare(start, span.Start) > 0 {
			span.Start = start
		}
	}
	if len(message.End) > 0 && (span.End == nil || bytes.Compare(message.End, span.End) < 0) {
		span.End = message.End
	}
	return span
}

// locateMisses returns misses with locators that start at the missing nodes.
func locateMisses(misses []tree.Miss) []Miss {
	located := make([]Miss, len(misses))
	for index, miss := range misses {
		located[index] = Miss{miss.Hash, wire.Locator{Hash: miss.Hash, Key: miss.Key}}
	}
	return located
}

// countKeys answers r with the result of counter, which reads the snapshot at version.
func (t *treeReader) countKeys(r *Request, version uint64, counter *tree.SpanCounter, retry func(error)) {
	if keyCount, isComplete := counter.CountKeys(); isComplete {
		r.reply(&wire.CountReply{Version: version, KeyCount: keyCount})
		return
	}
	misses, readAheadBytes := counter.ListMisses(maxMissesPerFetch)
	t.fetchNodes(r, version, locateMisses(misses), readAheadBytes, func() { t.countKeys(r, version, counter, retry) }, retry)
}

// stepReverse is step for a reverse listing, whose Next is the End of the following page.
func (w *pageWalk) stepReverse(scanner *tree.ReverseScanner) {
	if !w.trees.pages.canProceed(w.request) {
		w.trees.pages.pushRequest(w.request, w.message.Prefix, func() { w.stepReverse(scanner) })
		return
	}
	defer w.chargeWork()
	isComplete := scanner.Scan(func(key []byte, item kv.Item) []byte {
		if w.isPageFull() {
			w.reply.Next = scanner.GetEnd()
			return nil
		}
		name, _ := w.appendEntry(key, item)
		return name
	})
	switch {
	case isComplete:
		w.sendPage()
	case w.isOverdue():
		w.reply.Next = scanner.GetEnd()
		w.sendPage()
	case w.chargeBytes(cap(w.reply.Entries) + scanner.GetPathBytes()):
		// A read-ahead of tree.SegmentBytes would mark the fetch as that of a segment.
		readAheadBytes := min(w.takeReadAhead(), tree.SegmentBytes/2)
		misses := scanner.ListMisses(int(readAheadBytes))
		if len(misses) == 1 {
			readAheadBytes = 0
		}
		w.trees.fetchNodes(w.request, w.reply.Version, locateMisses(misses), readAheadBytes, func() { w.stepReverse(scanner) }, w.retry)
	}
}
