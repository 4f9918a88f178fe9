package statemachine

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/barrier"
	"holloway.example/rootcast/internal/state/txn"
)

// The values of an allgather (see kv/gather.go) are keys with a TTL, which is extended while their rank waits.
// No result depends on these durations: a value that expires too early costs its ranks another round.

// abandonedValueTTL replaces txn.GatheredValueTTL once no rank waits. It covers a caller that moves its arrival.
const abandonedValueTTL = 500 * time.Millisecond

// releaseRound completes open at a version of its own. If it is an allgather, only that version has exactly its callers' values.
func (m *Machine) releaseRound(name string, open *barrier.Round) wire.ArriveReply {
	hasValues := m.isGatherBarrier(name) && m.selectGatheredValues(name, open)
	m.version++
	event := m.barriers.Release(m.getContext(), open)
	m.pending.Barriers = append(m.pending.Barriers, event)
	if hasValues {
		m.pending.hasGatheredValues = true
		m.deleteGatheredValues(name)
	}
	return event.Reply
}

// selectGatheredValues keeps one value for each rank, and reports true. If a rank has none, it keeps no value.
// Of the callers that count, it selects the one that wrote last, since an earlier one may have died with its broker.
func (m *Machine) selectGatheredValues(name string, open *barrier.Round) (hasValues bool) {
	var callers []wire.Caller
	var otherKeys []string
	var keptKey string // of the rank before nextRank
	nextRank := uint32(0)
	// The values all have a TTL, so listing them takes no access to the tree.
	for key := range m.leases.ScanKeys(name + "/") {
		if callers == nil {
			callers = open.ListCallers()
		}
		_, caller, isValid := kv.ParseGatherKey(key)
		_, isCounted := slices.BinarySearch(callers, wire.Caller(caller))
		switch rank := wire.Caller(caller).Rank(); {
		case isValid && isCounted && rank == nextRank:
			keptKey, nextRank = key, nextRank+1
		case isValid && isCounted && rank+1 == nextRank && len(otherKeys) < kv.MaxCommitOperations &&
			m.keys.GetEditor().Item(key).Version > m.keys.GetEditor().Item(keptKey).Version:
			keptKey, otherKeys = key, append(otherKeys, keptKey)
		default:
			otherKeys = append(otherKeys, key)
		}
	}
	switch isComplete := nextRank == open.GetSize(); {
	case isComplete && len(otherKeys) == 0:
		return true
	case isComplete && len(otherKeys) <= kv.MaxCommitOperations:
		for _, key := range otherKeys {
			m.leases.DetachKey(key)
		}
		m.commitDeletions(otherKeys)
		return true
	case nextRank > 0 || len(otherKeys) > 0:
		m.deleteGatheredValues(name)
	}
	return false
}

func (m *Machine) deleteGatheredValues(name string) {
	m.leases.DetachPrefix(name + "/")
	m.commitOwnOperations([]kv.Operation{{Kind: kv.OperationDeleteRawPrefix, Key: name + "/"}})
}

func (m *Machine) isGatherBarrier(name string) bool {
	return m.level >= LevelCapacity && kv.IsGatherBarrier(name)
}

// abandonGatheredValues follows the withdrawal or the expiry of a round's last rank.
func (m *Machine) abandonGatheredValues(name string) {
	if m.isGatherBarrier(name) {
		m.addCost(m.leases.LimitDeadlines(m.level, name+"/", m.logTime+abandonedValueTTL))
	}
}

// extendGatheredValue returns a new deadline if key, whose TTL has ended, is the value of a rank that waits, and otherwise zero.
func (m *Machine) extendGatheredValue(key string) time.Duration {
	name, caller, isValid := kv.ParseGatherKey(key)
	if !isValid || m.level < LevelCapacity || !m.barriers.IsWaiting(name, wire.Caller(caller).Rank()) {
		return 0
	}
	return m.logTime + txn.GatheredValueTTL
}
