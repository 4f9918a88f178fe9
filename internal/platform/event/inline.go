package event

// InlineWorker is a Worker that can save the two wakeups of a task by running it on the loop's thread, after the
// output of the current batch is written. DoInline has the ordering of Do, and its work is still off the
// loop: it may run concurrently with callbacks. So a simulation needs only Do.
type InlineWorker interface {
	Worker
	// DoInline is Do for work that is expected to be short. If it is not, another thread soon continues the loop.
	DoInline(work, done func())
}

// DoInline calls InlineWorker.DoInline, or Do if worker lacks it.
func DoInline(worker Worker, work, done func()) {
	if inline, isInline := worker.(InlineWorker); isInline {
		inline.DoInline(work, done)
	} else {
		worker.Do(work, done)
	}
}
