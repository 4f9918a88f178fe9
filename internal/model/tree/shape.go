package tree

import "github.com/zeebo/xxh3"

// The canonical tree of a run of entries is defined recursively. Each key has a
// priority, its seeded hash. Split the run before the key of highest priority
// (not counting the first key; the leftmost wins a tie), and join the canonical
// trees of the two sides. With L the higher of their levels:
//
//   - If their weights at level L fit in one node, the result is one node of
//     level L. A side of that level contributes its entries or children, and a
//     lower side contributes itself, as one child.
//   - Otherwise the result is a node of level L+1 with the two sides as children.
//
// So the tree is a treap whose connected parts are packed into nodes bottom-up.
// Every node has a hard size limit, every inner node has at least two children,
// and leaves may differ in depth. See journal/hash-tree.md.
//
// The limits are part of the format: changing one changes every root hash.
const (
	// maxLeafWeight bounds the size of a leaf that has more than one entry.
	maxLeafWeight = 2048
	// maxChildCount bounds the fan-out of an inner node.
	maxChildCount = 16
)

// shape holds what the definition above needs to know about a subtree, so that
// a parent can be rebuilt without reading its unchanged children.
type shape struct {
	firstPriority uint32 // of the first key: the priority of the boundary before the subtree
	innerPriority uint32 // the highest of the other keys; 0 if there is none
	level         uint32 // 0 for a leaf. A chain of a million leaves exceeds 16 bits
	weight        uint16 // a leaf's bytes of entries, or an inner node's child count
}

// edgePriority is the priority of both ends of a run. It is above that of every key.
const edgePriority = 1 << 31

// computeEntryShape returns the shape of a leaf with a single entry.
func computeEntryShape(seed uint64, key, payload []byte) shape {
	return shape{
		firstPriority: max(uint32(xxh3.HashSeed(key, seed)>>33), 1),
		weight:        uint16(len(key) + len(payload) + 2*offsetBytes),
	}
}

// isIntact reports whether the recursive splitting isolates the subtree when
// it lies between boundaries of these priorities.
func (s shape) isIntact(leftPriority, rightPriority uint32) bool {
	return s.innerPriority <= leftPriority && s.innerPriority < rightPriority
}

// weightAt returns what the subtree contributes to a node of the given level.
func (s shape) weightAt(level uint32) uint16 {
	if s.level == level {
		return s.weight
	}
	return 1
}

// joinShapes returns the shape of the join of two adjacent subtrees.
func joinShapes(left, right shape) shape {
	level := max(left.level, right.level)
	weight, maxWeight := left.weightAt(level)+right.weightAt(level), uint16(maxChildCount)
	if level == 0 {
		maxWeight = maxLeafWeight
	}
	if weight > maxWeight {
		level, weight = level+1, 2
	}
	return shape{firstPriority: left.firstPriority, innerPriority: right.firstPriority, level: level, weight: weight}
}

// getBoundaryPriority returns the priority of the boundary before siblings[index].
func getBoundaryPriority(siblings []shape, index int) uint32 {
	if index == 0 || index == len(siblings) {
		return edgePriority
	}
	return siblings[index].firstPriority
}

// keepsBoundary reports whether the boundary before siblings[index] belongs in
// their parent, whose level is parentLevel. It can fail to only if the two
// children beside it are joined with each other before any other.
func keepsBoundary(siblings []shape, index int, parentLevel uint32) bool {
	priority := getBoundaryPriority(siblings, index)
	if priority == edgePriority ||
		priority > getBoundaryPriority(siblings, index-1) || priority >= getBoundaryPriority(siblings, index+1) {
		return true
	}
	return joinShapes(siblings[index-1], siblings[index]).level == parentLevel
}
