package event_test

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

func TestQueueIsContendedOnlyBesideSmallRequests(t *testing.T) {
	world := simulated.NewWorld(1)
	queue := event.NewBackgroundQueue(world.NewProcess(event.Peer{}).NewLoop())
	for _, requestCount := range []int{0, 1000, 1, 1000, 0} {
		for range requestCount {
			queue.CountSmallRequest()
		}
		world.Run(time.Second)
		if isContended := queue.IsContended(); isContended != (requestCount > 1) {
			t.Errorf("IsContended is %t after %d requests in a second", isContended, requestCount)
		}
	}
}

func TestTasksRunInOrderWithBoundedPauses(t *testing.T) {
	const taskDuration = time.Millisecond
	for _, test := range []struct {
		taskCount          int
		minShare, maxShare float64
	}{{20, 0.2, 0.3}, {5000, 0.7, 1}} {
		world := simulated.NewWorld(1)
		process := world.NewProcess(event.Peer{})
		loop := process.NewLoop()
		queue, startTime := event.NewBackgroundQueue(loop), loop.Now()
		var indexes []int
		for index := range test.taskCount {
			queue.Push(func() {
				process.AdvanceClock(taskDuration)
				indexes = append(indexes, index)
			})
		}
		if !world.RunUntil(time.Minute, func() bool { return len(indexes) == test.taskCount }) || !slices.IsSorted(indexes) {
			t.Fatalf("of %d tasks, these ran: %v", test.taskCount, indexes)
		}
		share := float64(test.taskCount) * float64(taskDuration) / float64(loop.Now()-startTime)
		if share < test.minShare || share > test.maxShare {
			t.Errorf("the tasks took %.2f of the time, expected %+v", share, test)
		}
	}
}
