package tree

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// helperCount is the number of goroutines that run tasks, apart from one for each outermost call of runTasks.
var helperCount atomic.Int64

// computeHelperLimit leaves a quarter of the Ps to other goroutines. The runtime polls the network only on a P that
// has nothing to run, so a build on all of them would stop every event loop. See journal/build-cost.md.
func computeHelperLimit() int64 {
	procCount := runtime.GOMAXPROCS(0)
	return int64(procCount - (procCount+3)/4 - 1)
}

// taskGroup is one call of runTasks.
type taskGroup struct {
	task                   func(index int)
	taskCount, helperLimit int64
	claimedCount           atomic.Int64
	unfinished             sync.WaitGroup
}

// runTasks calls task for each index below taskCount, concurrently, and waits for all. A task may call it too.
//
// The caller and its helpers claim tasks from one counter. A helper whose thread
// is slow to wake therefore delays nothing: the caller runs that task itself.
func runTasks(taskCount int, task func(index int)) {
	if taskCount == 1 {
		task(0)
		return
	}
	group := &taskGroup{task: task, taskCount: int64(taskCount), helperLimit: computeHelperLimit()}
	group.unfinished.Add(taskCount)
	group.claimTasks()
	helperCount.Add(-1) // A helper may use the caller's P while it waits.
	group.unfinished.Wait()
	helperCount.Add(1)
}

// claimTasks runs tasks until all are claimed. Before each, it starts helpers for the rest, as far as the limit allows.
func (g *taskGroup) claimTasks() {
	for claimed := g.claimedCount.Add(1); claimed <= g.taskCount; claimed = g.claimedCount.Add(1) {
		g.startHelpers(g.taskCount - claimed)
		g.task(int(claimed - 1))
		g.unfinished.Done()
	}
}

func (g *taskGroup) startHelpers(unclaimedCount int64) {
	// Each helper starts two more, so the wakeups overlap.
	for range min(unclaimedCount, 2) {
		if helperCount.Add(1) > g.helperLimit {
			helperCount.Add(-1)
			return
		}
		go func() {
			g.claimTasks()
			helperCount.Add(-1)
		}()
	}
}
