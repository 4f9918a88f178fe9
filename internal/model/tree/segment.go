package tree

import "bytes"

const (
	// SegmentBytes is the read-ahead with which Collect returns a Segment.
	SegmentBytes = 128 << 10
	// encodedOverheadBytes estimates an entry's offsets, version and size, and its share of the inner nodes.
	encodedOverheadBytes = 16
	// maxSegmentDepth is far above the depth of a tree whose keys were not chosen by their priorities.
	maxSegmentDepth = 64
)

// Segment is the unit in which a scan fetches a large range: the nodes that Collect visits for Root, Key and SegmentBytes.
// Those are one child of a node with large children, or else consecutive children, with their subtrees. A subtree above SegmentBytes
// may be incomplete, and its rest is further segments. So segments do not overlap, and all readers of a range ask for the same ones.
type Segment struct {
	// First is the first child in the segment, and Key its first key. Root is First or its parent.
	Root, First Hash
	Key         []byte
}

// estimateSubtreeBytes returns about the size of the leaves and inner nodes from e down.
func (e encoding) estimateSubtreeBytes() int {
	sum := e.totals()
	return int(min(sum.dataBytes, sum.keyCount*maxLeafWeight) + sum.keyCount*encodedOverheadBytes)
}

// IsSegmentParent reports whether node, which has passed Verify, can have segments below it.
func IsSegmentParent(node []byte) bool {
	return encoding(node).kind() == kindInner && encoding(node).estimateSubtreeBytes() > SegmentBytes
}

// FindMissingSegments visits, in order, the segments that a scan of the keys from start to end lacks within about its
// next distanceBytes. A nil end is no bound. It takes a subtree of up to SegmentBytes as complete if its root is held.
func (v View) FindMissingSegments(start, end []byte, distanceBytes int, visit func(Segment)) {
	if root := v.load(); v.resident == nil && root != nil && IsSegmentParent(root) {
		finder := segmentFinder{source: v.source, end: end, remainingBytes: distanceBytes, visit: visit}
		finder.searchChildren(v.root, root, start, 0)
	}
}

type segmentFinder struct {
	source         Source
	end            []byte
	remainingBytes int
	visit          func(Segment)
}

// searchChildren searches below parent, whose encoding is e. start is nil unless its path passes through parent.
func (f *segmentFinder) searchChildren(parent Hash, e encoding, start []byte, depth int) {
	meanChildBytes := e.estimateSubtreeBytes() / e.count()
	for index := e.findChild(start); index < e.count() && f.remainingBytes >= 0; index++ {
		if f.end != nil && start == nil && compareSplitKey(e.prefix(), e.suffix(index), f.end) >= 0 {
			return
		}
		hash := *e.childHash(index)
		switch child := encoding(f.source.Node(hash)); {
		case child == nil:
			segment, childCount := Segment{Root: hash, First: hash, Key: e.appendKey(nil, index)}, 1
			if meanChildBytes < SegmentBytes/2 {
				segment.Root, childCount = parent, e.count()-index
			}
			if bytes.Compare(segment.Key, start) >= 0 {
				f.visit(segment)
			}
			f.remainingBytes -= childCount * meanChildBytes
			index += childCount - 1
		case IsSegmentParent(child) && depth < maxSegmentDepth:
			f.searchChildren(hash, child, start, depth+1)
		case child.hasKeys() && start == nil:
			f.remainingBytes -= child.estimateSubtreeBytes()
		}
		start = nil
	}
}
