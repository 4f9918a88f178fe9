package tree

import (
	"math/rand/v2"
	"runtime"
	"strings"
)

// sizeState is what measurements have derived from an Editor's buffered writes. Only measurements extend it.
type sizeState struct {
	// changes covers writes[:writeCount], and the prefix deletions other than newDeletions.
	changes      *sizeChange
	writeCount   int
	newDeletions []string
}

// sizeChange is a node of a treap, with a node for each written key and each deleted prefix. That of an outermost prefix
// subtracts all of its entries, so the other nodes under it subtract nothing.
// Its sizes are differences from the editor's base, modulo 2^64.
type sizeChange struct {
	key         string
	own, total  Size // total includes left and right
	priority    uint64
	left, right *sizeChange
}

func (c *sizeChange) getTotal() Size {
	if c == nil {
		return Size{}
	}
	return c.total
}

func (c *sizeChange) setChildren(left, right *sizeChange) *sizeChange {
	c.left, c.right, c.total = left, right, c.own.add(left.getTotal()).add(right.getTotal())
	return c
}

// splitLeading divides c into the leading keys, for which isLeading holds, and the others.
func (c *sizeChange) splitLeading(isLeading func(key string) bool) (leading, rest *sizeChange) {
	switch {
	case c == nil:
		return nil, nil
	case isLeading(c.key):
		leading, rest = c.right.splitLeading(isLeading)
		return c.setChildren(c.left, leading), rest
	default:
		leading, rest = c.left.splitLeading(isLeading)
		return leading, c.setChildren(rest, c.right)
	}
}

func joinChanges(left, right *sizeChange) *sizeChange {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		return left.setChildren(left.left, joinChanges(left.right, right))
	default:
		return right.setChildren(joinChanges(left, right.left), right.right)
	}
}

// replaceRange replaces the nodes from start on, for which isInRange holds, by what replace returns for them.
func (s *sizeState) replaceRange(start string, isInRange func(key string) bool, replace func(*sizeChange) *sizeChange) {
	left, rest := s.changes.splitLeading(func(key string) bool { return key < start })
	middle, right := rest.splitLeading(isInRange)
	s.changes = joinChanges(joinChanges(left, replace(middle)), right)
}

func (s *sizeState) replacePrefix(prefix string, replace func(*sizeChange) *sizeChange) {
	s.replaceRange(prefix, func(key string) bool { return strings.HasPrefix(key, prefix) }, replace)
}

// makeChange returns the node for a key whose entry now has size.
func (e *Editor) makeChange(key string, size Size) *sizeChange {
	switch prefix, isDeleted := e.deletedPrefixes.FindOutermost(key); {
	case !isDeleted:
		if item, _ := e.base.root.node.findItem(borrowBytes(key)); item.Exists() {
			size = size.subtract(computeEntrySize(len(key), int(item.Size)))
		}
	case prefix == key:
		size = size.subtract(e.base.MeasurePrefixSize(prefix))
	}
	return &sizeChange{key: key, own: size, total: size, priority: rand.Uint64()}
}

// measureWrite records the write at index, which is the last of its key so far and is not canceled.
func (e *Editor) measureWrite(index int) {
	next, size := &e.writes[index], Size{}
	if next.pending != nil {
		size = computeEntrySize(len(next.key), int(next.pending.describeItem().Size))
	} else if next.payload != nil {
		size = computeEntrySize(len(next.key), int(decodePayload(next.payload).Size))
	}
	change := e.makeChange(borrowString(next.key), size)
	e.sizes.replaceRange(change.key, func(key string) bool { return key == change.key }, func(*sizeChange) *sizeChange { return change })
}

// measureNewWrites brings e.sizes up to date. The deletions come first, since no write that it has recorded follows them.
func (e *Editor) measureNewWrites() {
	defer runtime.KeepAlive(e)
	e.waitForBase()
	for _, prefix := range e.sizes.newDeletions {
		e.sizes.replacePrefix(prefix, func(*sizeChange) *sizeChange { return e.makeChange(prefix, Size{}) })
	}
	e.sizes.newDeletions = e.sizes.newDeletions[:0]
	for ; e.sizes.writeCount < len(e.writes); e.sizes.writeCount++ {
		if index := e.sizes.writeCount; !isCanceled(&e.deletedPrefixes, borrowString(e.writes[index].key), index) {
			e.measureWrite(index)
		}
	}
}

// Size returns the exact size of all entries. It builds no node. The first measurement after a write costs a lookup for that write.
func (e *Editor) Size() Size {
	e.measureNewWrites()
	return e.base.Size().add(e.sizes.changes.getTotal())
}

// DataBytes returns the DataBytes of Size.
func (e *Editor) DataBytes() uint64 { return e.Size().DataBytes }

// MeasurePrefixSize is Size for the keys that start with prefix.
func (e *Editor) MeasurePrefixSize(prefix string) (size Size) {
	e.measureNewWrites()
	if outermost, isDeleted := e.deletedPrefixes.FindOutermost(prefix); !isDeleted || outermost == prefix {
		size = e.base.MeasurePrefixSize(prefix)
	}
	e.sizes.replacePrefix(prefix, func(changes *sizeChange) *sizeChange {
		size = size.add(changes.getTotal())
		return changes
	})
	return size
}

// MeasurePrefix returns the DataBytes of MeasurePrefixSize.
func (e *Editor) MeasurePrefix(prefix string) uint64 { return e.MeasurePrefixSize(prefix).DataBytes }
