package event

// InlineWorker is a Worker that can save the two wakeups of a task by running it on the loop's thread, after the
// output of the current batch is written. Both methods have the ordering of Do, and their work is still off the
// loop: it may run concurrently with callbacks. So a simulation needs only Do.
type InlineWorker interface {
	Worker
	// DoInline is Do for work that is expected to be short. If it is not, another thread soon continues the loop.
	DoInline(work, done func())
	// DoWrite is Do for task, whose write runs asynchronously if the file allows it.
	DoWrite(task WriteTask, done func())
}

// WriteTask is work that usually consists of one durable write.
type WriteTask interface {
	// PrepareWrite does not block. It reports false if the work is no single direct write.
	PrepareWrite() (DirectWrite, bool)
	// FinishWrite ends the work. If isDurable, it does not block. Otherwise it does all of the work:
	// PrepareWrite was not called, or any part of its write may have reached the file.
	FinishWrite(isDurable bool)
}

// DirectWrite is a write to a descriptor with O_DIRECT and O_DSYNC. Data and Offset are aligned to pages.
type DirectWrite struct {
	Descriptor int
	Data       []byte
	Offset     int64
	// Error, unless nil, receives the error of a write that fails or is short, before FinishWrite.
	Error *error
}

// DoInline calls InlineWorker.DoInline, or Do if worker lacks it.
func DoInline(worker Worker, work, done func()) {
	if inline, isInline := worker.(InlineWorker); isInline {
		inline.DoInline(work, done)
	} else {
		worker.Do(work, done)
	}
}

// DoWrite calls InlineWorker.DoWrite, or Do if worker lacks it.
func DoWrite(worker Worker, task WriteTask, done func()) {
	if inline, isInline := worker.(InlineWorker); isInline {
		inline.DoWrite(task, done)
	} else {
		worker.Do(func() { task.FinishWrite(false) }, done)
	}
}
