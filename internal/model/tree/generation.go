package tree

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/internal/platform/slab"
)

// Nodes are outside the Go heap, and the garbage collector decides only which trees are in use.
//
// Each tree is a generation. The first build on a generation continues its lineage, and a later one starts
// a branch. Within a lineage a node belongs to consecutive generations, from its birth until a build
// retires it. It is freed when all of those have been released. A branch keeps its base reachable, and
// frees only its own nodes.
//
// So a function that reads nodes must keep their tree's handle alive until it ends, and must copy any
// bytes that it gives to another package.

// handle keeps the nodes of one generation valid while it is reachable. Every Tree and resident View has one.
type handle struct{ generation *generation }

// generation owns nodes. It must not refer to its handle.
type generation struct {
	number uint64
	root   *node
	// base is the tree from which this lineage branched, or nil. Nodes born up to its number belong to its lineage.
	base *handle
	// isClaimed is set by the one build that takes over the nodes. Until then, releasing retires root.
	isClaimed atomic.Bool
	// deletions is shared by the lineage.
	deletions *deletionLog
	// sweeps is guarded by the reclaimer's releaseMutex. Each delays the release of the nodes that it has not passed.
	sweeps []*sweepProgress

	// The build that sets isClaimed also sets retired. From then on, the reclaimer owns the fields below.
	previous *generation // in the lineage
	// retired holds the nodes of this generation that the next unreleased one does not have.
	retired    retiredNodes
	isReleased bool
}

// retiredNodes lists single nodes, and subtrees, which are walked only when they are freed.
type retiredNodes struct {
	nodes    []allocation
	subtrees []*node
}

// build is the construction of one generation, by any number of builders.
type build struct {
	seed, number uint64

	mutex   sync.Mutex
	retired retiredNodes
	// replaced describes retired.
	replaced Replacement
}

// maxSpareFactor bounds the ratio of a retained list's capacity to its length.
const maxSpareFactor = 4

// firstNumber is the number of a generation that has no predecessor.
const firstNumber = 1

// buildFirst starts a lineage with the root that construct returns.
func buildFirst(seed uint64, construct func(*builder) subtree) Tree {
	first := &build{seed: seed, number: firstNumber}
	b := acquireBuilder(first)
	root := b.fillEmpty(construct(b))
	b.release()
	first.retired.freeNodes(0, nil)
	return newTree(seed, root, &generation{number: firstNumber, deletions: new(deletionLog)})
}

// buildSuccessor returns the tree with the root that change derives from t's. nodeCount estimates how many nodes it retires.
func (t Tree) buildSuccessor(nodeCount int, change func(*builder) subtree) builtTree {
	defer runtime.KeepAlive(t.handle)
	current := t.handle.generation
	next := &build{seed: t.seed, number: current.number + 1, retired: retiredNodes{nodes: make([]allocation, 0, nodeCount)}}
	b := acquireBuilder(next)
	root := b.fillEmpty(change(b))
	b.release()

	// Nodes that the build both allocated and retired were never visible.
	kept := retiredNodes{nodes: next.retired.nodes[:0]}
	next.retired.freeNodes(current.number, &kept)
	// History retains the list, and charges only for its nodes. Adjacent writes retire far fewer than nodeCount.
	if cap(kept.nodes) > maxSpareFactor*len(kept.nodes) {
		kept.nodes = slices.Clone(kept.nodes)
	}
	successor := &generation{number: next.number, base: t.handle}
	if current.isClaimed.CompareAndSwap(false, true) {
		successor.base, successor.previous, successor.deletions = current.base, current, current.deletions
		reclaimer.queueMutex.Lock()
		current.retired = kept
		reclaimer.queueMutex.Unlock()
	} else {
		successor.deletions = new(deletionLog)
	}
	return builtTree{newTree(t.seed, root, successor), next.replaced}
}

// newTree returns the tree of a new generation, which is released when no copy of that tree is reachable.
func newTree(seed uint64, root subtree, owner *generation) Tree {
	root.completeHash()
	owner.root = root.node
	result := Tree{seed: seed, root: root, totals: root.node.encoding().totals(), footprint: *root.node.footprint(), handle: &handle{owner}}
	runtime.AddCleanup(result.handle, reclaimer.addUnreachable, owner)
	return result
}

// freeNodes frees the nodes that were born after keptNumber, and adds the others to kept unless it is nil.
func (r retiredNodes) freeNodes(keptNumber uint64, kept *retiredNodes) {
	for _, retired := range r.nodes {
		if retired.birth > keptNumber {
			slab.Free(retired.block)
		} else if kept != nil {
			kept.nodes = append(kept.nodes, retired)
		}
	}
	for _, root := range r.subtrees {
		switch {
		case root == nil:
		case root.allocation().birth > keptNumber:
			retiredNodes{subtrees: root.links()}.freeNodes(keptNumber, kept)
			slab.Free(root.allocation().block)
		case kept != nil:
			kept.subtrees = append(kept.subtrees, root)
		}
	}
}

// release frees the nodes that only g has, and passes its other retired nodes to the previous unreleased generation.
func (g *generation) release() {
	if !g.isClaimed.Load() {
		g.retired.subtrees = append(g.retired.subtrees, g.root)
	}
	g.releaseNodes(g.retired)
	g.retired, g.base, g.isReleased = retiredNodes{}, nil, true
}

// releaseNodes is release for some of the nodes that g has retired.
func (g *generation) releaseNodes(nodes retiredNodes) {
	for g.previous != nil && g.previous.isReleased {
		g.previous = g.previous.previous
	}
	switch {
	case g.previous != nil:
		nodes.freeNodes(g.previous.number, &g.previous.retired)
	case g.base != nil:
		nodes.freeNodes(g.base.generation.number, nil)
	default:
		nodes.freeNodes(0, nil)
	}
}
