package cache

import "holloway.example/rootcast/internal/prefetch"

const (
	// probeGroupSize is about the number of cache misses that a core can have outstanding.
	probeGroupSize = 32
	// The cache lines of a bucket, and of most records.
	bucketLines        = bucketSlots * 8 / prefetch.LineBytes
	typicalRecordLines = 4
)

// probe is a key's fingerprint, and the position that the main index had for it.
type probe struct {
	fingerprint uint32
	position    uint64
}

type probeGroup [probeGroupSize]probe

// probeKeys probes up to probeGroupSize keys, and prefetches their records, or else their probation buckets. A lookup has two
// dependent cache misses for each key, and here those of several keys overlap.
func (c *Entries) probeKeys(group *probeGroup, keys [][]byte) {
	var addresses [probeGroupSize]prefetch.Address
	for index, key := range keys {
		group[index].fingerprint = c.hasher.HashKey(key)
		addresses[index] = prefetch.Locate(c.main.getBucket(group[index].fingerprint), 0)
	}
	prefetch.Each(addresses[:len(keys)], bucketLines)
	records, probationBuckets := addresses[:0], make([]prefetch.Address, 0, probeGroupSize)
	for index := range keys {
		p := &group[index]
		if p.position = c.main.findPosition(p.fingerprint); p.position >= c.main.validFrom {
			records = append(records, prefetch.Locate(&c.main.getBytes(p.position)[0], 0))
		} else {
			probationBuckets = c.probation.appendBucketAddress(probationBuckets, p.fingerprint)
		}
	}
	prefetch.Each(probationBuckets, bucketLines)
	prefetch.Each(records, typicalRecordLines)
}
