package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
)

// This file has the workload and the model of moves, copies, sequential puts, range deletions and prefix conditions.

func (w *Workload) formatQueue() string { return w.config.Prefix + "data/queue/" }

// drawRangeOperation works on a queue, or moves keys between the data directories. Its results stay far below kv.MaxResultNameBytes.
func (w *Workload) drawRangeOperation() kv.Operation {
	queue, claimed := w.formatQueue(), w.config.Prefix+"data/claimed/"
	switch percent := w.random.IntN(100); {
	case percent < 40:
		return kv.Operation{Kind: kv.OperationPutSequential, Key: queue, Value: w.drawValue()}
	case percent < 65:
		return kv.Operation{Kind: kv.OperationMove, Key: queue, Value: []byte(claimed), Delta: 1 + w.random.Int64N(3)}
	case percent < 73:
		end := "~"
		if w.lastCommit != nil && !w.drawChance(8) {
			end = fmt.Sprintf("%020d", w.lastCommit.Token.Version-min(w.random.Uint64N(32), w.lastCommit.Token.Version))
		}
		return kv.Operation{Kind: kv.OperationDeleteRange, Key: claimed, Value: []byte(claimed + end)}
	case percent < 80:
		first, second := w.drawDataKey(), w.drawDataKey()
		return kv.Operation{Kind: kv.OperationDeleteRange, Key: min(first, second), Value: []byte(max(first, second))}
	}
	source, destination := w.drawDirectory(), w.drawDirectory()
	for source == destination {
		destination = w.drawDirectory()
	}
	kind, limit := kv.OperationMove+kv.OperationKind(w.random.IntN(4)), []int64{1, 3, kv.AllKeys}[w.random.IntN(3)]
	return kv.Operation{Kind: kind, Key: source, Value: []byte(destination), Delta: limit}
}

func (w *Workload) drawPrefixCondition() kv.Condition {
	prefix := w.drawDirectory()
	if w.drawChance(3) {
		prefix += "nested/"
	}
	version := w.lastCommit.Token.Version - min(w.random.Uint64N(4), w.lastCommit.Token.Version-1)
	return kv.Condition{Kind: kv.ConditionPrefixUnchangedSince, Key: prefix, Version: version}
}

// mayFindExistingKey reports whether the operation is a commit that kv.CodeKeyExists can refuse.
func (o *Operation) mayFindExistingKey() bool {
	return slices.ContainsFunc(o.Txn.Operations, func(next kv.Operation) bool { return next.Kind == kv.OperationMove || next.Kind == kv.OperationCopy })
}

// listCreatedKeys returns a group of keys for each sequential put, move and copy.
func listCreatedKeys(results []kv.Result) (groups [][]string) {
	for _, result := range results {
		switch result.Kind {
		case kv.ResultKey:
			groups = append(groups, []string{result.Key})
		case kv.ResultTransfer:
			// A count that differs from the keys shows as empty keys.
			groups = append(groups, slices.Concat(result.Keys, make([]string, max(result.Count-len(result.Keys), 0))))
		}
	}
	return groups
}

var errKeyExists = errors.New("a destination key exists")

// applyTransfer applies a move or a copy, and returns its destination keys.
func (m *model) applyTransfer(operation *kv.Operation, version uint64) (created []string, err error) {
	sources := m.listKeys(operation.Key, string(kv.PrefixEnd([]byte(operation.Key))))
	for _, source := range sources[:min(len(sources), int(operation.Delta))] {
		destination := string(operation.Value) + strings.TrimPrefix(source, operation.Key)
		if m.getItem(destination).version != 0 && (operation.Kind == kv.OperationMove || operation.Kind == kv.OperationCopy) {
			err = fmt.Errorf("%w: %q", errKeyExists, destination)
		}
		m.putKey(destination, m.getItem(source).value, version)
		if operation.Kind == kv.OperationMove || operation.Kind == kv.OperationMoveOverwriting {
			m.deleteKey(source, version)
		}
		created = append(created, destination)
	}
	return created, err
}

// putSequential applies the operation at index, and returns its key.
func (m *model) putSequential(operations []kv.Operation, index int, version uint64) string {
	put, earlierCount := operations[index], 0
	for _, earlier := range operations[:index] {
		if earlier.Kind == put.Kind && earlier.Key == put.Key {
			earlierCount++
		}
	}
	key := strings.TrimSuffix(fmt.Sprintf("%s%020d.%05d", put.Key, version, earlierCount), ".00000")
	m.putKey(key, put.Value, version)
	return key
}

// recordInDirectories sets the version of each directory that encloses key.
func recordInDirectories(versions map[string]uint64, key string, version uint64) {
	for index := range len(key) {
		if key[index] == '/' {
			versions[key[:index+1]] = version
		}
	}
}

// mayFail reports whether a true condition may still be reported as false: after a deletion that found no key.
func (m *model) mayFail(condition kv.Condition) bool {
	if condition.Kind != kv.ConditionPrefixUnchangedSince {
		return false
	}
	newest := m.deletionsUnder[condition.Key]
	for size := range len(condition.Key) + 1 {
		newest = max(newest, m.prefixDeletions[condition.Key[:size]])
	}
	return newest > condition.Version
}
