package statemachine

import (
	"bytes"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
)

// This file evaluates the operations that read a range of keys. See journal/moves.md.

const writeIndexDegree = 16

// rangeState is the part of a writeSet that only range operations use.
type rangeState struct {
	// writtenKeys has the keys of the puts and appends among writes[:indexedCount].
	writtenKeys  *btreemap.BTreeMap[string, struct{}]
	indexedCount int
	// freeNameWords is the room for names in the results.
	freeNameWords int
}

// listedKey is a present key, and its state when it was listed.
type listedKey struct {
	key   string
	state keyState
}

// evaluateTransfer adds the writes of a move or a copy. The put of a moved key directly follows its deletion.
func (s *writeSet) evaluateTransfer(operation *kv.Operation) {
	source, destination := operation.Key, string(operation.Value)
	limit := int(min(operation.Delta, int64(s.budget.getLimit().keyCount-s.budget.used.keyCount+1)))
	keys := s.listKeys(source, computePrefixEnd(source), limit)
	s.addWork(rangeWork{keyCount: len(keys)})
	names := make([]string, len(keys))
	if len(keys) > maxReusedKeyCount && s.err == nil {
		// measureNextWrite sizes its map by expectedCount.
		s.writes, s.expectedCount = slices.Grow(s.writes, 2*len(keys)), s.expectedCount+2*len(keys)
	}
	for index := 0; index < len(keys) && s.err == nil; index++ {
		names[index] = keys[index].key[len(source):]
		s.err = s.transferKey(operation, keys[index].key, keys[index].state, destination+names[index])
	}
	if s.err == nil {
		s.ranges.freeNameWords -= s.results.AppendTransfer(names, s.ranges.freeNameWords)
	}
}

func (s *writeSet) transferKey(operation *kv.Operation, sourceKey string, source keyState, destinationKey string) error {
	if len(destinationKey) > kv.MaxKeyBytes {
		return kv.Errorf(kv.CodeTooLarge, "destination key of %.128q has %d bytes, and the limit is %d", sourceKey, len(destinationKey), kv.MaxKeyBytes)
	}
	replaced := s.readKey(destinationKey)
	if replaced.exists && !operation.Kind.IsOverwriting() {
		return kv.Errorf(kv.CodeKeyExists, "destination key %.256q exists, and the operation does not overwrite", destinationKey)
	}
	if err := s.budget.addWork(rangeWork{byteCount: len(destinationKey) + source.size}); err != nil {
		return err
	}
	put := write{kind: writePut, key: destinationKey, value: s.readValue(sourceKey, source), lease: operation.Lease, ttl: operation.TTL}
	if operation.Kind.IsMove() {
		s.addWrite(write{kind: writeDelete, key: sourceKey}, source)
		if !operation.HasLifetime() {
			put.origin = originMove
		}
	}
	s.addWrite(put, replaced)
	return nil
}

// readValue returns the whole value of a present key, for which readKey has returned state.
func (s *writeSet) readValue(key string, state keyState) []byte {
	if state.size == len(state.data) && state.size <= kv.MaxInlineBytes {
		return state.data
	}
	var parts [][]byte
	position := state.position
	for ; position > 0 && s.writes[position-1].kind == writeAppend; position = int(s.writes[position-1].basePosition) {
		parts = append(parts, s.writes[position-1].value)
	}
	if position > 0 {
		parts = append(parts, s.writes[position-1].value)
	} else if position == 0 {
		stored, _ := s.editor.Value(key)
		parts = append(parts, stored)
	}
	if len(parts) == 1 {
		return parts[0]
	}
	slices.Reverse(parts)
	return slices.Concat(parts...)
}

// evaluateRangeDeletion covers the keys of a range with the fewest prefixes that lie within it. So the
// number of writes follows the size of the bounds, and not the number of keys.
func (s *writeSet) evaluateRangeDeletion(start, end string) {
	for cursor := start; ; {
		keys := s.listKeys(cursor, end, 2)
		if len(keys) == 0 || !s.addWork(rangeWork{keyCount: 1}) {
			return
		}
		prefix, isWithin := findPrefixWithin(keys[0].key, start, end)
		if isWithin && len(keys) == 2 && strings.HasPrefix(keys[1].key, prefix) {
			s.addBlindWrite(write{kind: writeDeletePrefix, origin: originRange, key: prefix})
			cursor = computePrefixEnd(prefix)
		} else {
			s.addBlindWrite(write{kind: writeDelete, key: keys[0].key})
			cursor = keys[0].key + "\x00"
		}
	}
}

// findPrefixWithin returns the shortest prefix of key, which is in [start, end), whose keys are all in that range.
func findPrefixWithin(key, start, end string) (prefix string, isFound bool) {
	for size := 1; size <= len(key); size++ {
		if prefix := key[:size]; prefix >= start && !strings.HasPrefix(end, prefix) {
			return prefix, true
		}
	}
	return "", false
}

// computePrefixEnd is kv.PrefixEnd for a prefix that has a byte below 0xff.
func computePrefixEnd(prefix string) string { return string(kv.PrefixEnd([]byte(prefix))) }

// listKeys returns the first limit keys in [start, end) after the writes so far. The result is arbitrary if s.err is then set.
func (s *writeSet) listKeys(start, end string, limit int) []listedKey {
	s.measureWrites()
	keys := s.listUnwrittenKeys(start, end, limit)
	if len(s.writes) == 0 {
		return keys
	}
	s.indexWrites()
	unwrittenCount := len(keys)
	for key := range s.ranges.writtenKeys.Ascend(btreemap.GE(start), btreemap.LT(end)) {
		if len(keys)-unwrittenCount == limit || !s.addWork(rangeWork{scannedCount: 1}) {
			break
		}
		if state := s.findState(key); state.exists {
			keys = append(keys, listedKey{key, state})
		}
	}
	slices.SortFunc(keys, func(a, b listedKey) int { return strings.Compare(a.key, b.key) })
	return keys[:min(len(keys), limit)]
}

// listUnwrittenKeys is listKeys for the editor's keys that no write has affected.
func (s *writeSet) listUnwrittenKeys(start, end string, limit int) (keys []listedKey) {
	for cursor := start; cursor != "" && cursor < end && s.err == nil; {
		scanStart := cursor
		cursor = ""
		s.editor.Scan(scanStart, end, func(key string, item kv.Item) bool {
			if position := s.deletedPrefixes.FindPosition(key); position > 0 {
				cursor = computePrefixEnd(s.writes[position-1].key)
			} else if _, isWritten := s.written[key]; !isWritten {
				keys = append(keys, listedKey{strings.Clone(key), keyState{exists: true, size: int(item.Size), data: bytes.Clone(item.Data)}})
			}
			return s.addWork(rangeWork{scannedCount: 1}) && cursor == "" && len(keys) < limit
		})
	}
	return keys
}

func (s *writeSet) addWork(work rangeWork) (mayContinue bool) {
	if s.err == nil {
		s.err = s.budget.addWork(work)
	}
	return s.err == nil
}

func (s *writeSet) indexWrites() {
	ranges := &s.ranges
	if ranges.writtenKeys == nil {
		ranges.writtenKeys = btreemap.New[string, struct{}](writeIndexDegree, strings.Compare)
	}
	for ; ranges.indexedCount < len(s.writes); ranges.indexedCount++ {
		if next := &s.writes[ranges.indexedCount]; next.kind == writePut || next.kind == writeAppend {
			ranges.writtenKeys.ReplaceOrInsert(next.key, struct{}{})
		}
	}
}

// inheritLifetimes gives each put of originMove the lease or the deadline of its source. Evaluation cannot,
// because it reads only the tree.
func (m *Machine) inheritLifetimes(user uint32, writes []write) error {
	if m.leases.attachments.root == nil && !slices.ContainsFunc(writes, func(next write) bool { return next.hasLifetime() }) {
		return nil
	}
	// These hold the 1-based position of the last write that has replaced a key's lifetime.
	keyPositions, prefixPositions := make(map[string]int, len(writes)), kv.PrefixSet{}
	for index := range writes {
		next := &writes[index]
		switch {
		case next.kind == writeDeletePrefix:
			prefixPositions.Add(next.key, index+1)
		case next.keepsLifetime:
		case index+1 < len(writes) && writes[index+1].origin == originMove:
			moved := &writes[index+1]
			if position := max(keyPositions[next.key], prefixPositions.FindPosition(next.key)); position > 0 {
				moved.lease, moved.ttl = writes[position-1].lease, writes[position-1].ttl
			} else if err := m.inheritStoredLifetime(user, next.key, moved); err != nil {
				return err
			}
			fallthrough
		default:
			keyPositions[next.key] = index + 1
		}
	}
	// A move leaves its lease's key count unchanged. But checkAttachments would not count a leased put of the source key either.
	if slices.ContainsFunc(writes, func(next write) bool { return next.lease != 0 && next.origin != originMove }) {
		for index := range writes {
			if writes[index].origin == originMove {
				writes[index].origin = originOperation
			}
		}
	}
	return nil
}

// inheritStoredLifetime follows the rules of an append, which also keeps a lifetime, and those of a put with a lease.
func (m *Machine) inheritStoredLifetime(user uint32, sourceKey string, moved *write) error {
	attached, isAttached := m.leases.attachments.findAttachment(sourceKey)
	if !isAttached {
		return nil
	}
	if err := m.checkTTLWriter(user, sourceKey); err != nil || m.mustRemoveLifetime(user, sourceKey) {
		return err
	}
	if user != 0 && attached.lease != 0 && m.leases.isForeign(attached.lease, user) {
		return kv.Errorf(kv.CodePermissionDenied, "key %.128q has lease %d, which does not belong to user %d", sourceKey, attached.lease, user)
	}
	if moved.lease = attached.lease; moved.lease == 0 {
		moved.ttl = max(attached.deadline-m.logTime, 1) // The key may be overdue.
	}
	return nil
}

// isPrefixUnchanged evaluates a kv.ConditionPrefixUnchangedSince.
func (m *Machine) isPrefixUnchanged(condition *kv.Condition) (isUnchanged bool, err error) {
	if m.directories.mayHaveDeletedUnder(condition.Key, condition.Version) {
		return false, nil
	}
	isUnchanged = true
	m.keys.editor.Scan(condition.Key, computePrefixEnd(condition.Key), func(_ string, item kv.Item) bool {
		isUnchanged, err = item.Version <= condition.Version, m.writeSet.budget.addWork(rangeWork{scannedCount: 1})
		return isUnchanged && err == nil
	})
	return isUnchanged, err
}
