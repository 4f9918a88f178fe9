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
	return k.evaluateKeyCondition(condition, level), nil
}

func (k *Keyspace) evaluateKeyCondition(condition *kv.Condition, level replicated.Level) bool {
	item := k.editor.Item(condition.Key)
	switch condition.Kind {
	case kv.ConditionVersionEquals:
		return item.Version == condition.Version
	case kv.ConditionValueEquals:
		if !item.Exists() || int(item.Size) != len(condition.Value) {
			return false
		}
		value, _ := k.editor.Value(condition.Key)
		return bytes.Equal(value, condition.Value)
	case kv.ConditionUnchangedSince:
		if item.Exists() {
			return item.Version <= condition.Version
		}
		return !k.deletions.mayHaveDeleted(condition.Key, condition.Version, level)
	default:
		return !item.Exists()
	}
}

// isPrefixUnchanged evaluates a kv.ConditionPrefixUnchangedSince.
func (k *Keyspace) isPrefixUnchanged(condition *kv.Condition) (isUnchanged bool, err error) {
	if k.directories.mayHaveDeletedUnder(condition.Key, condition.Version, &k.deletions) {
		return false, nil
	}
	isUnchanged = true
	k.editor.Scan(condition.Key, computePrefixEnd(condition.Key), func(key string, item kv.Item) bool {
		isUnchanged, err = item.Version <= condition.Version, k.writeSet.budget.addScan(key)
		return isUnchanged && err == nil
	})
	return isUnchanged, err
}
