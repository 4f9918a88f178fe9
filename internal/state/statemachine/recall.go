package statemachine

import (
	"cmp"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/barrier"
	"holloway.example/rootcast/internal/state/txn"
)

// wire/gather.go describes how late ranks get the values of an allgather.

const (
	// defaultRetainedBytes bounds the retained rounds of a store without a memory limit.
	defaultRetainedBytes = 256 << 20
	// minRecallInterval bounds the work that a few bytes of log can cause. Members keep a recall's snapshot for longer.
	minRecallInterval = 5 * time.Second
)

// computeRetainedLimit lets retained rounds use the part of the members' heap that is reserved for leases, and that those leave free.
func (m *Machine) computeRetainedLimit() uint64 {
	quotaBytes := cmp.Or(m.keys.MemoryLimit.LeaseQuotaBytes, defaultRetainedBytes)
	return quotaBytes - min(m.leases.MeasureBytes(), quotaBytes)
}

func (m *Machine) evictRetainedRounds() {
	if m.barriers.GetRetainedBytes() > 0 {
		m.barriers.EvictRetainedRounds(m.computeRetainedLimit())
	}
}

// retainValues follows the release of complete. keys holds the key of each rank's value.
func (m *Machine) retainValues(name string, complete *barrier.Round, keys []string) {
	m.barriers.RetainValues(complete, m.version, func(yield func(barrier.GatheredValue) bool) {
		for _, key := range keys {
			_, caller, _ := kv.ParseGatherKey(key)
			if data, _ := m.keys.GetEditor().Value(key); !yield(barrier.GatheredValue{Caller: wire.Caller(caller), Data: data}) {
				return
			}
		}
	}, m.computeRetainedLimit())
	if round, isRetained := m.barriers.FindRetainedRound(name, m.version); isRetained {
		m.addCost(computeCopyCost(&round))
	}
}

// executeGatherCommit applies m.body, for which wire.IsGatherTxn holds. Receipts take no version.
func (m *Machine) executeGatherCommit() wire.CommitReply {
	for _, operation := range m.body.Txn.Operations {
		var command wire.GatherCommand
		if err := m.codec.Parse(operation.Value, &command); err != nil {
			return m.buildRefusal(kv.Errorf(kv.CodeInvalidArgument, "allgather command of %d bytes: %v", len(operation.Value), err))
		}
		if user := m.body.User; user != 0 {
			access := m.rules.GetPolicy().GetAccess(user)
			if err := cmp.Or(access.CheckWrite(operation.Key), access.CheckReadsAt(command.Version, []byte(operation.Key))); err != nil {
				return m.buildRefusal(err)
			}
		}
		if command.ExpiredVersion != 0 {
			return m.recallValues(operation.Key, &command)
		}
		m.barriers.RecordReceipts(operation.Key, command.Version, command.Ranks)
	}
	return wire.CommitReply{Version: m.version}
}

// recallValues lets the ranks that are late together share one commitRecall.
func (m *Machine) recallValues(name string, command *wire.GatherCommand) wire.CommitReply {
	round, isRetained := m.barriers.FindRetainedRound(name, command.Version)
	result := wire.GatherRecallReply{Outcome: wire.GatherComplete, Version: round.RecallVersion}
	switch {
	case !isRetained:
		result = wire.GatherRecallReply{Outcome: m.barriers.FindGatherOutcome(name, command.Version)}
	case round.RecallVersion > command.ExpiredVersion:
	case round.RecallVersion != 0 && m.logTime < round.RecallTime+minRecallInterval:
		return m.buildRefusal(kv.Errorf(kv.CodeUnavailable, "the values of allgather %.128q were recalled less than %s ago", name, minRecallInterval))
	default:
		err := cmp.Or(m.keys.StartCommit(m.getContext(), m.body.User, &m.body.Txn, false), m.keys.ReserveCost(computeCopyCost(&round)))
		m.addCost(m.keys.EndCommit(m.getContext(), err == nil))
		if err != nil {
			return m.buildRefusal(err)
		}
		result.Version = m.commitRecall(name, round)
	}
	return wire.CommitReply{Version: m.version, Results: result.Pack()}
}

// commitRecall puts the values of round at the version that it returns, and deletes them at the next.
func (m *Machine) commitRecall(name string, round barrier.RetainedRound) uint64 {
	prefix := kv.FormatRecallPrefix(name)
	// Keys that a user has put or copied there must not pass for values.
	m.deletePrefix(prefix)
	var puts []kv.Operation
	for value := range round.ListValues() {
		puts = append(puts, kv.Operation{Kind: kv.OperationPut, Key: kv.FormatGatherKey(prefix[:len(prefix)-1], uint64(value.Caller)), Value: value.Data})
	}
	for operations := range slices.Chunk(puts, kv.MaxCommitOperations) {
		m.commitOwnOperations(operations)
	}
	round.RecallVersion, round.RecallTime = m.version, m.logTime
	m.barriers.StoreRetainedRound(round)
	m.pending.hasGatheredValues = true
	m.deletePrefix(prefix)
	return round.RecallVersion
}

// computeCopyCost returns the cost of copying the values of round from the tree or to it.
func computeCopyCost(round *barrier.RetainedRound) txn.Cost {
	keyCount, byteCount := round.MeasureKeys()
	return txn.Cost{KeyCount: keyCount, CopiedBytes: byteCount}
}
