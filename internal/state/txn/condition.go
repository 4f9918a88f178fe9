package txn

import (
	"bytes"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/replicated"
)

// EvaluateCondition follows StartCommit, since a prefix condition uses the commit's range budget.
func (k *Keyspace) EvaluateCondition(condition *kv.Condition, level replicated.Level) (isTrue bool, err error) {
	if condition.Kind == kv.ConditionPrefixUnchangedSince {
		return k.isPrefixUnchanged(condition)
	}
	item := k.editor.Item(condition.Key)
	switch condition.Kind {
	case kv.ConditionVersionEquals:
		return item.Version == condition.Version, nil
	case kv.ConditionValueEquals:
		if !item.Exists() || int(item.Size) != len(condition.Value) {
			return false, nil
		}
		value, _ := k.editor.Value(condition.Key)
		return bytes.Equal(value, condition.Value), nil
	case kv.ConditionUnchangedSince:
		if item.Exists() {
			return item.Version <= condition.Version, nil
		}
		isDeleted, cost := k.deletions.mayHaveDeleted(condition.Key, condition.Version, level)
		return !isDeleted, k.writeSet.budget.addHashes(cost)
	default:
		return !item.Exists(), nil
	}
}

// isPrefixUnchanged evaluates a kv.ConditionPrefixUnchangedSince.
func (k *Keyspace) isPrefixUnchanged(condition *kv.Condition) (isUnchanged bool, err error) {
	isDeleted, cost := k.directories.mayHaveDeletedUnder(condition.Key, condition.Version, &k.deletions)
	if err = k.writeSet.budget.addHashes(cost); isDeleted || err != nil {
		return false, err
	}
	isUnchanged = true
	k.editor.Scan(condition.Key, computePrefixEnd(condition.Key), func(key string, item kv.Item) bool {
		isUnchanged, err = item.Version <= condition.Version, k.writeSet.budget.addScan(key, item.Size)
		return isUnchanged && err == nil
	})
	return isUnchanged, err
}
