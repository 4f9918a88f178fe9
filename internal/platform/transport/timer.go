package transport

import (
	"container/heap"
	"math"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

const noDeadline = time.Duration(math.MaxInt64)

// timerQueue is a heap of a loop's active timers, by deadline. It uses no runtime timers,
// because setting one wakes another thread. Deadlines are monotonic times since start.
//
// Postponing a timer costs no system call. Stopping the next one does, which is cheaper than a needless wakeup.
// Invariant between batches: armedDeadline is at most the earliest deadline.
type timerQueue struct {
	start         time.Time
	timers        []*timer
	armedDeadline time.Duration
	// isArmedTimerStopped is set once the timer of armedDeadline was stopped.
	isArmedTimerStopped bool
}

// timer implements event.Timer.
type timer struct {
	queue    *timerQueue
	callback func()
	deadline time.Duration
	index    int // in queue.timers, or -1 while stopped
}

// NewTimer implements event.Loop. Unlike Now, a timer's delay excludes time spent suspended.
func (l *Loop) NewTimer(callback func()) event.Timer {
	return &timer{queue: &l.timers, callback: callback, index: -1}
}

func (t *timer) Reset(delay time.Duration) {
	now := time.Since(t.queue.start)
	t.deadline = now + min(max(delay, 1), noDeadline-now)
	if t.index < 0 {
		heap.Push(t.queue, t)
	} else {
		heap.Fix(t.queue, t.index)
	}
}

func (t *timer) Stop() {
	if t.index >= 0 {
		heap.Remove(t.queue, t.index)
		t.queue.isArmedTimerStopped = t.queue.isArmedTimerStopped || t.deadline == t.queue.armedDeadline
	}
}

// runExpired runs the expired timers. One that they reset waits for the next batch.
func (q *timerQueue) runExpired(run func(callback func())) {
	now := time.Since(q.start)
	if q.armedDeadline <= now {
		q.armedDeadline = noDeadline
	}
	for len(q.timers) > 0 && q.timers[0].deadline <= now {
		expired := q.timers[0]
		expired.Stop()
		run(expired.callback)
	}
}

// armWakeup restores the invariant.
func (q *timerQueue) armWakeup(p *poller) {
	if len(q.timers) > 0 && (q.timers[0].deadline < q.armedDeadline || q.isArmedTimerStopped) {
		q.armedDeadline, q.isArmedTimerStopped = q.timers[0].deadline, false
		p.wakeAfter(q.armedDeadline - time.Since(q.start))
	}
}

func (q *timerQueue) Len() int           { return len(q.timers) }
func (q *timerQueue) Less(i, j int) bool { return q.timers[i].deadline < q.timers[j].deadline }

func (q *timerQueue) Swap(i, j int) {
	q.timers[i], q.timers[j] = q.timers[j], q.timers[i]
	q.timers[i].index, q.timers[j].index = i, j
}

func (q *timerQueue) Push(element any) {
	t := element.(*timer)
	t.index, q.timers = len(q.timers), append(q.timers, t)
}

func (q *timerQueue) Pop() any {
	lastIndex := len(q.timers) - 1
	t := q.timers[lastIndex]
	q.timers[lastIndex] = nil
	t.index, q.timers = -1, q.timers[:lastIndex]
	return t
}
