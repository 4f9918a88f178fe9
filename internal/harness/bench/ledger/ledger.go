// Package ledger checks that each read shows the last write at or before its snapshot.
package ledger

import (
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/platform/prefetch"
)

// Span states that a write was the current value of a key at every version in [From, To].
// An acknowledgement is the span [version, version], and a read is the span
// [modified version, snapshot version].
type Span struct {
	Key            keyspace.Key
	Write          keyspace.WriteID
	From, To       uint64
	IsAcknowledged bool
}

func (s Span) String() string {
	return fmt.Sprintf("write %#x at versions [%d, %d]", uint64(s.Write), s.From, s.To)
}

// Ledger holds the spans of each key. It is safe for concurrent use.
//
// The history is correct exactly if (1) spans of one key with the same From have
// the same Write, (2) spans with different From do not overlap, and (3) every
// span is acknowledged, or its write has an unknown outcome. Add checks 1 and 2,
// which are symmetric. Reads and acknowledgements may therefore arrive in any
// order and from any generator: whichever arrives last detects the conflict.
// Remove and Verify check 3, once the key has no write in flight.
type Ledger struct {
	shards [shardCount]shard
	// slotViews holds each shard's slots for AppendAddresses, which takes no lock.
	slotViews [shardCount]atomic.Pointer[[]slot]
	// initialVersion is the last version before the run. Writes up to it need no acknowledgement.
	initialVersion uint64
	unknownWrites  sync.Map // keyspace.WriteID -> struct{}
}

const shardCount = 2048

// shard fills one cache line.
type shard struct {
	mutex sync.Mutex
	table
}

// New returns an empty ledger for a run whose writes have versions above initialVersion.
func New(initialVersion uint64) *Ledger { return &Ledger{initialVersion: initialVersion} }

func (l *Ledger) lockShard(key keyspace.Key) *shard {
	s := &l.shards[hashKey(key)%shardCount]
	s.mutex.Lock()
	return s
}

// Reserve allocates slots for about keyCount keys, which keeps the growth of the tables out of a measurement.
func (l *Ledger) Reserve(keyCount int) {
	for shardIndex := range l.shards {
		s := &l.shards[shardIndex]
		s.mutex.Lock()
		s.growSlots(shardIndex, keyCount/shardCount)
		l.slotViews[shardIndex].Store(new(s.slots))
		s.mutex.Unlock()
	}
}

// AppendAddresses appends the locations that Add writes for key, so that the caller can prefetch those of several keys.
func (l *Ledger) AppendAddresses(addresses []prefetch.Address, key keyspace.Key) []prefetch.Address {
	shardIndex := hashKey(key) % shardCount
	addresses = append(addresses, prefetch.Locate(&l.shards[shardIndex], 0))
	if view := l.slotViews[shardIndex].Load(); view != nil {
		home := &(*view)[computeHomeIndex(key, len(*view))]
		addresses = append(addresses, prefetch.Locate(home, 0), prefetch.Locate(home, prefetch.LineBytes))
	}
	return addresses
}

// Add records a span. If it contradicts an earlier one, Add returns an error, and
// records it only if it is an acknowledgement, so that one wrong answer is reported once.
func (l *Ledger) Add(span Span) error { return l.AddAt(&Cursor{}, span) }

// Cursor is a position in the list of one key's spans. The zero value is valid. Remove invalidates it.
type Cursor struct {
	key keyspace.Key
	id  recordID
}

// AddAt is Add, whose search starts at cursor if span is older, and moves cursor.
// Spans in the order of another ledger's Spans thus take one pass over each key's list.
func (l *Ledger) AddAt(cursor *Cursor, span Span) error {
	if span.From == 0 || span.From > span.To {
		return fmt.Errorf("key %q showed %s, which is not a range of versions", span.Key, span)
	}
	s := l.lockShard(span.Key)
	defer s.mutex.Unlock()
	added := record{write: span.Write, from: span.From, to: span.To, isAcknowledged: span.IsAcknowledged}
	slotCount := len(s.slots)
	keySlot := s.reserveSlot(span.Key)
	if len(s.slots) != slotCount {
		l.slotViews[hashKey(span.Key)%shardCount].Store(new(s.slots))
	}
	if keySlot.isEmpty() {
		keySlot.newest = added
		return nil
	}
	var newer *record
	existing, existingID := &keySlot.newest, recordID(0)
	if cursor.key == span.Key && cursor.id != 0 && s.getRecord(cursor.id).from > span.From {
		existing, existingID = s.getRecord(cursor.id), cursor.id
	}
	for existing != nil && existing.from > span.From {
		*cursor = Cursor{span.Key, existingID}
		newer, existing, existingID = existing, s.getRecord(existing.older), existing.older
	}
	var err error
	switch {
	case newer != nil && newer.from <= span.To:
		return newConflictError(span, newer)
	case existing == nil || existing.to < span.From:
	case existing.from == span.From && existing.write == span.Write:
		existing.to = max(existing.to, span.To)
		existing.isAcknowledged = existing.isAcknowledged || span.IsAcknowledged
		return nil
	case existing.from == span.From || !span.IsAcknowledged:
		return newConflictError(span, existing)
	default:
		err = newConflictError(span, existing)
		existing.to = span.From - 1
	}
	if newer == nil {
		newer = &keySlot.newest
		added.older = newer.older
		*newer, added = added, *newer
	}
	s.insertAfter(newer, added)
	return err
}

func newConflictError(span Span, other *record) error {
	return fmt.Errorf("key %q showed both %s and %s", span.Key, span, other.toSpan(span.Key))
}

// AddUnknownWrite records that a write may have been applied without an acknowledgement.
func (l *Ledger) AddUnknownWrite(write keyspace.WriteID) { l.unknownWrites.Store(write, struct{}{}) }

// Verify returns an error if span shows a write that the store did not acknowledge
// at that version. The span must come from Spans, after all writes have returned.
func (l *Ledger) Verify(span Span) error {
	if span.IsAcknowledged || span.From <= l.initialVersion {
		return nil
	}
	if _, isUnknown := l.unknownWrites.Load(span.Write); isUnknown {
		return nil
	}
	return fmt.Errorf("key %q showed %s, which was not acknowledged at that version", span.Key, span)
}

// Remove verifies and frees the spans of a key that has no read or write in flight.
// It returns the error of the oldest span that Verify rejects.
func (l *Ledger) Remove(key keyspace.Key) (err error) {
	s := l.lockShard(key)
	defer s.mutex.Unlock()
	if s.keyCount == 0 {
		return nil
	}
	index := s.findIndex(key)
	for span := range s.listSpans(&s.slots[index]) {
		if spanErr := l.Verify(span); spanErr != nil {
			err = spanErr
		}
	}
	if !s.slots[index].isEmpty() {
		s.removeSlot(index)
	}
	return err
}

// Spans returns every span. It must not run concurrently with Add or Remove.
func (l *Ledger) Spans() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for shardIndex := range l.shards {
			s := &l.shards[shardIndex]
			for index := range s.slots {
				for span := range s.listSpans(&s.slots[index]) {
					if !yield(span) {
						return
					}
				}
			}
		}
	}
}

// UnknownWrites returns the arguments of AddUnknownWrite.
func (l *Ledger) UnknownWrites() []keyspace.WriteID {
	var writes []keyspace.WriteID
	for write := range l.unknownWrites.Range {
		if id, ok := write.(keyspace.WriteID); ok {
			writes = append(writes, id)
		}
	}
	return writes
}
