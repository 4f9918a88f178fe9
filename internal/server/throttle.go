package server

import (
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

// throttle coalesces triggers into runs of an action that are at least an interval
// apart. After a quiet interval, the action runs at the end of the current batch of events.
type throttle struct {
	loop        event.Loop
	run         func()
	timer       event.Timer
	nextRun     time.Duration
	isScheduled bool
}

func (t *throttle) init(loop event.Loop, interval time.Duration, action func()) {
	t.loop = loop
	t.run = func() {
		t.isScheduled, t.nextRun = false, loop.Now()+interval
		action()
	}
	t.timer = loop.NewTimer(t.run)
}

func (t *throttle) trigger() {
	if t.isScheduled {
		return
	}
	t.isScheduled = true
	if delay := t.nextRun - t.loop.Now(); delay > 0 {
		t.timer.Reset(delay)
	} else {
		t.loop.Defer(t.run)
	}
}
