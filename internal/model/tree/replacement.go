package tree

import (
	"runtime"

	"holloway.example/rootcast/internal/model/prefixset"
)

// Replacement describes the nodes of a tree that its successor does not share.
type Replacement struct {
	// Bytes estimates their memory.
	Bytes uint64
	// Values lists the manifests and chunks among them, except those of whole subtrees that a prefix deletion removed.
	Values []NodeGroup
}

// NodeGroup is nodes of one tree that each of its predecessors from generation Birth on has too.
type NodeGroup struct {
	Birth, Bytes uint64
}

// Generation returns the number of t in its lineage.
func (t Tree) Generation() uint64 { return t.handle.generation.number }

func (r *Replacement) add(other Replacement) {
	r.Bytes += other.Bytes
	r.Values = append(r.Values, other.Values...)
}

func (r *Replacement) addValueNode(n *node) {
	birth := n.allocation().birth
	if len(r.Values) == 0 || r.Values[len(r.Values)-1].Birth != birth {
		r.Values = append(r.Values, NodeGroup{Birth: birth})
	}
	r.Values[len(r.Values)-1].Bytes += uint64(n.size())
}

// VisitDeletedNodes passes visit the nodes that a deletion of prefixes would replace, except those of Replacement.Values.
// It does not descend into a subtree that generation oldestGeneration has, so it takes time only for the nodes that were built since.
func (t Tree) VisitDeletedNodes(prefixes *prefixset.Set, oldestGeneration uint64, visit func(NodeGroup)) {
	defer runtime.KeepAlive(t)
	if !prefixes.IsEmpty() {
		t.root.node.visitRanges(listRanges(prefixes), oldestGeneration, visit)
	}
}

func (n *node) visitRanges(ranges []keyRange, oldestGeneration uint64, visit func(NodeGroup)) {
	if ranges[0].start == nil && ranges[0].end == nil {
		n.visitSubtree(oldestGeneration, visit)
		return
	}
	visit(NodeGroup{n.allocation().birth, uint64(n.size())})
	if n.encoding().kind() == kindInner {
		children, childRanges := partitionRanges(n.encoding(), ranges)
		for index, child := range children {
			n.links()[child.index].visitRanges(childRanges[index], oldestGeneration, visit)
		}
	}
}

func (n *node) visitSubtree(oldestGeneration uint64, visit func(NodeGroup)) {
	birth := n.allocation().birth
	if birth <= oldestGeneration && n.encoding().kind() == kindInner {
		visit(NodeGroup{birth, n.encoding().totals().dataBytes})
		return
	}
	visit(NodeGroup{birth, uint64(n.size())})
	for _, child := range n.links() {
		if child != nil {
			child.visitSubtree(oldestGeneration, visit)
		}
	}
}
