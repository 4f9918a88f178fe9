package server

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	filterBitCount = 1 << 20
	// maxFilterKeys is the count at which an eighth of all fingerprints pass. The
	// subscriber then drops its entries, and the filter starts again.
	maxFilterKeys = filterBitCount / 8
	// maxMatchBytes bounds the fingerprints that wait for one subscriber: its largest share of a full changeLog.
	maxMatchBytes = maxChangeBytes / (filterBitCount / maxFilterKeys)
	// maxReusedMatchBytes is the largest buffer of matches that a filter keeps after an announcement.
	maxReusedMatchBytes = 32 << 10
	filtersPerBank      = 64
)

// filterBank holds the filters of up to 64 subscribers, each as one bit of every word. So a changed key costs one
// cache miss for all of them, and then work only for those that match. See journal/fingerprint-filter.md.
//
// A key that is recorded later needs no match, because the reply that records it follows an announcement of all logged changes.
type filterBank struct {
	words *[filterBitCount]uint64
	// usedMask has the bits of the filters, and dirtyMask also those that words may still have from released ones.
	usedMask, dirtyMask uint64
	filters             [filtersPerBank]*keyFilter // by bit
}

// keyFilter is a superset of the fingerprints of the entries that a subscriber holds.
type keyFilter struct {
	table    *filterTable
	bank     *filterBank // nil while the filter is empty
	mask     uint64
	keyCount int
	// matches holds the fingerprints that have passed since the last announcement. It is incomplete past maxMatchBytes.
	matches []byte
}

// filterTable holds the banks that have a filter. The zero value is empty.
type filterTable struct {
	banks []*filterBank
	words []uint64 // scratch space
}

// allocateFilter returns an empty filter.
func (t *filterTable) allocateFilter() *keyFilter { return &keyFilter{table: t} }

// assignBit gives an empty filter a bit that is clear in every word of a bank.
func (t *filterTable) assignBit(filter *keyFilter) {
	index := slices.IndexFunc(t.banks, func(bank *filterBank) bool { return bank.usedMask != math.MaxUint64 })
	if index < 0 {
		index, t.banks = len(t.banks), append(t.banks, &filterBank{words: new([filterBitCount]uint64)})
	}
	bank := t.banks[index]
	if bank.dirtyMask == math.MaxUint64 {
		for wordIndex, word := range bank.words {
			if word&^bank.usedMask != 0 {
				bank.words[wordIndex] = word & bank.usedMask
			}
		}
		bank.dirtyMask = bank.usedMask
	}
	bit := bits.TrailingZeros64(^bank.dirtyMask)
	filter.bank, filter.mask, bank.filters[bit] = bank, 1<<bit, filter
	bank.usedMask, bank.dirtyMask = bank.usedMask|filter.mask, bank.dirtyMask|filter.mask
}

// releaseFilter empties filter, which may be nil.
func (t *filterTable) releaseFilter(filter *keyFilter) {
	if filter != nil && filter.bank != nil {
		filter.bank.usedMask &^= filter.mask
		filter.bank.filters[bits.TrailingZeros64(filter.mask)] = nil
		t.banks = slices.DeleteFunc(t.banks, func(bank *filterBank) bool { return bank.usedMask == 0 })
		*filter = keyFilter{table: t}
	}
}

// matchKeys adds each of the fingerprints to the matches of the filters that it passes.
func (t *filterTable) matchKeys(fingerprints []byte) {
	const groupBytes = 256 * wire.FingerprintBytes
	for _, bank := range t.banks {
		for group := range slices.Chunk(fingerprints, groupBytes) {
			// This loop has no branch on a word, so its cache misses overlap.
			t.words = t.words[:0]
			for rest := group; len(rest) >= wire.FingerprintBytes; rest = rest[wire.FingerprintBytes:] {
				t.words = append(t.words, bank.words[binary.LittleEndian.Uint32(rest)%filterBitCount]&bank.usedMask)
			}
			for index, word := range t.words {
				for ; word != 0; word &= word - 1 {
					if filter := bank.filters[bits.TrailingZeros64(word)]; len(filter.matches) <= maxMatchBytes {
						filter.matches = binary.LittleEndian.AppendUint32(filter.matches, binary.LittleEndian.Uint32(group[index*wire.FingerprintBytes:]))
					}
				}
			}
		}
	}
}

// filterChanges replaces the keys of changes, which are from changeLog.getChanges, with those that the
// subscriber may hold. The result is valid until the next filterTable.matchKeys.
func (f *keyFilter) filterChanges(changes *wire.Changes, headVersion uint64) {
	if f.keyCount > maxFilterKeys || len(f.matches) > maxMatchBytes {
		f.table.releaseFilter(f)
		*changes = wire.Changes{From: headVersion}
		return
	}
	changes.Keys, f.matches = f.matches, f.matches[:0]
	if cap(f.matches) > maxReusedMatchBytes {
		f.matches = nil
	}
}

// recordKeys notes that the reply that was just sent can fill the subscriber's cache with keys.
func (c *connection) recordKeys(store kv.StoreID, keys [][]byte) {
	if c.filter == nil {
		return
	}
	var storage [MaxNarrowReadKeys]uint32
	for group := range slices.Chunk(keys, len(storage)) {
		for index, key := range group {
			storage[index] = fingerprint.Hasher(store).HashKey(key)
		}
		c.filter.addFingerprints(storage[:len(group)]...)
	}
}

func (f *keyFilter) addFingerprints(fingerprints ...uint32) {
	if f.bank == nil {
		f.table.assignBit(f)
	}
	// This loop has no branch on a word, so its cache misses overlap.
	words, mask, addedCount := f.bank.words, f.mask, 0
	for _, keyFingerprint := range fingerprints {
		word := &words[keyFingerprint%filterBitCount]
		addedCount += bits.OnesCount64(mask &^ *word)
		*word |= mask
	}
	f.keyCount += addedCount
}
