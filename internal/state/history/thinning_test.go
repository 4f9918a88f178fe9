package history

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/slab"
	"holloway.example/rootcast/internal/state/statetest"
)

func drawCommits(random *rand.Rand, commitCount, keyCount int) (commits [][]kv.Operation) {
	for range commitCount {
		key := fmt.Sprintf("key/%03d/%d", random.IntN(100), random.IntN(keyCount/100))
		commits = append(commits, []kv.Operation{buildPut(key, fmt.Sprintf("%0150d", random.Uint64()))})
	}
	return commits
}

func countTrees(h *History) (treeCount int) {
	for index := range h.window {
		if h.window[index].run == nil {
			treeCount++
		}
	}
	return treeCount
}

// The reference never thins. Both get the same updates and requests.
func TestThinningChangesNoResult(t *testing.T) {
	for seed := range uint64(4) {
		random, d := rand.New(rand.NewPCG(seed, 1)), newDriver()
		windowBytes := []uint64{1 << 20, 64 << 20}[seed%2]
		thinned := New(Limits{Window: time.Second, WindowBytes: windowBytes, DenseBytes: 1 + random.Uint64N(100<<10)})
		reference := New(Limits{Window: time.Second, WindowBytes: windowBytes, DenseBytes: math.MaxUint64})
		var now time.Duration
		thinnedCount := 0
		for step := range 600 {
			commits := drawCommits(random, 1+random.IntN(6), 1000)
			commits[0] = append(commits[0], buildAdd("counter", 1))
			if random.IntN(10) == 0 {
				commits = append(commits, []kv.Operation{buildPrefixDeletion(fmt.Sprintf("key/%02d", random.IntN(10)))})
			}
			update := d.applyCommits(commits...)
			update.IsProtected, update.IsReset = random.IntN(40) == 0, random.IntN(400) == 0
			now += time.Duration(random.IntN(20)) * time.Millisecond
			thinned.Add(update, now)
			reference.Add(update, now)
			if step%200 != 199 {
				continue
			}
			thinnedCount += len(thinned.window) - countTrees(thinned)
			for _, age := range random.Perm(500)[:150] {
				version := d.version - min(uint64(age), d.version)
				// A replay also pins the published version that it passes, which the reference would have let expire.
				if _, isKept := thinned.Lookup(version); isKept && version < thinned.window[0].version {
					continue
				}
				expected, expectedErr := reference.PinTransiently(version, now)
				content, err := thinned.PinTransiently(version, now)
				if errors.Is(err, kv.ErrSnapshotExpired) != errors.Is(expectedErr, kv.ErrSnapshotExpired) || content.Root() != expected.Root() {
					t.Fatalf("seed %d: version %d has root %x and error %v, expected %x and %v", seed, version, content.Root(), err, expected.Root(), expectedErr)
				}
			}
		}
		if thinnedCount == 0 {
			t.Errorf("seed %d: no snapshot was thinned", seed)
		}
	}
}

// addUpdates adds one every 10 ms.
func addUpdates(h *History, d *driver, now *time.Duration, duration time.Duration) {
	random := rand.New(rand.NewPCG(uint64(*now), 1))
	for end := *now + duration; *now < end; *now += 10 * time.Millisecond {
		h.Add(d.applyCommits(drawCommits(random, 20, 500)...), *now)
	}
}

// measureLiveBytes repeats the collection, because a computed tree keeps its base for one more.
func measureLiveBytes() (liveBytes int) {
	for previousBytes := -1; liveBytes != previousBytes; {
		tree.Reclaim()
		previousBytes, liveBytes = liveBytes, int(slab.ReadStats().LiveBytes)
	}
	return liveBytes
}

func TestThinningFreesNodes(t *testing.T) {
	initialBytes := measureLiveBytes()
	d, h, now := newDriver(), New(Limits{DenseBytes: 1 << 20}), time.Duration(0)
	addUpdates(h, d, &now, 12*time.Second)
	statetest.RequireEqual(t, "snapshots in the window", len(h.window), 1001)
	if retainedBytes := measureLiveBytes() - initialBytes; retainedBytes > int(h.windowBytes)/8 {
		t.Errorf("the window retains %d bytes of nodes, expected at most an eighth of the %d that it counts", retainedBytes, h.windowBytes)
	}
	h.ReleaseWindow()
	if retainedBytes := measureLiveBytes() - initialBytes; retainedBytes > 2*int(d.published.DataBytes()) {
		t.Errorf("%d bytes of nodes remain after ReleaseWindow, for %d bytes of data", retainedBytes, d.published.DataBytes())
	}
	runtime.KeepAlive(h)
}

func TestLateReaderSuspendsThinning(t *testing.T) {
	d, h, now := newDriver(), New(Limits{DenseBytes: 1 << 20}), time.Duration(0)
	addUpdates(h, d, &now, 5*time.Second)
	if _, err := h.WithoutReplay().PinTransiently(h.window[250].version, now); !errors.Is(err, ErrNeedsReplay) {
		t.Fatalf("a Pinner without replay returned %v for a thinned version", err)
	}
	addUpdates(h, d, &now, 10*time.Second)
	statetest.RequireEqual(t, "trees after a late reader", countTrees(h), len(h.window))
	addUpdates(h, d, &now, 10*time.Second)
	if treeCount := countTrees(h); treeCount > len(h.window)/10 {
		t.Errorf("%d of %d snapshots have a tree without a late reader, expected at most a tenth", treeCount, len(h.window))
	}
}

// BenchmarkReplayOfRun computes the last version of a run of one second at 160,000 commits a second.
func BenchmarkReplayOfRun(b *testing.B) {
	random, d := rand.New(rand.NewPCG(1, 1)), newDriver()
	h := New(Limits{WindowBytes: 8 << 30, DenseBytes: 1})
	h.Add(d.applyCommits(drawCommits(random, 1_000_000, 1_000_000)...), 0)
	for range 200 {
		h.Add(d.applyCommits(drawCommits(random, 800, 1_000_000)...), 0)
	}
	for b.Loop() {
		h.pins = nil
		if _, err := h.Pin(d.version-1, 0); err != nil {
			b.Fatal(err)
		}
	}
}
