// Package fingerprint computes the 4-byte hashes by which announcements name
// changed keys and deleted directories. They are part of the wire format.
package fingerprint

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"
)

// Size is wire.FingerprintBytes.
const Size = 4

// MaxStepCount bounds the fingerprints of one step between snapshots. A step with more invalidates every cached entry.
const MaxStepCount = 128 << 10

// Hasher is the seed of a store's fingerprints: its store ID.
type Hasher uint64

// HashKey returns the fingerprint of key.
func (h Hasher) HashKey(key []byte) uint32 { return uint32(xxh3.HashSeed(key, uint64(h))) }

// HashString is HashKey for a string.
func (h Hasher) HashString(key string) uint32 { return uint32(xxh3.HashStringSeed(key, uint64(h))) }

// AppendKey appends the fingerprint of key to those of a step, unless they already exceed MaxStepCount.
func (h Hasher) AppendKey(fingerprints []byte, key string) []byte {
	if len(fingerprints) > MaxStepCount*Size {
		return fingerprints
	}
	return binary.LittleEndian.AppendUint32(fingerprints, h.HashString(key))
}

// EnterDirectory returns the Hasher for the directories within the one called name, which has no "/". Its low 32 bits are that directory's fingerprint.
func (h Hasher) EnterDirectory(name []byte) Hasher { return Hasher(xxh3.HashSeed(name, uint64(h))) }

// HashDirectories yields the fingerprint of each prefix of key that ends in "/",
// shortest first, in time linear in the size of key.
func (h Hasher) HashDirectories(key []byte) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		state, rest := h, key
		for {
			separator := bytes.IndexByte(rest, '/')
			if separator < 0 {
				return
			}
			state, rest = state.EnterDirectory(rest[:separator]), rest[separator+1:]
			if !yield(uint32(state)) {
				return
			}
		}
	}
}

// HashPrefix returns the fingerprint of the deepest directory that holds every key
// with the given prefix. There is none if prefix has no "/".
func (h Hasher) HashPrefix(prefix string) (directoryFingerprint uint32, hasDirectory bool) {
	for deeper := range h.HashDirectories([]byte(prefix)) {
		directoryFingerprint, hasDirectory = deeper, true
	}
	return directoryFingerprint, hasDirectory
}
