package txn

import (
	"maps"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/prefixset"
	"holloway.example/rootcast/internal/model/tree"
)

// maxReusedKeyCount is the size up to which a WriteSet reuses its map. Clearing a larger one would slow every later commit.
const maxReusedKeyCount = 8

// WriteKind is the way in which a Write changes the tree.
type WriteKind uint8

// The kinds of Write.
const (
	WritePut WriteKind = iota
	WriteAppend
	WriteDelete
	WriteDeletePrefix
)

// WriteOrigin marks the writes whose side effects differ from those of the plain operation.
type WriteOrigin uint8

// The origins of a Write.
const (
	OriginOperation WriteOrigin = iota
	// OriginMove is a put that takes the lifetime of the key that the previous write deletes. It adds no key to that lease.
	OriginMove
	// OriginRange is a prefix deletion that covers a part of a range. It aborts no barrier.
	OriginRange
)

// Write is a change of the tree that cannot fail. Key and value may alias a log entry.
type Write struct {
	Kind WriteKind
	// KeepsLifetime is set if the write updates a value, whose lease or deadline then stays.
	KeepsLifetime bool
	// wasAbsent is set if a deletion has told its client that the key was absent. It then counts as no change of the key.
	wasAbsent bool
	Origin    WriteOrigin
	// basePosition is the keyState.position of the value that an append extends, or -1 if the key is absent.
	basePosition int32
	Key          string
	value        []byte
	// Lease or TTL, unless it is zero, is the key's new lifetime.
	Lease kv.LeaseID
	TTL   time.Duration
	// growth is exact once the write is measured, and until then an upper bound. It is zero for a prefix.
	growth growth
}

// HasLifetime reports whether the write gives its key a lease or a TTL.
func (w *Write) HasLifetime() bool { return w.Lease != 0 || w.TTL != 0 }

func (w *Write) applyTo(editor *tree.Editor, version uint64) {
	switch w.Kind {
	case WritePut:
		editor.Put(w.Key, w.value, version)
	case WriteAppend:
		editor.Append(w.Key, w.value, version)
	case WriteDelete:
		editor.Delete(w.Key)
	case WriteDeletePrefix:
		editor.DeletePrefix(w.Key)
	}
}

// growth is a change in the size of the store, by each measure that has a limit.
type growth struct {
	dataBytes int64 // of keys and values
	footprint int64 // see tree.ComputeFootprint
}

func (g growth) add(other growth) growth {
	return growth{g.dataBytes + other.dataBytes, g.footprint + other.footprint}
}

func (g growth) subtract(other growth) growth {
	return growth{g.dataBytes - other.dataBytes, g.footprint - other.footprint}
}

func measureEntry(key string, valueSize int) growth {
	return growth{int64(len(key) + valueSize), int64(tree.ComputeFootprint(len(key), valueSize))}
}

func measurePrefix(editor *tree.Editor, prefix string) growth {
	size := editor.MeasurePrefixSize(prefix)
	return growth{int64(size.DataBytes), int64(size.Footprint)}
}

// keyState is what evaluation knows of a key.
type keyState struct {
	exists bool
	size   int
	// data is the value if size is at most maxIntegerBytes.
	data []byte
	// position is the 1-based position of the write that set it, or 0.
	position int
	// version is that of the editor's item, if position is 0.
	version uint64
}

func (s *keyState) measure(key string) growth {
	if !s.exists {
		return growth{}
	}
	return measureEntry(key, s.size)
}

// WriteSet is the whole effect of one transaction, which is known before the tree changes: an editor cannot roll back.
// Quotas, leases, deletion records and watches read the writes, and know no kind of operation.
//
// Writes are measured lazily, so that a transaction of puts and deletions that is far from every quota reads no key.
//
// Invariant: written and deletedPrefixes describe Writes[:measuredCount], and editor has none of Writes.
type WriteSet struct {
	// Writes apply in order, and may repeat a key.
	Writes  []Write
	Results kv.PackedResults
	// Err is the first failure of an operation. The later operations still have writes, for the checks that take precedence.
	Err error
	// TransfersLockKeys selects the rule below replicated.LevelIntegrity, by which moves and copies take the keys of locks too. It outlasts reset.
	TransfersLockKeys bool

	editor        *tree.Editor
	expectedCount int
	measuredCount int
	written       map[string]keyState
	// deletedPrefixes has the 1-based position of each prefix's last deletion.
	deletedPrefixes prefixset.Set
	// digits backs the values of adds.
	digits []byte
	ranges rangeState
	// budget outlasts reset, because the commit's conditions use it first.
	budget commitBudget
}

// HasTransfers reports whether a move or a copy has added writes.
func (s *WriteSet) HasTransfers() bool { return s.budget.rangeCost.CopiedBytes > 0 }

// GetCost returns the commit's cost so far.
func (s *WriteSet) GetCost() Cost { return s.budget.total }

// ChargeTransferredLifetimes adds the cost of the lifetimes that the writes have, once moved keys have inherited theirs.
func (s *WriteSet) ChargeTransferredLifetimes() error {
	count := 0
	for index := range s.Writes {
		if s.Writes[index].HasLifetime() {
			count++
		}
	}
	return s.budget.addCost(Cost{LifetimeCount: max(count-s.budget.total.LifetimeCount, 0)})
}

// reset empties the set for about expectedCount writes over editor. It reuses all memory but that of results.
func (s *WriteSet) reset(editor *tree.Editor, expectedCount int) {
	clear(s.Writes)
	s.Writes, s.Results, s.Err, s.editor = slices.Grow(s.Writes[:0], expectedCount), nil, nil, editor
	if s.measuredCount > 0 {
		if max(len(s.written), s.expectedCount) > maxReusedKeyCount {
			s.written = nil
		}
		clear(s.written)
		s.measuredCount, s.deletedPrefixes, s.digits = 0, prefixset.Set{}, s.digits[:0]
	}
	s.expectedCount, s.ranges = expectedCount, rangeState{freeNameWords: kv.ComputeNameWords(expectedCount)}
}

// applyWrites changes the editor's keys.
func (s *WriteSet) applyWrites(version uint64) {
	writes := s.Writes
	if s.editor.MaxRewrittenBytes != 0 {
		writes = groupByKey(writes) // A build between two appends to one value would rewrite its chunk twice.
	}
	for index := range writes {
		writes[index].applyTo(s.editor, version)
	}
}

// groupByKey returns writes with the same effect, in which those of one key are adjacent unless a prefix deletion separates them.
func groupByKey(writes []Write) []Write {
	grouped, start := slices.Clone(writes), 0
	for end := range len(grouped) + 1 {
		if end == len(grouped) || grouped[end].Kind == WriteDeletePrefix {
			slices.SortStableFunc(grouped[start:end], func(a, b Write) int { return strings.Compare(a.Key, b.Key) })
			start = end + 1
		}
	}
	return grouped
}

// addBlindWrite adds a put or a deletion without reading its key.
func (s *WriteSet) addBlindWrite(added Write) {
	if added.Kind == WritePut {
		added.growth = measureEntry(added.Key, len(added.value))
	}
	s.Writes = append(s.Writes, added)
}

// addWrite adds a write of a key for which readKey has just returned before.
func (s *WriteSet) addWrite(added Write, before keyState) {
	s.Writes = append(s.Writes, added)
	s.measureNextWrite(before)
}

// readKey returns the state of key after the writes so far.
func (s *WriteSet) readKey(key string) keyState {
	s.measureWrites()
	return s.findState(key)
}

// measureWrites makes the growth of every write exact.
func (s *WriteSet) measureWrites() {
	for s.measuredCount < len(s.Writes) {
		if next := &s.Writes[s.measuredCount]; next.Kind == WriteDeletePrefix {
			s.measuredCount++
			s.deletedPrefixes.Add(next.Key, s.measuredCount)
		} else {
			s.measureNextWrite(s.findState(next.Key))
		}
	}
}

func (s *WriteSet) measureNextWrite(before keyState) {
	next := &s.Writes[s.measuredCount]
	s.measuredCount++
	after := keyState{exists: next.Kind != WriteDelete, size: len(next.value), data: next.value, position: s.measuredCount}
	if next.Kind == WriteAppend {
		if after.size += before.size; after.size <= maxIntegerBytes {
			after.data = slices.Concat(before.data, next.value)
		}
	}
	next.growth = after.measure(next.Key).subtract(before.measure(next.Key))
	if s.written == nil || len(s.written) == 0 && s.expectedCount > maxReusedKeyCount {
		s.written = make(map[string]keyState, s.expectedCount)
	}
	s.written[next.Key] = after
}

func (s *WriteSet) findState(key string) keyState {
	state, isWritten := s.written[key]
	if s.deletedPrefixes.FindPosition(key) > state.position {
		return keyState{}
	}
	if isWritten {
		return state
	}
	item := s.editor.Item(key)
	return keyState{exists: item.Exists(), size: int(item.Size), data: item.Data, version: item.Version}
}

// measureNetGrowth passes the exact growth of a measured set to visit in disjoint parts: first each outermost
// deleted prefix, then each written key.
func (s *WriteSet) measureNetGrowth(visit func(name string, isPrefix bool, part growth)) {
	for prefix := range s.deletedPrefixes.Outermost() {
		visit(prefix, true, growth{}.subtract(measurePrefix(s.editor, prefix)))
	}
	for _, key := range slices.Sorted(maps.Keys(s.written)) {
		after := s.findState(key)
		part := after.measure(key)
		if item := s.editor.Item(key); item.Exists() && s.deletedPrefixes.FindPosition(key) == 0 {
			part = part.subtract(measureEntry(key, int(item.Size)))
		}
		visit(key, false, part)
	}
}
