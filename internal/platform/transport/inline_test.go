package transport

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

func TestLoopContinuesWhileInlineTaskBlocks(t *testing.T) {
	loop := startLoop(t, nil, DefaultLimits())
	events, release := make(chan string, 4), make(chan struct{})
	report := func(name string) func() { return func() { events <- name } }
	loop.Post(func() {
		blocked, other := loop.NewWorker(), loop.NewWorker()
		event.DoInline(blocked, func() { <-release }, report("blocked task"))
		event.DoInline(blocked, report("next task"), nil)
		event.DoInline(other, func() {}, func() { loop.NewTimer(report("timer")).Reset(0) })
	})
	first := receiveValue(t, events)
	close(release)
	rest := []string{receiveValue(t, events), receiveValue(t, events)}
	if slices.Sort(rest); first != "timer" || !slices.Equal(rest, []string{"blocked task", "next task"}) {
		t.Errorf("the events were %q and %q, expected the timer first", first, rest)
	}
}

func TestTasksOfAllKindsRunInOrder(t *testing.T) {
	const taskCount, kindCount = 600, 5
	loop := startLoop(t, nil, DefaultLimits())
	var worker event.Worker
	var worked, finished []int
	isFinished, nextIndex := make(chan struct{}), 0
	var submitTask func()
	submitTask = func() {
		index := nextIndex
		nextIndex++
		work := func() { worked = append(worked, index) }
		done := func() {
			if finished = append(finished, index); len(finished) == taskCount {
				close(isFinished)
			}
			// Groups of three tasks start on the loop's goroutine and an idle worker, and continue on a busy one.
			if len(finished) == nextIndex && nextIndex < taskCount {
				loop.NewTimer(func() { submitTask(); submitTask(); submitTask() }).Reset(time.Millisecond)
			}
		}
		if index%kindCount < 3 {
			event.DoInline(worker, work, done)
		} else {
			worker.Do(work, done)
		}
	}
	loop.Post(func() {
		worker = loop.NewWorker()
		submitTask()
		submitTask()
		submitTask()
	})
	receiveValue(t, isFinished)
	if len(worked) != taskCount || !slices.IsSorted(worked) || !slices.Equal(worked, finished) {
		t.Errorf("the tasks ran in the order %v, and finished in the order %v", worked, finished)
	}
}
