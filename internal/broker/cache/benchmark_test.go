package cache

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

// BenchmarkReadThrough looks up batches of which about 40% miss, and stores and looks up those keys again.
func BenchmarkReadThrough(b *testing.B) {
	const batchKeyCount, warmKeyCount = 96, 150_000
	entries, random := NewEntries(24<<20, 44<<20), rand.New(rand.NewPCG(1, 1))
	pool := make([][]byte, warmKeyCount)
	for number := range pool {
		pool[number] = fmt.Appendf(nil, "job/%08d/address/0000", number)
	}
	keys, items, fetched := make([][]byte, batchKeyCount), make([]kv.Item, batchKeyCount), make([]kv.Item, batchKeyCount)
	for index := range fetched {
		keys[index], fetched[index] = make([]byte, len(pool[0])), makeNumberedItem(index, 150)
	}
	var missing []int
	var missedKeys [][]byte
	for b.Loop() {
		for _, key := range keys {
			copy(key, pool[random.IntN(warmKeyCount)])
			if random.IntN(5) < 2 {
				key[len(key)-1] = byte(random.Uint32())
			}
		}
		missing, missedKeys = entries.Lookup(keys, items, missing[:0]), missedKeys[:0]
		for _, index := range missing {
			missedKeys = append(missedKeys, keys[index])
		}
		entries.PutMissing(missedKeys, fetched)
		entries.Lookup(missedKeys, items, missing[:0])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchKeyCount), "ns/key")
}

// BenchmarkLookupAfterDeletion looks up the addresses of random ranks, which were cached before another job was deleted.
func BenchmarkLookupAfterDeletion(b *testing.B) {
	const rankCount, peerCount = 100_000, 16
	entries, random := NewEntries(24<<20, 44<<20), rand.New(rand.NewPCG(1, 1))
	pool := make([][]byte, rankCount)
	for rank := range pool {
		pool[rank] = fmt.Appendf(nil, "cluster/jobs/user/large/%d/address", rank)
		entries.PutMissing(pool[rank:rank+1], []kv.Item{makeNumberedItem(rank+1, 256)})
	}
	entries.InvalidateDirectory(1)
	keys, items := make([][]byte, peerCount), make([]kv.Item, peerCount)
	for b.Loop() {
		for index := range keys {
			keys[index] = append(keys[index][:0], pool[random.IntN(rankCount)]...)
		}
		entries.Lookup(keys, items, nil)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*peerCount), "ns/key")
}
