package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/statetest"
)

// The pins have room for the nodes of a few copies, so they all stay only if they share one replay of the copy.
func TestReadsAfterLargeCopyShareItsReplay(t *testing.T) {
	const keyCount, putCount, pinBytes = 20_000, 40, 4 << 20
	var fill []kv.Operation
	for index := range keyCount {
		fill = append(fill, buildPut(fmt.Sprint("source/", index), "0123456789012345678901234567890123456789"))
	}
	commits := [][]kv.Operation{{{Kind: kv.OperationCopy, Key: "source/", Value: []byte("copy/"), Delta: keyCount}}}
	for index := range putCount {
		commits = append(commits, []kv.Operation{buildPut(fmt.Sprint("rank/", index), "1")})
	}
	reference, expectedRoots := newDriver(), map[uint64]tree.Hash{}
	reference.applyOperations(fill...)
	for _, operations := range commits {
		update := reference.applyOperations(operations...)
		expectedRoots[update.Version] = update.Tree.Root()
	}

	d, history := newDriver(), New(Limits{PinBytes: pinBytes})
	history.Add(d.applyOperations(fill...), 0)
	history.Add(d.applyCommits(commits...), 0)
	if _, err := history.WithoutReplay().Pin(3, 0); !errors.Is(err, ErrNeedsReplay) {
		t.Fatalf("a Pinner without replay returned %v for an unpublished version", err)
	}
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(putCount) {
		content, err := history.Pin(uint64(3+index), 0)
		statetest.RequireEqual(t, "error of Pin", err, nil)
		statetest.RequireEqual(t, "root", content.Root(), expectedRoots[uint64(3+index)])
	}
	history.Expire(0)
	for version := uint64(3); version < d.version; version++ {
		_, err := history.WithoutReplay().Pin(version, 0)
		statetest.RequireEqual(t, fmt.Sprintf("error of the second Pin(%d)", version), err, nil)
	}
	history.pins = history.pins[len(history.pins)-2:]
	if estimate := history.pins.estimateBytes(&history.window[0]); estimate < keyCount*40 {
		t.Errorf("the last pins count as %d bytes, which omits the copy that they retain", estimate)
	}
}
