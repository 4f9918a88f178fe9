package statemachine

import (
	"fmt"
	"math"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/dedup"
)

func (d *driver) setMemoryBytes(limitBytes uint64) {
	d.applyBatch(0, AppendMemoryLimit(nil, kv.MemoryLimit{Member: "kv1", Bytes: limitBytes, QuotaBytes: limitBytes, LeaseQuotaBytes: limitBytes}))
}

func TestDeduplicationFollowsTheRateAndTheMemory(t *testing.T) {
	const recordCount = 64
	tests := []struct {
		level                  FeatureLevel
		memoryBytes            uint64
		interval               time.Duration
		expectedRetriableCount int
	}{
		{LevelProvenance, 64 << 30, 200 * time.Millisecond, recordCount},
		{LevelCapacity, 8 << 30, 200 * time.Millisecond, recordCount},
		{LevelCapacity, 16 << 30, 200 * time.Millisecond, 2 * recordCount},
		{LevelCapacity, 64 << 30, 200 * time.Millisecond, int(dedup.RetentionTime / (200 * time.Millisecond))},
		{LevelCapacity, 64 << 30, time.Minute, recordCount},
	}
	for _, test := range tests {
		t.Run(fmt.Sprintf("level=%d/GiB=%d/interval=%s", test.level, test.memoryBytes>>30, test.interval), func(t *testing.T) {
			d := newDriver(Limits{CommitRecordCount: recordCount})
			d.applyBatch(0, AppendLevel(nil, test.level))
			d.setMemoryBytes(test.memoryBytes)
			var bodies [][]byte
			restored := d.Machine
			for index := range 1000 {
				bodies = append(bodies, d.buildBody(buildAdd("counter", 1)))
				if index%300 == 0 {
					restored = restoreState(t, d.State())
				}
				batch := AppendCommit(nil, 1, bodies[index])
				restored.Apply(d.index+1, EncodeEntry(test.interval, batch))
				requireEqual(t, "digest of the restored machine", restored.Publish().Digest, d.applyBatch(test.interval, batch).Digest)
			}
			retriableCount := 0
			for _, body := range bodies {
				if d.commitBody(body).Result == kv.CodeOK {
					retriableCount++
				}
			}
			requireEqual(t, "counter", d.readValue("counter"), "1000")
			if segmentSize := recordCount/dedup.MinSegmentCount + 1; math.Abs(float64(retriableCount-test.expectedRetriableCount)) > float64(segmentSize) {
				t.Errorf("%d commits can be retried, expected %d within %d", retriableCount, test.expectedRetriableCount, segmentSize)
			}
		})
	}
}

// BenchmarkDeduplication looks up and records commits at 160,000 a second of log time, in a full table.
func BenchmarkDeduplication(b *testing.B) {
	const commitsPerEntry, entriesPerSecond = 160, 1000
	d := newDriverAtLevel(LevelCapacity)
	d.setMemoryBytes(64 << 30)
	applyEntry := func() {
		var batch []byte
		for range commitsPerEntry {
			batch = AppendCommit(batch, 1, d.buildBody(buildPut("key", "")))
		}
		d.applyBatch(time.Second/entriesPerSecond, batch)
	}
	for range 60 * entriesPerSecond {
		applyEntry()
	}
	for b.Loop() {
		applyEntry()
	}
	usage := d.commits.GetUsage()
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*commitsPerEntry), "ns/commit")
	b.ReportMetric(float64(usage.RecordCount)/commitsPerEntry/entriesPerSecond, "window-s")
	b.ReportMetric(float64(usage.RecordBytes)/float64(usage.RecordCount), "record-B")
	b.ReportMetric(float64(usage.IndexBytes)/float64(usage.RecordCount), "index-B")
}
