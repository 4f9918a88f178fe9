package checker

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
)

const modelDegree = 32

// model is one snapshot of the store. It shares no code with the real state machine.
type model struct {
	items *btreemap.BTreeMap[string, modelItem]
	// By directory, the last version that changed a key under it, and the last whose deletion named a key or prefix there.
	changesUnder, deletionsUnder map[string]uint64
	// prefixDeletions has the last version that deleted each prefix.
	prefixDeletions map[string]uint64
}

// modelItem is an absent key if version is 0.
type modelItem struct {
	value   []byte
	version uint64
}

func newModel() *model {
	return &model{
		items:        btreemap.New[string, modelItem](modelDegree, strings.Compare),
		changesUnder: map[string]uint64{}, deletionsUnder: map[string]uint64{}, prefixDeletions: map[string]uint64{},
	}
}

func (m *model) getItem(key string) modelItem {
	_, item, _ := m.items.Get(key)
	return item
}

func (m *model) putKey(key string, value []byte, version uint64) {
	// Clipping keeps a later append from writing into the history.
	m.items.ReplaceOrInsert(key, modelItem{slices.Clip(value), version})
	recordInDirectories(m.changesUnder, key, version)
}

func (m *model) deleteKey(key string, version uint64) {
	if _, _, wasPresent := m.items.Delete(key); wasPresent {
		recordInDirectories(m.changesUnder, key, version)
	}
	recordInDirectories(m.deletionsUnder, key, version)
}

// scanPrefix yields the present keys that start with prefix, in order.
func (m *model) scanPrefix(prefix string) iter.Seq2[string, modelItem] {
	return func(yield func(string, modelItem) bool) {
		m.items.AscendFunc(btreemap.GE(prefix), btreemap.Max[string](), func(key string, item modelItem) bool {
			return strings.HasPrefix(key, prefix) && yield(key, item)
		})
	}
}

func (m *model) listKeys(start, end string) (keys []string) {
	for key := range m.items.Ascend(btreemap.GE(start), btreemap.LT(end)) {
		keys = append(keys, key)
	}
	return keys
}

func (m *model) deleteRange(start, end string, version uint64) {
	for _, key := range m.listKeys(start, end) {
		m.deleteKey(key, version)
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
		case kv.ConditionPrefixUnchangedSince:
			return m.changesUnder[condition.Key] > condition.Version
		default:
			return item.version != 0
		}
	})
}

// applyOperations returns a response with the results. Its error means that an add met a value that is no integer, or matches errKeyExists.
func (m *model) applyOperations(operations []kv.Operation, version uint64) (results Response, err error) {
	for index, operation := range operations {
		item := m.getItem(operation.Key)
		switch operation.Kind {
		case kv.OperationPut:
			m.putKey(operation.Key, operation.Value, version)
		case kv.OperationPutIfAbsent, kv.OperationPutIfPresent:
			isApplied := (item.version == 0) == (operation.Kind == kv.OperationPutIfAbsent)
			if results.Applied = append(results.Applied, isApplied); isApplied {
				m.putKey(operation.Key, operation.Value, version)
			}
		case kv.OperationAppend:
			m.putKey(operation.Key, append(item.value, operation.Value...), version)
		case kv.OperationDelete:
			m.deleteKey(operation.Key, version)
		case kv.OperationAdd:
			sum, parseErr := strconv.ParseInt(string(item.value), 10, 64)
			if item.version != 0 && parseErr != nil {
				return Response{}, parseErr
			}
			sum += operation.Delta
			results.Sums = append(results.Sums, sum)
			m.putKey(operation.Key, strconv.AppendInt(nil, sum, 10), version)
		case kv.OperationPutSequential:
			results.Created = append(results.Created, []string{m.putSequential(operations, index, version)})
		case kv.OperationDeleteRange:
			m.deleteRange(operation.Key, string(operation.Value), version)
			// The store may delete the directories within the range as prefixes.
			for directory := range m.changesUnder {
				if directory >= operation.Key && directory < string(operation.Value) {
					m.prefixDeletions[directory] = version
				}
			}
		case kv.OperationMove, kv.OperationMoveOverwriting, kv.OperationCopy, kv.OperationCopyOverwriting:
			created, transferErr := m.applyTransfer(&operation, version)
			results.Created, err = append(results.Created, created), cmp.Or(err, transferErr)
		default:
			m.deleteRange(operation.Key, string(kv.PrefixEnd([]byte(operation.Key))), version)
			m.prefixDeletions[operation.Key] = version
			recordInDirectories(m.deletionsUnder, operation.Key, version)
		}
	}
	return results, err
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
	for key, item := range m.scanPrefix(request.Prefix) {
		if !request.Range.containsKey(key) {
			continue
		}
		entry := kv.Entry{Key: key, Value: item.value, Found: true, ModifiedVersion: item.version}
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
	if request.Range.IsReverse {
		slices.Reverse(entries)
	}
	return entries[:min(len(entries), cmp.Or(request.Range.Limit, len(entries)))]
}
