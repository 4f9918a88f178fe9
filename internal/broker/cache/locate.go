package cache

import "holloway.example/rootcast/internal/platform/prefetch"

const (
	// locationGroupSize is about the number of cache misses that a core can have outstanding.
	locationGroupSize = 32
	// The cache lines of a bucket, and of most records.
	bucketLines        = bucketSlots * 8 / prefetch.LineBytes
	typicalRecordLines = 4
)

// keyLocation is a key's fingerprint, and the position that the main index had for it.
type keyLocation struct {
	fingerprint uint32
	position    uint64
}

type locationGroup [locationGroupSize]keyLocation

// locateKeys finds the locations of up to locationGroupSize keys, and prefetches their records, or else their probation buckets. A lookup has two
// dependent cache misses for each key, and here those of several keys overlap.
func (c *Entries) locateKeys(group *locationGroup, keys [][]byte) {
	var addresses [locationGroupSize]prefetch.Address
	for index, key := range keys {
		group[index].fingerprint = c.hasher.HashKey(key)
		addresses[index] = prefetch.Locate(c.main.getBucket(group[index].fingerprint), 0)
	}
	prefetch.Each(addresses[:len(keys)], bucketLines)
	records, probationBuckets := addresses[:0], make([]prefetch.Address, 0, locationGroupSize)
	for index := range keys {
		location := &group[index]
		location.position = c.main.findPosition(location.fingerprint)
		if location.position >= c.main.validFrom {
			records = append(records, prefetch.Locate(&c.main.getBytes(location.position)[0], 0))
		} else {
			probationBuckets = c.probation.appendBucketAddress(probationBuckets, location.fingerprint)
		}
	}
	prefetch.Each(probationBuckets, bucketLines)
	prefetch.Each(records, typicalRecordLines)
}
