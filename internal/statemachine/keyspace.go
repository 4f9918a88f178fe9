package statemachine

import (
	"bytes"
	"errors"
	"strconv"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/tree"
)

// keyspace applies operations to the tree atomically, and enforces the quotas.
//
// The editor's bound on its size depends on batching, so the bound may only accept
// a commit. A refusal always rests on the exact size.
type keyspace struct {
	editor     *tree.Editor
	quotaBytes uint64
	ledger     quotaLedger
}

func (k *keyspace) evaluateCondition(condition kv.Condition) bool {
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
	default:
		return !item.Exists()
	}
}

// applyOperations applies all of the valid operations at version and returns the
// sums of the adds, or applies none and returns an error.
func (k *keyspace) applyOperations(operations []kv.Operation, version uint64, level FeatureLevel) ([]int64, error) {
	var sums []int64
	if putBytes, isBlind := measureBlindWrites(operations); !isBlind || !k.fitsBound(putBytes) || !k.ledger.tryBlindWrites(operations) {
		hasQuotaMarker := level >= LevelAccounting && kv.HasQuotaMarker(operations)
		plan, err := planOperations(k.editor, &k.ledger, operations)
		if err == nil {
			err = k.checkPlan(&plan, hasQuotaMarker)
		}
		if level >= LevelAccounting && !hasQuotaMarker && errors.Is(err, kv.ErrQuotaExceeded) && !plan.deletedPrefixes.IsEmpty() {
			plan.creditPrefixDeletions(k.editor, &k.ledger)
			err = k.checkPlan(&plan, hasQuotaMarker)
		}
		k.ledger.endCommit(err == nil)
		if err != nil {
			return nil, err
		}
		sums = plan.sums
	}
	writeOperations(k.editor, operations, sums, version)
	return sums, nil
}

func (k *keyspace) checkPlan(checked *plan, hasQuotaMarker bool) error {
	if err := k.ledger.checkGrowth(k.editor, hasQuotaMarker); err != nil {
		return err
	}
	if growthBytes, needsCheck := checked.peak.selectGrowth(checked.growthBytes, hasQuotaMarker); needsCheck {
		return k.checkQuota(growthBytes)
	}
	return nil
}

// measureBlindWrites returns the size of the keys and values that operations put,
// and whether they can be applied without reading a key.
func measureBlindWrites(operations []kv.Operation) (putBytes uint64, isBlind bool) {
	for _, operation := range operations {
		switch {
		case operation.HasResult() || operation.Kind == kv.OperationAppend:
			return 0, false
		case operation.Kind == kv.OperationPut:
			putBytes += uint64(len(operation.Key) + len(operation.Value))
		}
	}
	return putBytes, true
}

func (k *keyspace) fitsBound(growthBytes uint64) bool {
	return growthBytes == 0 || k.editor.DataBytesBound()+growthBytes <= k.quotaBytes
}

func (k *keyspace) checkQuota(growthBytes int64) error {
	fitsQuota := func(dataBytes uint64) bool { return uint64(int64(dataBytes)+growthBytes) <= k.quotaBytes }
	if fitsQuota(k.editor.DataBytesBound()) || fitsQuota(k.editor.DataBytes()) {
		return nil
	}
	return kv.Errorf(kv.CodeQuotaExceeded, "the commit adds %d bytes to the store's %d, and the quota is %d",
		growthBytes, k.editor.DataBytes(), k.quotaBytes)
}

// writeOperations applies operations that cannot fail. sums holds their results.
func writeOperations(editor *tree.Editor, operations []kv.Operation, sums []int64, version uint64) {
	for _, operation := range operations {
		switch operation.Kind {
		case kv.OperationPut:
			editor.Put(operation.Key, operation.Value, version)
		case kv.OperationDelete:
			editor.Delete(operation.Key)
		case kv.OperationDeletePrefix, kv.OperationDeleteRawPrefix:
			editor.DeletePrefix(operation.Key)
		case kv.OperationAdd:
			editor.Put(operation.Key, strconv.AppendInt(nil, sums[0], 10), version)
		case kv.OperationAppend:
			editor.Append(operation.Key, operation.Value, version)
		}
		if operation.HasResult() {
			sums = sums[1:]
		}
	}
}

func isPrefixDeletion(kind kv.OperationKind) bool {
	return kind == kv.OperationDeletePrefix || kind == kv.OperationDeleteRawPrefix
}
