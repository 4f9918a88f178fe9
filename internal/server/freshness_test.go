package server

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

func TestLatestReadsShareOnlyAnUnsentConfirmation(t *testing.T) {
	world := simulated.NewWorld(1)
	loop := world.NewProcess(event.Peer{}).NewLoop()
	var calls []func(*wire.ReadIndexReply, error)
	c := newConfirmer(loop, new(Head), func(_ *wire.ReadIndex, done func(*wire.ReadIndexReply, error)) { calls = append(calls, done) })
	var versions []uint64
	resolveBatch := func(modes ...wire.Mode) {
		loop.Post(func() {
			for _, mode := range modes {
				r := &Request{referenceCount: 1}
				c.resolveFreshness(r, wire.Freshness{Mode: mode, Staleness: time.Minute}, func() { versions = append(versions, r.minVersion) })
			}
		})
		world.Run(time.Second)
	}
	resolveBatch(wire.ModeLatest, wire.ModeMaxStaleness)
	resolveBatch(wire.ModeLatest)
	for index, done := range calls {
		done(&wire.ReadIndexReply{Version: uint64(index + 1)}, nil)
	}
	resolveBatch(wire.ModeMaxStaleness)
	c.reset()
	resolveBatch(wire.ModeMaxStaleness)
	if expected := []uint64{1, 1, 2, 2}; !slices.Equal(versions, expected) || len(calls) != 3 {
		t.Errorf("the minimum versions are %v after %d calls, expected %v after 3", versions, len(calls), expected)
	}
}
