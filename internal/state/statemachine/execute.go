package statemachine

import (
	"cmp"

	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/mutation"
	"holloway.example/rootcast/internal/state/txn"
)

// executeTxn applies all of request at the next version, or none of it. body is an encoded wire.CommitBody that has request.
// A transaction without writes also takes a version, so the one before is always the state that it saw.
//
// Refusals are replicated state, so their messages and the order of the checks are fixed for each feature level.
func (m *Machine) executeTxn(user uint32, request *kv.Txn, body []byte) wire.CommitReply {
	if err := txn.Validate(request, m.level); err != nil {
		return m.buildRefusal(err)
	}
	// Grants precede evaluation, since whether an operation writes or fails reveals its key's state.
	if err := m.authorizeTxn(user, request); err != nil {
		return m.buildRefusal(err)
	}
	// The leader paces large commits as it stages them, and merged ones as it admits them.
	isPaced := len(body) > wire.MaxSmallCommitBytes || request == &m.part.Txn
	if err := m.keys.StartCommit(m.getContext(), user, request, isPaced); err != nil {
		return m.buildRefusal(err)
	}
	reply := m.executeWithinBudget(user, request, body)
	m.addCost(m.keys.EndCommit(m.getContext(), reply.Result == kv.CodeOK))
	return reply
}

// executeWithinBudget is the part of executeTxn that has a cost.
func (m *Machine) executeWithinBudget(user uint32, request *kv.Txn, body []byte) wire.CommitReply {
	for index := range request.Conditions {
		if isTrue, err := m.keys.EvaluateCondition(&request.Conditions[index], m.level); err != nil {
			return m.buildRefusal(err)
		} else if !isTrue {
			return wire.CommitReply{Result: kv.CodeConditionFailed, Version: m.version, FailedCondition: uint32(index)}
		}
	}
	if first := &request.Operations[0]; first.Kind.IsLeaseOperation() {
		return m.executeLeaseOperation(user, first)
	}
	set := m.keys.EvaluateOperations(request.Operations, m.version+1)
	if set.HasTransfers() && set.Err == nil {
		set.Err = cmp.Or(m.leases.InheritLifetimes(m.getContext(), user, set.Writes), set.ChargeTransferredLifetimes())
	}
	if err := cmp.Or(m.leases.CheckWrites(m.getContext(), user, set.Writes), set.Err); err != nil {
		return m.buildRefusal(err)
	}
	if err := m.keys.ChargeQuotas(m.level, user, request.ChecksQuotasStepwise); err != nil {
		return m.buildRefusal(err)
	}
	m.makeRoomInEntry(set.GetCost())
	m.keys.AddCost(m.commitWrites(set.Writes, body))
	if set.TransfersLockKeys {
		m.pending.writes.LastLockTransferVersion = m.version
	}
	m.leases.ApplyWrites(m.getContext(), user, set.Writes)
	for index := range set.Writes {
		if applied := &set.Writes[index]; applied.Kind == txn.WriteDeletePrefix && applied.Origin != txn.OriginRange {
			m.abortRounds(applied.Key, user)
		}
	}
	return wire.CommitReply{Version: m.version, Results: set.Results}
}

// commitWrites applies the evaluated writes at the next version, and records them for watches and the history.
// body is an encoded wire.CommitBody that evaluates to writes. It returns the cost of recording their deletions.
func (m *Machine) commitWrites(writes []txn.Write, body []byte) txn.Cost {
	m.version++
	m.pending.writes.Add(m.version, body, m.entry)
	cost := m.keys.ApplyWrites(m.version, m.level)
	for index := range writes {
		if next := &writes[index]; next.Kind == txn.WriteDeletePrefix {
			m.pending.Prefixes = append(m.pending.Prefixes, next.Key)
		} else {
			m.addWrittenKey(next.Key)
		}
	}
	return cost
}

// addWrittenKey hashes key while it is in this core's cache. Each frontend would otherwise load and hash it again.
func (m *Machine) addWrittenKey(key string) {
	update, hasher := m.pending, fingerprint.Hasher(m.store)
	update.Keys = append(update.Keys, key)
	if !mutation.Enabled(mutation.DropFingerprint) || hasher.HashString(key)%4 != 0 {
		update.KeyFingerprints = hasher.AppendKey(update.KeyFingerprints, key)
	}
}
