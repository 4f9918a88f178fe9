package frontend

import (
	"sync"
	"time"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// maxUpdateDelay bounds how long an update that nothing waits for stays in a frontend's queue.
const maxUpdateDelay = 10 * time.Millisecond

// updateQueue passes updates from the apply worker to a frontend. A wakeup costs more
// than an update, so the frontend is woken only for one that it waits for. It takes
// the others, in order, before its next request or after maxUpdateDelay.
//
// Invariant: while isLazy is set, the timer is running and nothing in the frontend
// waits for an update, other than for barriers and renewals.
type updateQueue struct {
	loop         event.Loop
	handleUpdate func(*statemachine.Update)
	timer        event.Timer
	// These belong to the frontend's loop.
	isTimerRunning, hasDrained bool
	finishBatch                func()

	mutex            sync.Mutex
	updates          []*statemachine.Update
	isLazy, isWaking bool
}

func (q *updateQueue) init(loop event.Loop, handleUpdate func(*statemachine.Update), needsEveryUpdate func() bool) {
	q.loop, q.handleUpdate = loop, handleUpdate
	q.timer = loop.NewTimer(func() {
		q.isTimerRunning = false
		q.drain()
	})
	q.finishBatch = func() {
		q.hasDrained = false
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.isLazy = q.isTimerRunning && !needsEveryUpdate()
		if !q.isLazy && len(q.updates) > 0 {
			q.wakeLocked()
		}
	}
}

// add is called by the apply worker.
func (q *updateQueue) add(update *statemachine.Update) {
	isAwaited := update.IsReset || len(update.Barriers) > 0
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updates = append(q.updates, update)
	if isAwaited || !q.isLazy {
		q.wakeLocked()
	}
}

func (q *updateQueue) wakeLocked() {
	if !q.isWaking {
		q.isWaking = true
		q.loop.Post(q.drain)
	}
}

// drainOncePerBatch must precede anything that may start to wait for an update.
func (q *updateQueue) drainOncePerBatch() {
	if !q.hasDrained {
		q.drain()
	}
}

func (q *updateQueue) drain() {
	if !q.hasDrained {
		q.hasDrained = true
		q.loop.Defer(q.finishBatch)
	}
	q.mutex.Lock()
	updates := q.updates
	q.updates, q.isWaking = nil, false
	q.mutex.Unlock()
	for _, update := range updates {
		q.handleUpdate(update)
	}
	if len(updates) > 0 && !q.isTimerRunning {
		q.isTimerRunning = true
		q.timer.Reset(maxUpdateDelay)
	}
}
