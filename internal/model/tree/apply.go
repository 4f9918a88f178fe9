package tree

import (
	"bytes"
	"sort"

	"holloway.example/rootcast/internal/platform/prefetch"
)

// write is a buffered put of payload or of pending, or a deletion if it has neither.
type write struct {
	key     []byte
	payload []byte
	pending *pendingValue
}

// replacement is the new content of the child at index of an inner node.
type replacement struct {
	index  int
	writes []write // the writes that produce tree, if any do
	// tree is the old child, without its hash, until its writes are applied.
	tree subtree
	// childCount is the number of the old child's own replacements, in builder.visits.
	childCount int
	// keepsFirstKey is set if tree is known to have the old child's first key.
	keepsFirstKey bool
}

func (n *node) getChild(index int) subtree {
	return subtree{node: n.links()[index], hash: *n.encoding().childHash(index), shape: n.shapes()[index]}
}

// prefetchDistance is the number of nodes by which prefetching precedes their use.
const prefetchDistance = 3

// prefetchNode prefetches about the whole of n, without reading it.
func prefetchNode(n *node, nodeShape shape) {
	const typicalBytesPerChild = hashBytes + shapeBytes + 16
	if weight := int(nodeShape.weight); nodeShape.level == 0 {
		prefetch.Range(n, -metadataBytes, metadataBytes+weight)
	} else {
		prefetch.Range(n, -metadataBytes-weight*pointerBytes, 2*metadataBytes+weight*(pointerBytes+typicalBytesPerChild))
	}
}

// applyWrites applies the writes of each of roots to its tree, and hashes the results. The writes are sorted
// and have distinct keys. Those of one leaf are divided among goroutines in runs of about leafTaskWrites.
//
// It descends breadth-first, so that the cache misses of a level overlap, and then rebuilds the nodes in reverse order. See journal/batched-builds.md.
func (b *builder) applyWrites(roots []*replacement, leafTaskWrites int) {
	visits := b.visits[:0]
	for _, root := range roots {
		visits = append(visits, *root)
	}
	for start := 0; start < len(visits); {
		start, visits = len(visits), b.descendLevel(visits, start)
	}
	childrenEnd := len(visits)
	for index := len(visits) - 1; index >= 0; index-- {
		if ahead := index - prefetchDistance; ahead >= 0 && visits[ahead].childCount == 0 {
			prefetchNode(visits[ahead].tree.node, visits[ahead].tree.shape)
		}
		if next := &visits[index]; next.childCount == 0 {
			b.applyToLeaf(next, leafTaskWrites)
		} else {
			next.keepsFirstKey = b.replaceChildren(&next.tree, visits[childrenEnd-next.childCount:childrenEnd])
			childrenEnd -= next.childCount
		}
	}
	for index, root := range roots {
		*root = visits[index]
		root.tree.completeHash()
	}
	clear(visits)
	if cap(visits) <= maxPooledNodes {
		b.visits = visits
	}
}

// descendLevel appends the children of visits[start:] that have writes.
func (b *builder) descendLevel(visits []replacement, start int) []replacement {
	end := len(visits)
	b.addresses = b.addresses[:0]
	for index := start; index < end; index++ {
		b.addresses = append(b.addresses, prefetch.Locate(visits[index].tree.node, 0))
	}
	prefetch.Each(b.addresses, 1)
	for index := start - prefetchDistance; index < end; index++ {
		if ahead := index + prefetchDistance; ahead < end && visits[ahead].tree.shape.level > 0 {
			prefetchNode(visits[ahead].tree.node, visits[ahead].tree.shape)
		}
		if index >= start && visits[index].tree.shape.level > 0 {
			previousCount := len(visits)
			visits = partitionWrites(visits, visits[index].tree.node, visits[index].writes)
			visits[index].childCount = len(visits) - previousCount
		}
	}
	return visits
}

// partitionWrites appends a replacement for each child of parent that has writes.
func partitionWrites(replacements []replacement, parent *node, writes []write) []replacement {
	inner, links, shapes := parent.encoding(), parent.links(), parent.shapes()
	for len(writes) > 0 {
		index := parent.findChildIndex(writes[0].key)
		count := len(writes)
		if count > 1 && index+1 < inner.count() {
			prefix, suffix := inner.prefix(), inner.suffix(index+1)
			count = sort.Search(count, func(i int) bool { return compareSplitKey(prefix, suffix, writes[i].key) <= 0 })
		}
		replacements = append(replacements, replacement{})
		added := &replacements[len(replacements)-1]
		added.index, added.writes, added.tree.node, added.tree.shape = index, writes[:count], links[index], shapes[index]
		writes = writes[count:]
	}
	return replacements
}

// compareSplitKey compares the concatenation of prefix and suffix with key.
func compareSplitKey(prefix, suffix, key []byte) int {
	if !bytes.HasPrefix(key, prefix) {
		return bytes.Compare(prefix, key)
	}
	return bytes.Compare(suffix, key[len(prefix):])
}

func (b *builder) applyToLeaf(leaf *replacement, leafTaskWrites int) {
	b.retire(leaf.tree.node)
	if leaf.keepsFirstKey = b.spliceEntries(&leaf.tree, leaf.writes); !leaf.keepsFirstKey {
		leaf.tree = b.mergeInParallel(leaf.tree.node, leaf.writes, leafTaskWrites)
	}
}

func (b *builder) mergeInParallel(leaf *node, writes []write, leafTaskWrites int) subtree {
	taskCount := len(writes) / leafTaskWrites
	if taskCount < 2 {
		return b.mergeWrites(leaf, 0, leaf.count(), writes)
	}
	parts := make([]subtree, taskCount)
	b.fork(taskCount, func(worker *builder, index int) {
		first, last := index*len(writes)/taskCount, (index+1)*len(writes)/taskCount
		start, end := 0, leaf.count()
		if first > 0 {
			start, _ = leaf.encoding().search(writes[first].key)
		}
		if last < len(writes) {
			end, _ = leaf.encoding().search(writes[last].key)
		}
		parts[index] = worker.mergeWrites(leaf, start, end, writes[first:last])
	})
	return b.concatenate(parts)
}

// mergeWrites returns the tree of leaf's entries in [start, end) with the writes applied.
func (b *builder) mergeWrites(leaf *node, start, end int, writes []write) subtree {
	for _, next := range writes {
		var oldManifest, manifest *node
		if start < end {
			index, found := leaf.encoding().search(next.key)
			b.addEntries(leaf, start, index)
			start = index
			if found {
				oldManifest = leaf.getManifest(index)
				start++
			}
		}
		if next.pending != nil {
			next.payload, manifest = b.encodeValue(oldManifest, next.pending)
		}
		b.retireValue(oldManifest, manifest)
		if len(next.payload) > 0 {
			b.addEntry(record{next.key, next.payload, manifest, computeEntryShape(b.build.seed, next.key, next.payload)})
		}
	}
	b.addEntries(leaf, start, end)
	return b.finish()
}

func (b *builder) addEntries(leaf *node, start, end int) {
	for index := start; index < end; index++ {
		b.addEntry(b.readRecord(leaf, index))
	}
}

// getManifest returns the manifest of a leaf's entry, or nil if its value is inline.
func (n *node) getManifest(index int) *node {
	if !n.encoding().hasLinks() {
		return nil
	}
	return n.links()[index]
}

// replaceChildren sets *parent to the canonical tree of its children after the replacements, which are in order.
func (b *builder) replaceChildren(parent *subtree, replacements []replacement) (keepsKeys bool) {
	b.retire(parent.node)
	var shapeBuffer [maxChildCount]shape
	shapes := append(shapeBuffer[:0], parent.node.shapes()...)
	newSums := parent.node.getSums()
	for position := range replacements {
		index, child := replacements[position].index, &replacements[position].tree
		shapes[index], newSums = child.shape, newSums.subtract(parent.node.links()[index].getSums())
		if child.node != nil {
			newSums = newSums.add(child.node.getSums())
		}
	}
	if keepsStructure(parent, replacements, shapes) {
		parent.node, parent.hash = b.patchChildren(parent.node, replacements, shapes), Hash{}
		parent.node.setSums(newSums)
		return true
	}
	// The unchanged children are not in the CPU's cache, so their records come from parent.
	leftPriority := uint32(edgePriority)
	for index := range shapes {
		var child record
		if len(replacements) == 0 || replacements[0].index != index {
			child = b.readRecord(parent.node, index)
		} else {
			if replacements[0].tree.node != nil {
				child = b.makeRecord(replacements[0].tree)
			}
			replacements = replacements[1:]
		}
		if child.link != nil {
			rightPriority := findFirstPriority(shapes[index+1:])
			b.addSubtree(child, leftPriority, rightPriority)
			leftPriority = rightPriority
		}
	}
	*parent = b.finishWithSums(&newSums)
	return false
}

// findFirstPriority returns the priority of the boundary before the first of siblings that is not empty.
func findFirstPriority(siblings []shape) uint32 {
	for _, sibling := range siblings {
		if sibling.firstPriority != 0 {
			return sibling.firstPriority
		}
	}
	return edgePriority
}

// keepsStructure reports whether parent stays canonical, with the same keys, if
// its children are merely replaced. shapes are the children's new shapes.
func keepsStructure(parent *subtree, replacements []replacement, shapes []shape) bool {
	e, oldShapes := parent.node.encoding(), parent.node.shapes()
	for replacementIndex := range replacements {
		index, child := replacements[replacementIndex].index, &replacements[replacementIndex].tree
		keepsFirstKey := replacements[replacementIndex].keepsFirstKey
		if keepsFirstKey && child.shape == oldShapes[index] {
			continue // A neighbor whose shape has changed checks their common boundary.
		}
		if child.node == nil || child.shape.level >= parent.shape.level ||
			!child.shape.isIntact(getBoundaryPriority(shapes, index), getBoundaryPriority(shapes, index+1)) ||
			!keepsBoundary(shapes, index, parent.shape.level) || !keepsBoundary(shapes, index+1, parent.shape.level) {
			return false
		}
		var keyBuffer [128]byte
		if !keepsFirstKey && compareSplitKey(e.prefix(), e.suffix(index), child.node.encoding().appendKey(keyBuffer[:0], 0)) != 0 {
			return false
		}
	}
	return true
}

// patchChildren returns a copy of parent with the replaced children, and its old sums.
func (b *builder) patchChildren(parent *node, replacements []replacement, shapes []shape) *node {
	inner := b.copyEncoding(parent.encoding())
	copy(inner.links(), parent.links())
	copy(inner.shapes(), shapes)
	for position := range replacements {
		index, child := replacements[position].index, &replacements[position].tree
		child.completeHash()
		inner.links()[index], *inner.encoding().childHash(index) = child.node, child.hash
	}
	return inner
}
