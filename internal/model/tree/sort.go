package tree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sort"
)

const (
	// minSortTaskWrites is the least number of writes whose sorting pays for a goroutine.
	minSortTaskWrites = 2048
	// samplesPerBucket is the number of sampled keys behind each boundary between two buckets.
	samplesPerBucket = 16
	// minPartitionedKeys is the least number of keys that sortByHeads partitions.
	minPartitionedKeys = 6
)

// sortKey stands for a write during sorting. It has no pointers, and most comparisons read nothing else.
type sortKey struct {
	head  sortHead
	index int
}

// sortHead holds the bytes of a key that follow the common prefix, padded with zeros. Unlike an array, it is kept in registers.
type sortHead struct{ high, low uint64 }

// sortWrites returns the last write of each key, in key order. It leaves writes unchanged.
func sortWrites(writes []write) []write {
	isSorted := true
	for index := 1; isSorted && index < len(writes); index++ {
		isSorted = bytes.Compare(writes[index-1].key, writes[index].key) < 0
	}
	if isSorted {
		return writes
	}
	buckets := distributeWrites(writes, min(len(writes)/minSortTaskWrites, runtime.GOMAXPROCS(0)))
	runTasks(len(buckets), func(index int) { buckets[index] = sortBucket(writes, buckets[index]) })
	ends := make([]int, len(buckets)+1)
	for index, bucket := range buckets {
		ends[index+1] = ends[index] + len(bucket)
	}
	sorted := make([]write, ends[len(buckets)])
	runTasks(len(buckets), func(index int) {
		for offset, key := range buckets[index] {
			sorted[ends[index]+offset] = writes[key.index]
		}
	})
	return sorted
}

// distributeWrites divides the indexes of writes among at least one and at most bucketCount ascending key ranges.
func distributeWrites(writes []write, bucketCount int) [][]sortKey {
	if bucketCount < 2 {
		keys := make([]sortKey, len(writes))
		for index := range keys {
			keys[index].index = index
		}
		return [][]sortKey{keys}
	}
	samples := make([][]byte, bucketCount*samplesPerBucket)
	for index := range samples {
		samples[index] = writes[index*len(writes)/len(samples)].key
	}
	slices.SortFunc(samples, bytes.Compare)
	bucketIndexes := make([]int32, len(writes))
	runTasks(bucketCount, func(task int) {
		for index := task * len(writes) / bucketCount; index < (task+1)*len(writes)/bucketCount; index++ {
			bucketIndexes[index] = int32(sort.Search(bucketCount-1, func(bucket int) bool {
				return bytes.Compare(writes[index].key, samples[(bucket+1)*samplesPerBucket]) < 0
			}))
		}
	})
	sizes := make([]int, bucketCount)
	for _, bucket := range bucketIndexes {
		sizes[bucket]++
	}
	buckets, free := make([][]sortKey, bucketCount), make([]sortKey, len(writes))
	for bucket, size := range sizes {
		buckets[bucket], free = free[:0], free[size:]
	}
	for index, bucket := range bucketIndexes {
		buckets[bucket] = append(buckets[bucket], sortKey{index: index})
	}
	return slices.DeleteFunc(buckets, func(bucket []sortKey) bool { return len(bucket) == 0 })
}

// sortBucket sorts keys, which is not empty, and keeps only the last write of each key.
func sortBucket(writes []write, keys []sortKey) []sortKey {
	prefix := writes[keys[0].index].key
	for _, key := range keys {
		for !bytes.HasPrefix(writes[key.index].key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	for index := range keys {
		var padded [16]byte
		copy(padded[:], writes[keys[index].index].key[len(prefix):])
		keys[index].head = sortHead{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
	}
	sortByHeads(keys, 2*bits.Len(uint(len(keys))), func(left, right sortKey) int {
		switch {
		case left.head.high != right.head.high:
			return cmp.Compare(left.head.high, right.head.high)
		case left.head.low != right.head.low:
			return cmp.Compare(left.head.low, right.head.low)
		}
		return cmp.Or(bytes.Compare(writes[left.index].key, writes[right.index].key), right.index-left.index)
	})
	// CompactFunc keeps the first of each run, which is the latest write.
	return slices.CompactFunc(keys, func(left, right sortKey) bool {
		return left.head == right.head && bytes.Equal(writes[left.index].key, writes[right.index].key)
	})
}

// sortByHeads is slices.SortFunc for an order that agrees with that of the heads. Its first maxDepth
// levels of quicksort have no branch that depends on the keys, which halves the time.
func sortByHeads(keys []sortKey, maxDepth int, compare func(left, right sortKey) int) {
	for ; len(keys) >= minPartitionedKeys && maxDepth > 0; maxDepth-- {
		least, pivot, greatest := keys[0].head, keys[len(keys)/2].head, keys[len(keys)-1].head
		if greatest.countIfBelow(least) != 0 {
			least, greatest = greatest, least
		}
		if pivot.countIfBelow(least) != 0 {
			pivot = least
		} else if greatest.countIfBelow(pivot) != 0 {
			pivot = greatest
		}
		lessCount := 0
		for index := range keys {
			key := keys[index]
			keys[index], keys[lessCount] = keys[lessCount], key
			lessCount += key.head.countIfBelow(pivot)
		}
		if lessCount == 0 {
			break // Many heads are equal.
		}
		sortByHeads(keys[:lessCount], maxDepth-1, compare)
		keys = keys[lessCount:]
	}
	slices.SortFunc(keys, compare)
}

// countIfBelow returns 1 if h is below other, and otherwise 0.
func (h sortHead) countIfBelow(other sortHead) int {
	_, borrow := bits.Sub64(h.low, other.low, 0)
	_, borrow = bits.Sub64(h.high, other.high, borrow)
	return int(borrow)
}
