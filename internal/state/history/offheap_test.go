package history

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/slab"
	"holloway.example/rootcast/internal/state/statetest"
)

// measureLiveBytes repeats the collection, because a computed tree keeps its base for one more.
func measureLiveBytes() (liveBytes int) {
	for previousBytes := -1; liveBytes != previousBytes; {
		tree.Reclaim()
		previousBytes, liveBytes = liveBytes, int(slab.ReadStats().LiveBytes)
	}
	return liveBytes
}

func newLargeWindow() (*driver, *History) {
	d, h := newDriver(), New(Limits{WindowBytes: 4 * baseWindowBytes})
	h.Add(d.applyCommits(), 0)
	update := d.applyOperations(buildPut("key", "value"))
	update.Replaced.Bytes = baseWindowBytes
	h.Add(update, 0)
	return d, h
}

func TestMovedCommitsReplayToTheSameRoots(t *testing.T) {
	defer slab.ClearOnFree.Store(slab.ClearOnFree.Swap(true))
	d, h := newLargeWindow()
	reference, _ := newLargeWindow()
	var commits [][]kv.Operation
	for index := range 60 {
		commits = append(commits, []kv.Operation{buildPut(fmt.Sprint("key/", index%7), strings.Repeat("v", index*100)), buildAdd("sum", 1)})
	}
	h.Add(d.applyCommits(commits...), 0)
	statetest.RequireEqual(t, "the commits are moved", h.window[1].successorWrites.owner != nil, true)
	tree.Reclaim()
	for _, operations := range commits {
		expected := reference.applyOperations(operations...)
		content, err := h.Pin(expected.Version, 0)
		statetest.RequireEqual(t, "error of Pin", err, nil)
		statetest.RequireEqual(t, "root", content.Root(), expected.Tree.Root())
	}
}

func TestMovedBodiesOutliveTheirList(t *testing.T) {
	defer slab.ClearOnFree.Store(slab.ClearOnFree.Swap(true))
	for name, test := range map[string]struct {
		sizes   []int
		isMoved bool
	}{
		"small":      {[]int{0, 1, 300}, true},
		"blocks":     {[]int{slab.MaxBytes, 1, slab.MaxBytes - 1, 20_000, 20_000, 0, 5}, true},
		"large body": {[]int{1, slab.MaxBytes + 1}, false},
	} {
		var list CommitList
		for index, size := range test.sizes {
			list.Add(uint64(index+1), bytes.Repeat([]byte{byte(index + 1)}, size), nil)
		}
		initialBytes := measureLiveBytes()
		moved := list.moveOffHeap()
		statetest.RequireEqual(t, name+": slabs are used", measureLiveBytes() > initialBytes, test.isMoved)
		bodies := maps.Collect(moved.iterateCommits(0))
		statetest.RequireEqual(t, name+": live bytes without the list", measureLiveBytes(), initialBytes)
		if !maps.EqualFunc(bodies, maps.Collect(list.iterateCommits(0)), bytes.Equal) {
			t.Errorf("%s: the bodies differ from those that were added", name)
		}
	}
}

// The allocation for the commits would deadlock if it held the history's mutex.
func TestShortageWithinAddCanReleaseWindow(t *testing.T) {
	d, h := newLargeWindow()
	update := d.applyOperations(buildPut("key", "value"))
	for index := range 100 {
		update.Commits.Add(update.Version+uint64(index), make([]byte, slab.MaxBytes), nil)
	}
	slab.SetLimit(&slab.Limit{OnExceeded: func() { h.ReleaseWindow() }})
	defer slab.SetLimit(nil)
	h.Add(update, 0)
	statetest.RequireEqual(t, "snapshots after the shortage", len(h.window), 2)
}
