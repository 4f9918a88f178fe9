package transport

import (
	"sync"

	"holloway.example/rootcast/internal/platform/event"
)

// worker implements event.InlineWorker with one goroutine, which lasts until the loop closes. Its users bound the queue.
type worker struct {
	loop   *Loop
	wakeup chan struct{} // capacity 1

	mutex sync.Mutex
	tasks []workerTask
	// isBusy is set while the goroutine runs tasks, or the loop has one that precedes tasks.
	isBusy bool
}

// workerTask has work or write.
type workerTask struct {
	work, done func()
	write      event.WriteTask
	isShort    bool
}

// NewWorker implements event.Loop.
func (l *Loop) NewWorker() event.Worker {
	w := &worker{loop: l, wakeup: make(chan struct{}, 1)}
	l.goroutines.Go(w.runTasks)
	return w
}

func (w *worker) Do(work, done func()) { w.submitTask(workerTask{work: work, done: done}) }

func (w *worker) DoInline(work, done func()) {
	w.submitTask(workerTask{work: work, done: done, isShort: true})
}

func (w *worker) DoWrite(task event.WriteTask, done func()) {
	w.submitTask(workerTask{write: task, done: done, isShort: true})
}

func (w *worker) submitTask(task workerTask) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if task.isShort && !w.isBusy && len(w.tasks) == 0 && w.loop.inline.offerTask(inlineTask{w, task}) {
		w.isBusy = true
		return
	}
	w.tasks = append(w.tasks, task)
	w.wakeLocked()
}

func (w *worker) wakeLocked() {
	if len(w.tasks) > 0 && !w.isBusy {
		select {
		case w.wakeup <- struct{}{}:
		default:
		}
	}
}

// finishInline ends the task that the loop has run. It reports whether the caller must run the posted callbacks.
func (w *worker) finishInline(task workerTask) (isBatchDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isBatchDue = task.done != nil && w.loop.enqueueCallback(task.done); isBatchDue {
		w.loop.wakers.Done()
	}
	w.isBusy = false
	w.wakeLocked()
	return isBatchDue
}

// resumeTask gives the goroutine the task that the loop has not run.
func (w *worker) resumeTask(task workerTask) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tasks, w.isBusy = append([]workerTask{task}, w.tasks...), false
	w.wakeLocked()
}

func (w *worker) runTasks() {
	for isClosed := false; !isClosed; {
		select {
		case <-w.wakeup:
		case <-w.loop.lifetime.Done():
			isClosed = true
		}
		for task, isTaken := w.takeTask(); isTaken; task, isTaken = w.takeTask() {
			w.runTask(task)
			w.finishTask(task)
		}
	}
}

func (w *worker) runTask(task workerTask) {
	switch {
	case task.write != nil:
		task.write.FinishWrite(false)
	case task.isShort:
		task.work()
	default:
		start := readMonotonicTime()
		task.work()
		w.loop.poller.waiter.workTime.Add(int64(readMonotonicTime() - start))
	}
}

func (w *worker) takeTask() (task workerTask, isTaken bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isBusy || len(w.tasks) == 0 {
		return task, false
	}
	task, w.tasks[0] = w.tasks[0], workerTask{}
	if len(w.tasks) == 1 {
		w.tasks = w.tasks[:0]
	} else {
		w.tasks = w.tasks[1:]
	}
	w.isBusy = true
	return task, true
}

// finishTask frees the worker before task.done can run, so that its next task may run inline.
func (w *worker) finishTask(task workerTask) {
	w.mutex.Lock()
	mustWake := task.done != nil && w.loop.enqueueCallback(task.done)
	w.isBusy = false
	w.mutex.Unlock()
	if mustWake {
		w.loop.runOrWake()
	}
}
