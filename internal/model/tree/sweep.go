package tree

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/internal/platform/slab"
)

// Sweep reads a tree once, in key order, and retains only the nodes that it has not read yet.
// So writes that replace the rest cost no memory, unless another tree has it. One goroutine owns it.
type Sweep struct {
	root     *node
	progress *sweepProgress
}

// sweepProgress is what the reclaimer knows of a Sweep. It must not refer to it.
type sweepProgress struct {
	isUnreachable atomic.Bool
	mutex         sync.Mutex
	// passed holds nodes that the sweep does not read again, nor any node below them.
	passed slab.BlockSet
}

// NewSweep returns a Sweep of t. It can wait for the release of other trees.
func (t Tree) NewSweep() *Sweep {
	defer runtime.KeepAlive(t.handle)
	s := &Sweep{root: t.root.node, progress: new(sweepProgress)}
	reclaimer.releaseMutex.Lock()
	defer reclaimer.releaseMutex.Unlock()
	t.handle.generation.sweeps = append(t.handle.generation.sweeps, s.progress)
	runtime.AddCleanup(s, reclaimer.endSweep, s.progress)
	return s
}

// Export visits the leaves in key order, until visit returns an error. Before
// each leaf it visits, for each of its chunked values, the chunks and then the
// manifest. A node is valid only during its visit, which must not modify it.
// It must be the only use of s.
func (s *Sweep) Export(visit func(node []byte) error) error {
	defer runtime.KeepAlive(s)
	if s.root.count() == 0 {
		return nil
	}
	return s.exportNode(s.root, visit)
}

func (s *Sweep) exportNode(n *node, visit func(node []byte) error) error {
	for _, link := range n.links() {
		if link == nil {
			continue
		}
		if err := s.exportNode(link, visit); err != nil {
			return err
		}
	}
	if n.encoding().kind() != kindInner {
		if err := visit(n.encoding()); err != nil {
			return err
		}
	}
	s.passNode(n)
	return nil
}

// passNode ends the use of n, which may be freed at once. A nil Sweep does nothing.
func (s *Sweep) passNode(n *node) {
	if s != nil {
		s.progress.mutex.Lock()
		defer s.progress.mutex.Unlock()
		s.progress.passed.Add(n.allocation().block)
	}
}

// visitEntries visits the entries below n in span, except those of nodes that were born up to generation skippedNumber.
// It passes each node that has no key after span. s may be nil.
func (s *Sweep) visitEntries(n *node, span Span, skippedNumber uint64, visit func(leaf *node, index int) error) error {
	if n.allocation().birth <= skippedNumber {
		return nil
	}
	e := n.encoding()
	first, end := 0, e.count()
	if span.End != nil {
		end, _ = e.search(span.End)
	}
	if span.Start != nil && e.kind() == kindInner {
		first = e.findChild(span.Start)
	} else if span.Start != nil {
		first, _ = e.search(span.Start)
	}
	for index := first; index < end; index++ {
		var err error
		if e.kind() == kindLeaf {
			err = visit(n, index)
		} else {
			childSpan := Span{Start: span.Start}
			if index == end-1 {
				childSpan.End = span.End
			} else {
				prefetchNode(n.links()[index+1], n.shapes()[index+1])
			}
			span.Start, err = nil, s.visitEntries(n.links()[index], childSpan, skippedNumber, visit)
		}
		if err != nil {
			return err
		}
	}
	if span.End == nil {
		s.passNode(n)
	}
	return nil
}

// isSwept reports whether a reachable Sweep reads g.
func (g *generation) isSwept() bool {
	g.sweeps = slices.DeleteFunc(g.sweeps, func(progress *sweepProgress) bool { return progress.isUnreachable.Load() })
	return len(g.sweeps) > 0
}

// releasePassedNodes is release for the retired nodes that every sweep has passed. The handle of g is unreachable.
//
// The slot of a passed node may hold a later one, but that is too young to be retired into g.
func (g *generation) releasePassedNodes() {
	for _, progress := range g.sweeps {
		progress.mutex.Lock()
	}
	isPassed := func(block slab.Block) bool {
		return !slices.ContainsFunc(g.sweeps, func(progress *sweepProgress) bool { return !progress.passed.Contains(block) })
	}
	var passed retiredNodes
	g.retired.nodes, passed.nodes = partition(g.retired.nodes, func(retired allocation) bool { return isPassed(retired.block) })
	g.retired.subtrees, passed.subtrees = partition(g.retired.subtrees, func(root *node) bool { return root == nil || isPassed(root.allocation().block) })
	for _, progress := range g.sweeps {
		progress.mutex.Unlock()
	}
	g.releaseNodes(passed)
}

// partition reorders list, and returns the elements that isSelected rejects and those that it accepts.
func partition[T any](list []T, isSelected func(T) bool) (rejected, selected []T) {
	rejectedCount := 0
	for index, element := range list {
		if !isSelected(element) {
			list[rejectedCount], list[index] = element, list[rejectedCount]
			rejectedCount++
		}
	}
	return list[:rejectedCount], list[rejectedCount:]
}
