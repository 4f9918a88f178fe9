package memory

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/slab"
	"holloway.example/rootcast/internal/state/history"
)

// newGovernor changes the settings of the process until the test ends.
func newGovernor(t *testing.T, isAdvisory bool) *Governor {
	g := &Governor{options: Options{MemberName: "kv1", OnExhausted: func(err error) { t.Error(err) }}, maxHeapBytes: math.MaxInt64}
	tree.Reclaim()
	g.applyLimits([]limit{{cause: "cgroup", totalBytes: 512 << 20, isAdvisory: isAdvisory}})
	t.Cleanup(func() {
		slab.SetLimit(nil)
		debug.SetMemoryLimit(math.MaxInt64)
	})
	return g
}

// overwriteTree gives about footprint bytes of editor's entries new values, a MiB at a time.
func overwriteTree(editor *tree.Editor, footprint, version uint64) (built tree.Tree) {
	const keyBytes, valueBytes = 8, 1000
	for index := range footprint / tree.ComputeFootprint(keyBytes, valueBytes) {
		if editor.Put(fmt.Sprintf("%0*d", keyBytes, index), make([]byte, valueBytes), version); index%1000 == 0 {
			editor.Finish()
		}
	}
	built, _ = editor.Finish()
	return built
}

func TestShortageReleasesHistoryAndThenAllButTheOldestExport(t *testing.T) {
	g, editor, snapshots := newGovernor(t, true), tree.New(1).Edit(), history.New(history.Limits{})
	g.SetHistory(snapshots)
	current := g.current.Load()
	var exported [3]tree.Tree
	var abortedIndexes []int
	for index := range exported {
		version := uint64(index + 1)
		exported[index] = overwriteTree(editor, current.limit.QuotaBytes, version)
		g.AddExport(func() { exported[index], abortedIndexes = tree.Tree{}, append(abortedIndexes, index) })
		if index == 0 {
			snapshots.Add(&history.Update{Version: version, Tree: exported[0]}, 0)
			if _, err := snapshots.Pin(version, 0); err != nil {
				t.Fatal(err)
			}
		}
	}
	if occupiedBytes := slab.ReadUsage().OccupiedBytes; occupiedBytes > current.nodeBytes+2*current.stepBytes {
		t.Errorf("%d bytes are occupied, and the budget is %d", occupiedBytes, current.nodeBytes)
	}
	if pins := snapshots.ListPins(0); !slices.Equal(abortedIndexes, []int{1}) || len(pins) != 0 {
		t.Errorf("exports %v were aborted and pins %v remain, expected only export 1 and no pin", abortedIndexes, pins)
	}
}

func TestImportMustFitInTheHeapToo(t *testing.T) {
	g := newGovernor(t, false)
	leases := make([]byte, 400<<20)
	runtime.GC()
	if err := g.CheckImport(); err == nil {
		t.Error("400 MiB on the heap fit in 512 MiB, expected an error")
	}
	runtime.KeepAlive(leases)
	if err := g.CheckImport(); err != nil {
		t.Errorf("garbage counts against an import: %v", err)
	}
}

func TestGarbageAbortsNoExport(t *testing.T) {
	g, editor := newGovernor(t, true), tree.New(1).Edit()
	quotaBytes := g.GetLimit().QuotaBytes
	exported := overwriteTree(editor, quotaBytes, 1)
	for range 2 {
		g.AddExport(func() { t.Errorf("the export of %d keys was aborted", exported.KeyCount()) })
	}
	for version := range uint64(3) {
		overwriteTree(editor, quotaBytes, version+2)
	}
	if current, usage := g.current.Load(), slab.ReadUsage(); usage.OccupiedBytes > current.nodeBytes+2*current.stepBytes {
		t.Errorf("%d bytes are occupied, and the budget is %d", usage.OccupiedBytes, current.nodeBytes)
	}
}

func TestOnlyAnEnforcedLimitAbortsTheLastExport(t *testing.T) {
	for _, isAdvisory := range []bool{false, true} {
		g, editor := newGovernor(t, isAdvisory), tree.New(1).Edit()
		footprint := g.GetLimit().QuotaBytes * 3 / 2
		exported := overwriteTree(editor, footprint, 1)
		remove := g.AddExport(func() { exported = tree.Tree{} })
		overwriteTree(editor, footprint, 2)
		if remove(); (exported.KeyCount() > 0) != isAdvisory {
			t.Errorf("with isAdvisory %t, the export retains %d keys", isAdvisory, exported.KeyCount())
		}
		slab.SetLimit(nil)
	}
}

func TestImportMayExceedTheQuotaButNotTheBudget(t *testing.T) {
	g, editor := newGovernor(t, false), tree.New(1).Edit()
	quotaBytes := g.GetLimit().QuotaBytes
	overwriteTree(editor, quotaBytes*3/2, 1)
	if err := g.CheckImport(); err != nil {
		t.Error(err)
	}
	overwriteTree(editor, quotaBytes*5/2, 1)
	if err := g.CheckImport(); err == nil || !strings.Contains(err.Error(), `member "kv1" has a memory limit of 512 MiB (cgroup`) {
		t.Errorf("an import of %d bytes has error %v, expected the limit", editor.DataBytes(), err)
	}
	editor.Finish()
}

func TestOnlyGrowthPastThePeakExhaustsAnRlimit(t *testing.T) {
	// The margin is below exitSteps, and leaves the test room.
	const stepBytes, marginBytes = 256 << 20, 768 << 20
	exhaustionCount := 0
	g := &Governor{options: Options{OnExhausted: func(error) { exhaustionCount++ }}, maxHeapBytes: math.MaxInt64}
	g.current.Store(&assessment{budget: budget{heapBytes: 4 << 30, stepBytes: stepBytes}})
	defer debug.SetMemoryLimit(math.MaxInt64)
	var original unix.Rlimit
	for _, step := range []struct {
		treeBytes     uint64
		expectedCount int
	}{{192 << 20, 1}, {8 << 20, 1}, {160 << 20, 1}, {352 << 20, 2}} {
		tree.Reclaim()
		built := overwriteTree(tree.New(1).Edit(), step.treeBytes, 1)
		status, err := readProcessStatus()
		if err = errors.Join(err, unix.Getrlimit(unix.RLIMIT_DATA, &original)); err == nil {
			err = unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: status.VmData + marginBytes, Max: original.Max})
		}
		g.relieveShortage()
		if err = errors.Join(err, unix.Setrlimit(unix.RLIMIT_DATA, &original)); err != nil || exhaustionCount != step.expectedCount {
			t.Fatalf("%d exhaustions with error %v after a tree of %d bytes, expected %d", exhaustionCount, err, step.treeBytes, step.expectedCount)
		}
		runtime.KeepAlive(built)
	}
}

func TestShortageAdvancesRequiredExportInSteps(t *testing.T) {
	g, editor := newGovernor(t, false), tree.New(1).Edit()
	current := g.current.Load()
	// The parts stand for the nodes of a snapshot that its export has not passed.
	var parts []tree.Tree
	for range current.nodeBytes * 3 / 4 / current.stepBytes {
		parts = append(parts, overwriteTree(tree.New(1).Edit(), current.stepBytes, 1))
	}
	partCount, isHolderAborted := len(parts), false
	g.AddExport(func() { isHolderAborted = true })
	g.AddRequiredExport(func(byteCount int) bool {
		if !isHolderAborted {
			t.Error("commits waited for the required export while an older one could be aborted")
		}
		parts = slices.Delete(parts, 0, min(byteCount/int(current.stepBytes), len(parts)))
		return len(parts) == 0
	})
	overwriteTree(editor, current.nodeBytes/2, 1)
	if occupiedBytes := slab.ReadUsage().OccupiedBytes; occupiedBytes > current.nodeBytes+2*current.stepBytes {
		t.Errorf("%d bytes are occupied, and the budget is %d", occupiedBytes, current.nodeBytes)
	}
	if len(parts) == 0 || len(parts) == partCount {
		t.Errorf("the export retains %d of %d parts, expected it to advance only as far as the allocations need", len(parts), partCount)
	}
	editor.Finish()
}

// What the heap maps meanwhile never serves the tree, whose size is not known yet.
func TestHeapLimitOfOpeningStoreIgnoresLiveHeap(t *testing.T) {
	g, table := newGovernor(t, false), make([]byte, 256<<20)
	runtime.GC()
	current := &assessment{budget: divideLimit(1 << 30), selected: limit{isRlimit: true}}
	if g.limitHeap(current); uint64(debug.SetMemoryLimit(-1)) > current.heapBytes/4 {
		t.Errorf("the heap's limit is %d bytes, expected at most a quarter of its budget of %d", debug.SetMemoryLimit(-1), current.heapBytes)
	}
	runtime.KeepAlive(table)
}

func TestTablesOfOpeningStoreExhaustAnRlimit(t *testing.T) {
	// The margin is below a step, and leaves the test room.
	const stepBytes, marginBytes, heapBytes = 1 << 30, 768 << 20, 128 << 20
	defer debug.SetMemoryLimit(math.MaxInt64)
	for tableBytes, expectsExhaustion := range map[int]bool{heapBytes * 5 / 8: false, heapBytes: true} {
		var exhaustion error
		g, table := &Governor{options: Options{OnExhausted: func(err error) { exhaustion = err }}, maxHeapBytes: math.MaxInt64}, make([]byte, tableBytes)
		tree.Reclaim()
		current := &assessment{budget: budget{heapBytes: heapBytes, nodeBytes: slab.ReadUsage().OccupiedBytes, stepBytes: stepBytes}}
		var original unix.Rlimit
		status, err := readProcessStatus()
		if err = errors.Join(err, unix.Getrlimit(unix.RLIMIT_DATA, &original)); err == nil {
			err = unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: status.VmData + marginBytes, Max: original.Max})
		}
		g.checkOpening(current)
		if err = errors.Join(err, unix.Setrlimit(unix.RLIMIT_DATA, &original)); err != nil || (exhaustion != nil) != expectsExhaustion {
			t.Errorf("a table of %d bytes gives exhaustion %v and error %v, expected exhaustion: %t", tableBytes, exhaustion, err, expectsExhaustion)
		}
		runtime.KeepAlive(table)
	}
}
