package statemachine

import (
	"bytes"
	"cmp"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// executeTxn applies all of txn at the next version, or none of it. body is an encoded wire.CommitBody that has txn.
// A transaction without writes also takes a version, so the one before is always the state that it saw.
//
// Refusals are replicated state, so their messages and the order of the checks are fixed for each feature level.
func (m *Machine) executeTxn(user uint32, txn *kv.Txn, body []byte) wire.CommitReply {
	if err := m.validateTxn(txn); err != nil {
		return m.buildRefusal(err)
	}
	// Grants precede evaluation, since whether an operation writes or fails reveals its key's state.
	if err := m.authorizeTxn(user, txn); err != nil {
		return m.buildRefusal(err)
	}
	m.startRangeBudget()
	defer m.chargeRangeWork()
	for index := range txn.Conditions {
		if isTrue, err := m.evaluateCondition(&txn.Conditions[index]); err != nil {
			return m.buildRefusal(err)
		} else if !isTrue {
			return wire.CommitReply{Result: kv.CodeConditionFailed, Version: m.version, FailedCondition: uint32(index)}
		}
	}
	if first := &txn.Operations[0]; first.Kind.IsLeaseOperation() {
		return m.executeLeaseOperation(user, first)
	}
	set := &m.writeSet
	set.evaluateOperations(m.keys.editor, txn.Operations, m.version+1)
	if set.budget.used.byteCount > 0 && set.err == nil {
		set.err = m.inheritLifetimes(user, set.writes)
	}
	if err := cmp.Or(m.checkAttachments(user, set.writes), set.err); err != nil {
		return m.buildRefusal(err)
	}
	if err := m.keys.chargeQuotas(set, m.level, txn.ChecksQuotasStepwise); err != nil {
		return m.buildRefusal(err)
	}
	m.commitWrites(set.writes, body)
	for index := range set.writes {
		applied := &set.writes[index]
		m.updateAttachment(user, applied)
		if applied.kind == writeDeletePrefix && applied.origin != originRange {
			m.abortRounds(applied.key, user)
		}
	}
	return wire.CommitReply{Version: m.version, Results: set.results}
}

// commitWrites changes the tree at the next version, and records that for conditions, watches and History.
// body is an encoded wire.CommitBody that evaluates to writes.
func (m *Machine) commitWrites(writes []write, body []byte) {
	m.version++
	m.pending.writes = append(m.pending.writes, appliedCommit{version: m.version, body: body})
	for index := range writes {
		next := &writes[index]
		next.applyTo(m.keys.editor, m.version)
		if next.kind == writeDeletePrefix {
			m.pending.Prefixes = append(m.pending.Prefixes, next.key)
			m.keys.ledger.epoch++
			m.recordPrefixDeletion(next.key)
			continue
		}
		m.pending.Keys = append(m.pending.Keys, next.key)
		if next.kind == writeDelete && !next.wasAbsent {
			m.recordKeyDeletion(next.key)
		}
	}
}

func (m *Machine) evaluateCondition(condition *kv.Condition) (isTrue bool, err error) {
	if condition.Kind == kv.ConditionPrefixUnchangedSince {
		return m.isPrefixUnchanged(condition)
	}
	return m.evaluateKeyCondition(condition), nil
}

func (m *Machine) evaluateKeyCondition(condition *kv.Condition) bool {
	item := m.keys.editor.Item(condition.Key)
	switch condition.Kind {
	case kv.ConditionVersionEquals:
		return item.Version == condition.Version
	case kv.ConditionValueEquals:
		if !item.Exists() || int(item.Size) != len(condition.Value) {
			return false
		}
		value, _ := m.keys.editor.Value(condition.Key)
		return bytes.Equal(value, condition.Value)
	case kv.ConditionUnchangedSince:
		if item.Exists() {
			return item.Version <= condition.Version
		}
		return !m.deletions.mayHaveDeleted(condition.Key, condition.Version, m.level)
	default:
		return !item.Exists()
	}
}

// validateTxn refuses what the feature level lacks exactly as a release without that level does.
func (m *Machine) validateTxn(txn *kv.Txn) error {
	switch {
	case m.level.lacksDeletionLog():
		return validateOldTxn(txn)
	case m.level < LevelCapacity:
		return txn.ValidateUpTo(kv.KindsAtLevel6)
	}
	return txn.Validate()
}
