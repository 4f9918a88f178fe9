package statemachine

import (
	"slices"
	"strings"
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
	var keys []string
	var outcome wire.GatherOutcome
	if m.isGatherBarrier(name) {
		if keys = m.selectGatheredValues(name, open); m.level >= LevelIntegrity {
			if outcome = wire.GatherVoid; keys != nil {
				outcome = wire.GatherComplete
			}
		}
	}
	m.version++
	event := m.barriers.Release(m.getContext(), open, outcome)
	m.pending.Barriers = append(m.pending.Barriers, event)
	if outcome == wire.GatherComplete {
		m.retainValues(name, open, keys)
	}
	if keys != nil {
		m.pending.hasGatheredValues = true
		m.deletePrefix(name + "/")
	}
	return event.Reply
}

// listGatheredKeys returns the keys below the barrier name in order, up to a count at which no round of size has values.
// Below LevelIntegrity it omits the keys without a TTL, such as copies of values.
func (m *Machine) listGatheredKeys(name string, size int) (keys []string) {
	prefix := name + "/"
	if m.level < LevelIntegrity {
		return slices.Collect(m.leases.ScanKeys(prefix))
	}
	m.keys.GetEditor().Scan(prefix, string(kv.PrefixEnd([]byte(prefix))), func(key string, _ kv.Item) bool {
		keys = append(keys, strings.Clone(key))
		return len(keys) <= size+kv.MaxCommitOperations
	})
	return keys
}

// selectGatheredValues keeps one value for each rank, and returns their keys. If a rank has none, it keeps no value.
// Of the callers that count, it selects the one that wrote last, since an earlier one may have died with its broker.
func (m *Machine) selectGatheredValues(name string, open *barrier.Round) (keptKeys []string) {
	var callers []wire.Caller
	var otherKeys []string
	for _, key := range m.listGatheredKeys(name, int(open.GetSize())) {
		if callers == nil {
			callers = open.ListCallers()
		}
		_, caller, isValid := kv.ParseGatherKey(key)
		_, isCounted := slices.BinarySearch(callers, wire.Caller(caller))
		switch rank := int(wire.Caller(caller).Rank()); {
		case isValid && isCounted && rank == len(keptKeys):
			keptKeys = append(keptKeys, key)
		case isValid && isCounted && rank+1 == len(keptKeys) && len(otherKeys) < kv.MaxCommitOperations &&
			m.keys.GetEditor().Item(key).Version > m.keys.GetEditor().Item(keptKeys[rank]).Version:
			keptKeys[rank], otherKeys = key, append(otherKeys, keptKeys[rank])
		default:
			otherKeys = append(otherKeys, key)
		}
	}
	switch isComplete := len(keptKeys) == int(open.GetSize()); {
	case isComplete && len(otherKeys) == 0:
		return keptKeys
	case isComplete && len(otherKeys) <= kv.MaxCommitOperations:
		for _, key := range otherKeys {
			m.leases.DetachKey(key)
		}
		m.commitDeletions(otherKeys)
		return keptKeys
	case len(keptKeys) > 0 || len(otherKeys) > 0:
		m.deletePrefix(name + "/")
	}
	return nil
}

func (m *Machine) deletePrefix(prefix string) {
	m.leases.DetachPrefix(prefix)
	m.commitOwnOperations([]kv.Operation{{Kind: kv.OperationDeleteRawPrefix, Key: prefix}})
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
