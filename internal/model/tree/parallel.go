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

// writeTask holds the writes into adjacent children of parent.
type writeTask struct {
	parent       *node
	replacements []replacement
	writeCount   int
}

// dividedNode is an inner node whose writes were divided among tasks. The result replaces *tree.
type dividedNode struct {
	tree         *subtree
	replacements []replacement
}

// writePlan divides a batch into tasks of about taskWrites, at whatever depths those are. See journal/parallel-builds.md.
type writePlan struct {
	taskWrites int
	tasks      []writeTask
	nodes      []dividedNode // parents first
}

func (p *writePlan) divideWrites(tree *subtree, writes []write) {
	parent := tree.node
	replacements := partitionWrites(make([]replacement, 0, parent.count()), parent, writes)
	p.nodes = append(p.nodes, dividedNode{tree, replacements})
	start, writeCount := 0, 0
	endTask := func(end int) {
		if start < end {
			p.tasks = append(p.tasks, writeTask{parent, replacements[start:end], writeCount})
		}
		start, writeCount = end, 0
	}
	for index := range replacements {
		next := &replacements[index]
		if len(next.writes) > 2*p.taskWrites && parent.shapes()[next.index].level > 0 {
			endTask(index)
			start, next.tree = index+1, parent.getChild(next.index)
			p.divideWrites(&next.tree, next.writes)
		} else if writeCount += len(next.writes); writeCount >= p.taskWrites {
			endTask(index + 1)
		}
	}
	endTask(len(replacements))
}

// applyInParallel is applyWrites on as many goroutines as pay for themselves.
func (b *builder) applyInParallel(tree subtree, writes []write) subtree {
	workerCount := min(len(writes)/minWorkerWrites, runtime.GOMAXPROCS(0))
	if workerCount < 2 {
		return b.applyWrites(tree, writes, len(writes))
	}
	plan := writePlan{taskWrites: len(writes) / (workerCount * tasksPerWorker)}
	if tree.shape.level == 0 {
		return b.applyWrites(tree, writes, plan.taskWrites)
	}
	result := new(tree)
	plan.divideWrites(result, writes)
	slices.SortFunc(plan.tasks, func(left, right writeTask) int { return right.writeCount - left.writeCount })
	b.forkOn(workerCount, len(plan.tasks), func(worker *builder, index int) {
		task := &plan.tasks[index]
		worker.applyToChildren(task.parent, task.replacements, plan.taskWrites)
		for position := range task.replacements {
			task.replacements[position].tree.completeHash()
		}
	})
	for _, divided := range slices.Backward(plan.nodes) {
		*divided.tree = b.replaceChildren(*divided.tree, divided.replacements)
	}
	return *result
}
