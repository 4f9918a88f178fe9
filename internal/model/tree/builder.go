package tree

import (
	"slices"
	"sync"

	"holloway.example/rootcast/internal/platform/prefetch"
	"holloway.example/rootcast/internal/platform/slab"
)

// record is an entry of a leaf or a child of an inner node, with its whole key.
type record struct {
	key     []byte // the entry's key, or the child's first key
	payload []byte // the entry's payload, or the child's hash, which is nil until it is needed
	link    *node  // the entry's manifest or nil, or the child
	shape   shape
}

// group is a canonical subtree on a builder's stack. An open group is not yet
// encoded: its records are its entries or children. A closed group has one
// record, which refers to its node.
type group struct {
	shape  shape
	start  int // index of its first record
	isOpen bool
}

// builder computes the canonical tree (see shape.go) of a sorted sequence of
// entries and canonical subtrees, in one pass, and reuses every subtree that stays intact.
//
// Invariants: the boundary priorities of groups[1:] do not increase, and the
// groups partition records. One goroutine owns a builder, and builds one tree at a time.
type builder struct {
	build     *build
	allocator *slab.Allocator
	groups    []group
	records   []record
	scratch   []byte // backs the keys and hashes of records until finish
	// visits and addresses are the buffers of applyWrites.
	visits    []replacement
	addresses []prefetch.Address
	// release adds these to the build's.
	retired  retiredNodes
	replaced Replacement
}

// maxPooledNodes bounds the list of retired nodes that an idle builder keeps.
const maxPooledNodes = 1 << 14

var builderPool = sync.Pool{New: func() any { return new(builder) }}

func acquireBuilder(shared *build) *builder {
	b := builderPool.Get().(*builder)
	b.build, b.allocator = shared, slab.AcquireAllocator()
	return b
}

// release returns the builder to the pool.
func (b *builder) release() {
	b.allocator.Release()
	shared := b.build
	shared.mutex.Lock()
	shared.retired.nodes = append(shared.retired.nodes, b.retired.nodes...)
	shared.retired.subtrees = append(shared.retired.subtrees, b.retired.subtrees...)
	shared.replaced.add(b.replaced)
	shared.mutex.Unlock()
	b.build, b.allocator, b.retired, b.replaced = nil, nil, retiredNodes{nodes: b.retired.nodes[:0]}, Replacement{}
	if cap(b.retired.nodes) > maxPooledNodes {
		b.retired.nodes = nil
	}
	clear(b.records[:cap(b.records)])
	builderPool.Put(b)
}

// retire records that the result does not contain n, which stays readable until the build ends.
// It must be called exactly once for each such node, unless the node is in a retired subtree.
func (b *builder) retire(n *node) {
	b.retired.nodes = append(b.retired.nodes, *n.allocation())
	b.replaced.Bytes += uint64(n.size())
}

// fillEmpty substitutes a leaf without entries for an empty root.
func (b *builder) fillEmpty(root subtree) subtree {
	if root.node == nil {
		return b.encodeGroup(shape{}, nil, nil)
	}
	return root
}

// copyKey returns a whole key of e, valid until finish.
func (b *builder) copyKey(e encoding, index int) []byte {
	start := len(b.scratch)
	b.scratch = e.appendKey(b.scratch, index)
	return b.scratch[start:]
}

// copyHash returns hash as a slice, valid until finish.
func (b *builder) copyHash(hash Hash) []byte {
	b.scratch = append(b.scratch, hash[:]...)
	return b.scratch[len(b.scratch)-hashBytes:]
}

// readRecord returns an entry of a leaf or a child of an inner node, valid until finish.
func (b *builder) readRecord(parent *node, index int) record {
	e := parent.encoding()
	result := record{key: b.copyKey(e, index)}
	if e.hasLinks() {
		result.link = parent.links()[index]
	}
	if e.kind() == kindInner {
		result.payload, result.shape = e.childHash(index)[:], parent.shapes()[index]
	} else {
		result.payload = e.payload(index)
		result.shape = computeEntryShape(b.build.seed, result.key, result.payload)
	}
	return result
}

// makeRecord returns a record that refers to the non-empty tree, valid until finish.
func (b *builder) makeRecord(tree subtree) record {
	result := record{key: b.copyKey(tree.node.encoding(), 0), link: tree.node, shape: tree.shape}
	if tree.hash != (Hash{}) {
		result.payload = b.copyHash(tree.hash)
	}
	return result
}

// addEntry appends an entry.
func (b *builder) addEntry(entry record) { b.push(entry, true) }

// addSubtree appends a subtree that lies between boundaries of the given
// priorities, and takes it apart as far as they require.
func (b *builder) addSubtree(child record, leftPriority, rightPriority uint32) {
	if child.shape.isIntact(leftPriority, rightPriority) {
		b.push(child, false)
		return
	}
	parent := child.link
	b.retire(parent)
	for index := range parent.count() {
		part := b.readRecord(parent, index)
		if child.shape.level == 0 {
			b.addEntry(part)
			continue
		}
		nextPriority := rightPriority
		if index+1 < parent.count() {
			nextPriority = parent.shapes()[index+1].firstPriority
		}
		b.addSubtree(part, leftPriority, nextPriority)
		leftPriority = nextPriority
	}
}

// concatenate returns the canonical tree of the sorted trees, some of which may be empty. It overwrites trees.
func (b *builder) concatenate(trees []subtree) subtree {
	trees = slices.DeleteFunc(trees, func(tree subtree) bool { return tree.node == nil })
	leftPriority := uint32(edgePriority)
	for index, tree := range trees {
		rightPriority := uint32(edgePriority)
		if index+1 < len(trees) {
			rightPriority = trees[index+1].shape.firstPriority
		}
		b.addSubtree(b.makeRecord(tree), leftPriority, rightPriority)
		leftPriority = rightPriority
	}
	return b.finish()
}

func (b *builder) push(next record, isOpen bool) {
	b.joinBelow(next.shape.firstPriority)
	b.groups = append(b.groups, group{shape: next.shape, start: len(b.records), isOpen: isOpen})
	b.records = append(b.records, next)
}

// joinBelow joins groups across every boundary whose priority is below the given one.
func (b *builder) joinBelow(priority uint32) {
	for top := len(b.groups) - 1; top > 0 && b.groups[top].shape.firstPriority < priority; top-- {
		left, right := &b.groups[top-1], &b.groups[top]
		joined := joinShapes(left.shape, right.shape)
		if isOpen := right.shape.level == joined.level; isOpen != right.isOpen {
			b.toggleGroup(right, len(b.records))
		}
		if isOpen := left.shape.level == joined.level; isOpen != left.isOpen {
			b.toggleGroup(left, right.start)
		}
		left.shape, left.isOpen = joined, true
		b.groups = b.groups[:top]
	}
}

// toggleGroup closes an open group or opens a closed one. Its records end at index end.
func (b *builder) toggleGroup(target *group, end int) {
	if target.isOpen {
		closed := b.encodeGroup(target.shape, b.records[target.start:end], nil)
		first := &b.records[target.start]
		first.payload, first.link, first.shape = nil, closed.node, closed.shape
		b.records = append(b.records[:target.start+1], b.records[end:]...)
		return
	}
	parent := b.records[target.start].link
	b.retire(parent)
	addedCount := parent.count() - 1
	b.records = slices.Grow(b.records, addedCount)[:len(b.records)+addedCount]
	copy(b.records[end+addedCount:], b.records[end:])
	for index := range parent.count() {
		b.records[target.start+index] = b.readRecord(parent, index)
	}
}

// encodeGroup returns the node of records. knownSums is nil, or covers all entries below them.
func (b *builder) encodeGroup(groupShape shape, records []record, knownSums *sums) subtree {
	if groupShape.level == 0 {
		return subtree{node: b.encodeLeaf(records), shape: groupShape}
	}
	return subtree{node: b.encodeInner(records, knownSums), shape: groupShape}
}

// finish returns the tree of everything added, and empties the builder.
func (b *builder) finish() subtree { return b.finishWithSums(nil) }

// finishWithSums is finish for a caller that may know the tree's sums. Its root then needs no read of a child.
func (b *builder) finishWithSums(knownSums *sums) subtree {
	b.joinBelow(edgePriority)
	var result subtree
	switch {
	case len(b.groups) == 0:
	case b.groups[0].isOpen:
		result = b.encodeGroup(b.groups[0].shape, b.records, knownSums)
	default:
		result = subtree{node: b.records[0].link, shape: b.records[0].shape}
		copy(result.hash[:], b.records[0].payload)
	}
	b.groups, b.records, b.scratch = b.groups[:0], b.records[:0], b.scratch[:0]
	return result
}
