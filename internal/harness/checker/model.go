package checker

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
)

// model is one snapshot of the store. It shares no code with the real state machine.
//
// Every key that will ever exist is known in advance, so a sorted slice gives order.
type model struct {
	keys  []string
	items []modelItem // parallel to keys
	// indexes maps a key to its index in keys.
	indexes map[string]int
}

// modelItem is an absent key if version is 0.
type modelItem struct {
	value   []byte
	version uint64
}

func newModel(commits []*commit) *model {
	m := &model{indexes: make(map[string]int, len(commits))}
	for _, next := range commits {
		for _, operation := range next.Txn.Operations {
			m.indexes[operation.Key] = 0
		}
	}
	m.keys = slices.Sorted(maps.Keys(m.indexes))
	m.items = make([]modelItem, len(m.keys))
	for index, key := range m.keys {
		m.indexes[key] = index
	}
	return m
}

func (m *model) getItem(key string) modelItem {
	if index, ok := m.indexes[key]; ok {
		return m.items[index]
	}
	return modelItem{}
}

// scanPrefix yields the index of each present key that starts with prefix, in order.
func (m *model) scanPrefix(prefix string) iter.Seq[int] {
	return func(yield func(int) bool) {
		index, _ := slices.BinarySearch(m.keys, prefix)
		for ; index < len(m.keys) && strings.HasPrefix(m.keys[index], prefix); index++ {
			if m.items[index].version != 0 && !yield(index) {
				return
			}
		}
	}
}

// findFalseCondition returns the index of the first false condition, or -1.
func (m *model) findFalseCondition(conditions []kv.Condition) int {
	return slices.IndexFunc(conditions, func(condition kv.Condition) bool {
		item := m.getItem(condition.Key)
		switch condition.Kind {
		case kv.ConditionVersionEquals:
			return item.version != condition.Version
		case kv.ConditionValueEquals:
			return item.version == 0 || !bytes.Equal(item.value, condition.Value)
		default:
			return item.version != 0
		}
	})
}

// applyOperations returns a response with the results. Its error means that an add met a value that is no integer.
func (m *model) applyOperations(operations []kv.Operation, version uint64) (results Response, err error) {
	for _, operation := range operations {
		item := &m.items[m.indexes[operation.Key]]
		switch operation.Kind {
		case kv.OperationPut:
			// Clipping keeps a later append from writing into the history.
			*item = modelItem{slices.Clip(operation.Value), version}
		case kv.OperationPutIfAbsent, kv.OperationPutIfPresent:
			isApplied := (item.version == 0) == (operation.Kind == kv.OperationPutIfAbsent)
			if results.Applied = append(results.Applied, isApplied); isApplied {
				*item = modelItem{slices.Clip(operation.Value), version}
			}
		case kv.OperationAppend:
			*item = modelItem{append(item.value, operation.Value...), version}
		case kv.OperationDelete:
			*item = modelItem{}
		case kv.OperationAdd:
			var sum int64
			if item.version != 0 {
				if sum, err = strconv.ParseInt(string(item.value), 10, 64); err != nil {
					return Response{}, err
				}
			}
			sum += operation.Delta
			results.Sums = append(results.Sums, sum)
			*item = modelItem{strconv.AppendInt(nil, sum, 10), version}
		default:
			for index := range m.scanPrefix(operation.Key) {
				m.items[index] = modelItem{}
			}
		}
	}
	return results, nil
}

// appendEntries appends the entries that a read or a listing must return, without their Snapshot.
func (m *model) appendEntries(entries []kv.Entry, request *Request) []kv.Entry {
	if request.Kind != KindList && request.Prefix == "" {
		for _, key := range request.Keys {
			item := m.getItem(key)
			entries = append(entries, kv.Entry{Key: key, Value: item.value, Found: item.version != 0, ModifiedVersion: item.version})
		}
		return entries
	}
	for index := range m.scanPrefix(request.Prefix) {
		entry := kv.Entry{Key: m.keys[index], Value: m.items[index].value, Found: true, ModifiedVersion: m.items[index].version}
		if request.KeysOnly {
			entry.Value = nil
		}
		if slash := strings.IndexByte(entry.Key[len(request.Prefix):], '/'); request.OneLevel && slash >= 0 {
			entry = kv.Entry{Key: entry.Key[:len(request.Prefix)+slash+1], Found: true, IsPrefix: true}
		}
		if len(entries) == 0 || entries[len(entries)-1].Key != entry.Key {
			entries = append(entries, entry)
		}
	}
	return entries
}
