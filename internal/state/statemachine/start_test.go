package statemachine

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestStoreStartsOnce(t *testing.T) {
	machine := New(7, 1, Limits{})
	applyStart := func(batch []byte, store kv.StoreID, version uint64) *Update {
		machine.Apply(machine.index+1, EncodeEntry(0, AppendStart(batch, kv.Token{Store: store, Version: version})))
		return machine.Publish()
	}
	update := applyStart(AppendLevel(nil, LevelFencing), 7, 50)
	requireEqual(t, "version below LevelAccounting", update.Version, 0)
	requireEqual(t, "AcceptsStart below LevelAccounting", update.AcceptsStart(), false)

	update = applyStart(AppendLevel(nil, LevelAccounting), 6, 100)
	requireEqual(t, "version after an earlier store's start", update.Version, 100)
	requireEqual(t, "AcceptsStart after an earlier store's start", update.AcceptsStart(), true)

	requireEqual(t, "IsReset after the start", applyStart(nil, 7, 200).IsReset, true)
	update = applyStart(nil, 7, 300)
	requireEqual(t, "version after a repeated start", update.Version, 200)
	requireEqual(t, "AcceptsStart after the start", update.AcceptsStart(), false)
}
