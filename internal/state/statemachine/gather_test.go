package statemachine

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/txn"
)

var testGatherBarrier = kv.FormatGatherBarrier("job/1/addresses")

// gatherDriver runs allgathers of two ranks, each on its own broker. Its window holds only the newest snapshot.
type gatherDriver struct {
	*driver
	t         reporter
	snapshots *history.History
}

func newGatherDriver(t *testing.T) *gatherDriver {
	return &gatherDriver{driver: newDriverAtLevel(LevelCapacity), t: t, snapshots: history.New(history.Limits{WindowBytes: 1})}
}

func (d *gatherDriver) putValue(rank uint32, ticket uint64, value string) kv.Code {
	key := kv.FormatGatherKey(testGatherBarrier, uint64(wire.NewCaller(rank, ticket)))
	return d.commitOperations(kv.Operation{Kind: kv.OperationPutGathered, Key: key, Value: []byte(value)}).Result
}

// arrive withdraws rank if ticket is zero. If that completes the round, it returns the values at its version.
func (d *gatherDriver) arrive(rank uint32, epoch, ticket uint64) (values []string, isReleased bool) {
	sent := wire.ArrivalSet{ID: 1 + uint64(rank), Epoch: epoch, TTL: wire.MaxArrivalSetTTL, LogTime: d.barriers.GetTime(d.logTime)}
	if ticket != 0 {
		sent.Callers = []wire.Caller{wire.NewCaller(rank, ticket)}
	}
	d.snapshots.Add(d.applyBatch(0, nil).GetHistoryUpdate(), 0)
	update := d.applyBatch(0, AppendArrivalSets(nil, 1, &wire.ArrivalSets{
		Name: testGatherBarrier, Round: d.readRound(testGatherBarrier), Size: 2, ArrivalSets: []wire.ArrivalSet{sent},
	}))
	d.snapshots.Add(update.GetHistoryUpdate(), 0)
	reply := update.Barriers[len(update.Barriers)-1].Reply
	if reply.Outcome != wire.BarrierReleased {
		return nil, false
	}
	content, err := d.snapshots.Pin(reply.Version, 0)
	requireEqual(d.t, "error of the pin", err, nil)
	content.View().Scan(nil, func(_ []byte, item kv.Item) bool {
		values = append(values, string(item.Data))
		return true
	})
	return values, true
}

func (d *gatherDriver) requireKeyCount(expected uint64) {
	d.t.Helper()
	requireEqual(d.t, "key count", d.State().Tree.KeyCount(), expected)
}

func TestReleasedVersionHasOnlyTheValuesOfItsCallers(t *testing.T) {
	d := newGatherDriver(t)
	d.putValue(0, 5, "zero")
	d.arrive(0, 1, 5)
	d.putValue(1, 5, "one")
	// These belong to calls that have failed, or that have another size.
	d.putValue(0, 4, "stale")
	d.putValue(1, 6, "stale")
	d.putValue(2, 5, "stale")
	d.Machine = restoreState(t, d.State())
	values, _ := d.arrive(1, 1, 5)
	requireEqual(t, "values", values, []string{"zero", "one"})
	d.requireKeyCount(0)
}

func TestRankWithSeveralCallersGetsTheValueWrittenLast(t *testing.T) {
	for _, tickets := range [][]uint64{{4, 5, 6}, {6, 5, 4}, {4, 6, 5}} {
		d := newGatherDriver(t)
		sent := wire.ArrivalSet{ID: 9, Epoch: 1, TTL: wire.MaxArrivalSetTTL}
		for index, value := range []string{"dead", "dead", "restarted"} {
			d.putValue(0, tickets[index], value)
			sent.Callers = append(sent.Callers, wire.NewCaller(0, tickets[index]))
		}
		d.putValue(0, 7, "not arrived")
		d.applyBatch(0, AppendArrivalSets(nil, 1, &wire.ArrivalSets{Name: testGatherBarrier, Size: 2, ArrivalSets: []wire.ArrivalSet{sent}}))
		d.putValue(1, 5, "one")
		values, _ := d.arrive(1, 1, 5)
		requireEqual(t, "values", values, []string{"restarted", "one"})
		d.requireKeyCount(0)
	}
}

func TestRoundWithALostValueHasNoValues(t *testing.T) {
	d := newGatherDriver(t)
	d.putValue(1, 5, "one")
	d.applyBatch(txn.GatheredValueTTL, nil)
	d.requireKeyCount(0)
	d.putValue(1, 4, "stale")
	d.putValue(0, 5, "zero")
	d.arrive(0, 1, 5)
	values, isReleased := d.arrive(1, 1, 5)
	requireEqual(t, "release", isReleased, true)
	requireEqual(t, "values", values, nil)
	d.requireKeyCount(0)
}

func TestValueLastsWhileItsRankWaits(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		d := newGatherDriver(t)
		d.putValue(0, 5, "zero")
		version := d.version
		for range 20 {
			d.arrive(0, 1, 5)
			d.applyBatch(3*time.Second, nil)
		}
		d.requireKeyCount(1)
		requireEqual(t, "version after the extensions", d.version, version)
		if isWithdrawn {
			d.arrive(0, 2, 0)
			d.applyBatch(abandonedValueTTL, nil)
		} else {
			d.applyBatch(txn.GatheredValueTTL, nil)
		}
		d.requireKeyCount(0)
	}
}

// The arrival of a call that times out expires at the call's deadline, which can precede its withdrawal.
func TestValueIsAbandonedWhenLastArrivalExpires(t *testing.T) {
	d := newGatherDriver(t)
	d.putValue(0, 5, "zero")
	d.arrive(0, 1, 5)
	d.applyBatch(wire.MaxArrivalSetTTL, nil)
	d.requireKeyCount(1)
	d.applyBatch(abandonedValueTTL, nil)
	d.requireKeyCount(0)
}

func TestGatheredPutNeedsItsKeyAndLevel(t *testing.T) {
	d := newGatherDriver(t)
	for _, key := range []string{"job/1/key", testGatherBarrier + "/", testGatherBarrier + "/000000000000000A"} {
		requireEqual(t, key, d.commitOperations(kv.Operation{Kind: kv.OperationPutGathered, Key: key}).Result, kv.CodeInvalidArgument)
	}
	d.driver = newDriverAtLevel(LevelCapacity - 1)
	requireEqual(t, "result at level 6", d.putValue(0, 5, "zero"), kv.CodeInvalidArgument)
}
