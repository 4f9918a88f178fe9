package statemachine

import (
	"encoding/binary"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

// batchQuotaDivisor sets the part of the memory quota by which the nodes of a batch may exceed it.
const batchQuotaDivisor = 8

// AppendBacklog appends a report that the leader has not published the last entryCount entries before this one. It needs
// LevelIntegrity, and must be the first command of its entry. An entry without one follows only published entries.
func AppendBacklog(batch []byte, entryCount uint64) []byte {
	var body [binary.MaxVarintLen64]byte
	return appendCommand(batch, command{kind: commandBacklog, body: binary.AppendUvarint(body[:0], entryCount)})
}

// splitBacklog returns the argument of the AppendBacklog that starts batch, or zero, and the other commands.
func splitBacklog(batch []byte) (entryCount uint64, rest []byte) {
	first, rest, _ := splitCommand(batch)
	if first.kind != commandBacklog {
		return 0, batch
	}
	entryCount, _, _ = replicated.SplitUvarint(first.body)
	return entryCount, rest
}

func (m *Machine) startEntry(batch []byte) {
	m.keys.GetEditor().MaxRewrittenBytes = 0
	entryCount, _ := splitBacklog(batch)
	m.keys.StartEntry(m.getContext(), m.index, m.index-1-min(entryCount, m.index-1))
}

func (m *Machine) addCost(cost txn.Cost) {
	m.entryCost, m.pending.Cost = m.entryCost.Add(cost), m.pending.Cost.Add(cost)
}

// GetEntryCost returns the cost of the last entry.
func (m *Machine) GetEntryCost() txn.Cost { return m.entryCost }

// TakeFlushCost returns the cost of the early builds that scans and full buffers have forced since its last call. It differs between members.
func (m *Machine) TakeFlushCost() txn.Cost {
	return txn.Cost{CopiedBytes: int(m.keys.GetEditor().TakeFlushedBytes())}
}

// GetPendingCost returns the Cost of the next Update so far.
func (m *Machine) GetPendingCost() txn.Cost { return m.pending.Cost }

// IsBatchFull reports whether the entries since the last Publish retain maxRetainedBytes, or rewrite as many
// nodes as fit beside the published tree. The caller should then publish before it applies another.
func (m *Machine) IsBatchFull(maxRetainedBytes int) bool {
	cost, limit := m.pending.Cost, &m.keys.MemoryLimit
	if int(m.pending.entryBytes)+cost.EstimateRetainedBytes() >= maxRetainedBytes {
		return true
	}
	treeBytes := m.keys.GetEditor().SizeBound().Footprint
	freeBytes := limit.QuotaBytes/batchQuotaDivisor + (limit.QuotaBytes-min(treeBytes, limit.QuotaBytes))/2
	return limit.IsSet() && cost.EstimateNodeBytes(treeBytes) >= max(freeBytes, kv.MaxCommitBytes)
}

// makeRoomInEntry precedes the writes of a commit. Below LevelIntegrity nothing bounds an entry, and it may rewrite the whole store. Once one
// retains more than that level allows, the machine gives up the published tree and the record of the changes since. The editor bounds the rest.
func (m *Machine) makeRoomInEntry(commitCost txn.Cost) {
	if m.level >= LevelIntegrity {
		return
	}
	previousBytes := m.entryCost.EstimateRetainedBytes()
	if previousBytes-m.releasedBytes+commitCost.EstimateRetainedBytes() <= m.keys.GetMaxRewrittenBytes()+tree.MaxBufferedBytes {
		return
	}
	m.keys.GetEditor().Size() // The last build then has published its state.
	released := *m.State()
	released.Index, released.Tree = 0, tree.New(released.Tree.Seed())
	m.published.Store(&released)
	m.pending.IsReset, m.pending.Keys, m.pending.Prefixes, m.pending.writes = true, nil, nil, history.CommitList{}
	m.releasedBytes, m.keys.GetEditor().MaxRewrittenBytes = previousBytes, m.keys.GetMaxRewrittenBytes()
	if m.OnRelease != nil {
		m.OnRelease()
	}
}
