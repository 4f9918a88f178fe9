package statemachine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

var benchmarkKeyCount = flag.Int("keys", 2_000_000, "number of keys in the store that BenchmarkBatch uses")

// commitSource encodes commits of 24-byte keys and values of 20 to 280 bytes.
type commitSource struct {
	random *rand.Rand
	codec  wire.Codec
	body   wire.CommitBody
	value  [280]byte
}

func (s *commitSource) appendCommit(batch []byte, recentIndex uint64, keyCount int, drawKey func() int) []byte {
	s.body.ID.Sequence++
	s.body.RecentIndex, s.body.Txn.Operations = recentIndex, s.body.Txn.Operations[:0]
	for range keyCount {
		number := drawKey()
		s.body.Txn.Operations = append(s.body.Txn.Operations, kv.Operation{
			Kind: kv.OperationPut, Key: fmt.Sprintf("bench/data/%05x/key-%03x", number>>12, number&0xfff),
			Value: s.value[:20+s.random.IntN(261)],
		})
	}
	return AppendCommit(batch, 1, s.codec.Append(nil, &s.body))
}

func readProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBatch applies and publishes batches of commits that each overwrite two uniformly
// random keys. It reports the time and the CPU time for each key, without the encoding.
func BenchmarkBatch(b *testing.B) {
	machine, source := New(1, 1, Limits{}), commitSource{random: rand.New(rand.NewPCG(1, 1))}
	index, loadedCount := uint64(0), 0
	for ; loadedCount < *benchmarkKeyCount; index++ {
		batch := source.appendCommit(nil, index, 4096, func() int { loadedCount++; return loadedCount })
		machine.Apply(index+1, EncodeEntry(0, batch))
		machine.Publish()
	}
	for _, batchKeyCount := range []int{1 << 19, 4096, 1024, 256, 100, 30, 6} {
		b.Run(fmt.Sprint("keys=", batchKeyCount), func(b *testing.B) {
			entries := make([][]byte, max(1, b.N/batchKeyCount))
			for offset := range entries {
				var batch []byte
				for range batchKeyCount / 2 {
					batch = source.appendCommit(batch, index+uint64(offset), 2, func() int { return source.random.IntN(loadedCount) })
				}
				entries[offset] = EncodeEntry(0, batch)
			}
			runtime.GC()
			b.ResetTimer()
			startTime := readProcessorTime(b)
			for _, entry := range entries {
				index++
				machine.Apply(index, entry)
				machine.Publish()
			}
			keyCount := float64(len(entries) * batchKeyCount)
			b.ReportMetric(float64(b.Elapsed())/keyCount, "ns/op")
			b.ReportMetric(float64(readProcessorTime(b)-startTime)/keyCount, "cpu-ns/op")
		})
	}
}

// BenchmarkOperations applies and publishes batches of 100 commits on 1,000 keys under a quota.
func BenchmarkOperations(b *testing.B) {
	for name, operations := range map[string][]kv.Operation{
		"put":    {buildPut("", "value")},
		"add":    {buildAdd("", 1)},
		"append": {{Kind: kv.OperationDelete, ReportsSize: true}, {Kind: kv.OperationAppend, Value: []byte("value")}},
		"mixed":  slices.Repeat([]kv.Operation{buildPut("", "1"), buildAdd("", 1)}, 10),
	} {
		b.Run(name, func(b *testing.B) {
			d := newDriverAtLevel(LevelProvenance)
			d.changePolicy(buildQuota("job/", 1<<30))
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				var batch []byte
				for range 100 {
					for index := range operations {
						operations[index].Key = fmt.Sprint("job/", (d.sequence*7+uint64(index/2))%1000)
					}
					batch = AppendCommit(batch, 1, d.buildBody(operations...))
				}
				b.StartTimer()
				d.applyBatch(0, batch)
			}
		})
	}
}

// BenchmarkJobs applies and publishes batches of commits that each write neighbouring keys of one rank,
// in 250,000 ranks. A commit either overwrites 1 to 4 keys of a random rank, or starts a rank of a new job.
func BenchmarkJobs(b *testing.B) {
	const jobCount, jobSize = 8192, 32
	slots := []string{"address", "state", "step", "progress", "result"}
	machine, source := New(1, 1, Limits{}), commitSource{random: rand.New(rand.NewPCG(1, 1))}
	appendRank := func(batch []byte, job, rank int, slots []string) []byte {
		source.body.ID.Sequence++
		source.body.RecentIndex, source.body.Txn.Operations = machine.index, source.body.Txn.Operations[:0]
		for _, slot := range slots {
			source.body.Txn.Operations = append(source.body.Txn.Operations, kv.Operation{
				Kind: kv.OperationPut, Key: fmt.Sprintf("bench/job/0/%d/%d/%s", job, rank, slot), Value: source.value[:20+source.random.IntN(261)],
			})
		}
		return AppendCommit(batch, 1, source.codec.Append(nil, &source.body))
	}
	for job := range jobCount {
		var batch []byte
		for rank := range jobSize {
			batch = appendRank(batch, job, rank, slots)
		}
		machine.Apply(machine.index+1, EncodeEntry(0, batch))
		machine.Publish()
	}
	measureBatches := func(name string, commitCount int, appendCommit func(batch []byte) []byte) {
		b.Run(fmt.Sprint(name, "/commits=", commitCount), func(b *testing.B) {
			var executeTime, buildTime, processorTime time.Duration
			for range b.N {
				var batch []byte
				for range commitCount {
					batch = appendCommit(batch)
				}
				entry := EncodeEntry(0, batch)
				startProcessorTime, startTime := readProcessorTime(b), time.Now()
				machine.Apply(machine.index+1, entry)
				executeTime += time.Since(startTime)
				startTime = time.Now()
				machine.Publish()
				buildTime += time.Since(startTime)
				processorTime += readProcessorTime(b) - startProcessorTime
			}
			for unit, total := range map[string]time.Duration{"execute": executeTime, "build": buildTime, "cpu": processorTime} {
				b.ReportMetric(float64(total)/float64(b.N*commitCount), unit+"-ns/commit")
			}
		})
	}
	for _, commitCount := range []int{30, 1000} {
		measureBatches("update", commitCount, func(batch []byte) []byte {
			return appendRank(batch, source.random.IntN(jobCount), source.random.IntN(jobSize), slots[1:2+source.random.IntN(4)])
		})
	}
	startedCount := 0
	measureBatches("start", 1000, func(batch []byte) []byte {
		startedCount++
		return appendRank(batch, jobCount+startedCount/4096, startedCount*1021%4096, slots)
	})
}
