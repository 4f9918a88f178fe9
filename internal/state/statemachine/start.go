package statemachine

import (
	"encoding/binary"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/replicated"
)

// AppendStart appends a command that starts the versions of the store first.Store at first.Version, unless the log has a higher one.
// It has no effect below LevelAccounting, or if that store has started.
func AppendStart(batch []byte, first kv.Token) []byte {
	body := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(first.Store)), first.Version)
	return appendCommand(batch, command{kind: commandStart, body: body})
}

// applyStart must not read m.store, because a forced recovery replays the commands of earlier stores under its new ID.
func (m *Machine) applyStart(body []byte) {
	store, rest, _ := replicated.SplitUvarint(body)
	firstVersion, _, ok := replicated.SplitUvarint(rest)
	if !ok || m.level.LacksStartCommand() || kv.StoreID(store) == m.startedStore {
		return
	}
	m.startedStore = kv.StoreID(store)
	if firstVersion > m.version {
		m.version, m.pending.IsReset = firstVersion, true
	}
}

// AcceptsStart reports whether an AppendStart of the snapshot's store would take effect.
func (s *Snapshot) AcceptsStart() bool {
	return !s.Level.LacksStartCommand() && s.startedStore != s.Store
}
