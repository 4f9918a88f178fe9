package statemachine

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/txn"
)

// The values of an allgather (see kv/gather.go) are keys with a TTL, which is extended while their rank waits.
// No result depends on these durations: a value that expires too early costs its ranks another round.

// abandonedValueTTL replaces txn.GatheredValueTTL once no rank waits. It covers a caller that moves its arrival.
const abandonedValueTTL = 500 * time.Millisecond

// releaseRound completes open at a version of its own. If it is an allgather, only that version has exactly its callers' values.
func (m *Machine) releaseRound(open round) wire.ArriveReply {
	hasValues := m.isGatherBarrier(open.name) && m.selectGatheredValues(&open)
	m.version++
	reply := m.endRound(open, wire.BarrierReleased)
	if hasValues {
		m.deleteGatheredValues(open.name)
	}
	return reply
}

// selectGatheredValues keeps one value for each rank, of a caller that counts, and reports true. If a rank has none, it keeps no value.
func (m *Machine) selectGatheredValues(open *round) (hasValues bool) {
	var callers callerRecord
	var otherKeys []string
	nextRank := uint32(0)
	// The values all have a TTL, so listing them takes no access to the tree.
	for key := range m.leases.ScanKeys(open.name + "/") {
		if callers.callers == nil && open.hasArrivalSets() {
			callers.callers = open.listCallers()
		}
		if _, caller, isValid := kv.ParseGatherKey(key); isValid && wire.Caller(caller).Rank() == nextRank && callers.hasCallers(wire.Caller(caller)) {
			nextRank++
		} else {
			otherKeys = append(otherKeys, key)
		}
	}
	switch isComplete := nextRank == open.size; {
	case isComplete && len(otherKeys) == 0:
		return true
	case isComplete && len(otherKeys) <= kv.MaxCommitOperations:
		for _, key := range otherKeys {
			m.leases.DetachKey(key)
		}
		m.commitDeletions(otherKeys)
		return true
	case nextRank > 0 || len(otherKeys) > 0:
		m.deleteGatheredValues(open.name)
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

// abandonGatheredValues follows the withdrawal of a round's last rank.
func (m *Machine) abandonGatheredValues(name string) {
	if m.isGatherBarrier(name) {
		m.leases.LimitDeadlines(name+"/", m.logTime+abandonedValueTTL)
	}
}

// extendGatheredValue returns a new deadline if key, whose TTL has ended, is the value of a rank that waits, and otherwise zero.
func (m *Machine) extendGatheredValue(key string) time.Duration {
	name, caller, isValid := kv.ParseGatherKey(key)
	if !isValid || m.level < LevelCapacity {
		return 0
	}
	open, isOpen := m.barriers.findRound(name)
	if rank := wire.Caller(caller).Rank(); !isOpen || rank >= open.size || !open.hasRank(rank) {
		return 0
	}
	return m.logTime + txn.GatheredValueTTL
}
