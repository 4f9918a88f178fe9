package tree

import (
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/prefixset"
)

// minForkRanges is the least number of ranges below a node that pays for a task for each child.
const minForkRanges = 256

// keyRange is [start, end). A nil start or end is unbounded.
type keyRange struct{ start, end []byte }

// listRanges returns the sorted, disjoint ranges that prefixes cover.
func listRanges(prefixes *prefixset.Set) (ranges []keyRange) {
	for prefix := range prefixes.Outermost() {
		ranges = append(ranges, keyRange{borrowBytes(prefix), kv.PrefixEnd(borrowBytes(prefix))})
	}
	return ranges
}

// deleteRanges returns tree without the keys in ranges, which are sorted and disjoint. It
// visits only the nodes on the paths to their bounds, and rebuilds only those that change.
func (b *builder) deleteRanges(tree subtree, ranges []keyRange) subtree {
	e := tree.node.encoding()
	if ranges[0].start == nil && ranges[0].end == nil {
		b.retired.subtrees = append(b.retired.subtrees, tree.node)
		b.replaced.Bytes += e.totals().dataBytes
		return subtree{}
	}
	if tree.shape.level == 0 {
		return b.deleteFromLeaf(tree, ranges)
	}
	replacements, childRanges := partitionRanges(e, ranges)
	deleteFromChild := func(worker *builder, index int) {
		replacements[index].tree = worker.deleteRanges(tree.node.getChild(replacements[index].index), childRanges[index])
	}
	if len(ranges) >= minForkRanges {
		b.fork(len(replacements), deleteFromChild)
	} else {
		for index := range replacements {
			deleteFromChild(b, index)
		}
	}
	replacements = slices.DeleteFunc(replacements, func(child replacement) bool { return child.tree.node == tree.node.links()[child.index] })
	if len(replacements) == 0 {
		return tree
	}
	b.replaceChildren(&tree, replacements)
	return tree
}

// partitionRanges returns a replacement for each child of inner that ranges overlap, and the
// child's ranges. A bound that lies outside the child is removed.
func partitionRanges(inner encoding, ranges []keyRange) (replacements []replacement, childRanges [][]keyRange) {
	// A range is split only at a boundary between two children, so parts never grows.
	parts, childStart := make([]keyRange, 0, len(ranges)+inner.count()), 0
	for _, next := range ranges {
		first, last := inner.findChild(next.start), inner.count()-1
		if next.end != nil {
			last = inner.findChild(next.end)
		}
		for index := first; index <= last; index++ {
			if len(replacements) == 0 || replacements[len(replacements)-1].index != index {
				replacements, childRanges, childStart = append(replacements, replacement{index: index}), append(childRanges, nil), len(parts)
			}
			part := next
			if index > first {
				part.start = nil
			}
			if index < last {
				part.end = nil
			}
			parts = append(parts, part)
			childRanges[len(childRanges)-1] = parts[childStart:]
		}
	}
	return replacements, childRanges
}

func (b *builder) deleteFromLeaf(tree subtree, ranges []keyRange) subtree {
	leaf, keptStart := tree.node, 0
	for _, next := range ranges {
		start, _ := leaf.encoding().search(next.start)
		end := leaf.count()
		if next.end != nil {
			end, _ = leaf.encoding().search(next.end)
		}
		if start == end {
			continue
		}
		b.addEntries(leaf, keptStart, start)
		for index := start; index < end; index++ {
			b.retireValue(leaf.getManifest(index), nil)
		}
		keptStart = end
	}
	if keptStart == 0 {
		return tree
	}
	b.retire(leaf)
	b.addEntries(leaf, keptStart, leaf.count())
	return b.finish()
}
