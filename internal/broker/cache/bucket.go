package cache

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// bucketSlots fill two cache lines. With 10, 1.5% of 100,000 small entries overflow their bucket on a leaf.
const bucketSlots = 16

// bucketBits is the number of a fingerprint's low bits that the bucket of a growing index implies. A slot has all others.
const bucketBits = 16 - (48 - positionBits)

// bucket holds the positions of the fingerprints with the same low bits. A slot is tagged with the two high bytes of its
// fingerprint. Fingerprints that share a bucket and a tag count as equal, which only invalidates more than it must.
//
// Invariant: only the first slot with a tag has a position other than 0.
type bucket struct {
	highTags, lowTags [bucketSlots]uint8
	// The bits of highPositions above a position are those of the fingerprint between bucketBits and its tag.
	highPositions [bucketSlots]uint16
	lowPositions  [bucketSlots]uint32
}

// findSlot returns the first slot with the fingerprint's tag, or bucketSlots. It compares eight tags at a time.
func (b *bucket) findSlot(keyFingerprint uint32) int {
	const ones = math.MaxUint64 / 0xff
	high, low := uint64(keyFingerprint>>24)*ones, uint64(uint8(keyFingerprint>>16))*ones
	first := (binary.LittleEndian.Uint64(b.highTags[:]) ^ high) | (binary.LittleEndian.Uint64(b.lowTags[:]) ^ low)
	second := (binary.LittleEndian.Uint64(b.highTags[8:]) ^ high) | (binary.LittleEndian.Uint64(b.lowTags[8:]) ^ low)
	// Each count is that of the bits before the high bit of the first zero byte, or 64.
	firstCount, secondCount := bits.TrailingZeros64((first-ones)&^first&(ones<<7)), bits.TrailingZeros64((second-ones)&^second&(ones<<7))
	return (firstCount + secondCount&-(firstCount>>6)) >> 3
}

func (b *bucket) getPosition(index int) uint64 {
	return (uint64(b.highPositions[index])<<32 | uint64(b.lowPositions[index])) & positionMask
}

// getFingerprint takes the low bucketBits from lowBits.
func (b *bucket) getFingerprint(index int, lowBits uint32) uint32 {
	const lowMask = 1<<bucketBits - 1
	return uint32(b.highTags[index])<<24 | uint32(b.lowTags[index])<<16 | uint32(b.highPositions[index])&^lowMask | lowBits&lowMask
}

func (b *bucket) setSlot(index int, keyFingerprint uint32, position uint64) {
	b.highTags[index], b.lowTags[index] = uint8(keyFingerprint>>24), uint8(keyFingerprint>>16)
	b.highPositions[index], b.lowPositions[index] = uint16(position>>32)|uint16(keyFingerprint)>>bucketBits<<bucketBits, uint32(position)
}

// findOldestSlot returns the slot with the lowest position.
func (b *bucket) findOldestSlot() int {
	// A rank holds the slot's position above its index, so the minimum needs no unpredictable branch.
	leastRank := uint64(math.MaxUint64)
	for index := 0; index < bucketSlots-1; index += 2 {
		leastRank = min(leastRank, min(b.getPosition(index)*bucketSlots, b.getPosition(index+1)*bucketSlots+1)+uint64(index))
	}
	return int(leastRank % bucketSlots)
}
