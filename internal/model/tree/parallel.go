package tree

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// minWorkerWrites is the least number of scattered writes that pays for one more goroutine, and its wakeup.
	minWorkerWrites = 48
	// minLeafTaskWrites is the same for writes into one leaf, which cost far less each.
	minLeafTaskWrites = 1024
	// tasksPerWorker evens out tasks of unequal cost, and workers that start late.
	tasksPerWorker = 4
	// taskWrites is enough for the cache misses of a level to overlap, and keeps a task's nodes in the CPU's cache.
	taskWrites = 32
)

// runTasks is runTasksOn all Ps.
func runTasks(taskCount int, task func(index int)) {
	runTasksOn(runtime.GOMAXPROCS(0), taskCount, task)
}

// runTasksOn calls task for each index below taskCount, on up to maxWorkerCount goroutines, and waits for all.
//
// The caller and its helpers claim tasks from one counter. A helper whose thread
// is slow to wake therefore delays nothing: the caller runs that task itself.
func runTasksOn(maxWorkerCount, taskCount int, task func(index int)) {
	if taskCount == 1 {
		task(0)
		return
	}
	var claimedCount atomic.Int64
	var tasks sync.WaitGroup
	tasks.Add(taskCount)
	claimTasks := func() {
		for index := int(claimedCount.Add(1)) - 1; index < taskCount; index = int(claimedCount.Add(1)) - 1 {
			task(index)
			tasks.Done()
		}
	}
	for range min(taskCount, maxWorkerCount) - 1 {
		go claimTasks()
	}
	claimTasks()
	tasks.Wait()
}

// fork is runTasks with a builder for each task.
func (b *builder) fork(taskCount int, task func(worker *builder, index int)) {
	b.forkOn(runtime.GOMAXPROCS(0), taskCount, task)
}

func (b *builder) forkOn(maxWorkerCount, taskCount int, task func(worker *builder, index int)) {
	runTasksOn(maxWorkerCount, taskCount, func(index int) {
		worker := acquireBuilder(b.build)
		task(worker, index)
		worker.release()
	})
}

// writeTask holds adjacent subtrees with their writes.
type writeTask struct {
	roots      []*replacement
	writeCount int
}

// dividedNode is an inner node whose writes were divided among tasks. The result replaces *tree.
type dividedNode struct {
	tree         *subtree
	replacements []replacement
}

// writePlan divides a batch into tasks of about taskWrites, at whatever depths those are. See journal/parallel-builds.md.
type writePlan struct {
	roots []*replacement // in key order
	nodes []dividedNode  // parents first
}

func (p *writePlan) divideWrites(target *replacement) {
	if len(target.writes) <= taskWrites || target.tree.shape.level == 0 {
		p.roots = append(p.roots, target)
		return
	}
	parent := target.tree.node
	replacements := partitionWrites(make([]replacement, 0, parent.count()), parent, target.writes)
	p.nodes = append(p.nodes, dividedNode{&target.tree, replacements})
	for index := range replacements {
		p.divideWrites(&replacements[index])
	}
}

// listTasks returns the tasks, largest first.
func (p *writePlan) listTasks() (tasks []writeTask) {
	start, writeCount := 0, 0
	for index, root := range p.roots {
		if writeCount += len(root.writes); writeCount >= taskWrites || index == len(p.roots)-1 {
			tasks, start, writeCount = append(tasks, writeTask{p.roots[start : index+1], writeCount}), index+1, 0
		}
	}
	slices.SortFunc(tasks, func(left, right writeTask) int { return right.writeCount - left.writeCount })
	return tasks
}

// applyInParallel is applyWrites for one tree, on as many goroutines as pay for themselves.
func (b *builder) applyInParallel(tree subtree, writes []write) subtree {
	whole := &replacement{tree: subtree{node: tree.node, shape: tree.shape}, writes: writes}
	if len(writes) < 2*minWorkerWrites {
		b.applyWrites([]*replacement{whole}, minLeafTaskWrites)
		return whole.tree
	}
	workerCount := min(len(writes)/minWorkerWrites, runtime.GOMAXPROCS(0))
	leafTaskWrites := max(len(writes)/(workerCount*tasksPerWorker), minLeafTaskWrites)
	var plan writePlan
	plan.divideWrites(whole)
	tasks := plan.listTasks()
	b.forkOn(workerCount, len(tasks), func(worker *builder, index int) {
		worker.applyWrites(tasks[index].roots, leafTaskWrites)
	})
	for _, divided := range slices.Backward(plan.nodes) {
		b.replaceChildren(divided.tree, divided.replacements)
	}
	return whole.tree
}
