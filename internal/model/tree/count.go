package tree

import (
	"bytes"
	"runtime"
)

// SpanCounter counts the keys of a span from the totals of the subtrees between the paths to its bounds.
// It keeps its progress across misses, so it ends however few nodes the Source holds at once.
type SpanCounter struct {
	keyCount uint64
	pending  []pendingSubtree
}

// pendingSubtree has keys that were not counted yet. A bound of span is nil unless it may lie within the subtree.
type pendingSubtree struct {
	view View
	span Span
	// pathKey is a key whose path passes through the subtree's root.
	pathKey []byte
}

func (p *pendingSubtree) hasBound() bool { return p.span.Start != nil || p.span.End != nil }

// NewSpanCounter returns a counter of the keys of v in span.
func NewSpanCounter(v View, span Span) *SpanCounter {
	if span.End != nil && bytes.Compare(span.Start, span.End) >= 0 {
		return &SpanCounter{}
	}
	return &SpanCounter{pending: []pendingSubtree{{v, span, span.Start}}}
}

// CountKeys counts as far as the held nodes allow. keyCount is final if isComplete is set.
func (c *SpanCounter) CountKeys() (keyCount uint64, isComplete bool) {
	var missing []pendingSubtree
	for len(c.pending) > 0 {
		subtree := c.pending[len(c.pending)-1]
		c.pending = c.pending[:len(c.pending)-1]
		if e := subtree.view.load(); e == nil || !e.hasKeys() {
			missing = append(missing, subtree)
		} else {
			c.countNode(subtree, e)
		}
		runtime.KeepAlive(subtree.view.handle)
	}
	c.pending = missing
	return c.keyCount, len(missing) == 0
}

// countNode counts the keys of subtree, whose root is e, or adds its children to pending.
func (c *SpanCounter) countNode(subtree pendingSubtree, e encoding) {
	if !subtree.hasBound() {
		c.keyCount += e.totals().keyCount
		return
	}
	startIndex, isStartExact := e.search(subtree.span.Start)
	endIndex, isEndExact := e.count(), true
	if subtree.span.End != nil {
		endIndex, isEndExact = e.search(subtree.span.End)
	}
	if e.kind() == kindLeaf {
		c.keyCount += uint64(endIndex - startIndex)
		return
	}
	for index := e.findChild(subtree.span.Start); index < endIndex; index++ {
		child := pendingSubtree{view: subtree.view}
		child.view.descend(e, index)
		if index == endIndex-1 && !isEndExact {
			child.span.End, child.pathKey = subtree.span.End, subtree.span.End
		}
		if index < startIndex && !isStartExact {
			child.span.Start, child.pathKey = subtree.span.Start, subtree.span.Start
		}
		if child.pathKey == nil && child.view.resident == nil {
			child.pathKey = e.appendKey(nil, index)
		}
		c.pending = append(c.pending, child)
	}
}

// ListMisses returns up to maxCount of the nodes that CountKeys lacked, and the read-ahead with which to Collect them.
// The paths to the bounds come first, because they name the other nodes, which are then one batch.
func (c *SpanCounter) ListMisses(maxCount int) (misses []Miss, readAheadBytes uint32) {
	for _, subtree := range c.pending {
		for _, bound := range [][]byte{subtree.span.Start, subtree.span.End} {
			if bound != nil {
				misses = append(misses, Miss{Hash: subtree.view.root, Key: bound})
			}
		}
	}
	if len(misses) > 0 && len(c.pending) <= maxCount {
		return misses, 0
	}
	misses = nil
	for _, subtree := range c.pending {
		if !subtree.hasBound() && len(misses) < maxCount {
			misses = append(misses, Miss{Hash: subtree.view.root, Key: subtree.pathKey})
		}
	}
	return misses, RootOnly
}
