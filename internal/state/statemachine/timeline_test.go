package statemachine

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestTimelinesAreReplicatedStateFromLevelIntegrity(t *testing.T) {
	d := newDriver(Limits{})
	d.applyBatch(0, AppendLevel(nil, LevelCapacity))
	requireEqual(t, "ID below LevelIntegrity", d.applyBatch(0, AppendTimeline(nil, 5)).Timelines.FindID(1), 0)
	d.applyBatch(0, AppendLevel(nil, LevelIntegrity))
	other := restoreState(t, d.State())
	other.Apply(other.index+1, EncodeEntry(0, AppendTimeline(nil, 8)))
	if d.applyBatch(0, AppendTimeline(nil, 7)).Digest == other.Publish().Digest {
		t.Error("two timelines have the same digest")
	}
	first := d.commitOperations(kv.Operation{Kind: kv.OperationPut, Key: "key"}).Version
	second := d.applyBatch(0, AppendCommit(AppendTimeline(nil, 9), 1, d.buildBody(kv.Operation{Kind: kv.OperationPut, Key: "key"}))).Version
	imported := restoreState(t, d.State()).State().Timelines
	requireEqual(t, "IDs after an import", [2]uint64{imported.FindID(first), imported.FindID(second)}, [2]uint64{7, 9})
}
