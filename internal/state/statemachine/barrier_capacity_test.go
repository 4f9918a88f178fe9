package statemachine

import (
	"fmt"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/barrier"
)

func TestUserLeavesRoomForBarriersOfOthers(t *testing.T) {
	for name, limits := range map[string]Limits{"rounds": {OpenRoundCount: 16}, "bytes": {OpenRoundBytes: 16 << 10}} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(limits)
			d.applyBatch(0, AppendLevel(nil, LevelAccounting))
			d.changePolicy(buildChange(kv.ChangeGrantWrite, 3, "job/"), buildChange(kv.ChangeGrantWrite, 1, "job/1/"),
				buildChange(kv.ChangeGrantWrite, 1, "job/2/"), buildChange(kv.ChangeGrantWrite, 2, "job/3/"))
			for size, index := uint32(16<<10), 0; size > 1; index++ {
				if d.sendArrivalSet(fmt.Sprint("job/1/", index), size, buildArrivalSet(1, 1, 0)).Err != nil {
					size /= 2
				}
			}
			d.Machine = restoreState(t, d.State())
			requireEqual(t, "refusal of the user's other job", kv.CodeOf(d.sendArrivalSet("job/2/ready", 2, buildArrivalSet(1, 1, 0)).Err), kv.CodeOverloaded)
			for _, barrierName := range []string{"job/3/ready", "ungranted"} {
				d.sendArrivalSet(barrierName, 2, buildArrivalSet(1, 1, 0))
				requireEqual(t, "outcome of "+barrierName, d.sendArrivalSet(barrierName, 2, buildArrivalSet(2, 1, 1)).Reply.Outcome, wire.BarrierReleased)
			}
			d.commitOperations(buildPrefixDeletion("job/"))
			requireEqual(t, "count of owners after the deletion", d.barriers.GetUsage().OwnerCount, 0)
		})
	}
}

func TestCheckpointRecordsOfLargeBarriersAreBounded(t *testing.T) {
	d, ranks := newDriverAtLevel(LevelAccounting), make([]uint32, 2*barrier.MaxChunkCallers+1)
	for index := range ranks {
		ranks[index] = uint32(index)
	}
	requireEqual(t, "outcome", d.sendArrivalSet("ended", uint32(len(ranks)), buildArrivalSet(1, 1, ranks...)).Reply.Outcome, wire.BarrierReleased)
	requireEqual(t, "IsPending", d.sendArrivalSet("open", kv.MaxBarrierSize, buildArrivalSet(1, 1, ranks...)).IsPending, true)
	for _, record := range exportRecords(t, d.State()) {
		if limitBytes := barrier.MaxChunkCallers*9 + 128; len(record) > limitBytes {
			t.Errorf("a record of kind %d has %d bytes, expected at most %d", record[0], len(record), limitBytes)
		}
	}
	restoreState(t, d.State())
}

func TestUserAtItsShareEvictsNoRecentWithdrawalOfAnother(t *testing.T) {
	for level, expectedOutcome := range map[FeatureLevel]wire.BarrierOutcome{LevelCapacity: wire.BarrierReleased, LevelIntegrity: 0} {
		d := newDriver(Limits{OpenRoundCount: 16})
		d.applyBatch(0, AppendLevel(nil, level))
		d.changePolicy(buildChange(kv.ChangeGrantWrite, heavyUser, "heavy/"), buildChange(kv.ChangeGrantWrite, lightUser, "light/"))
		d.sendArrivalSet("light/b", 2, buildArrivalSet(1, 2)) // This withdrawal has overtaken the arrival of epoch 1.
		d.Machine = restoreState(t, d.State())
		for index := 0; d.sendArrivalSet(fmt.Sprint("heavy/", index), 2, buildArrivalSet(1, 1, 0)).Err == nil; {
			index++
		}
		d.sendArrivalSet("light/b", 2, buildArrivalSet(1, 1, 0))
		requireEqual(t, "outcome for the other rank", d.sendArrivalSet("light/b", 2, buildArrivalSet(2, 1, 1)).Reply.Outcome, expectedOutcome)
	}
}

func TestOldWithdrawalsOfOthersRefuseNobody(t *testing.T) {
	d := startTwoUsers(Limits{OpenRoundCount: 16})
	for index := range 4 {
		d.sendArrivalSet(fmt.Sprint("light/", index), 2, buildArrivalSet(1, 2))
	}
	d.applyBatch(wire.MaxArrivalSetTTL, nil)
	for index := range 8 {
		requireEqual(t, "error within half of the limit", d.sendArrivalSet(fmt.Sprint("heavy/", index), 2, buildArrivalSet(1, 1, 0)).Err, nil)
	}
}
