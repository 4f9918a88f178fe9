package cache

import "slices"

const (
	cacheLineBytes = 64
	// prefetchGroupSize is about the number of cache misses that a core can have outstanding.
	prefetchGroupSize = 16
)

// Prefetch loads the buckets and records of keys into the CPU's cache. Get has two dependent cache
// misses for each key, and here those of several keys overlap. The result only keeps the loads alive.
//
//go:noinline
func (c *Entries) Prefetch(keys [][]byte) (checksum uint64) {
	var fingerprints [prefetchGroupSize]uint32
	var offsets [prefetchGroupSize]uint64
	ringBytes := uint64(len(c.ring))
	for group := range slices.Chunk(keys, prefetchGroupSize) {
		for index, key := range group {
			fingerprints[index] = c.hasher.HashKey(key)
		}
		for _, keyFingerprint := range fingerprints[:len(group)] {
			checksum += c.getBucket(keyFingerprint).positions[0]
		}
		for index, keyFingerprint := range fingerprints[:len(group)] {
			b := c.getBucket(keyFingerprint)
			offsets[index] = b.positions[max(slices.Index(b.fingerprints[:], keyFingerprint), 0)] % ringBytes
		}
		for _, offset := range offsets[:len(group)] {
			checksum += uint64(c.ring[offset]) + uint64(c.ring[min(offset+cacheLineBytes, ringBytes-1)])
		}
	}
	return checksum
}
