package barrier

import (
	"cmp"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/statetest"
)

// driver applies commands to a Table as the state machine does.
type driver struct {
	Table
	context replicated.Context
}

// newDriver gives the zero limits a value that no test reaches.
func newDriver(level replicated.Level, limits Limits) *driver {
	const largeLimit = 1 << 26
	return &driver{
		Table:   NewTable(Limits{largeLimit, largeLimit, cmp.Or(limits.OutcomeCount, largeLimit), cmp.Or(limits.OutcomeBytes, largeLimit)}),
		context: replicated.Context{Level: level, Policy: &kv.Policy{}},
	}
}

// sendArrivalSet arrives at the barrier "b".
func (d *driver) sendArrivalSet(size uint32, sent wire.ArrivalSet) {
	arrival := &wire.ArrivalSets{Name: "b", Round: d.ChooseRound("b"), Size: size, ArrivalSets: []wire.ArrivalSet{sent}}
	result, err := d.ApplyArrival(d.context, arrival, nil)
	if err != nil {
		panic(err)
	}
	if result.IsComplete {
		d.context.Version++
		d.Release(d.context, &result.Round, wire.GatherUnknown)
	}
}

// restoreTable replaces the table by an import of its records.
func (d *driver) restoreTable(t *testing.T) {
	t.Helper()
	state, restored := d.CaptureState(), NewTable(d.limits)
	restored.ImportSummary(state.GetSummary())
	state.ExportRecords(d.context.Level, func(kind byte, value wire.Layout) {
		var codec wire.Codec
		statetest.RequireEqual(t, "error of ImportRecord", restored.ImportRecord(&codec, kind, codec.Append(nil, value)), nil)
	})
	statetest.RequireEqual(t, "summary after the import", restored.GetSummary(), state.GetSummary())
	d.Table = restored
}

// buildArrivalSet returns the arrival set with ID 1, whose callers have ticket 1.
func buildArrivalSet(ranks ...uint32) wire.ArrivalSet {
	built := wire.ArrivalSet{ID: 1, Epoch: 1, TTL: wire.MaxArrivalSetTTL}
	for _, rank := range ranks {
		built.Callers = append(built.Callers, wire.NewCaller(rank, 1))
	}
	return built
}
