package txn

import (
	"bytes"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
)

// This file evaluates the operations that read a range of keys. See journal/moves.md.

const writeIndexDegree = 16

// rangeState is the part of a WriteSet that only range operations use.
type rangeState struct {
	// writtenKeys has the keys of the puts and appends among writes[:indexedCount], less those that a listing found deleted.
	writtenKeys  *btreemap.BTreeMap[string, struct{}]
	indexedCount int
	// scanStarts maps the start of a listing to a key up to which writes have affected all of the editor's keys.
	scanStarts map[string]string
	// appendedValues has the whole values that readValue has assembled, by the position of their last append.
	appendedValues map[int][]byte
	// freeNameWords is the room for names in the results.
	freeNameWords int
}

// listedKey is a present key, and its state when it was listed.
type listedKey struct {
	key   string
	state keyState
}

// evaluateTransfer adds the writes of a move or a copy. The put of a moved key directly follows its deletion.
func (s *WriteSet) evaluateTransfer(operation *kv.Operation) {
	source, destination := operation.Key, string(operation.Value)
	limit := int(min(operation.Delta, int64(s.budget.getMaxListedCount())))
	keys := s.listKeys(source, computePrefixEnd(source), limit)
	s.addRangeCost(Cost{KeyCount: len(keys)})
	if !s.TransfersLockKeys {
		keys = s.omitLockKeys(operation, keys, limit)
	}
	names := make([]string, len(keys))
	if len(keys) > maxReusedKeyCount && s.Err == nil {
		// measureNextWrite sizes its map by expectedCount.
		s.Writes, s.expectedCount = slices.Grow(s.Writes, 2*len(keys)), s.expectedCount+2*len(keys)
	}
	for index := 0; index < len(keys) && s.Err == nil; index++ {
		names[index] = keys[index].key[len(source):]
		s.Err = s.transferKey(operation, keys[index].key, keys[index].state, destination+names[index])
	}
	if s.Err == nil {
		s.ranges.freeNameWords -= s.Results.AppendTransfer(names, s.ranges.freeNameWords)
	}
}

// omitLockKeys replaces the keys of locks in a listing of at most limit keys with the source's next ones. A move deletes them.
func (s *WriteSet) omitLockKeys(operation *kv.Operation, listed []listedKey, limit int) []listedKey {
	kept := listed[:0]
	for s.Err == nil && len(listed) > 0 {
		isLimited, lastKey := len(kept)+len(listed) == limit, listed[len(listed)-1].key
		for _, next := range listed {
			if next.state.size != kv.LockValueBytes || !kv.IsLockValue(s.readValue(next.key, next.state)) {
				kept = append(kept, next)
			} else if operation.Kind.IsMove() {
				s.addWrite(Write{Kind: WriteDelete, Key: next.key}, next.state)
			}
		}
		if !isLimited || len(kept) == limit {
			break
		}
		listed = s.listKeys(lastKey+"\x00", computePrefixEnd(operation.Key), limit-len(kept))
		s.addRangeCost(Cost{KeyCount: len(listed)})
	}
	return kept
}

func (s *WriteSet) transferKey(operation *kv.Operation, sourceKey string, source keyState, destinationKey string) error {
	if len(destinationKey) > kv.MaxKeyBytes {
		return kv.Errorf(kv.CodeTooLarge, "destination key of %.128q has %d bytes, and the limit is %d", sourceKey, len(destinationKey), kv.MaxKeyBytes)
	}
	replaced := s.readKey(destinationKey)
	if replaced.exists && !operation.Kind.IsOverwriting() {
		return kv.Errorf(kv.CodeKeyExists, "destination key %.256q exists, and the operation does not overwrite", destinationKey)
	}
	if err := s.budget.addRangeCost(Cost{CopiedBytes: len(destinationKey) + source.size}); err != nil {
		return err
	}
	if operation.Kind.IsMove() {
		if err := s.budget.addCost(Cost{KeyCount: 1, CopiedBytes: len(sourceKey)}); err != nil {
			return err
		}
	}
	put := Write{Kind: WritePut, Key: destinationKey, value: s.readValue(sourceKey, source), Lease: operation.Lease, TTL: operation.TTL}
	if operation.Kind.IsMove() {
		s.addWrite(Write{Kind: WriteDelete, Key: sourceKey}, source)
		if !operation.HasLifetime() {
			put.Origin = OriginMove
		}
	}
	s.addWrite(put, replaced)
	return nil
}

// readValue returns the whole value of a present key, for which readKey has returned state.
func (s *WriteSet) readValue(key string, state keyState) []byte {
	if state.size == len(state.data) && state.size <= kv.MaxInlineBytes {
		return state.data
	}
	var parts [][]byte
	position := state.position
	for position > 0 && s.Writes[position-1].Kind == WriteAppend && s.ranges.appendedValues[position] == nil {
		parts, position = append(parts, s.Writes[position-1].value), int(s.Writes[position-1].basePosition)
	}
	if assembled := s.ranges.appendedValues[position]; assembled != nil {
		parts = append(parts, assembled)
	} else if position > 0 {
		parts = append(parts, s.Writes[position-1].value)
	} else if position == 0 {
		stored, _ := s.editor.Value(key)
		parts = append(parts, stored)
	}
	if len(parts) == 1 {
		return parts[0]
	}
	slices.Reverse(parts)
	// Each copy would otherwise visit all earlier appends again, however short they are.
	if s.ranges.appendedValues == nil {
		s.ranges.appendedValues = map[int][]byte{}
	}
	s.ranges.appendedValues[state.position] = slices.Concat(parts...)
	return s.ranges.appendedValues[state.position]
}

// evaluateRangeDeletion covers the keys of a range with the fewest prefixes that lie within it. So the
// number of writes follows the size of the bounds, and not the number of keys.
func (s *WriteSet) evaluateRangeDeletion(start, end string) {
	for cursor := start; ; {
		keys := s.listKeys(cursor, end, 2)
		if len(keys) == 0 || s.Err != nil {
			return
		}
		if s.Err = s.budget.addCoveringWrite(keys[0].key); s.Err != nil {
			return
		}
		prefix, isWithin := findPrefixWithin(keys[0].key, start, end)
		if isWithin && len(keys) == 2 && strings.HasPrefix(keys[1].key, prefix) {
			s.addBlindWrite(Write{Kind: WriteDeletePrefix, Origin: OriginRange, Key: prefix})
			cursor = computePrefixEnd(prefix)
		} else {
			s.addBlindWrite(Write{Kind: WriteDelete, Key: keys[0].key})
			cursor = keys[0].key + "\x00"
		}
	}
}

// findPrefixWithin returns the shortest prefix of key, which is in [start, end), whose keys are all in that range.
func findPrefixWithin(key, start, end string) (prefix string, isFound bool) {
	// A prefix is not below start once it includes all of start or their first difference. It must also differ from end.
	size := max(min(measureCommonPrefix(key, start)+1, len(start)), measureCommonPrefix(key, end)+1)
	if size > len(key) {
		return "", false
	}
	return key[:size], true
}

func measureCommonPrefix(a, b string) (size int) {
	for size < min(len(a), len(b)) && a[size] == b[size] {
		size++
	}
	return size
}

// computePrefixEnd is kv.PrefixEnd for a prefix that has a byte below 0xff.
func computePrefixEnd(prefix string) string { return string(kv.PrefixEnd([]byte(prefix))) }

// listKeys returns the first limit keys in [start, end) after the writes so far. The result is arbitrary if s.Err is then set.
func (s *WriteSet) listKeys(start, end string, limit int) []listedKey {
	s.measureWrites()
	keys := s.listUnwrittenKeys(start, end, limit)
	if len(s.Writes) == 0 {
		return keys
	}
	s.indexWrites()
	unwrittenCount := len(keys)
	var deletedKeys []string
	for key := range s.ranges.writtenKeys.Ascend(btreemap.GE(start), btreemap.LT(end)) {
		if len(keys)-unwrittenCount == limit || !s.addScan(key, 0) {
			break
		}
		if state := s.findState(key); state.exists {
			keys = append(keys, listedKey{key, state})
		} else {
			deletedKeys = append(deletedKeys, key)
		}
	}
	for _, key := range deletedKeys {
		s.ranges.writtenKeys.Delete(key)
	}
	slices.SortFunc(keys, func(a, b listedKey) int { return strings.Compare(a.key, b.key) })
	return keys[:min(len(keys), limit)]
}

// listUnwrittenKeys is listKeys for the editor's keys that no write has affected.
func (s *WriteSet) listUnwrittenKeys(start, end string, limit int) (keys []listedKey) {
	listedBytes := 0
	for cursor := max(start, s.ranges.scanStarts[start]); cursor != "" && cursor < end && s.Err == nil; {
		scanStart := cursor
		cursor = ""
		s.editor.Scan(scanStart, end, func(key string, item kv.Item) bool {
			if position := s.deletedPrefixes.FindPosition(key); position > 0 {
				cursor = computePrefixEnd(s.Writes[position-1].Key)
			} else if _, isWritten := s.written[key]; !isWritten {
				state := keyState{exists: true, size: int(item.Size)}
				// A transfer that needs any later value is too large.
				if listedBytes += len(item.Data); listedBytes <= kv.MaxCommitBytes {
					state.data = bytes.Clone(item.Data)
				}
				keys = append(keys, listedKey{strings.Clone(key), state})
			}
			if len(keys) == 0 {
				if s.ranges.scanStarts == nil {
					s.ranges.scanStarts = map[string]string{}
				}
				s.ranges.scanStarts[start] = max(cursor, key+"\x00")
			}
			return s.addScan(key, item.Size) && cursor == "" && len(keys) < limit
		})
		if cursor != "" && s.Err == nil {
			s.Err = s.budget.addSeek()
		}
	}
	return keys
}

func (s *WriteSet) addRangeCost(cost Cost) {
	if s.Err == nil {
		s.Err = s.budget.addRangeCost(cost)
	}
}

func (s *WriteSet) addScan(key string, valueSize uint32) (mayContinue bool) {
	if s.Err == nil {
		s.Err = s.budget.addScan(key, valueSize)
	}
	return s.Err == nil
}

func (s *WriteSet) indexWrites() {
	ranges := &s.ranges
	if ranges.writtenKeys == nil {
		ranges.writtenKeys = btreemap.New[string, struct{}](writeIndexDegree, strings.Compare)
	}
	for ; ranges.indexedCount < len(s.Writes); ranges.indexedCount++ {
		if next := &s.Writes[ranges.indexedCount]; next.Kind == WritePut || next.Kind == WriteAppend {
			ranges.writtenKeys.ReplaceOrInsert(next.Key, struct{}{})
		}
	}
}
