package statemachine

import (
	"bytes"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statetest"
)

const testStore kv.StoreID = 0xabc

type reporter = statetest.Reporter

func requireEqual[T any](t reporter, subject string, actual, expected T) {
	t.Helper()
	statetest.RequireEqual(t, subject, actual, expected)
}

var buildPut, buildAdd, buildPrefixDeletion = statetest.BuildPut, statetest.BuildAdd, statetest.BuildPrefixDeletion

func encodeBody(sequence, recentIndex uint64, txn kv.Txn) []byte {
	var codec wire.Codec
	return codec.Append(nil, &wire.CommitBody{ID: wire.CommitID{Sequence: sequence}, RecentIndex: recentIndex, Txn: txn})
}

func exportRecords(t reporter, state *State) [][]byte {
	t.Helper()
	var records [][]byte
	if err := state.Export(func(record []byte) error {
		records = append(records, bytes.Clone(record))
		return nil
	}); err != nil {
		t.Fatalf("Export: %v", err)
	}
	return records
}

func importRecords(records [][]byte) (*Machine, error) {
	importer := NewImporter()
	for _, record := range records {
		if err := importer.Add(record); err != nil {
			return nil, err
		}
	}
	return importer.Finish()
}

func restoreState(t reporter, state *State) *Machine {
	t.Helper()
	restored, err := importRecords(exportRecords(t, state))
	if err != nil {
		t.Fatalf("import: %v", err)
	}
	requireEqual(t, "digest after import", restored.State().Digest, state.Digest)
	return restored
}

// driver applies one entry for each call, and publishes it.
type driver struct {
	*Machine
	sequence uint64
}

func newDriver(limits Limits) *driver { return &driver{Machine: New(testStore, 1, limits)} }

func (d *driver) applyBatch(elapsed time.Duration, batch []byte) *Update {
	d.Apply(d.index+1, EncodeEntry(elapsed, batch))
	return d.Publish()
}

func (d *driver) buildBody(operations ...kv.Operation) []byte {
	d.sequence++
	return encodeBody(d.sequence, d.index, kv.Txn{Operations: operations})
}

func (d *driver) applyOperations(operations ...kv.Operation) *Update {
	return d.applyBatch(0, AppendCommit(nil, 1, d.buildBody(operations...)))
}

func (d *driver) commitBody(body []byte) wire.CommitReply {
	return d.applyBatch(0, AppendCommit(nil, 1, body)).Commits[0].Reply
}

func (d *driver) commitOperations(operations ...kv.Operation) wire.CommitReply {
	return d.commitBody(d.buildBody(operations...))
}

// sendArrival returns the arrival's own event. Its timeout is one minute.
func (d *driver) sendArrival(name string, round uint64, size uint32, ranks ...uint32) BarrierEvent {
	arrive := wire.Arrive{Timeout: time.Minute, Name: name, Round: round, Size: size, Ranks: ranks}
	events := d.applyBatch(0, AppendArrival(nil, 1, &arrive)).Barriers
	return events[len(events)-1]
}

func (d *driver) readRound(name string) uint64 {
	round, _ := d.DescribeBarrier(name, false)
	return round
}

func (d *driver) readValue(key string) string {
	value, _ := d.State().Tree.Value([]byte(key))
	return string(value)
}
