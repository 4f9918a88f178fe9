package server

import (
	"encoding/binary"

	"holloway.example/rootcast/internal/fingerprint"
	"holloway.example/rootcast/internal/wire"
)

const (
	filterBitCount = 1 << 20
	// maxFilterKeys is the count at which an eighth of all fingerprints pass. The
	// subscriber then drops its entries, and the filter starts again.
	maxFilterKeys = filterBitCount / 8
)

// keyFilter is a superset of the fingerprints of the entries that a subscriber holds.
type keyFilter struct {
	bits     [filterBitCount / 64]uint64
	keyCount int
}

func (f *keyFilter) locateBit(keyFingerprint uint32) (word *uint64, mask uint64) {
	return &f.bits[keyFingerprint%filterBitCount/64], 1 << (keyFingerprint % 64)
}

// recordKeys notes that the reply that was just sent can fill the subscriber's cache with keys.
func (c *connection) recordKeys(keys ...[]byte) {
	if c.filter == nil {
		return
	}
	for _, key := range keys {
		if word, mask := c.filter.locateBit(fingerprint.Hasher(c.server.store).HashKey(key)); *word&mask == 0 {
			*word |= mask
			c.filter.keyCount++
		}
	}
}

// apply removes from changes the keys that the subscriber does not hold. The result is in *buffer.
func (f *keyFilter) apply(changes *wire.Changes, headVersion uint64, buffer *[]byte) {
	if f.keyCount > maxFilterKeys {
		*f, *changes = keyFilter{}, wire.Changes{From: headVersion}
		return
	}
	kept := (*buffer)[:0]
	for rest := changes.Keys; len(rest) >= wire.FingerprintBytes; rest = rest[wire.FingerprintBytes:] {
		if word, mask := f.locateBit(binary.LittleEndian.Uint32(rest)); *word&mask != 0 {
			kept = append(kept, rest[:wire.FingerprintBytes]...)
		}
	}
	changes.Keys, *buffer = kept, kept
}
