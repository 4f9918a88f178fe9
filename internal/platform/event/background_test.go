package event_test

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

func TestTasksGetTheIdleTimeAndAtLeastAQuarter(t *testing.T) {
	const taskCount, longTask, shortTask = 200, time.Millisecond, 200 * time.Microsecond
	for _, test := range []struct {
		name string
		// Each batch serves requestCount small requests for requestDuration.
		taskDuration, requestDuration time.Duration
		requestCount                  int
		minShare, maxShare            float64
	}{
		{"idle", longTask, 0, 0, 0.9, 1},
		{"short batches", longTask, longTask / 2, 1, 0.18, 0.3},
		{"long batches", longTask, 10 * longTask, 1, 0.18, 0.3},
		{"short tasks and few requests", shortTask, shortTask / 2, 1, 0.5, 0.7},
		{"short tasks and many requests", shortTask, shortTask / 2, 100, 0.18, 0.3},
	} {
		world := simulated.NewWorld(1)
		process := world.NewProcess(event.Peer{})
		loop := process.NewLoop()
		queue, startTime := event.NewBackgroundQueue(loop), loop.Now()
		queue.SharesLightBatches = true
		var indexes []int
		var serveRequests func()
		serveRequests = func() {
			process.AdvanceClock(test.requestDuration)
			for range test.requestCount {
				queue.CountSmallRequest()
			}
			loop.Defer(func() { loop.Post(serveRequests) })
		}
		loop.Post(func() {
			for index := range taskCount {
				queue.Push(func() {
					process.AdvanceClock(test.taskDuration)
					indexes = append(indexes, index)
				})
			}
			if test.requestDuration > 0 {
				serveRequests()
			}
		})
		if !world.RunUntil(time.Minute, func() bool { return len(indexes) == taskCount }) || !slices.IsSorted(indexes) {
			t.Fatalf("%s: these tasks ran: %v", test.name, indexes)
		}
		if share := float64(taskCount*test.taskDuration) / float64(loop.Now()-startTime); share < test.minShare || share > test.maxShare {
			t.Errorf("the tasks took %.2f of the time, expected %+v", share, test)
		}
	}
}
