package event

import "time"

const (
	// A loop is contended while it gets a small request every contendedRequestInterval, over at least contentionInterval.
	contendedRequestInterval = 10 * time.Millisecond
	contentionInterval       = time.Second
	// backgroundPauseFactor leaves the tasks a quarter of the loop's time.
	backgroundPauseFactor = 3
	// These bound one pause, and that pause times the number of queued tasks, so that no transfer times out.
	maxBackgroundPause = 5 * time.Millisecond
	maxTotalPause      = 250 * time.Millisecond
)

// BackgroundQueue runs the steps of large transfers one at a time, with pauses in which the loop serves only small
// requests. See journal/heavy-users.md.
//
// Invariant: isActive is set from a Push until the pause after the last task has ended.
type BackgroundQueue struct {
	loop     Loop
	timer    Timer
	tasks    []func()
	isActive bool
	// requestCount counts from intervalStart, and isContended describes the interval before that.
	requestCount  int
	intervalStart time.Duration
	isContended   bool
}

// PacedConn is a Conn whose large frames take time to receive.
type PacedConn interface {
	// PaceLargeInput makes the connection receive large frames in tasks of queue, while that is contended.
	PaceLargeInput(queue *BackgroundQueue)
}

// BlockedInputHandler is a Handler that needs to know when its peer's frames are not being read.
type BlockedInputHandler interface {
	// HandleBlockedInput is called when the next frame has waited for memory for a while.
	HandleBlockedInput()
}

// NewBackgroundQueue returns an empty queue.
func NewBackgroundQueue(loop Loop) *BackgroundQueue {
	q := &BackgroundQueue{loop: loop, intervalStart: loop.Now()}
	q.timer = loop.NewTimer(q.runTask)
	return q
}

// CountSmallRequest records a request that large transfers must not delay. It reads no clock.
func (q *BackgroundQueue) CountSmallRequest() { q.requestCount++ }

// IsContended reports whether a step of a large transfer must go through Push.
func (q *BackgroundQueue) IsContended() bool {
	now := q.loop.Now()
	if elapsed := now - q.intervalStart; elapsed >= contentionInterval {
		q.isContended = int(elapsed/contendedRequestInterval) <= q.requestCount
		q.requestCount, q.intervalStart = 0, now
	}
	return q.isContended
}

// Push runs task after the earlier ones. Callers bound the queue.
func (q *BackgroundQueue) Push(task func()) {
	q.tasks = append(q.tasks, task)
	if !q.isActive {
		q.isActive = true
		q.timer.Reset(0)
	}
}

func (q *BackgroundQueue) runTask() {
	if len(q.tasks) == 0 {
		q.isActive = false
		return
	}
	task, startTime := q.tasks[0], q.loop.Now()
	q.tasks[0], q.tasks = nil, q.tasks[1:]
	task()
	// The time until the next batch includes the writing of the task's output.
	q.loop.Post(func() {
		pause := backgroundPauseFactor * (q.loop.Now() - startTime)
		q.timer.Reset(min(pause, maxBackgroundPause, maxTotalPause/time.Duration(1+len(q.tasks))))
	})
}
