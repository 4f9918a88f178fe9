package cache

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
)

const testHasher = fingerprint.Hasher(7)

func newTestEntries(limitBytes int) *Entries {
	entries := NewEntries(limitBytes, 0)
	entries.Reset(testHasher)
	return entries
}

func lookupKey(entries *Entries, key []byte) (item kv.Item, isCached bool) {
	items := make([]kv.Item, 1)
	missing := entries.Lookup([][]byte{key}, items, nil)
	return items[0], len(missing) == 0
}

// fillMainRing puts keys that no test reads.
func fillMainRing(entries *Entries) {
	for number := 0; !entries.main.isFull(); number++ {
		entries.Put(fmt.Append(nil, "filler/", number), kv.Item{Version: 1})
	}
}

// readThrough gets keyCount keys, puts those that miss, and returns their number.
func readThrough(entries *Entries, prefix string, keyCount, valueBytes int) (missCount int) {
	item := kv.Item{Version: 1, Size: uint32(valueBytes), Data: make([]byte, valueBytes)}
	for number := range keyCount {
		key := fmt.Append(nil, prefix, number)
		if _, isCached := lookupKey(entries, key); !isCached {
			entries.Put(key, item)
			missCount++
		}
	}
	return missCount
}

// Put caches a copy of item, replacing the entry of any key with the same fingerprint.
func (c *Entries) Put(key []byte, item kv.Item) {
	c.preventOverflow()
	keyFingerprint := c.hasher.HashKey(key)
	c.putItem(key, &item, keyLocation{keyFingerprint, c.main.findPosition(keyFingerprint)}, true)
}

// Contains reports whether key is cached. It does not renew the entry.
func (c *Entries) Contains(key []byte) bool {
	keyFingerprint := c.hasher.HashKey(key)
	return c.hasEntry(key, keyLocation{keyFingerprint, c.main.findPosition(keyFingerprint)})
}

func TestScanDoesNotEvictRereadEntries(t *testing.T) {
	const keyCount, valueBytes = 1000, 200
	entries := newTestEntries(1 << 20)
	readThrough(entries, "old/", 10*keyCount, valueBytes)
	for pass := range 3 {
		readThrough(entries, "reread/", keyCount, valueBytes)
		readThrough(entries, fmt.Sprint("other/", pass, "/"), keyCount, valueBytes)
	}
	readThrough(entries, "scan/", 10*keyCount, valueBytes) // twice the cache
	if missCount := readThrough(entries, "reread/", keyCount, valueBytes); missCount > 0 {
		t.Errorf("a scan evicted %d of %d entries, expected none", missCount, keyCount)
	}
}

func TestLargeReplyStaysCachedInAFullCache(t *testing.T) {
	const keyCount, valueBytes = 500, 200 // three times the probation ring
	entries := newTestEntries(1 << 20)
	readThrough(entries, "old/", 20*keyCount, valueBytes)
	keys, items := make([][]byte, keyCount), make([]kv.Item, keyCount)
	for number := range keyCount {
		keys[number], items[number] = fmt.Append(nil, "new/", number), kv.Item{Version: 1, Size: valueBytes, Data: make([]byte, valueBytes)}
	}
	entries.PutMissing(keys, items)
	if missCount := readThrough(entries, "new/", keyCount, valueBytes); missCount > 0 {
		t.Errorf("%d of %d keys miss right after PutMissing, expected none", missCount, keyCount)
	}
}

func TestKeysOfAWideReadOutliveTheProbationRing(t *testing.T) {
	const keyCount = maxProbationLookupKeys + 1
	keys, items := make([][]byte, keyCount), make([]kv.Item, keyCount)
	for number := range keyCount {
		keys[number] = fmt.Append(nil, "wide/", number)
	}
	for name, readKeys := range map[string]func(*Entries){
		"fetched together": func(entries *Entries) { entries.PutMissing(keys, items) },
		"looked up together": func(entries *Entries) {
			readThrough(entries, "wide/", keyCount, 0)
			if missing := entries.Lookup(slices.Repeat(keys, 2), make([]kv.Item, 2*keyCount), nil); len(missing) > 0 {
				t.Fatalf("the keys at the indexes %v are missing", missing)
			}
		},
	} {
		entries := newTestEntries(4 << 20)
		readThrough(entries, "old/", 5000, 1000)
		readKeys(entries)
		readThrough(entries, "other/", 500, 1000) // four times the probation ring
		if missCount := readThrough(entries, "wide/", keyCount, 0); missCount > 0 {
			t.Errorf("%d of %d keys that were %s were evicted, expected none", missCount, keyCount, name)
		}
	}
}

func TestFullIndexAdmitsNewKeys(t *testing.T) {
	const keyCount = 8000
	entries, missCount := newTestEntries(1<<20), 0
	fillMainRing(entries)
	for range 2 * admissionPeriod {
		missCount = readThrough(entries, "new/", keyCount, 0)
	}
	if missCount > keyCount/10 {
		t.Errorf("%d of %d keys still miss, expected at most %d", missCount, keyCount, keyCount/10)
	}
}

func TestEntriesNeverReturnInvalidatedItems(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, model := newTestEntries(8<<10), map[string]kv.Item{}
		keys := rapid.StringMatching(`[ab]/([ab]/)?[a-c]`)
		version := uint64(0)
		if rapid.Bool().Draw(t, "is full") {
			fillMainRing(entries)
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				version++
				key, size := keys.Draw(t, "key"), rapid.IntRange(0, kv.MaxInlineBytes).Draw(t, "size")
				model[key] = kv.Item{Version: version, Size: uint32(size), Data: bytes.Repeat([]byte{byte(version)}, size)}
				entries.Put([]byte(key), model[key])
				if _, isCached := lookupKey(entries, []byte(key)); !isCached {
					t.Fatalf("key %q is not cached right after Put", key)
				}
			},
			"invalidate": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				delete(model, key)
				entries.InvalidateKey(testHasher.HashString(key))
			},
			"delete prefix": func(t *rapid.T) {
				prefix := rapid.StringMatching(`[ab]/([ab]/?)?`).Draw(t, "prefix")
				maps.DeleteFunc(model, func(key string, _ kv.Item) bool { return strings.HasPrefix(key, prefix) })
				directory, _ := testHasher.HashPrefix(prefix)
				entries.InvalidateDirectory(directory)
			},
			"look up widely": func(t *rapid.T) {
				key := []byte(keys.Draw(t, "key"))
				entries.Lookup(slices.Repeat([][]byte{key}, maxProbationLookupKeys+1), make([]kv.Item, maxProbationLookupKeys+1), nil)
			},
			"get": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				actual, isCached := lookupKey(entries, []byte(key))
				if expected := model[key]; isCached && (actual.Version != expected.Version || !bytes.Equal(actual.Data, expected.Data)) {
					t.Fatalf("key %q has version %d, expected %d", key, actual.Version, expected.Version)
				}
			},
		})
	})
}

func TestDeletionOfACollidingDirectoryKeepsEntries(t *testing.T) {
	entries := newTestEntries(1 << 20)
	directory, _ := testHasher.HashPrefix("job/")
	for _, step := range []struct {
		deleted           []uint32
		expectedMissCount int
	}{
		{nil, 1},
		{[]uint32{directory ^ 1<<31, directory ^ 1<<31}, 0},
		{[]uint32{directory, directory ^ 1<<31, directory ^ 1<<31}, 1},
		{[]uint32{directory ^ 1<<30}, 0},
		{[]uint32{directory}, 1},
	} {
		for _, deleted := range step.deleted {
			entries.InvalidateDirectory(deleted)
		}
		if missCount := readThrough(entries, "job/", 1, 0); missCount != step.expectedMissCount {
			t.Fatalf("%d keys of directory %x missed after the deletion of %x, expected %d", missCount, directory, step.deleted, step.expectedMissCount)
		}
	}
}

func TestCollidingKeysNeverShareAnItem(t *testing.T) {
	seen := map[uint32]string{}
	for number := 0; ; number++ {
		key := fmt.Sprint("key/", number)
		other, isCollision := seen[testHasher.HashString(key)]
		seen[testHasher.HashString(key)] = key
		if !isCollision {
			continue
		}
		entries := newTestEntries(1 << 20)
		entries.Put([]byte(other), kv.Item{Version: 1})
		if _, isCached := lookupKey(entries, []byte(key)); isCached {
			t.Errorf("key %q got the item of %q", key, other)
		}
		return
	}
}

func TestUsedEntryOutlivesTheRing(t *testing.T) {
	entries, hot := newTestEntries(1<<20), []byte("hot")
	entries.Put(hot, kv.Item{Version: 1})
	for number := range 50_000 {
		entries.Put(fmt.Append(nil, "cold/", number), kv.Item{Version: 1, Size: 400, Data: make([]byte, 400)})
		if _, isCached := lookupKey(entries, hot); !isCached {
			t.Fatalf("the hot entry was evicted after %d cold ones", number)
		}
	}
}

func TestIndexHoldsTheSmallEntriesThatFitTheRing(t *testing.T) {
	const keyCount = 100_000
	entries, missCount := newTestEntries(16<<20), 0
	for number := range keyCount {
		entries.Put(fmt.Append(nil, "key/", number), kv.Item{Version: 1, Size: 64, Data: make([]byte, 64)})
	}
	for number := range keyCount {
		if _, isCached := lookupKey(entries, fmt.Append(nil, "key/", number)); !isCached {
			missCount++
		}
	}
	if missCount > keyCount/5000 {
		t.Errorf("%d of %d entries were evicted, expected at most %d", missCount, keyCount, keyCount/5000)
	}
}

func TestPositionOverflowEmptiesTheCache(t *testing.T) {
	const keyCount = 100
	entries := newTestEntries(1 << 20)
	entries.Put([]byte("first"), kv.Item{Version: 1})
	entries.main.validFrom, entries.main.end = positionMask-maxBatchBytes-1000, positionMask-maxBatchBytes-1000
	directory, _ := testHasher.HashPrefix("key/")
	entries.InvalidateDirectory(directory)
	for number := range keyCount {
		key := fmt.Append(nil, "key/", number)
		entries.Put(key, kv.Item{Version: uint64(number + 1)})
		if item, isCached := lookupKey(entries, key); !isCached || item.Version != uint64(number+1) {
			t.Fatalf("key %q has isCached=%t and version %d right after Put", key, isCached, item.Version)
		}
	}
	for _, key := range []string{"first", "key/0"} {
		if _, isCached := lookupKey(entries, []byte(key)); isCached {
			t.Errorf("key %q is cached after the overflow", key)
		}
	}
}

func makeNumberedItem(number, valueBytes int) kv.Item {
	return kv.Item{Version: uint64(number + 1), Size: uint32(valueBytes), Data: bytes.Repeat([]byte{byte(number)}, valueBytes)}
}

// A lookup returns slices of the ring, and its own renewals write to that ring.
func TestLookupOfTheWholeRingReturnsIntactItems(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := NewEntries(rapid.IntRange(8<<10, 256<<10).Draw(t, "limitBytes"), 128<<10)
		entries.Reset(testHasher)
		keys, expected := make([][]byte, 400), make([]kv.Item, 400)
		for number := range keys {
			keys[number] = fmt.Append(nil, "key/", number)
			expected[number] = makeNumberedItem(number, rapid.IntRange(0, kv.MaxInlineBytes).Draw(t, "valueBytes"))
		}
		for range 5 {
			entries.PutMissing(keys, expected)
			entries.Shrink(rapid.IntRange(0, 256<<10).Draw(t, "shrinkBytes"))
			shuffled, items := rapid.Permutation(keys).Draw(t, "keys"), make([]kv.Item, len(keys))
			missing := entries.Lookup(shuffled, items, nil)
			if len(missing) == len(keys) {
				t.Fatal("no key is cached after PutMissing")
			}
			for index, key := range shuffled {
				number, _ := strconv.Atoi(string(key[len("key/"):]))
				if item := items[index]; !slices.Contains(missing, index) && (item.Version != expected[number].Version || !bytes.Equal(item.Data, expected[number].Data)) {
					t.Fatalf("key %q has version %d and data %.8x, expected version %d", key, item.Version, item.Data, expected[number].Version)
				}
			}
		}
	})
}

func TestShrinkDropsOnlyTheOldestEntries(t *testing.T) {
	const limitBytes, spareBytes, keyCount, valueBytes = 1 << 20, 3 << 20, 1000, 1500
	entries := NewEntries(limitBytes, spareBytes)
	entries.Reset(testHasher)
	countMisses := func(prefix string, keyCount int) (missCount int) {
		for number := range keyCount {
			if !entries.Contains(fmt.Append(nil, prefix, number)) {
				missCount++
			}
		}
		return missCount
	}
	readThrough(entries, "old/", keyCount, valueBytes)
	readThrough(entries, "new/", keyCount/2, valueBytes)
	if missCount := countMisses("old/", keyCount); missCount > 0 {
		t.Errorf("%d entries were evicted although the spare bytes hold them", missCount)
	}
	entries.Shrink(2 * spareBytes)
	if heldBytes := len(slices.Concat(entries.main.segments...)); heldBytes > limitBytes {
		t.Errorf("the segments have %d bytes after Shrink, expected at most %d", heldBytes, limitBytes)
	}
	if missCount := countMisses("new/", keyCount/2); missCount > 0 {
		t.Errorf("Shrink dropped %d of the newest entries, expected none", missCount)
	}
	entries.Shrink(0)
	readThrough(entries, "later/", keyCount, valueBytes)
	if missCount := countMisses("new/", keyCount/2) + countMisses("later/", keyCount); missCount > 0 {
		t.Errorf("%d entries were evicted after the spare bytes were returned, expected none", missCount)
	}
}

// An index that has its full size from the start is the reference. A smaller one may only invalidate more.
func TestGrowingIndexKeepsEntriesAndInvalidations(t *testing.T) {
	const keyCount = 150_000
	growing, full := newTestEntries(64<<20), newTestEntries(64<<20)
	full.main.buckets = make([]bucket, full.main.maxBucketCount)
	random, sizes := rand.New(rand.NewPCG(1, 2)), map[int]bool{}
	for number := range keyCount {
		invalidated := fmt.Sprint("key/", random.IntN(number+1))
		for _, entries := range []*Entries{growing, full} {
			entries.Put(fmt.Append(nil, "key/", number), makeNumberedItem(number, 8))
			if number%4 == 0 {
				entries.InvalidateKey(testHasher.HashString(invalidated))
			}
		}
		sizes[len(growing.main.buckets)] = true
	}
	lostCount := 0
	for number := range keyCount {
		key := fmt.Append(nil, "key/", number)
		expected, isExpected := lookupKey(full, key)
		if actual, isCached := lookupKey(growing, key); isCached && (!isExpected || actual.Version != expected.Version) {
			t.Fatalf("key %q has version %d, expected %d", key, actual.Version, expected.Version)
		} else if isCached != isExpected {
			lostCount++
		}
	}
	if lostCount > 5 || len(sizes) != 3 {
		t.Errorf("the index lost %d entries and had the sizes %v, expected at most 5 and three sizes", lostCount, sizes)
	}
}
