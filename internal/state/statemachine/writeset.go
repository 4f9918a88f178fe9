package statemachine

import (
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
)

// maxReusedKeyCount is the size up to which a writeSet reuses its map. Clearing a larger one would slow every later commit.
const maxReusedKeyCount = 8

type writeKind uint8

const (
	writePut writeKind = iota
	writeAppend
	writeDelete
	writeDeletePrefix
)

// writeOrigin marks the writes whose side effects differ from those of the plain operation.
type writeOrigin uint8

const (
	originOperation writeOrigin = iota
	// originMove is a put that takes the lifetime of the key that the previous write deletes. It adds no key to that lease.
	originMove
	// originRange is a prefix deletion that covers a part of a range. It aborts no barrier.
	originRange
)

// write is a change of the tree that cannot fail. key and value may alias a log entry.
type write struct {
	kind writeKind
	// keepsLifetime is set if the write updates a value, whose lease or deadline then stays.
	keepsLifetime bool
	// wasAbsent is set if a deletion has told its client that the key was absent. It then counts as no change of the key.
	wasAbsent bool
	origin    writeOrigin
	// basePosition is the keyState.position of the value that an append extends, or -1 if the key is absent.
	basePosition int32
	key          string
	value        []byte
	// lease or ttl, unless it is zero, is the key's new lifetime.
	lease kv.LeaseID
	ttl   time.Duration
	// growth is exact once the write is measured, and until then an upper bound. It is zero for a prefix.
	growth growth
}

func (w *write) hasLifetime() bool { return w.lease != 0 || w.ttl != 0 }

func (w *write) applyTo(editor *tree.Editor, version uint64) {
	switch w.kind {
	case writePut:
		editor.Put(w.key, w.value, version)
	case writeAppend:
		editor.Append(w.key, w.value, version)
	case writeDelete:
		editor.Delete(w.key)
	case writeDeletePrefix:
		editor.DeletePrefix(w.key)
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

// measurePrefix rebuilds the tree.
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
}

func (s *keyState) measure(key string) growth {
	if !s.exists {
		return growth{}
	}
	return measureEntry(key, s.size)
}

// writeSet is the whole effect of one transaction, which is known before the tree changes: an editor cannot roll back.
// Quotas, leases, deletion records and watches read the writes, and know no kind of operation.
//
// Writes are measured lazily, so that a transaction of puts and deletions that is far from every quota reads no key.
//
// Invariant: written and deletedPrefixes describe writes[:measuredCount], and editor has none of writes.
type writeSet struct {
	// writes apply in order, and may repeat a key.
	writes  []write
	results kv.PackedResults
	// err is the first failure of an operation. The later operations still have writes, for the checks that take precedence.
	err error

	editor        *tree.Editor
	expectedCount int
	measuredCount int
	written       map[string]keyState
	// deletedPrefixes has the 1-based position of each prefix's last deletion.
	deletedPrefixes kv.PrefixSet
	// digits backs the values of adds.
	digits []byte
	ranges rangeState
	// budget outlasts reset, because the commit's conditions use it first.
	budget rangeBudget
}

// reset empties the set for about expectedCount writes over editor. It reuses all memory but that of results.
func (s *writeSet) reset(editor *tree.Editor, expectedCount int) {
	clear(s.writes)
	s.writes, s.results, s.err, s.editor = slices.Grow(s.writes[:0], expectedCount), nil, nil, editor
	if s.measuredCount > 0 {
		if max(len(s.written), s.expectedCount) > maxReusedKeyCount {
			s.written = nil
		}
		clear(s.written)
		s.measuredCount, s.deletedPrefixes, s.digits = 0, kv.PrefixSet{}, s.digits[:0]
	}
	s.expectedCount, s.ranges = expectedCount, rangeState{freeNameWords: kv.ComputeNameWords(expectedCount)}
}

// addBlindWrite adds a put or a deletion without reading its key.
func (s *writeSet) addBlindWrite(added write) {
	if added.kind == writePut {
		added.growth = measureEntry(added.key, len(added.value))
	}
	s.writes = append(s.writes, added)
}

// addWrite adds a write of a key for which readKey has just returned before.
func (s *writeSet) addWrite(added write, before keyState) {
	s.writes = append(s.writes, added)
	s.measureNextWrite(before)
}

// readKey returns the state of key after the writes so far.
func (s *writeSet) readKey(key string) keyState {
	s.measureWrites()
	return s.findState(key)
}

// measureWrites makes the growth of every write exact.
func (s *writeSet) measureWrites() {
	for s.measuredCount < len(s.writes) {
		if next := &s.writes[s.measuredCount]; next.kind == writeDeletePrefix {
			s.measuredCount++
			s.deletedPrefixes.Add(next.key, s.measuredCount)
		} else {
			s.measureNextWrite(s.findState(next.key))
		}
	}
}

func (s *writeSet) measureNextWrite(before keyState) {
	next := &s.writes[s.measuredCount]
	s.measuredCount++
	after := keyState{exists: next.kind != writeDelete, size: len(next.value), data: next.value, position: s.measuredCount}
	if next.kind == writeAppend {
		if after.size += before.size; after.size <= maxIntegerBytes {
			after.data = slices.Concat(before.data, next.value)
		}
	}
	next.growth = after.measure(next.key).subtract(before.measure(next.key))
	if s.written == nil || len(s.written) == 0 && s.expectedCount > maxReusedKeyCount {
		s.written = make(map[string]keyState, s.expectedCount)
	}
	s.written[next.key] = after
}

func (s *writeSet) findState(key string) keyState {
	state, isWritten := s.written[key]
	if s.deletedPrefixes.FindPosition(key) > state.position {
		return keyState{}
	}
	if isWritten {
		return state
	}
	item := s.editor.Item(key)
	return keyState{exists: item.Exists(), size: int(item.Size), data: item.Data}
}

// measureNetGrowth passes the exact growth of a measured set to visit in disjoint parts: first each outermost
// deleted prefix, then each written key. It rebuilds the tree.
func (s *writeSet) measureNetGrowth(visit func(name string, isPrefix bool, part growth)) {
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
