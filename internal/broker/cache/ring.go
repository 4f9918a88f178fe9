package cache

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/prefetch"
)

const (
	// bytesPerBucket sizes the index for records of about 96 bytes at 60% occupancy.
	bytesPerBucket = 1024
	// An index starts with minBucketCount buckets, grows to middleBucketCount, and then to its full size.
	minBucketCount, middleBucketCount = 1 << bucketBits, 4 << bucketBits
	// A deletionSlot holds the high bits of a fingerprint, its tag, above a position of positionBits bits.
	positionBits = 44
	positionMask = 1<<positionBits - 1
	// A record is its item's version, size and data length, its key's length, the key and the data.
	headerBytes    = 16
	maxRecordBytes = headerBytes + kv.MaxKeyBytes + kv.MaxInlineBytes
	// maxBatchBytes bounds the positions that one call of Entries uses, with the padding of segments.
	maxBatchBytes = 2 * maxRecordBytes * kv.MaxReadKeys
)

// entryRing is a first-in, first-out cache of items by key.
//
// Records are appended to a ring, which overwrites the oldest, and are addressed
// by a position that grows until it would overflow, which empties the cache.
// The index holds at most one position for each fingerprint, so invalidation is
// one index lookup. Neither has pointers for the garbage collector to follow.
//
// A record is valid if the index has it, its position is at least validFrom, and
// no directory of its key was deleted after it was appended.
//
// The index grows before one record displaces another, up to maxBucketCount. A few thousand keys would
// otherwise touch every page of it, which costs more than fetching them. See journal/wide-reads.md.
type entryRing struct {
	recordLog
	buckets        []bucket
	maxBucketCount int
	deletions      deletionTable
}

// newEntryRing returns an empty ring, whose index suits a cache of indexedBytes.
func newEntryRing(records recordLog, indexedBytes int) entryRing {
	bucketCount := 1 << (bits.Len(uint(indexedBytes/bytesPerBucket)|1) - 1)
	return entryRing{
		recordLog: records, buckets: make([]bucket, min(bucketCount, minBucketCount)), maxBucketCount: bucketCount, deletions: newDeletionTable(bucketCount),
	}
}

func (r *entryRing) getBucket(keyFingerprint uint32) *bucket {
	return &r.buckets[int(keyFingerprint)&(len(r.buckets)-1)]
}

// invalidateKey drops the entry of any key with the given fingerprint. Its slot stays, with an invalid position.
func (r *entryRing) invalidateKey(keyFingerprint uint32) {
	if r.isEmpty() {
		return
	}
	b := r.getBucket(keyFingerprint)
	if index := b.findSlot(keyFingerprint); index < bucketSlots {
		b.setSlot(index, keyFingerprint, r.validFrom-1)
	}
}

// invalidateDirectory drops, in constant time, the entries under any directory with the given fingerprint.
func (r *entryRing) invalidateDirectory(directoryFingerprint uint32) {
	if !r.isEmpty() {
		r.deletions.recordDeletion(directoryFingerprint, r.end)
	}
}

// findPosition returns the position that the index has for a fingerprint, or 0.
func (r *entryRing) findPosition(keyFingerprint uint32) uint64 {
	b := r.getBucket(keyFingerprint)
	if index := b.findSlot(keyFingerprint); index < bucketSlots {
		return b.getPosition(index)
	}
	return 0
}

// findItem is readItem at the position that the index has.
func (r *entryRing) findItem(hasher fingerprint.Hasher, key []byte, keyFingerprint uint32, item *kv.Item) bool {
	return !r.isEmpty() && r.readItem(hasher, key, r.findPosition(keyFingerprint), item)
}

// appendBucketAddress appends nothing if the ring is empty.
func (r *entryRing) appendBucketAddress(addresses []prefetch.Address, keyFingerprint uint32) []prefetch.Address {
	if r.isEmpty() {
		return addresses
	}
	return append(addresses, prefetch.Locate(r.getBucket(keyFingerprint), 0))
}

// readItem reports whether a valid record of key is at position, which the index had. It then sets item, whose data aliases the ring.
func (r *entryRing) readItem(hasher fingerprint.Hasher, key []byte, position uint64, item *kv.Item) bool {
	if position < r.validFrom {
		return false
	}
	record := r.getBytes(position)
	dataOffset, size := measureRecord(record)
	version := binary.LittleEndian.Uint64(record)
	if !bytes.Equal(record[headerBytes:dataOffset], key) || version != 0 && position < r.deletions.lastPosition && position < r.deletions.findLastDeletion(hasher, key, r.validFrom) {
		return false
	}
	item.Version, item.Size, item.Data = version, binary.LittleEndian.Uint32(record[8:]), record[dataOffset:size]
	return true
}

func measureRecord(record []byte) (dataOffset, size int) {
	dataOffset = headerBytes + int(binary.LittleEndian.Uint16(record[14:]))
	return dataOffset, dataOffset + int(binary.LittleEndian.Uint16(record[12:]))
}

// renewRecord appends a copy of the valid record at position, and returns the copy's data.
func (r *entryRing) renewRecord(keyFingerprint uint32, position uint64) []byte {
	source := r.getBytes(position)
	dataOffset, size := measureRecord(source)
	position, record := r.append(size)
	copy(record, source)
	r.setPosition(keyFingerprint, position)
	return record[dataOffset:]
}

// putItem appends a copy of item, which replaces the entry of any key with the same fingerprint.
func (r *entryRing) putItem(key []byte, keyFingerprint uint32, item *kv.Item) {
	position, record := r.append(headerBytes + len(key) + len(item.Data))
	binary.LittleEndian.PutUint64(record, item.Version)
	binary.LittleEndian.PutUint32(record[8:], item.Size)
	binary.LittleEndian.PutUint16(record[12:], uint16(len(item.Data)))
	binary.LittleEndian.PutUint16(record[14:], uint16(len(key)))
	copy(record[headerBytes+copy(record[headerBytes:], key):], item.Data)
	r.setPosition(keyFingerprint, position)
}

// setPosition writes the fingerprint's slot, or else the one with the lowest position in its bucket.
func (r *entryRing) setPosition(keyFingerprint uint32, position uint64) {
	b := r.getBucket(keyFingerprint)
	index := b.findSlot(keyFingerprint)
	if index == bucketSlots {
		index = b.findOldestSlot()
	}
	if len(r.buckets) < r.maxBucketCount && b.getPosition(index) >= r.validFrom && b.getFingerprint(index, keyFingerprint) != keyFingerprint {
		r.growIndex()
		r.setPosition(keyFingerprint, position)
		return
	}
	b.setSlot(index, keyFingerprint, position)
}

// growIndex splits each bucket, so no slot displaces another.
func (r *entryRing) growIndex() {
	previous, bucketCount := r.buckets, r.maxBucketCount
	if len(previous) < middleBucketCount {
		bucketCount = min(bucketCount, middleBucketCount)
	}
	r.buckets = make([]bucket, bucketCount)
	clear(r.buckets) // A page that is first read and then written faults twice.
	for bucketIndex := range previous {
		for index := range bucketSlots {
			if position := previous[bucketIndex].getPosition(index); position >= r.validFrom {
				r.setPosition(previous[bucketIndex].getFingerprint(index, uint32(bucketIndex)), position)
			}
		}
	}
}

// preventOverflow empties the ring, after 16 TiB of records, unless it has the positions for a whole batch.
func (r *entryRing) preventOverflow() {
	if r.end+maxBatchBytes > positionMask {
		clear(r.buckets)
		r.deletions = newDeletionTable(r.maxBucketCount)
		r.restart()
	}
}
