package statemachine

import (
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/history"
)

func requireFirstPinCode(t *testing.T, snapshots *history.History, expected kv.Code) {
	t.Helper()
	_, err := snapshots.Pin(1, 0)
	requireEqual(t, "code of Pin(1)", kv.CodeOf(err), expected)
}

func TestResetDiscardsHistory(t *testing.T) {
	d, snapshots := newDriver(Limits{}), history.New(history.Limits{})
	snapshots.Add(d.applyOperations(buildPut("a", "1")).GetHistoryUpdate(), 0)
	requireFirstPinCode(t, snapshots, kv.CodeOK)
	d.SetStoreID(7)
	snapshots.Add(d.applyOperations(buildPut("a", "2")).GetHistoryUpdate(), 0)
	requireFirstPinCode(t, snapshots, kv.CodeSnapshotExpired)
}

func TestPinSurvivesACheckpointIfItsWholeTreeFits(t *testing.T) {
	for pinBytes, expected := range map[uint64]kv.Code{1 << 20: kv.CodeOK, 1 << 10: kv.CodeSnapshotExpired} {
		d, snapshots := newDriver(Limits{}), history.New(history.Limits{PinBytes: pinBytes})
		snapshots.Add(d.applyOperations(buildPut("large", strings.Repeat("x", 20_000))).GetHistoryUpdate(), 0)
		requireFirstPinCode(t, snapshots, kv.CodeOK)
		d.applyOperations(buildPut("a", "1"))
		d.Machine = restoreState(t, d.State())
		for range 2 {
			snapshots.Add(d.applyOperations(buildAdd("a", 1)).GetHistoryUpdate(), 0)
			requireFirstPinCode(t, snapshots, expected)
		}
	}
}
