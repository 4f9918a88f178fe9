package transport

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// inlineCheckInterval is the period of the watchdog. An inline task stops the loop for at most two periods.
const inlineCheckInterval = 4 * time.Millisecond

type inlineTask struct {
	worker *worker
	workerTask
}

// inlineRunner runs workers' tasks on the loop's goroutine, between batches and without batchMutex. If a task is
// slow or blocks, a watchdog gives the other tasks to their workers, and runs the batches until that task ends.
// So no caller has to predict the cost of a task.
type inlineRunner struct {
	loop *Loop
	// isOwnBatch is set during the batches of the loop's goroutine, and belongs to the running batch.
	isOwnBatch bool
	watchdog   *time.Timer
	// takeovers counts the watchdog's calls that use the poller.
	takeovers sync.WaitGroup

	mutex  sync.Mutex
	tasks  []inlineTask
	writes asyncWriter
	// startCount counts the tasks that have started, and checkedCount is its value at the watchdog's last check.
	startCount, checkedCount uint64
	isRunning, isWatched     bool
}

// offerTask reports whether the loop's goroutine will run task. A batch on another goroutine must wake it, which pays only for a write.
func (r *inlineRunner) offerTask(task inlineTask) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isOwnBatch {
		if task.write == nil || r.isRunning {
			return false
		}
		r.loop.poller.wake()
	}
	r.tasks = append(r.tasks, task)
	return true
}

// runBatches is the poller's handler on the loop's goroutine. It returns false once the loop is closed.
// The batch for a finished task follows at once, which saves the wakeup of a second thread.
func (r *inlineRunner) runBatches() (isOpen bool) {
	l := r.loop
	for isBatchDue := true; isBatchDue; {
		l.batchMutex.Lock()
		r.isOwnBatch = true
		isOpen = !l.isClosing && l.runBatch()
		r.isOwnBatch = false
		l.batchMutex.Unlock()
		isBatchDue = false
		for task, isTaken := r.startTask(); isTaken; task, isTaken = r.startTask() {
			isBatchDue = r.runTask(task) || isBatchDue
		}
	}
	return isOpen
}

// startTask ends the previous task, and takes the next. Writes go first, since the disk then works in parallel.
func (r *inlineRunner) startTask() (task inlineTask, isTaken bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning = len(r.tasks) > 0; !r.isRunning {
		return task, false
	}
	index := max(slices.IndexFunc(r.tasks, func(task inlineTask) bool { return task.write != nil }), 0)
	task = r.tasks[index]
	r.tasks = slices.Delete(r.tasks, index, index+1)
	r.startCount++
	if !r.isWatched {
		r.isWatched = true
		r.watchdog.Reset(inlineCheckInterval)
	}
	return task, true
}

// runTask reports whether the caller must run a batch.
func (r *inlineRunner) runTask(task inlineTask) (isBatchDue bool) {
	if task.write == nil {
		task.work()
		return task.worker.finishInline(task.workerTask)
	}
	if write, isDirect := task.write.PrepareWrite(); !isDirect || !r.writes.submitWrite(task, write, r.loop.poller) {
		task.worker.resumeTask(task.workerTask)
	}
	return false
}

// checkProgress is the watchdog.
func (r *inlineRunner) checkProgress() {
	r.mutex.Lock()
	hasProgress := r.startCount != r.checkedCount
	stalledCount, isStalled := r.startCount, !hasProgress && r.isRunning
	r.checkedCount, r.isWatched = r.startCount, hasProgress
	if hasProgress {
		r.watchdog.Reset(inlineCheckInterval)
	}
	var waiting []inlineTask
	if isStalled {
		waiting, r.tasks = r.tasks, nil
		r.takeovers.Add(1)
	}
	r.mutex.Unlock()
	if !isStalled {
		return
	}
	defer r.takeovers.Done()
	for _, task := range waiting {
		task.worker.resumeTask(task.workerTask)
	}
	descriptors := []unix.PollFd{{Fd: int32(r.loop.poller.epollFD), Events: unix.POLLIN}}
	for r.isRunningTask(stalledCount) {
		r.loop.batchMutex.Lock()
		if !r.loop.runSharedBatch() {
			return
		}
		_, _ = unix.Poll(descriptors, int(inlineCheckInterval.Milliseconds()))
	}
}

func (r *inlineRunner) isRunningTask(startCount uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isRunning && r.startCount == startCount
}

// close runs on the loop's goroutine after its last batch.
func (r *inlineRunner) close() {
	r.watchdog.Stop()
	r.takeovers.Wait()
	r.writes.close(r.loop.poller)
}
