//go:build !race

// The race detector makes these loads five times slower, and .ci/audit runs them without it.

package apply

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/platform/slab"
	"holloway.example/rootcast/internal/state/statemachine"
	"holloway.example/rootcast/internal/state/txn"
)

var amplificationSeed = flag.Uint64("amplification-seed", 1, "seed of TestAmplification")

const (
	testQuotaBytes = 320 << 20
	// These bound what a load may retain beyond the memory of its setup. The heaviest loads copy 480 MiB, or rewrite 220 MiB.
	maxRetainedHeapBytes = 240 << 20
	maxRetainedNodeBytes = 160 << 20
	// sampleStepBytes of nodes are allocated between two samples.
	sampleStepBytes = 32 << 20
)

// memoryMeter measures what is reachable once a member has given up its history, as it does when memory is short.
type memoryMeter struct {
	mutex           sync.Mutex
	applier         *Applier
	initial, peak   memorySample
	allocatedBefore uint64
}

type memorySample struct{ heapBytes, nodeBytes uint64 }

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func readAllocatedBytes() uint64 {
	return readMetric("/gc/heap/allocs:bytes") + slab.ReadStats().AllocatedBytes
}

func (m *memoryMeter) takeSample() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.applier.History.ReleaseWindow()
	tree.Reclaim()
	m.peak = memorySample{max(m.peak.heapBytes, readMetric("/gc/heap/live:bytes")), max(m.peak.nodeBytes, slab.ReadUsage().OccupiedBytes)}
}

// startMeter also samples within builds, from the allocation of a node.
func startMeter(applier *Applier) *memoryMeter {
	m := &memoryMeter{applier: applier}
	m.takeSample()
	m.initial, m.allocatedBefore = m.peak, readAllocatedBytes()
	slab.SetLimit(&slab.Limit{StepBytes: sampleStepBytes, OnExceeded: m.takeSample})
	return m
}

// sampleIfDue samples only after the allocation of sampleStepBytes, because a collection is slow.
func (m *memoryMeter) sampleIfDue() {
	if allocatedBytes := readAllocatedBytes(); allocatedBytes-m.allocatedBefore > sampleStepBytes {
		m.takeSample()
		m.allocatedBefore = allocatedBytes
	}
}

func (m *memoryMeter) checkPeak(t *testing.T, path string) {
	t.Helper()
	slab.SetLimit(nil)
	if heapBytes, nodeBytes := m.peak.heapBytes-m.initial.heapBytes, m.peak.nodeBytes-m.initial.nodeBytes; heapBytes > maxRetainedHeapBytes || nodeBytes > maxRetainedNodeBytes {
		t.Errorf("%s retained %d MiB of heap and %d MiB of nodes, expected at most %d and %d",
			path, heapBytes>>20, nodeBytes>>20, maxRetainedHeapBytes>>20, maxRetainedNodeBytes>>20)
	}
}

// testLog is the entries of one shape.
type testLog struct {
	setup, load []*raftpb.Entry
	commitCount int
}

// buildLog puts the load in entries of random sizes up to maxEntryCommits. With isBurst, the leader has published none of them.
// A second passes between entries, so that the allowance of range operations refuses little.
func buildLog(shape amplifyingShape, level statemachine.FeatureLevel, maxEntryCommits int, isBurst bool) (log testLog) {
	var codec wire.Codec
	random, index, sequence := rand.New(rand.NewPCG(*amplificationSeed, 0)), uint64(0), uint64(0)
	addEntry := func(entries *[]*raftpb.Entry, batch []byte, commits ...kv.Txn) {
		for _, commit := range commits {
			sequence++
			batch = statemachine.AppendCommit(batch, sequence, codec.Append(nil, &wire.CommitBody{ID: wire.CommitID{Sequence: sequence}, RecentIndex: index, Txn: commit}))
		}
		index++
		*entries = append(*entries, &raftpb.Entry{Index: new(index), Data: statemachine.EncodeEntry(time.Second, batch)})
	}
	limit := kv.MemoryLimit{Bytes: 1 << 30, QuotaBytes: testQuotaBytes, LeaseQuotaBytes: 32 << 20}
	addEntry(&log.setup, statemachine.AppendMemoryLimit(statemachine.AppendLevel(nil, level), limit))
	for _, commit := range shape.setup() {
		addEntry(&log.setup, nil, commit)
	}
	for log.commitCount < shape.commitCount {
		var commits []kv.Txn
		for range min(maxEntryCommits-random.IntN(maxEntryCommits/2+1), shape.commitCount-log.commitCount) {
			commits, log.commitCount = append(commits, shape.buildCommit(log.commitCount, random)), log.commitCount+1
		}
		var batch []byte
		if isBurst {
			batch = statemachine.AppendBacklog(nil, uint64(len(log.load)))
		}
		addEntry(&log.load, batch, commits...)
	}
	return log
}

func (l *testLog) applySetup(t testing.TB) *Applier {
	applier := NewApplier(slog.New(slog.DiscardHandler))
	for _, entry := range l.setup {
		applier.applyEntry(entry)
		applier.startBuild(0)()
		for _, commit := range applier.update.Commits {
			if commit.Reply.Result != kv.CodeOK {
				t.Fatalf("the setup failed: %s", commit.Reply.Message)
			}
		}
	}
	return applier
}

// loadObserver retains the last tree, as a frontend does, and reads the costliest unpublished version of each update.
type loadObserver struct {
	t            *testing.T
	meter        *memoryMeter
	readsExact   bool
	servedTree   tree.Tree
	totalCost    txn.Cost
	maxTime      time.Duration // of one update
	appliedCount int
	resetCount   int
}

func (o *loadObserver) ReleaseTree(empty *statemachine.Update) { o.servedTree = empty.Tree }

func (o *loadObserver) ReportResults(commits []statemachine.CommitEvent, _ *wire.Timelines) {
	for _, commit := range commits {
		if commit.Reply.Result == kv.CodeOK {
			o.appliedCount++
		}
	}
	o.meter.sampleIfDue()
}

func (o *loadObserver) Applied(update *statemachine.Update) {
	o.servedTree, o.totalCost, o.maxTime = update.Tree, o.totalCost.Add(update.Cost), max(o.maxTime, update.Cost.EstimateTime())
	if update.IsReset {
		o.resetCount++
	} else if history := o.meter.applier.History; o.readsExact && update.Version > update.PreviousVersion+1 {
		if _, err := history.Pin(update.Version-1, 0); err != nil {
			o.t.Errorf("the exact read of version %d failed: %v", update.Version-1, err)
		}
		o.meter.sampleIfDue()
		history.ReleaseSnapshots()
	}
}

// runPipeline applies the load as a running member does. A member that catches up gets all of it in one job.
func (l *testLog) runPipeline(t *testing.T, path string, isCatchingUp bool) (*loadObserver, statemachine.Digest) {
	world, applier := simulated.NewWorld(*amplificationSeed), l.applySetup(t)
	pipeline := &Pipeline{Env: &base.Env{Loop: world.NewProcess(event.Peer{}).NewLoop()}, Applier: applier, OnExecuted: func() {}}
	pipeline.CreateWorkers()
	observer := &loadObserver{t: t, meter: startMeter(applier), readsExact: isCatchingUp, servedTree: applier.update.Tree}
	applier.Subscribe(observer)
	jobEntryCount, allocatedBefore := 1, readAllocatedBytes()
	if isCatchingUp {
		jobEntryCount = len(l.load)
	}
	for entries := range slices.Chunk(l.load, jobEntryCount) {
		pipeline.applyEntries(entries, func() {})
		world.Run(time.Minute)
	}
	observer.meter.checkPeak(t, path)
	// Work that the cost omits would escape every limit. Nearly all work allocates.
	cost, logBytes := observer.totalCost, base.MeasureEntries(l.load)
	allowedBytes := 8<<20 + 8*uint64(logBytes+cost.EstimateRetainedBytes()+cost.ScannedCount*16) + 2*cost.EstimateNodeBytes(1<<40)
	if allocatedBytes := readAllocatedBytes() - allocatedBefore; !isCatchingUp && allocatedBytes > allowedBytes {
		t.Errorf("%s allocated %d MiB for %d KiB of log and the cost %+v, expected at most %d MiB", path, allocatedBytes>>20, logBytes>>10, cost, allowedBytes>>20)
	}
	return observer, pipeline.Applied.Snapshot.Digest
}

func (l *testLog) runReplay(t *testing.T) statemachine.Digest {
	applier, runs := l.applySetup(t), make(chan []*raftpb.Entry)
	applier.Replace(applier.Replicated) // As after the load of a checkpoint, only the machine has the tree.
	applier.History, applier.update = NewApplier(nil).History, nil
	meter := startMeter(applier)
	var executor sync.WaitGroup
	executor.Go(func() { applier.executeRuns(runs) })
	for entries := range slices.Chunk(l.load, 1) {
		runs <- entries
		runs <- nil // This is received once entries have been executed.
		meter.sampleIfDue()
	}
	close(runs)
	executor.Wait()
	meter.checkPeak(t, "the replay")
	return applier.Machine.State().Digest
}

// TestAmplification is not parallel, because it measures the memory of the process.
func TestAmplification(t *testing.T) {
	shapes := listAmplifyingShapes()
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		shape := shapes[name]
		// Only the earlier level leaves an entry unbounded, and only the later one refuses a burst.
		for _, variant := range []struct {
			name            string
			level           statemachine.FeatureLevel
			maxEntryCommits int
			isBurst         bool
		}{
			{"one entry of level 7", statemachine.LevelCapacity, 2 * shape.commitCount, false},
			{"many entries of level 7", statemachine.LevelCapacity, 1 + shape.commitCount/32, false},
			{"one entry", statemachine.NewestLevel, 2 * shape.commitCount, false},
			{"burst", statemachine.NewestLevel, 1 + shape.commitCount/32, true},
		} {
			if shape.commitCount == 1 && variant.maxEntryCommits == 1 {
				continue
			}
			t.Run(fmt.Sprintf("%s/%s", name, variant.name), func(t *testing.T) {
				log := buildLog(shape, variant.level, variant.maxEntryCommits, variant.isBurst)
				observer, digest := log.runPipeline(t, "the catch-up with exact reads", true)
				if _, liveDigest := log.runPipeline(t, "the live apply", false); liveDigest != digest || log.runReplay(t) != digest {
					t.Error("the live apply, the catch-up and the replay reach different states")
				}
				checkCountedWork(t, observer, variant.level, log.commitCount, len(log.load))
			})
		}
	}
}

func checkCountedWork(t *testing.T, observer *loadObserver, level statemachine.FeatureLevel, commitCount, entryCount int) {
	// One user may have a backlog of 0.5 s in the class of its load, then one more commit, and any number of free or refused ones.
	maxTime := 500*time.Millisecond + 300*time.Millisecond + time.Duration(commitCount)*50*time.Microsecond
	if totalTime := observer.totalCost.EstimateTime(); level == statemachine.NewestLevel && (totalTime > maxTime || observer.resetCount > 0) {
		t.Errorf("the load cost %s and caused %d resets, expected at most %s and none", totalTime, observer.resetCount, maxTime)
	}
	if limit := maxBuildTime + observer.totalCost.EstimateTime()/8; entryCount >= 32 && observer.maxTime > limit {
		t.Errorf("one build cost %s, expected at most %s", observer.maxTime, limit)
	}
	if observer.appliedCount == 0 && commitCount > 1 {
		t.Errorf("none of %d commits was applied", commitCount)
	}
}

// A replay sizes its batches by the estimate, and has little more heap than a few of them need.
func TestAmplificationOfUnbuiltWrites(t *testing.T) {
	const batchBytes, slackBytes = 4 << 20, 8 << 20
	for name, shape := range listAmplifyingShapes() {
		if shape.commitCount < 1000 {
			continue // Its commits are too large for such a batch.
		}
		log := buildLog(shape, statemachine.NewestLevel, 1, false)
		applier := log.applySetup(t)
		tree.Reclaim()
		initialBytes := readMetric("/gc/heap/live:bytes")
		for index := 0; index < len(log.load) && !applier.Machine.IsBatchFull(batchBytes); index++ {
			applier.applyEntry(log.load[index])
		}
		tree.Reclaim()
		addedBytes := int(readMetric("/gc/heap/live:bytes") - initialBytes)
		if estimate := applier.Machine.GetPendingCost().EstimateRetainedBytes() + base.MeasureEntries(log.load); addedBytes > slackBytes+4*estimate {
			t.Errorf("%s retain %d KiB, and are estimated at %d KiB", name, addedBytes>>10, estimate>>10)
		}
	}
}

func TestAmplifyingShapesHaveEveryKind(t *testing.T) {
	operationKinds, conditionKinds := map[kv.OperationKind]bool{}, map[kv.ConditionKind]bool{}
	for _, shape := range listAmplifyingShapes() {
		for _, commit := range append(shape.setup()[:1], shape.buildCommit(0, rand.New(rand.NewPCG(0, 0)))) {
			for _, operation := range commit.Operations {
				operationKinds[operation.Kind] = true
			}
			for _, condition := range commit.Conditions {
				conditionKinds[condition.Kind] = true
			}
		}
	}
	if len(operationKinds) != int(kv.NewestOperationKind) || len(conditionKinds) != int(kv.NewestConditionKind) {
		t.Errorf("the shapes have the operations %v and the conditions %v, expected every kind", slices.Sorted(maps.Keys(operationKinds)), slices.Sorted(maps.Keys(conditionKinds)))
	}
}
