package statemachine

import (
	"maps"
	"slices"
	"strconv"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/tree"
)

// maxIntegerBytes is the length of the longest decimal int64, sign included.
const maxIntegerBytes = 20

// plan is a dry run of a transaction's operations. It finds every failure before
// the first write, because an editor cannot roll back.
type plan struct {
	sums []int64
	// growthBytes is the change in the size of the keys and values. Until creditPrefixDeletions,
	// it omits prefix deletions, whose size is unknown until the tree is rebuilt.
	growthBytes int64
	peak        growthPeak
	// deletedPrefixes has the 1-based position of each prefix's last deletion.
	deletedPrefixes kv.PrefixSet
	written         map[string]plannedValue
}

type plannedValue struct {
	exists bool
	size   int
	// data is the value if size is at most maxIntegerBytes.
	data []byte
	// position is the 1-based position of the operation that wrote it, or 0.
	position int
}

// planOperations also passes the growth of each key to ledger.
func planOperations(editor *tree.Editor, ledger *quotaLedger, operations []kv.Operation) (plan, error) {
	p := plan{written: make(map[string]plannedValue, len(operations))}
	for index, operation := range operations {
		if isPrefixDeletion(operation.Kind) {
			p.deletedPrefixes.Add(operation.Key, index+1)
			continue
		}
		before := p.readValue(editor, operation.Key)
		if operation.ReportsSize {
			p.sums = append(p.sums, before.reportSize())
		}
		after, err := p.computeValue(before, operation)
		if err != nil {
			return plan{}, err
		}
		growthBytes := after.measureBytes(operation.Key) - before.measureBytes(operation.Key)
		p.growthBytes += growthBytes
		p.peak.recordOperation(growthBytes, p.growthBytes)
		ledger.addGrowth(operation.Key, growthBytes)
		after.position = index + 1
		p.written[operation.Key] = after
	}
	return p, nil
}

// creditPrefixDeletions replaces the growth of the plan, and of the quotas that it touches, by the exact one. It rebuilds the tree.
func (p *plan) creditPrefixDeletions(editor *tree.Editor, ledger *quotaLedger) {
	p.growthBytes = 0
	ledger.resetGrowth(func(prefix string) int64 {
		if p.deletedPrefixes.FindPosition(prefix) > 0 {
			return -int64(editor.MeasurePrefix(prefix))
		}
		return 0
	})
	for prefix := range p.deletedPrefixes.Outermost() {
		deletedBytes := int64(editor.MeasurePrefix(prefix))
		p.growthBytes -= deletedBytes
		// The quotas within prefix are credited already.
		ledger.addGrowth(prefix[:len(prefix)-1], -deletedBytes)
	}
	for _, key := range slices.Sorted(maps.Keys(p.written)) {
		growthBytes := p.readValue(editor, key).measureBytes(key)
		if item := editor.Item(key); item.Exists() && p.deletedPrefixes.FindPosition(key) == 0 {
			growthBytes -= int64(len(key)) + int64(item.Size)
		}
		p.growthBytes += growthBytes
		ledger.addGrowth(key, growthBytes)
	}
}

func (p *plan) readValue(editor *tree.Editor, key string) plannedValue {
	value, isWritten := p.written[key]
	if p.deletedPrefixes.FindPosition(key) > value.position {
		return plannedValue{}
	}
	if isWritten {
		return value
	}
	item := editor.Item(key)
	return plannedValue{exists: item.Exists(), size: int(item.Size), data: item.Data}
}

func (p *plan) computeValue(before plannedValue, operation kv.Operation) (plannedValue, error) {
	switch operation.Kind {
	case kv.OperationPut:
		return plannedValue{exists: true, size: len(operation.Value), data: operation.Value}, nil
	case kv.OperationAdd:
		sum, err := addDelta(before, operation)
		p.sums = append(p.sums, sum)
		data := strconv.AppendInt(nil, sum, 10)
		return plannedValue{exists: true, size: len(data), data: data}, err
	case kv.OperationAppend:
		after := plannedValue{exists: true, size: before.size + len(operation.Value)}
		if after.size <= maxIntegerBytes {
			after.data = slices.Concat(before.data, operation.Value)
		}
		return after, kv.CheckLimit("value size in bytes after the append", after.size, kv.MaxValueBytes)
	default:
		return plannedValue{}, nil
	}
}

func addDelta(before plannedValue, operation kv.Operation) (int64, error) {
	if !before.exists {
		return operation.Delta, nil
	}
	if before.size > maxIntegerBytes {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "add to key %q: its value of %d bytes is not a decimal int64",
			operation.Key, before.size)
	}
	number, err := strconv.ParseInt(string(before.data), 10, 64)
	if err != nil {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "add to key %q: its value is not a decimal int64", operation.Key)
	}
	sum := number + operation.Delta
	if (sum > number) != (operation.Delta > 0) {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "add to key %q: delta %d overflows its int64 value",
			operation.Key, operation.Delta)
	}
	return sum, nil
}

func (v plannedValue) measureBytes(key string) int64 {
	if !v.exists {
		return 0
	}
	return int64(len(key) + v.size)
}
