package frontend

import (
	"errors"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

func TestOneUserCannotFillTheInspectionQueue(t *testing.T) {
	world := simulated.NewWorld(1)
	queue := inspectionQueue{worker: world.NewProcess(event.Peer{Name: "member"}).NewLoop().NewWorker()}
	for range 2 { // The second pass finds the slots released.
		answeredCounts := map[uint32]int{}
		for _, user := range []uint32{1000, 1001, 0} {
			for range 2 * maxQueuedInspections {
				queue.submit(user, func() error { return nil }, func(err error) {
					if err == nil {
						answeredCounts[user]++
					} else if !errors.Is(err, kv.ErrOverloaded) {
						t.Errorf("user %d got %v, expected %v", user, err, kv.ErrOverloaded)
					}
				})
			}
		}
		world.Run(time.Second)
		if answeredCounts[1000] != 4 || answeredCounts[1001] != 2 || answeredCounts[0] != 2 {
			t.Fatalf("answered inspections by user are %v, expected 4, 2 and 2 in the order of submission", answeredCounts)
		}
	}
}
