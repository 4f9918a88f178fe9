package dedup

import (
	"iter"
	"slices"
)

// Growth rebuilds the index on the apply path, at a page fault for each record. So the
// index takes its final size after maxRebuiltRecords, and only a small store has a small one.
const (
	minIndexSize      = 64
	maxRebuiltRecords = 2048
	// headsPerRecord refers to the unscaled limit on the records.
	headsPerRecord = 2
)

// The fields of a link, from its lowest bit: the offset, the distance, and a tag.
const (
	offsetBits   = 19 // holds maxSegmentBytes
	distanceBits = 27 // holds the default statemachine.Limits.CommitRecordCount times maxLimitScale
	tagBits      = 64 - offsetBits - distanceBits
)

const linksPerPage = 4096

// link describes one record: its offset in its segment, how many records earlier the
// next one of its chain is, or zero at the end of the chain, and the high bits of its hash.
type link uint64

func (l link) getOffset() uint32   { return uint32(l & (1<<offsetBits - 1)) }
func (l link) getDistance() uint64 { return uint64(l>>offsetBits) & (1<<distanceBits - 1) }

func (l link) matchesHash(hash uint64) bool { return (uint64(l)^hash)>>(64-tagBits) == 0 }

// commitIndex finds the records of a Table by a hash. It takes 8 bytes for each, beside the heads, and holds no pointer to one.
//
// It is a chained hash table whose chains run from newer records to older ones. A lookup
// stops at the first evicted record, so eviction only drops pages, and growth only adds them.
type commitIndex struct {
	// The records numbered in [firstNumber, nextNumber) are present. Number 0 is never used.
	firstNumber, nextNumber uint64
	// heads has, by hash, the low bits of the newest record's number. Its length is a power of two. After 2^32 records an
	// unused head can name a present record of another chain, which only adds candidates to a lookup.
	heads []uint32
	// pages has the links by number, from the page of firstNumber on.
	pages []*[linksPerPage]link
}

func newCommitIndex(firstNumber uint64, headCount int) commitIndex {
	heads := make([]uint32, headCount)
	// A new page that is read first faults twice, and its second fault interrupts every thread of the process.
	clear(heads)
	return commitIndex{firstNumber: firstNumber, nextNumber: firstNumber, heads: heads}
}

func (x *commitIndex) countRecords() uint64 { return x.nextNumber - x.firstNumber }

func (x *commitIndex) locateLink(number uint64) *link {
	return &x.pages[number/linksPerPage-x.firstNumber/linksPerPage][number%linksPerPage]
}

func (x *commitIndex) locateHead(hash uint64) *uint32 { return &x.heads[hash&uint64(len(x.heads)-1)] }

// findCandidates yields the numbers of the records that may have hash, from the newest down to the nonzero minNumber.
func (x *commitIndex) findCandidates(hash, minNumber uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for number := x.findNewest(hash); number >= minNumber; number = x.findOlder(number) {
			if x.locateLink(number).matchesHash(hash) && !yield(number) {
				return
			}
		}
	}
}

// findNewest returns the number of the first record in the chain of hash, or 0.
func (x *commitIndex) findNewest(hash uint64) uint64 {
	distance := uint64(uint32(x.nextNumber) - *x.locateHead(hash))
	return x.subtractDistance(x.nextNumber, distance)
}

// findOlder returns the number of the record that follows number in its chain, or 0.
func (x *commitIndex) findOlder(number uint64) uint64 {
	return x.subtractDistance(number, x.locateLink(number).getDistance())
}

func (x *commitIndex) subtractDistance(number, distance uint64) uint64 {
	if distance == 0 || distance > number-x.firstNumber {
		return 0
	}
	return number - distance
}

// addRecord gives a record the number nextNumber.
func (x *commitIndex) addRecord(hash uint64, offset int) {
	added := hash>>(64-tagBits)<<(64-tagBits) | uint64(offset)
	if older := x.findNewest(hash); older != 0 {
		added |= (x.nextNumber - older) << offsetBits
	}
	if x.nextNumber/linksPerPage-x.firstNumber/linksPerPage == uint64(len(x.pages)) {
		x.pages = append(x.pages, new([linksPerPage]link))
	}
	*x.locateLink(x.nextNumber), *x.locateHead(hash) = link(added), uint32(x.nextNumber)
	x.nextNumber++
}

// removeOldest removes the first recordCount records.
func (x *commitIndex) removeOldest(recordCount uint64) {
	x.pages = slices.Delete(x.pages, 0, int((x.firstNumber+recordCount)/linksPerPage-x.firstNumber/linksPerPage))
	x.firstNumber += recordCount
}
