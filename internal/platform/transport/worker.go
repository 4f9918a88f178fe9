package transport

import (
	"sync"

	"holloway.example/rootcast/internal/platform/event"
)

// worker implements event.Worker with one goroutine, which lasts until the loop closes. Its users bound the queue.
type worker struct {
	loop   *Loop
	wakeup chan struct{} // capacity 1

	mutex sync.Mutex
	tasks []workerTask
}

type workerTask struct{ work, done func() }

// NewWorker implements event.Loop.
func (l *Loop) NewWorker() event.Worker {
	w := &worker{loop: l, wakeup: make(chan struct{}, 1)}
	l.goroutines.Go(w.runTasks)
	return w
}

func (w *worker) Do(work, done func()) {
	w.mutex.Lock()
	w.tasks = append(w.tasks, workerTask{work, done})
	w.mutex.Unlock()
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

func (w *worker) runTasks() {
	var batch []workerTask
	for isClosed := false; !isClosed; {
		select {
		case <-w.wakeup:
		case <-w.loop.lifetime.Done():
			isClosed = true
		}
		w.mutex.Lock()
		batch, w.tasks = w.tasks, batch[:0]
		w.mutex.Unlock()
		for _, task := range batch {
			task.work()
			if task.done != nil {
				w.loop.PostAndRun(task.done)
			}
		}
		clear(batch)
	}
}
