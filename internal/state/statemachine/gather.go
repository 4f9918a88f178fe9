package statemachine

import (
	"iter"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/txn"
)

// The values of an allgather (see kv/gather.go) are keys with a TTL, which is extended while their rank waits.
// No result depends on these durations: a value that expires too early costs its ranks another round.

// abandonedValueTTL replaces txn.GatheredValueTTL once no rank waits. It covers a caller that moves its arrival.
const abandonedValueTTL = 500 * time.Millisecond

// scanGatheredValues yields the attachments below barrier in key order, which takes no access to the tree. The loop's body may change them.
func (m *Machine) scanGatheredValues(barrier string) iter.Seq[attachment] {
	return func(yield func(attachment) bool) {
		if m.level < LevelCapacity || !kv.IsGatherBarrier(barrier) {
			return
		}
		prefix := barrier + "/"
		for n := m.leases.attachments.root.findCeiling(prefix); n != nil && strings.HasPrefix(n.key, prefix); {
			if !yield(n.attachment) {
				return
			}
			n = m.leases.attachments.root.findCeiling(n.key + "\x00")
		}
	}
}

// releaseRound completes open at a version of its own. If it is an allgather, only that version has exactly its callers' values.
func (m *Machine) releaseRound(open round) wire.ArriveReply {
	hasValues := m.selectGatheredValues(&open)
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
	for value := range m.scanGatheredValues(open.name) {
		if callers.callers == nil && open.hasArrivalSets() {
			callers.callers = open.listCallers()
		}
		if _, caller, isValid := kv.ParseGatherKey(value.key); isValid && wire.Caller(caller).Rank() == nextRank && callers.hasCallers(wire.Caller(caller)) {
			nextRank++
		} else {
			otherKeys = append(otherKeys, value.key)
		}
	}
	switch isComplete := nextRank == open.size; {
	case isComplete && len(otherKeys) == 0:
		return true
	case isComplete && len(otherKeys) <= kv.MaxCommitOperations:
		for _, key := range otherKeys {
			m.leases.detachKey(key)
		}
		m.commitDeletions(otherKeys)
		return true
	case nextRank > 0 || len(otherKeys) > 0:
		m.deleteGatheredValues(open.name)
	}
	return false
}

func (m *Machine) deleteGatheredValues(barrier string) {
	m.leases.detachPrefix(barrier + "/")
	m.commitOwnOperations([]kv.Operation{{Kind: kv.OperationDeleteRawPrefix, Key: barrier + "/"}})
}

// abandonGatheredValues follows the withdrawal of a round's last rank.
func (m *Machine) abandonGatheredValues(barrier string) {
	for value := range m.scanGatheredValues(barrier) {
		if deadline := m.logTime + abandonedValueTTL; value.lease == 0 && value.deadline > deadline {
			m.setKeyDeadline(value, deadline)
		}
	}
}

// extendGatheredValue reports whether key, whose TTL has ended, is the value of a rank that waits. It then stays.
func (m *Machine) extendGatheredValue(key string) bool {
	barrier, caller, isValid := kv.ParseGatherKey(key)
	if !isValid || m.level < LevelCapacity {
		return false
	}
	open, isOpen := m.barriers.findRound(barrier)
	if rank := wire.Caller(caller).Rank(); !isOpen || rank >= open.size || !open.hasRank(rank) {
		return false
	}
	value, _ := m.leases.attachments.findAttachment(key)
	m.setKeyDeadline(value, m.logTime+txn.GatheredValueTTL)
	return true
}

func (m *Machine) setKeyDeadline(value attachment, deadline time.Duration) {
	m.leases.detachKey(value.key)
	value.deadline = deadline
	m.leases.attachKey(value)
}
