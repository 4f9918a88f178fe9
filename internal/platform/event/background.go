package event

import "time"

const (
	// foregroundFactor is how much longer than the tasks a saturated loop serves small requests.
	foregroundFactor = 3
	// maxTasksPerBatch bounds the tasks that follow a long batch, or a pause of the process.
	maxTasksPerBatch                   = 8
	shortTaskDuration, fewRequestCount = 500 * time.Microsecond, 32
)

// BackgroundQueue runs the steps of large transfers in a loop's idle time: one in each batch that has no small request,
// so a small request waits for at most one step. A loop that is never idle gives them a quarter of its time.
// See journal/bulk-reads.md.
//
// Invariant: isActive is set while a callback of the queue is posted or deferred.
type BackgroundQueue struct {
	// SharesLightBatches runs a task of up to shortTaskDuration in each batch of fewer than fewRequestCount small requests. Set it on a relay,
	// which is seldom idle and sends a listing to many children. Elsewhere it only raised the latency beside scans. See journal/broker-cpu.md.
	SharesLightBatches bool

	loop     Loop
	tasks    []func()
	isActive bool
	// smallRequestCount is that of the current batch.
	smallRequestCount int
	// The last runCount tasks started at startTime. They took taskDuration each, until endTime. That includes writing their output.
	runCount                         int
	startTime, endTime, taskDuration time.Duration
	// onBatchStart is startBatch, and onBatchEnd is runTasks.
	onBatchStart, onBatchEnd func()
}

// PacedConn is a Conn whose large frames take time to receive.
type PacedConn interface {
	// PaceLargeInput makes the connection receive large frames in tasks of queue.
	PaceLargeInput(queue *BackgroundQueue)
}

// BlockedInputHandler is a Handler that needs to know when its peer's frames are not being read.
type BlockedInputHandler interface {
	// HandleBlockedInput is called when the next frame has waited for memory for a while.
	HandleBlockedInput()
}

// NewBackgroundQueue returns an empty queue.
func NewBackgroundQueue(loop Loop) *BackgroundQueue {
	q := &BackgroundQueue{loop: loop}
	q.onBatchStart, q.onBatchEnd = q.startBatch, q.runTasks
	return q
}

// CountSmallRequest records a request that large transfers must not delay. It reads no clock.
func (q *BackgroundQueue) CountSmallRequest() { q.smallRequestCount++ }

// Push runs task after the earlier ones. Callers bound the queue.
func (q *BackgroundQueue) Push(task func()) {
	q.tasks = append(q.tasks, task)
	if !q.isActive {
		q.isActive, q.endTime = true, q.loop.Now()
		q.loop.Defer(q.onBatchEnd)
	}
}

func (q *BackgroundQueue) startBatch() {
	if q.runCount > 0 {
		q.endTime = q.loop.Now()
		q.taskDuration, q.runCount = (q.endTime-q.startTime)/time.Duration(q.runCount), 0
	}
	q.smallRequestCount, q.isActive = 0, len(q.tasks) > 0
	if q.isActive {
		q.loop.Defer(q.onBatchEnd)
	}
}

func (q *BackgroundQueue) runTasks() {
	q.startTime = q.loop.Now()
	dueCount := int((q.startTime - q.endTime) / max(foregroundFactor*q.taskDuration, 1))
	if q.smallRequestCount == 0 || q.taskDuration == 0 {
		dueCount = 1
	} else if q.SharesLightBatches && q.smallRequestCount < fewRequestCount && q.taskDuration <= shortTaskDuration {
		dueCount = max(dueCount, 1)
	}
	q.runCount = min(dueCount, maxTasksPerBatch, len(q.tasks))
	for range q.runCount {
		task := q.tasks[0]
		q.tasks[0], q.tasks = nil, q.tasks[1:]
		task()
	}
	q.loop.Post(q.onBatchStart)
}
