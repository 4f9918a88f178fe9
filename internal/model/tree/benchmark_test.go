package tree

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/slab"
)

var benchmarkKeyCount = flag.Int("keys", 2_000_000, "number of keys in the tree that the benchmarks use")

// benchmarkValues backs values of 20 to 280 bytes.
var benchmarkValues = generateBytes(1, 280)

func getBenchmarkValue(random *rand.Rand) []byte { return benchmarkValues[:20+random.IntN(261)] }

// appendBenchmarkKey appends a key of 27 bytes. Keys sort like their numbers.
func appendBenchmarkKey(buffer []byte, number int) []byte {
	buffer = strconv.AppendInt(append(buffer, "job/"...), int64(1e7+number/1000), 10)
	return strconv.AppendInt(append(buffer, "/0/address/"...), int64(1e3+number%1000), 10)
}

// loadTree builds a tree in key order, in batches as large as a commit may be.
func loadTree(keyCount int) Tree {
	editor, random := New(1).Edit(), rand.New(rand.NewPCG(1, 1))
	var key []byte
	for number := range keyCount {
		key = appendBenchmarkKey(key[:0], number)
		editor.Put(borrowString(key), getBenchmarkValue(random), uint64(1+number))
		if number%kv.MaxCommitOperations == 0 {
			editor.Finish()
		}
	}
	tree, _ := editor.Finish()
	return tree
}

var getBenchmarkTree = sync.OnceValue(func() Tree {
	tree := loadTree(*benchmarkKeyCount)
	runtime.GC()
	return tree
})

func BenchmarkMemory(b *testing.B) {
	tree := getBenchmarkTree()
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(float64(slab.ReadStats().LiveBytes)/float64(tree.DataBytes()), "memory/data")
}

// BenchmarkPath measures what a broker with an empty cache fetches for one key.
func BenchmarkPath(b *testing.B) {
	view, random := getBenchmarkTree().View(), rand.New(rand.NewPCG(2, 2))
	var key []byte
	nodeCount, byteCount := 0, 0
	for b.Loop() {
		key = appendBenchmarkKey(key[:0], random.IntN(*benchmarkKeyCount))
		view.Collect(key, 0, func(_ Hash, node []byte) { nodeCount, byteCount = nodeCount+1, byteCount+len(node) })
	}
	b.ReportMetric(float64(nodeCount)/float64(b.N), "nodes/path")
	b.ReportMetric(float64(byteCount)/float64(b.N), "B/path")
}

func BenchmarkGet(b *testing.B) {
	view, random := getBenchmarkTree().View(), rand.New(rand.NewPCG(3, 3))
	var key []byte
	for b.Loop() {
		key = appendBenchmarkKey(key[:0], random.IntN(*benchmarkKeyCount))
		if item, _, _ := view.Get(key); !item.Exists() {
			b.Fatalf("key %q is absent", key)
		}
	}
}

func BenchmarkGetMany(b *testing.B) {
	tree, random := getBenchmarkTree(), rand.New(rand.NewPCG(4, 4))
	keys, items := make([][]byte, 96), make([]kv.Item, 96)
	var buffer []byte
	for b.Loop() {
		for index := range keys {
			keys[index] = appendBenchmarkKey(keys[index][:0], random.IntN(*benchmarkKeyCount))
		}
		buffer = tree.GetMany(keys, items, buffer[:0])
	}
	reportTimePerKey(b, len(keys))
}

func reportTimePerKey(b *testing.B, keysPerIteration int) {
	b.ReportMetric(float64(b.Elapsed()/time.Nanosecond)/float64(b.N*keysPerIteration), "ns/key")
}

// BenchmarkCommit writes batches of uniformly random keys, half of them new.
// Like a member, it starts the collections that free replaced nodes.
func BenchmarkCommit(b *testing.B) {
	for _, batchSize := range []int{1, 10, 30, 100, 1000, 10000} {
		b.Run(fmt.Sprintf("keys=%d", batchSize), func(b *testing.B) {
			tree, random := getBenchmarkTree(), rand.New(rand.NewPCG(5, 5))
			runtime.GC()
			var key []byte
			var totalReplacedBytes, collectedBytes uint64
			for version := uint64(1 << 26); b.Loop(); version++ {
				editor := tree.Edit()
				for range batchSize {
					key = appendBenchmarkKey(key[:0], random.IntN(*benchmarkKeyCount))
					if random.IntN(2) == 0 {
						key = append(key, '+')
					}
					editor.Put(borrowString(key), getBenchmarkValue(random), version)
				}
				var replacedBytes uint64
				tree, replacedBytes = editor.Finish()
				totalReplacedBytes += replacedBytes
				if totalReplacedBytes > collectedBytes+128<<20 {
					collectedBytes = totalReplacedBytes
					runtime.GC()
				}
			}
			reportTimePerKey(b, batchSize)
			b.ReportMetric(float64(totalReplacedBytes)/float64(b.N*batchSize), "replaced-B/key")
		})
	}
}

// BenchmarkDeletePrefix deletes 1,000 keys at a time.
func BenchmarkDeletePrefix(b *testing.B) {
	tree, random := getBenchmarkTree(), rand.New(rand.NewPCG(6, 6))
	for b.Loop() {
		editor := tree.Edit()
		editor.DeletePrefix(string(appendBenchmarkKey(nil, random.IntN(*benchmarkKeyCount))[:len("job/10000000/")]))
		editor.Finish()
	}
}

func BenchmarkLoad(b *testing.B) {
	const keyCount = 2_000_000
	for b.Loop() {
		loadTree(keyCount)
	}
	reportTimePerKey(b, keyCount)
}

func BenchmarkImport(b *testing.B) {
	tree := getBenchmarkTree()
	for b.Loop() {
		importer := NewImporter(tree.Seed())
		if err := tree.NewSweep().Export(importer.Add); err != nil {
			b.Fatal(err)
		}
		if imported, err := importer.Finish(); err != nil || imported.Root() != tree.Root() {
			b.Fatalf("Finish returned root %x and error %v, expected root %x", imported.Root(), err, tree.Root())
		}
	}
}

// BenchmarkMergeRuns loads a base run and 24 runs of scattered changes, which add half its size.
func BenchmarkMergeRuns(b *testing.B) {
	const keyCount, changeRunCount = 500_000, 24
	tree, random := loadTree(keyCount), rand.New(rand.NewPCG(1, 2))
	runs, editor := []storedRun{exportRun(b, tree.NewSweep(), Span{}, new(Changes))}, tree.Edit()
	for index := range uint64(changeRunCount) {
		mark := tree.NewMark(keyCount + index)
		for range keyCount / 2 / changeRunCount {
			editor.Put(string(appendBenchmarkKey(nil, random.IntN(keyCount))), getBenchmarkValue(random), keyCount+index+1)
		}
		tree, _ = editor.Finish()
		runs = append(runs, exportRun(b, tree.NewSweep(), Span{}, tree.FindChanges(mark)))
	}
	for b.Loop() {
		if merged, err := MergeRuns(tree.Seed(), Span{}, openRuns(runs...)); err != nil || merged.Root() != tree.Root() {
			b.Fatalf("MergeRuns returned root %x and error %v, expected root %x", merged.Root(), err, tree.Root())
		}
		Reclaim()
	}
	reportTimePerKey(b, keyCount)
}

// BenchmarkJobStart inserts the addresses of 500,000 ranks in random order, in batches of the size that a fence causes.
func BenchmarkJobStart(b *testing.B) {
	const rankCount, batchKeyCount = 500_000, 1500
	keys, value := make([]string, rankCount), make([]byte, 256)
	for index, rank := range rand.New(rand.NewPCG(1, 1)).Perm(rankCount) {
		keys[index] = fmt.Sprintf("bench/exchange/0/1/%d/address", rank)
	}
	for b.Loop() {
		editor := New(1).Edit()
		for index, key := range keys {
			if editor.Put(key, value, uint64(index+1)); index%batchKeyCount == 0 {
				editor.Finish()
			}
			if index%(32*batchKeyCount) == 0 {
				Reclaim()
			}
		}
		editor.Finish()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rankCount), "ns/key")
}

// BenchmarkOverwrite replaces the values of uniformly random keys. It reuses the memory of replaced nodes, as a member does after its warm-up.
func BenchmarkOverwrite(b *testing.B) {
	for _, batchSize := range []int{3, 30, 100, 500, 4000} {
		b.Run(fmt.Sprintf("keys=%d", batchSize), func(b *testing.B) {
			editor, random := loadTree(*benchmarkKeyCount).Edit(), rand.New(rand.NewPCG(7, 7))
			var key []byte
			var unreclaimedBytes uint64
			for version := uint64(1 << 26); b.Loop(); version++ {
				for range batchSize {
					key = appendBenchmarkKey(key[:0], random.IntN(*benchmarkKeyCount))
					editor.Put(borrowString(key), getBenchmarkValue(random), version)
				}
				_, replacedBytes := editor.Finish()
				if unreclaimedBytes += replacedBytes; unreclaimedBytes > 128<<20 {
					unreclaimedBytes = 0
					Reclaim()
				}
			}
			reportTimePerKey(b, batchSize)
		})
	}
}
