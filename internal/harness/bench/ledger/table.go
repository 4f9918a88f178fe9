package ledger

import (
	"iter"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
)

const minSlotCount = 8

// table maps keys to lists of records, newest first. It has no pointers for the garbage collector to follow.
//
// A key's newest record is inside its slot, so most checks cost one cache miss.
// A Go map and a separate record cost about five. Collisions are resolved by
// linear probing, and a slot is empty if its record's from is 0, which no version is.
type table struct {
	// slots is empty, or its length is a power of two.
	slots    []slot
	keyCount uint32
	// freeHead starts a list of unused elements of olderRecords.
	freeHead recordID
	// olderRecords is indexed by recordID - 1.
	olderRecords []record
}

type slot struct {
	key    keyspace.Key
	newest record
}

// recordID identifies an element of olderRecords. Zero ends a list.
type recordID uint32

type record struct {
	write          keyspace.WriteID
	from, to       uint64
	older          recordID
	isAcknowledged bool
}

func (s *slot) isEmpty() bool { return s.newest.from == 0 }

// hashKey selects a shard by its low bits, and a slot by its high ones.
func hashKey(key keyspace.Key) uint64 { return keyspace.Mix(uint64(key) * 0x9e3779b97f4a7c15) }

func computeHomeIndex(key keyspace.Key, slotCount int) int {
	return int(hashKey(key)>>32) & (slotCount - 1)
}

// findIndex returns the slot of key, or the empty slot where it belongs. The table must have slots.
func (t *table) findIndex(key keyspace.Key) int {
	index := computeHomeIndex(key, len(t.slots))
	for t.slots[index].key != key && !t.slots[index].isEmpty() {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

// growSlots doubles the slots until the shard has room for one more than keyCount keys.
func (t *table) growSlots(shardIndex, keyCount int) {
	previous, slotCount := t.slots, len(t.slots)
	// Shards grow at different loads, from 3/8 to 5/8, so that they do not all grow at once.
	for keyCount >= slotCount*(3*shardCount+2*shardIndex)/(8*shardCount) {
		slotCount = max(minSlotCount, 2*slotCount)
	}
	if slotCount == len(previous) {
		return
	}
	t.slots = make([]slot, slotCount)
	// A page that is first read and then written faults twice.
	clear(t.slots)
	for index := range previous {
		if !previous[index].isEmpty() {
			t.slots[t.findIndex(previous[index].key)] = previous[index]
		}
	}
}

// reserveSlot returns the slot of key. If it is empty, the caller must fill it.
func (t *table) reserveSlot(key keyspace.Key) *slot {
	t.growSlots(int(hashKey(key)%shardCount), int(t.keyCount))
	reserved := &t.slots[t.findIndex(key)]
	if reserved.isEmpty() {
		reserved.key = key
		t.keyCount++
	}
	return reserved
}

// removeSlot frees a slot and its records, and moves later slots back so that no probe sequence has a gap.
func (t *table) removeSlot(gap int) {
	for id := t.slots[gap].newest.older; id != 0; {
		freed := t.getRecord(id)
		id, freed.older, t.freeHead = freed.older, t.freeHead, id
	}
	mask := len(t.slots) - 1
	for index := (gap + 1) & mask; !t.slots[index].isEmpty(); index = (index + 1) & mask {
		if (index-computeHomeIndex(t.slots[index].key, len(t.slots)))&mask >= (index-gap)&mask {
			t.slots[gap], gap = t.slots[index], index
		}
	}
	t.slots[gap] = slot{}
	t.keyCount--
}

// getRecord returns nil for the end of a list.
func (t *table) getRecord(id recordID) *record {
	if id == 0 {
		return nil
	}
	return &t.olderRecords[id-1]
}

// insertAfter makes added the next older record of newer.
func (t *table) insertAfter(newer *record, added record) {
	added.older = newer.older
	if t.freeHead == 0 {
		// The append may move newer, so the link is written first.
		newer.older = recordID(len(t.olderRecords) + 1)
		t.olderRecords = append(t.olderRecords, added)
		return
	}
	newer.older = t.freeHead
	reused := t.getRecord(t.freeHead)
	t.freeHead, *reused = reused.older, added
}

func (t *table) listSpans(listed *slot) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for next := &listed.newest; next != nil && !listed.isEmpty() && yield(next.toSpan(listed.key)); {
			next = t.getRecord(next.older)
		}
	}
}

func (r *record) toSpan(key keyspace.Key) Span {
	return Span{Key: key, Write: r.write, From: r.from, To: r.to, IsAcknowledged: r.isAcknowledged}
}
