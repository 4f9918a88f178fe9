// Package ledger checks that each read shows the last write at or before its snapshot.
package ledger

import (
	"fmt"
	"iter"
	"sync"

	"holloway.example/rootcast/internal/bench/keyspace"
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
//
// It stores one record for each (key, From), without pointers.
type Ledger struct {
	// initialVersion is the last version before the run. Writes up to it need no acknowledgement.
	initialVersion uint64
	shards         [shardCount]shard
	unknownWrites  sync.Map // keyspace.WriteID -> struct{}
}

const shardCount = 2048

type shard struct {
	mutex sync.Mutex
	// heads maps a key to its record with the greatest From.
	heads map[keyspace.Key]uint32
	// records[0] is unused, so that index 0 ends a list.
	records  []record
	freeHead uint32
	_        [16]byte // pads the shard to a cache line
}

type record struct {
	write          keyspace.WriteID
	from, to       uint64
	older          uint32
	isAcknowledged bool
}

func (r *record) toSpan(key keyspace.Key) Span {
	return Span{Key: key, Write: r.write, From: r.from, To: r.to, IsAcknowledged: r.isAcknowledged}
}

// New returns an empty ledger for a run whose writes have versions above initialVersion.
func New(initialVersion uint64) *Ledger {
	l := &Ledger{initialVersion: initialVersion}
	for index := range l.shards {
		l.shards[index].heads = map[keyspace.Key]uint32{}
		l.shards[index].records = make([]record, 1)
	}
	return l
}

func (l *Ledger) lockShard(key keyspace.Key) *shard {
	s := &l.shards[keyspace.Mix(uint64(key))%shardCount]
	s.mutex.Lock()
	return s
}

// Add records a span. If it contradicts an earlier one, Add returns an error, and
// records only its acknowledgement, so that one wrong answer is reported once.
func (l *Ledger) Add(span Span) error {
	s := l.lockShard(span.Key)
	defer s.mutex.Unlock()

	var newer uint32
	current := s.heads[span.Key]
	for current != 0 && s.records[current].from > span.From {
		newer, current = current, s.records[current].older
	}
	if newer != 0 && s.records[newer].from <= span.To {
		return newConflictError(span, &s.records[newer])
	}
	existing := &s.records[current]
	if current != 0 && existing.from == span.From {
		if existing.write != span.Write {
			return newConflictError(span, existing)
		}
		existing.to = max(existing.to, span.To)
		existing.isAcknowledged = existing.isAcknowledged || span.IsAcknowledged
		return nil
	}
	var err error
	if current != 0 && existing.to >= span.From {
		if err = newConflictError(span, existing); !span.IsAcknowledged {
			return err
		}
		existing.to = span.From - 1
	}
	index := s.allocateRecord()
	s.records[index] = record{span.Write, span.From, span.To, current, span.IsAcknowledged}
	if newer == 0 {
		s.heads[span.Key] = index
	} else {
		s.records[newer].older = index
	}
	return err
}

func newConflictError(span Span, other *record) error {
	return fmt.Errorf("key %q showed both %s and %s", span.Key, span, other.toSpan(span.Key))
}

func (s *shard) allocateRecord() uint32 {
	if index := s.freeHead; index != 0 {
		s.freeHead = s.records[index].older
		return index
	}
	s.records = append(s.records, record{})
	return uint32(len(s.records) - 1)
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
	for index := s.heads[key]; index != 0; {
		removed := &s.records[index]
		if spanErr := l.Verify(removed.toSpan(key)); spanErr != nil {
			err = spanErr
		}
		index, removed.older, s.freeHead = removed.older, s.freeHead, index
	}
	delete(s.heads, key)
	return err
}

// Spans returns every span. It must not run concurrently with Add or Remove.
func (l *Ledger) Spans() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for shardIndex := range l.shards {
			s := &l.shards[shardIndex]
			for key, index := range s.heads {
				for ; index != 0; index = s.records[index].older {
					if !yield(s.records[index].toSpan(key)) {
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
