package tree

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/slab"
)

// retainedTree is a tree with its expected content.
type retainedTree struct {
	tree  Tree
	model model
}

func addReachableNodes(nodes map[*node]bool, root *node) {
	if root == nil || nodes[root] {
		return
	}
	nodes[root] = true
	for _, link := range root.links() {
		addReachableNodes(nodes, link)
	}
}

// waitForExactNodes waits until the process has no nodes but those of trees and of their bases, and then checks their content.
func waitForExactNodes(t *testing.T, trees []retainedTree) {
	t.Helper()
	nodes := map[*node]bool{}
	for _, retained := range trees {
		for owner := retained.tree.handle; owner != nil; owner = owner.generation.base {
			addReachableNodes(nodes, owner.generation.root)
		}
	}
	for deadline := time.Now().Add(time.Minute); slab.ReadStats().LiveCount > uint64(len(nodes)) && time.Now().Before(deadline); {
		runtime.GC()
		time.Sleep(reclaimDelay)
	}
	if liveCount := slab.ReadStats().LiveCount; liveCount != uint64(len(nodes)) {
		t.Fatalf("%d blocks are allocated, expected the %d nodes of %d trees", liveCount, len(nodes), len(trees))
	}
	for _, retained := range trees {
		retained.model.checkTree(t, retained.tree)
	}
}

// deriveTree returns a tree that continues or branches from base, or is an import of it.
func deriveTree(t *testing.T, random *rand.Rand, base retainedTree) retainedTree {
	w := newWorkload(random.Uint64(), 1, []int{40, 3000}[random.IntN(2)], 600)
	w.editor, w.model, w.version = base.tree.Edit(), maps.Clone(base.model), random.Uint64()>>32
	if random.IntN(8) == 0 {
		nodes := exportNodes(w.editor)
		if _, err := importNodes(1, slices.Concat(nodes, nodes, [][]byte{copyRoot(New(1))})); err == nil {
			t.Fatal("the import of damaged nodes succeeded")
		}
		imported, err := importNodes(1, nodes)
		if err != nil {
			t.Fatal(err)
		}
		return retainedTree{imported, w.model}
	}
	w.applyOperations([]int{1, 30, 1000}[random.IntN(3)], []int{0, 30, 95}[random.IntN(3)])
	tree, _ := w.editor.Finish()
	return retainedTree{tree, w.model}
}

// The test counts the blocks of the whole process, so it is not parallel.
func TestNodesAreFreedExactlyWhenNoTreeHasThem(t *testing.T) {
	slab.ClearOnFree.Store(true)
	for seed := range uint64(4) {
		random, trees := rand.New(rand.NewPCG(seed, 1)), []retainedTree{{New(1), model{}}}
		for range 6 {
			for range 8 {
				base := trees[len(trees)-1]
				if random.IntN(6) == 0 {
					base = trees[random.IntN(len(trees))]
				}
				trees = append(trees, deriveTree(t, random, base))
			}
			for len(trees) > 3 {
				index := random.IntN(len(trees))
				trees = slices.Delete(trees, index, index+1)
			}
			waitForExactNodes(t, trees)
		}
	}
	waitForExactNodes(t, nil)
}

func TestAdjacentWritesLeaveShortListOfRetiredNodes(t *testing.T) {
	base := New(1)
	editor := base.Edit()
	for index := range 5000 {
		editor.Put(strconv.Itoa(index), nil, 1)
	}
	editor.Finish()
	if retired := base.handle.generation.retired.nodes; cap(retired) > maxSpareFactor*len(retired) {
		t.Errorf("the list of %d retired nodes has capacity %d", len(retired), cap(retired))
	}
}
