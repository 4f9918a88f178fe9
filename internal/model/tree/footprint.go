package tree

import "holloway.example/rootcast/internal/model/kv"

// The footprint of an entry estimates its share of a member's memory. Replicated decisions rest on it, so
// these constants change only with a feature level. journal/memory-limit.md compares it with measurements.
const (
	// entryOverheadBytes covers the version, the size and two offsets.
	entryOverheadBytes = 14
	// chunkedOverheadBytes covers the manifest of a small chunked value, and the headers of its nodes.
	chunkedOverheadBytes = 192
	// leafOverheadBytes covers a leaf's header and its record in the parent, which also has a copy of one key.
	leafOverheadBytes = 160
	// typicalLeafWeight is also the weight above which an entry has a leaf of its own.
	typicalLeafWeight = maxLeafWeight / 2
	// roundingDivisor covers the size classes of package slab.
	roundingDivisor = 20
)

// ComputeFootprint returns the footprint of an entry. It gives no credit for the prefixes that keys share.
func ComputeFootprint(keyBytes, valueBytes int) uint64 {
	weight, chunkedBytes := keyBytes+valueBytes+entryOverheadBytes, 0
	if valueBytes > kv.MaxInlineBytes {
		weight, chunkedBytes = keyBytes+hashBytes+entryOverheadBytes, valueBytes+chunkedOverheadBytes
	}
	leafShareBytes := (leafOverheadBytes + keyBytes + keyBytes/8) * min(weight, typicalLeafWeight) / typicalLeafWeight
	totalBytes := uint64(weight + chunkedBytes + leafShareBytes)
	return totalBytes + totalBytes/roundingDivisor
}
