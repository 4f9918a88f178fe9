package statemachine

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// buildPopulatedDriver returns a machine that exports every kind of record.
func buildPopulatedDriver() *driver {
	d := newDriver(Limits{CommitRecordCount: 8, OutcomeCount: 2, QuotaBytes: 1 << 16})
	for range 10 {
		d.commitOperations(buildAdd("job/counter", 1))
	}
	d.commitOperations(buildPut("job/large", strings.Repeat("x", kv.MaxInlineBytes+1)))
	d.completeOtherBarriers(3)
	d.sendArrival("job/start", d.readRound("job/start"), 16, 3, 9)
	return d
}

func TestImportRejectsMissingOrCorruptRecord(t *testing.T) {
	records := exportRecords(t, buildPopulatedDriver().State())
	for index, record := range records {
		if _, err := importRecords(slices.Delete(slices.Clone(records), index, index+1)); err == nil {
			t.Errorf("import without record %d succeeded", index)
		}
		for offset := range min(len(record), 200) {
			corrupt := slices.Clone(records)
			corrupt[index] = bytes.Clone(record)
			corrupt[index][offset] ^= 1
			if _, err := importRecords(corrupt); err == nil {
				t.Errorf("import succeeded with a flipped bit at offset %d of record %d, of kind %d", offset, index, record[0])
			}
		}
	}
}

func TestExportStopsAtFirstError(t *testing.T) {
	expected, callCount := errors.New("disk full"), 0
	err := buildPopulatedDriver().State().Export(func([]byte) error {
		callCount++
		return expected
	})
	requireEqual(t, "error", err, expected)
	requireEqual(t, "call count", callCount, 1)
}

func FuzzApply(f *testing.F) {
	batch := AppendCommit(nil, 1, encodeBody(100, 14, kv.Txn{
		Conditions: []kv.Condition{{Kind: kv.ConditionAbsent, Key: "a"}},
		Operations: []kv.Operation{buildAdd("job/counter", 1), buildPrefixDeletion("job/"), buildPut("a", "1")},
	}))
	f.Add(EncodeEntry(time.Second, batch))
	f.Add(EncodeEntry(time.Hour, AppendArrival(batch, 2, &wire.Arrive{Name: "b", Round: 3, Size: 3, Ranks: []uint32{0, 2}})))
	state := buildPopulatedDriver().State()
	f.Fuzz(func(t *testing.T, data []byte) {
		machine := restoreState(t, state)
		machine.Apply(state.Index+1, data)
		machine.Apply(state.Index+2, data)
		machine.Publish()
		restoreState(t, machine.State())
	})
}

func FuzzImport(f *testing.F) {
	state := buildPopulatedDriver().State()
	records := exportRecords(f, state)
	for index, record := range records {
		f.Add(uint(index), record)
	}
	f.Fuzz(func(t *testing.T, index uint, record []byte) {
		changed := slices.Clone(records)
		changed[index%uint(len(changed))] = record
		if machine, err := importRecords(changed); err == nil {
			requireEqual(t, "digest of an accepted checkpoint", machine.State().Digest, state.Digest)
		}
	})
}
