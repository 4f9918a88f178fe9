package tree

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type storedRun [][]byte

func exportRun(t rapid.TB, sweep *Sweep, span Span, changes *Changes) (run storedRun) {
	if err := sweep.ExportRun(span, changes, func(record []byte) error {
		run = append(run, bytes.Clone(record))
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return run
}

func openRuns(runs ...storedRun) (sources []RunSource) {
	for _, run := range runs {
		sources = append(sources, func() (record []byte, err error) {
			if len(run) == 0 {
				return nil, io.EOF
			}
			record, run = run[0], run[1:]
			return record, nil
		})
	}
	return sources
}

func TestMergedRunsEqualTree(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		bounds := []string{w.generateKey(), w.generateKey(), w.generateKey()}
		slices.Sort(bounds)
		spans := []Span{{}}
		for _, bound := range slices.Compact(bounds) {
			spans[len(spans)-1].End = []byte(bound)
			spans = append(spans, Span{Start: []byte(bound)})
		}
		runs, mark := make([][]storedRun, len(spans)), Mark{}
		for range 5 {
			w.drawTree(t)
			tree := w.drawTree(t)
			changes, sweep, parts := tree.FindChanges(mark), tree.NewSweep(), []Tree{}
			for index, span := range spans {
				if !changes.HasDeletions {
					runs[index], changes = nil, new(Changes)
				}
				runs[index] = append(runs[index], exportRun(t, sweep, span, changes))
				part, err := MergeRuns(tree.Seed(), span, openRuns(runs[index]...))
				if keyCount, dataBytes := tree.MeasureSpan(span); err != nil || keyCount != part.KeyCount() || dataBytes != part.DataBytes() {
					t.Fatalf("span %d has %d keys and %d bytes, but its merge has %d and %d, and error %v", index, keyCount, dataBytes, part.KeyCount(), part.DataBytes(), err)
				}
				parts = append(parts, part)
			}
			merged := Concatenate(tree.Seed(), parts)
			if w.model.checkTree(t, merged); merged.Root() != tree.Root() {
				t.Fatal("the merged runs have another root")
			}
			mark = tree.NewMark(w.version)
			mark.DropEarlierDeletions()
		}
	})
}

func TestChangesLackDeletionsOfFullLogOrOtherLineage(t *testing.T) {
	t.Parallel()
	base := New(1)
	mark, editor := base.NewMark(0), base.Edit()
	editor.Delete("key")
	short, _ := editor.Finish()
	branch := base.Edit()
	branch.Delete("key")
	branched, _ := branch.Finish()
	if !short.FindChanges(mark).HasDeletions || branched.FindChanges(mark).HasDeletions {
		t.Error("expected the deletions of the lineage, and not those of a branch")
	}
	for index := range minDeletionBytes / 100 {
		editor.Delete(fmt.Sprintf("%0100d", index))
	}
	if long, _ := editor.Finish(); long.FindChanges(mark).HasDeletions || !long.FindChanges(long.NewMark(0)).HasDeletions {
		t.Error("expected a full log to lose only the deletions so far")
	}
}

func TestMergeRunsRejectsDamageWithoutPanic(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		w.drawTree(t)
		w.put("key")
		tree, _ := w.editor.Finish()
		run := exportRun(t, tree.NewSweep(), Span{}, new(Changes))
		index := w.random.IntN(len(run))
		if offset := w.random.IntN(len(run[index])); w.random.IntN(2) == 0 {
			run[index] = run[index][:offset]
		} else {
			run[index][offset] ^= byte(1 + w.random.IntN(255))
		}
		if _, err := MergeRuns(tree.Seed(), Span{}, openRuns(run)); err != nil && !errors.Is(err, ErrMalformedRun) {
			t.Fatalf("MergeRuns returned %v, expected ErrMalformedRun", err)
		}
		if _, err := MergeRuns(tree.Seed(), Span{End: []byte("key")}, openRuns(exportRun(t, tree.NewSweep(), Span{}, new(Changes)))); !errors.Is(err, ErrMalformedRun) {
			t.Fatalf("MergeRuns returned %v for a key outside its span, expected ErrMalformedRun", err)
		}
	})
}
