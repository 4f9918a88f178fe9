package frontend

import (
	"testing"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

func TestRoundOfAnotherSizeDoesNotEndWait(t *testing.T) {
	for _, outcome := range []wire.BarrierOutcome{wire.BarrierReleased, wire.BarrierDeleted} {
		outcomesBySize := map[uint32]wire.BarrierOutcome{}
		table := callTable{barriers: map[string][]barrierWaiter{}}
		for _, size := range []uint32{4, 1} {
			table.barriers["step"] = append(table.barriers["step"],
				barrierWaiter{size: size, done: func(reply *wire.ArriveReply, _ error) { outcomesBySize[size] = reply.Outcome }})
		}
		table.handleBarrierEvent(&statemachine.BarrierEvent{Name: "step", Reply: wire.ArriveReply{Outcome: outcome, Size: 1}})
		if outcomesBySize[1] != outcome || outcomesBySize[4] != wire.BarrierSizeMismatch {
			t.Errorf("outcome %d of a round of size 1 gave %v by size, expected a mismatch for size 4", outcome, outcomesBySize)
		}
	}
}
