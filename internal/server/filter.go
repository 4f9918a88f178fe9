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
	// matchBytes is the size of a word of a filterBank.
	matchBytes = 8
)

// filterBank holds the filters of up to 64 subscribers, each as one bit of every word. So a changed key costs one
// cache miss for all of them, when it is logged. See journal/fingerprint-filter.md.
//
// A key that is recorded later needs no match, because the reply that records it follows an announcement of all logged changes.
type filterBank struct {
	words *[filterBitCount]uint64
	// usedMask has the bits of the filters, and dirtyMask also those that words may still have from released ones.
	usedMask, dirtyMask uint64
	// matches holds the words of the last keys of the changeLog. It lacks those that were logged before the bank existed.
	matches fingerprintBuffer
}

// keyFilter is a superset of the fingerprints of the entries that a subscriber holds.
type keyFilter struct {
	bank     *filterBank
	mask     uint64
	keyCount int
}

// filterTable holds the banks that have a filter. The zero value is empty.
type filterTable struct {
	banks []*filterBank
	// The remaining fields are scratch space.
	addedMatches, keptKeys []byte
}

// allocateFilter returns an empty filter.
func (t *filterTable) allocateFilter() *keyFilter {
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
	mask := uint64(1) << bits.TrailingZeros64(^bank.dirtyMask)
	bank.usedMask, bank.dirtyMask = bank.usedMask|mask, bank.dirtyMask|mask
	return &keyFilter{bank: bank, mask: mask}
}

// releaseFilter does nothing with a nil filter.
func (t *filterTable) releaseFilter(filter *keyFilter) {
	if filter != nil {
		filter.bank.usedMask &^= filter.mask
		t.banks = slices.DeleteFunc(t.banks, func(bank *filterBank) bool { return bank.usedMask == 0 })
	}
}

// matchKeys is called with the fingerprints of each changeLog.add, after which that log has loggedBytes of them.
func (t *filterTable) matchKeys(added []byte, loggedBytes int) {
	for _, bank := range t.banks {
		matches := t.addedMatches[:0]
		for rest := added[max(len(added)-loggedBytes, 0):]; len(rest) >= wire.FingerprintBytes; rest = rest[wire.FingerprintBytes:] {
			matches = binary.LittleEndian.AppendUint64(matches, bank.words[binary.LittleEndian.Uint32(rest)%filterBitCount])
		}
		bank.matches.appendBytes(matches)
		bank.matches.dropBefore(bank.matches.getEndOffset() - min(len(bank.matches.data), loggedBytes/wire.FingerprintBytes*matchBytes))
		t.addedMatches = matches
	}
}

// filterChanges removes the keys that the subscriber does not hold from changes, which
// are from changeLog.getChanges. The result is valid until the next call.
func (t *filterTable) filterChanges(c *connection, changes *wire.Changes, headVersion uint64) {
	if c.filter.keyCount > maxFilterKeys {
		t.releaseFilter(c.filter)
		c.filter, *changes = t.allocateFilter(), wire.Changes{From: headVersion}
		return
	}
	keys, matches := changes.Keys, c.filter.bank.matches.data
	keyCount := min(len(keys)/wire.FingerprintBytes, len(matches)/matchBytes)
	keys, matches = keys[len(keys)-keyCount*wire.FingerprintBytes:], matches[len(matches)-keyCount*matchBytes:]
	kept, mask := t.keptKeys[:0], c.filter.mask
	for index := range keyCount {
		if binary.LittleEndian.Uint64(matches[index*matchBytes:])&mask != 0 {
			kept = append(kept, keys[index*wire.FingerprintBytes:][:wire.FingerprintBytes]...)
		}
	}
	changes.Keys, t.keptKeys = kept, kept
}

// recordKeys notes that the reply that was just sent can fill the subscriber's cache with keys.
func (c *connection) recordKeys(store kv.StoreID, keys [][]byte) {
	filter := c.filter
	if filter == nil {
		return
	}
	for _, key := range keys {
		if word := &filter.bank.words[fingerprint.Hasher(store).HashKey(key)%filterBitCount]; *word&filter.mask == 0 {
			*word |= filter.mask
			filter.keyCount++
		}
	}
}
