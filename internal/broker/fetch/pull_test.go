package fetch

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/server"
)

func TestPullerAddsOnlyLowerVersionsAndRetries(t *testing.T) {
	world := simulated.NewWorld(1)
	loop := world.NewProcess(event.Peer{}).NewLoop()
	var lowestVersion uint64
	var pulled []uint64
	var finishPull func(*wire.ReadReply, error)
	puller := NewPuller(loop, new(server.Head), func() uint64 { return lowestVersion }, func(read *wire.Read, done func(*wire.ReadReply, error)) {
		pulled, finishPull = append(pulled, read.Freshness.Version), done
	})
	for _, lowestVersion = range []uint64{0, 1000, 1000, 7, 8, 7} {
		loop.Post(puller.SchedulePull)
		world.Run(time.Second)
	}
	finishPull(nil, kv.ErrUnavailable)
	world.Run(time.Second)
	if expected := []uint64{1000, 7, 7}; !slices.Equal(pulled, expected) {
		t.Errorf("versions %v were pulled, expected %v", pulled, expected)
	}
}
