package statemachine

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
)

func TestChallengedRoundKeepsItsSizeUntilItsArrivalSetsEnd(t *testing.T) {
	const arrivalSetAge = 4 * time.Second
	for name, test := range map[string]struct {
		level                     FeatureLevel
		delay                     time.Duration
		shouldWithdraw, isRefused bool
	}{
		"before the answers":   {level: LevelProvenance, isRefused: true},
		"before the expiry":    {level: LevelProvenance, delay: wire.MaxArrivalSetTTL - arrivalSetAge - time.Millisecond, isRefused: true},
		"at the expiry":        {level: LevelProvenance, delay: wire.MaxArrivalSetTTL - arrivalSetAge},
		"after the withdrawal": {level: LevelProvenance, shouldWithdraw: true},
		"released level":       {level: LevelProvenance - 1},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriverAtLevel(test.level)
			d.applyBatch(time.Minute, nil)
			d.sendArrivalSet("b", 2, buildArrivalSet(1, 1, 0))
			d.applyBatch(arrivalSetAge, nil)
			d.Apply(d.index+1, nil) // an election
			requireEqual(t, "outcome of the last rank", d.sendArrivalSet("b", 2, buildArrivalSet(2, 1, 1)).Reply.Outcome, wire.BarrierChallenged)
			d.sendArrivalSet("b", 2, buildArrivalSet(2, 2))
			if test.shouldWithdraw {
				d.sendArrivalSet("b", 2, buildArrivalSet(1, 2))
			}
			d.applyBatch(test.delay, nil)
			d.Machine = restoreState(t, d.State())
			outcome := d.sendArrivalSet("b", 3, buildArrivalSet(3, 1, 2)).Reply.Outcome
			requireEqual(t, "refusal of size 3", outcome == wire.BarrierSizeMismatch, test.isRefused)
		})
	}
}
