package cache

import (
	"encoding/binary"
	"slices"

	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/prefetch"
)

const (
	// probationDivisor is the inverse of the probation ring's share of the cache.
	probationDivisor = 32
	// admissionPeriod is the number of new keys of which the full main ring admits one. Its
	// unused entries thus expire even if the index has too few free slots to remember a key.
	admissionPeriod = 32
	// A read of thousands of keys needs them all at once, and the probation ring would evict some during each of its fetches.
	// So a reply of more than maxProbationPutKeys bypasses that ring, and a lookup of more than maxProbationLookupKeys
	// copies its entries to the main ring. See journal/exchange.md.
	maxProbationPutKeys    = 64
	maxProbationLookupKeys = 512
)

// Entries is a byte-bounded cache of items, absent ones included, by key.
//
// Once the main ring is full, it admits a key that its index still has a slot for. Most other keys go to
// the probation ring, and get a slot with an invalid position in the main index. So keys that are
// read once mostly evict each other. See journal/read-cost.md.
type Entries struct {
	hasher          fingerprint.Hasher
	main, probation entryRing
	// newKeyCount counts the keys that had no slot while the main ring was full.
	newKeyCount uint64
	// spareBytes is the part of the main ring that Shrink can take.
	spareBytes int
}

// NewEntries returns an empty cache of limitBytes plus spareBytes. Its memory becomes resident as it fills.
func NewEntries(limitBytes, spareBytes int) *Entries {
	probationBytes := limitBytes / probationDivisor
	return &Entries{
		main:       newEntryRing(newRecordLog(limitBytes*7/8-probationBytes, spareBytes*7/8), limitBytes+spareBytes),
		probation:  newEntryRing(newRecordLog(probationBytes, 0), probationBytes),
		spareBytes: spareBytes * 7 / 8,
	}
}

// Shrink lowers the cache's limit by byteCount until the next call, but by no more than its spare bytes. Items' Data stays valid.
func (c *Entries) Shrink(byteCount int) { c.main.shrink(min(byteCount, c.spareBytes)) }

// preventOverflow precedes the index lookups of a call that puts items.
func (c *Entries) preventOverflow() {
	c.main.preventOverflow()
	c.probation.preventOverflow()
}

// Reset drops every entry in constant time, and selects the hasher for later ones.
func (c *Entries) Reset(hasher fingerprint.Hasher) {
	c.hasher, c.main.validFrom, c.probation.validFrom = hasher, c.main.end, c.probation.end
}

// InvalidateKey drops the entry of any key with the given fingerprint.
func (c *Entries) InvalidateKey(keyFingerprint uint32) {
	c.main.invalidateKey(keyFingerprint)
	c.probation.invalidateKey(keyFingerprint)
}

// InvalidateKeys is InvalidateKey for each little-endian fingerprint. The cache misses of a group overlap.
func (c *Entries) InvalidateKeys(fingerprints []byte) {
	const fingerprintBytes = 4
	for group := range slices.Chunk(fingerprints, locationGroupSize*fingerprintBytes) {
		count, addresses := len(group)/fingerprintBytes, make([]prefetch.Address, 0, 2*locationGroupSize)
		for index := range count {
			keyFingerprint := binary.LittleEndian.Uint32(group[index*fingerprintBytes:])
			addresses = c.probation.appendBucketAddress(c.main.appendBucketAddress(addresses, keyFingerprint), keyFingerprint)
		}
		prefetch.Each(addresses, 1)
		for index := range count {
			c.InvalidateKey(binary.LittleEndian.Uint32(group[index*fingerprintBytes:]))
		}
	}
}

// InvalidateDirectory drops, in constant time, the entries under any directory with the given fingerprint.
func (c *Entries) InvalidateDirectory(directoryFingerprint uint32) {
	c.main.invalidateDirectory(directoryFingerprint)
	c.probation.invalidateDirectory(directoryFingerprint)
}

// GetPosition returns an argument for MayHaveDroppedSince.
func (c *Entries) GetPosition() uint64 { return c.main.end }

// MayHaveDroppedSince is false only if no Reset, and no InvalidateDirectory that covers key, has followed the GetPosition that returned position.
func (c *Entries) MayHaveDroppedSince(position uint64, key []byte) bool {
	ring := &c.main
	// An empty ring records no deletion, and an overflow restarts the positions.
	return position <= ring.validFrom || position > ring.end ||
		position <= ring.deletions.lastPosition && position <= ring.deletions.findLastDeletion(c.hasher, key, ring.validFrom)
}

// Lookup sets items to those of the cached keys, and appends the indexes of the others to missing.
// The items' Data aliases the cache, and is valid until the next Lookup or PutMissing.
func (c *Entries) Lookup(keys [][]byte, items []kv.Item, missing []int) []int {
	// An entry that is used in the last quarter of its life starts a new one. So the records
	// that this call has returned before a renewal are not in that quarter, and renewals overwrite nothing else.
	lifeBytes := c.main.getCapacity()
	renewBelow, renewUntil := max(c.main.end, lifeBytes/4*3)-lifeBytes/4*3, min(c.main.end+lifeBytes/4, positionMask)
	var group locationGroup
	for start := 0; start < len(keys); start += locationGroupSize {
		groupKeys := keys[start:min(start+locationGroupSize, len(keys))]
		c.locateKeys(&group, groupKeys)
		for index, key := range groupKeys {
			item, location := &items[start+index], &group[index]
			switch {
			case c.main.readItem(c.hasher, key, location.position, item):
				if location.position < renewBelow && c.main.end+2*maxRecordBytes <= renewUntil {
					item.Data = c.main.renewRecord(location.fingerprint, location.position)
				}
			case !c.probation.findItem(c.hasher, key, location.fingerprint, item):
				missing = append(missing, start+index)
			case len(keys) > maxProbationLookupKeys && c.main.end+2*maxRecordBytes <= renewUntil:
				c.main.putItem(key, location.fingerprint, item)
			}
		}
	}
	return missing
}

func (c *Entries) hasEntry(key []byte, location keyLocation) bool {
	var item kv.Item
	return c.main.readItem(c.hasher, key, location.position, &item) || c.probation.findItem(c.hasher, key, location.fingerprint, &item)
}

// PutMissing caches the items of the keys that have no entry. A second copy of an entry would only evict others.
// Items that could fill half of the probation ring bypass it, because their read looks them all up again.
func (c *Entries) PutMissing(keys [][]byte, items []kv.Item) {
	c.preventOverflow()
	totalBytes := 0
	for index, key := range keys {
		totalBytes += headerBytes + len(key) + len(items[index].Data)
	}
	mayUseProbation := len(keys) <= maxProbationPutKeys && uint64(totalBytes) < c.probation.getCapacity()/2
	var group locationGroup
	for start := 0; start < len(keys); start += locationGroupSize {
		groupKeys := keys[start:min(start+locationGroupSize, len(keys))]
		c.locateKeys(&group, groupKeys)
		for index, key := range groupKeys {
			if !c.hasEntry(key, group[index]) {
				c.putItem(key, &items[start+index], group[index], mayUseProbation)
			}
		}
	}
}

func (c *Entries) putItem(key []byte, item *kv.Item, location keyLocation, mayUseProbation bool) {
	if len(key) > kv.MaxKeyBytes || len(item.Data) > kv.MaxInlineBytes {
		return
	}
	if mayUseProbation && c.main.isFull() && location.position == 0 {
		c.newKeyCount++
		if c.newKeyCount%admissionPeriod != 0 {
			c.main.setPosition(location.fingerprint, c.main.validFrom-1)
			c.probation.putItem(key, location.fingerprint, item)
			return
		}
	}
	c.probation.invalidateKey(location.fingerprint)
	c.main.putItem(key, location.fingerprint, item)
}
