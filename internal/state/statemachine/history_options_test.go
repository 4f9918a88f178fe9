package statemachine

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/slab"
)

// BenchmarkHistoryOptions compares ways to keep one old version of 10,000,000 keys
// through the share of uniform overwrites that 200,000,000 keys get in five minutes.
func BenchmarkHistoryOptions(b *testing.B) {
	const keyCount, writeCount, batchSize, rangeKeyCount = 10_000_000, 2_400_000, 200, 500_000
	formatKey := func(index int) string { return fmt.Sprintf("data/%06d/rank/%04d", index/10_000, index%10_000) }
	measureNodes := func() float64 {
		tree.Reclaim()
		tree.Reclaim()
		return float64(slab.ReadUsage().OccupiedBytes) / (1 << 20)
	}
	value, random, editor := make([]byte, 130), rand.New(rand.NewPCG(1, 1)), tree.New(1).Edit()
	var pinned tree.Tree
	for index := range keyCount {
		if editor.Put(formatKey(index), value, 1); index%100_000 == 99_999 {
			pinned, _ = editor.Finish()
		}
	}
	treeMiB := measureNodes()
	type undoRecord struct {
		key  string
		item kv.Item
	}
	var (
		records                              []undoRecord
		head                                 = pinned
		undoBytes, replacedBytes, rangeBytes uint64
		undoTime, buildTime                  time.Duration
	)
	for range writeCount / batchSize {
		keys := make([]string, batchSize)
		for position := range keys {
			index := random.IntN(keyCount)
			if keys[position] = formatKey(index); index < rangeKeyCount {
				head.VisitPath([]byte(keys[position]), func(node tree.NodeGroup) {
					if node.Birth <= pinned.Generation() {
						rangeBytes += node.Bytes
					}
				})
			}
		}
		startTime := time.Now()
		for _, key := range keys {
			item := editor.Item(key)
			records, undoBytes = append(records, undoRecord{key, item}), undoBytes+uint64(len(key)+len(item.Data)+12)
		}
		undoTime += time.Since(startTime)
		startTime = time.Now()
		for _, key := range keys {
			editor.Put(key, value, 2)
		}
		var batchBytes uint64
		head, batchBytes = editor.Finish()
		replacedBytes, buildTime = replacedBytes+batchBytes, buildTime+time.Since(startTime)
	}
	pinMiB, root := measureNodes()-treeMiB, pinned.Root()
	runtime.KeepAlive(pinned)
	startTime, undoEditor := time.Now(), head.Edit()
	for index := len(records) - 1; index >= 0; index-- {
		undoEditor.Put(records[index].key, records[index].item.Data, records[index].item.Version)
	}
	rebuilt, _ := undoEditor.Finish()
	if rebuilt.Root() != root {
		b.Fatal("the undo records do not restore the pinned root")
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "undo-rebuild-s")
	b.ReportMetric(measureNodes()-treeMiB-pinMiB, "undo-rebuilt-MiB")
	runtime.KeepAlive([]tree.Tree{pinned, head, rebuilt})
	b.ReportMetric(treeMiB, "tree-MiB")
	b.ReportMetric(pinMiB, "pin-MiB")
	b.ReportMetric(float64(rangeBytes)/(1<<20), "range-pin-MiB")
	b.ReportMetric(float64(undoBytes)/(1<<20), "undo-MiB")
	b.ReportMetric(float64(undoTime)/writeCount, "undo-ns/write")
	b.ReportMetric(float64(buildTime)/writeCount, "build-ns/write")
	b.ReportMetric(float64(replacedBytes)/writeCount, "window-B/write")
}
