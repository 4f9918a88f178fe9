package statemachine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
)

type leasedItem struct {
	value    string
	version  uint64
	isLeased bool
}

// rangeModel is a naive store for the operations that read ranges.
type rangeModel map[string]leasedItem

// applyOperations returns the keys that each operation created, or false for a refusal.
func (m rangeModel) applyOperations(operations []kv.Operation, version uint64) (created []string, isApplied bool) {
	sequence := kv.SequentialKeys{Version: version}
	for _, operation := range operations {
		key, value := operation.Key, string(operation.Value)
		switch operation.Kind {
		case kv.OperationPutSequential:
			key = sequence.GenerateKey(key)
			created = append(created, key)
			fallthrough
		case kv.OperationPut:
			m[key] = leasedItem{value, version, operation.Lease != 0}
		case kv.OperationAppend:
			m[key] = leasedItem{m[key].value + value, version, m[key].isLeased}
		case kv.OperationDelete:
			delete(m, key)
		case kv.OperationDeleteRawPrefix:
			maps.DeleteFunc(m, func(name string, _ leasedItem) bool { return strings.HasPrefix(name, key) })
		case kv.OperationDeleteRange:
			maps.DeleteFunc(m, func(name string, _ leasedItem) bool { return name >= key && name < value })
		default:
			sources := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(name string) bool { return !strings.HasPrefix(name, key) })
			for _, source := range sources[:min(len(sources), int(operation.Delta))] {
				destination := value + source[len(key):]
				if _, exists := m[destination]; exists && !operation.Kind.IsOverwriting() {
					return nil, false
				}
				m[destination] = leasedItem{m[source].value, version, operation.Lease != 0 || operation.Kind.IsMove() && m[source].isLeased}
				if created = append(created, destination); operation.Kind.IsMove() {
					delete(m, source)
				}
			}
		}
	}
	return created, true
}

func requireContent(t *rapid.T, subject string, actual tree.Tree, expected rangeModel) {
	requireEqual(t, "keys of "+subject, listKeys(actual), slices.Sorted(maps.Keys(expected)))
	for key, item := range expected {
		value, stored := actual.Value([]byte(key))
		requireEqual(t, fmt.Sprintf("%q in %s", key, subject), leasedItem{string(value), stored.Version, item.isLeased}, item)
	}
}

func drawRangeOperation(t *rapid.T, lease kv.LeaseID) kv.Operation {
	directories := rapid.Permutation([]string{"a/", "b/", "c/"}).Draw(t, "directories")
	keys := rapid.Custom(func(t *rapid.T) string {
		return rapid.SampledFrom(directories).Draw(t, "directory") + rapid.StringOfN(rapid.RuneFrom([]rune("01/")), 0, 3, -1).Draw(t, "name")
	})
	operation := kv.Operation{Key: keys.Draw(t, "key"), Kind: rapid.SampledFrom([]kv.OperationKind{
		kv.OperationPut, kv.OperationPut, kv.OperationPut, kv.OperationAppend, kv.OperationAppend, kv.OperationDelete, kv.OperationDeleteRawPrefix,
		kv.OperationPutSequential, kv.OperationDeleteRange, kv.OperationMove, kv.OperationMoveOverwriting, kv.OperationCopy, kv.OperationCopyOverwriting,
	}).Draw(t, "kind")}
	size := rapid.SampledFrom([]int{0, 1, 15, kv.MaxInlineBytes, 3 * kv.MaxInlineBytes}).Draw(t, "size")
	operation.Value = []byte(strings.Repeat(rapid.SampledFrom([]string{"x", "y", "z"}).Draw(t, "byte"), size))
	switch {
	case operation.Kind == kv.OperationPutSequential:
		operation.Key = directories[0]
	case operation.Kind == kv.OperationDeleteRange:
		end := keys.Draw(t, "end")
		operation.Key, operation.Value = min(operation.Key, end), []byte(max(operation.Key, end))
	case operation.Kind.IsTransfer():
		operation.Key, operation.Value = directories[0], []byte(directories[1])
		operation.Delta = rapid.SampledFrom([]int64{1, 2, kv.AllKeys}).Draw(t, "limit")
	}
	if (operation.Kind.IsPut() || operation.Kind.IsTransfer()) && rapid.IntRange(0, 3).Draw(t, "lifetime") == 0 {
		operation.Lease = lease
	}
	return operation
}

// TestRangeOperationsMatchModelInAnyBatches compares a machine that publishes each commit with one that publishes once.
func TestRangeOperationsMatchModelInAnyBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		eager, lazy, window := newDriverAtLevel(LevelCapacity), newDriverAtLevel(LevelCapacity), history.New(history.Limits{})
		lease := eager.grantLease(time.Minute)
		lazy.grantLease(time.Minute)
		window.Add(lazy.Publish().GetHistoryUpdate(), 0)
		current, snapshots := rangeModel{}, map[uint64]rangeModel{eager.version: {}}
		for range rapid.IntRange(1, 25).Draw(t, "commit count") {
			operations := make([]kv.Operation, rapid.IntRange(1, 8).Draw(t, "operation count"))
			for index := range operations {
				operations[index] = drawRangeOperation(t, lease)
			}
			body := eager.buildBody(operations...)
			lazy.Apply(lazy.index+1, EncodeEntry(time.Second, AppendCommit(nil, 1, body)))
			if rapid.IntRange(0, 7).Draw(t, "publication") == 0 {
				window.Add(lazy.Publish().GetHistoryUpdate(), 0)
			}
			next := maps.Clone(current)
			created, isApplied := next.applyOperations(operations, eager.version+1)
			reply := eager.applyBatch(time.Second, AppendCommit(nil, 1, body)).Commits[0].Reply
			if !isApplied {
				requireEqual(t, "refusal", reply.Result, kv.CodeKeyExists)
				continue
			}
			requireCreatedKeys(t, operations, reply, created)
			current, snapshots[reply.Version] = next, next
		}
		window.Add(lazy.Publish().GetHistoryUpdate(), 0)
		requireEqual(t, "digest", lazy.State().Digest, eager.State().Digest)
		for version, expected := range snapshots {
			pinned, err := window.Pin(version, 0)
			requireEqual(t, "pin error", err, nil)
			requireContent(t, fmt.Sprint("version ", version), pinned, expected)
		}
		requireChangedPrefixesFail(t, eager, snapshots)
		maps.DeleteFunc(current, func(_ string, item leasedItem) bool { return item.isLeased })
		requireContent(t, "the store after the lease", lazy.applyBatch(time.Minute, nil).Tree, current)
	})
}

func requireCreatedKeys(t *rapid.T, operations []kv.Operation, reply wire.CommitReply, expected []string) {
	requireEqual(t, "refusal", reply.Message, "")
	results, isValid := reply.Results.Unpack(operations, reply.Version)
	requireEqual(t, "validity", isValid, true)
	var created []string
	for _, result := range results {
		if created = append(created, result.Keys...); result.Kind == kv.ResultKey {
			created = append(created, result.Key)
		}
	}
	requireEqual(t, "created keys", created, expected)
}

func requireChangedPrefixesFail(t *rapid.T, d *driver, snapshots map[uint64]rangeModel) {
	prefix, last := rapid.SampledFrom([]string{"a/", "b/0/", "c/1/"}).Draw(t, "prefix"), d.version
	requireEqual(t, "condition at the newest version", d.commitIfPrefixUnchanged(prefix, last), kv.CodeOK)
	hasChanged := false
	for version := last; snapshots[version-1] != nil; version-- {
		for _, key := range slices.Concat(slices.Collect(maps.Keys(snapshots[version])), slices.Collect(maps.Keys(snapshots[version-1]))) {
			hasChanged = hasChanged || strings.HasPrefix(key, prefix) && snapshots[version][key] != snapshots[version-1][key]
		}
		if hasChanged {
			requireEqual(t, fmt.Sprint("condition at version ", version-1), d.commitIfPrefixUnchanged(prefix, version-1), kv.CodeConditionFailed)
		}
	}
}
