package treefiles

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/statemachine"
)

// minWorkerBytes is the least data for each goroutine of a load, which bounds their buffers in proportion to the data.
const minWorkerBytes = 128 << 20

// Load returns the machine of the checkpoint that reader has, and its layout, which is nil if the files hold the tree's nodes.
// It verifies the root hash.
func Load(reader *storage.CheckpointReader) (*statemachine.Machine, *Layout, error) {
	importer := statemachine.NewImporter()
	for {
		record, err := reader.Next()
		switch {
		case errors.Is(err, io.EOF):
			machine, err := importer.Finish()
			return machine, nil, describeImportError(err)
		case err != nil:
			return nil, nil, fmt.Errorf("read checkpoint: %w", err)
		case len(record) > 0 && record[0] == recordLayout:
			return loadRanges(reader, importer, record[1:])
		}
		if err := importer.Add(record); err != nil {
			return nil, nil, describeImportError(err)
		}
	}
}

func describeImportError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, statemachine.ErrNewerFormat):
		return fmt.Errorf("import checkpoint: %w", err)
	default:
		return fmt.Errorf("import checkpoint: %w: %w", storage.ErrCorrupt, err)
	}
}

// loadRanges continues Load at the layout record.
func loadRanges(reader *storage.CheckpointReader, importer *statemachine.Importer, body []byte) (*statemachine.Machine, *Layout, error) {
	layout, err := decodeLayout(body)
	if err != nil {
		return nil, nil, describeImportError(err)
	}
	parts := reader.DetachParts()
	if _, err := reader.Next(); err == nil {
		return nil, nil, describeImportError(errors.New("a record follows the layout"))
	} else if !errors.Is(err, io.EOF) {
		return nil, nil, fmt.Errorf("read checkpoint: %w", err)
	}
	trees, err := layout.mergeRanges(importer.GetSeed(), parts)
	if errors.Is(err, tree.ErrMalformedRun) {
		return nil, nil, describeImportError(err)
	} else if err != nil {
		return nil, nil, fmt.Errorf("read checkpoint: %w", err)
	}
	machine, err := importer.FinishWithTree(tree.Concatenate(importer.GetSeed(), trees))
	if err != nil {
		return nil, nil, describeImportError(err)
	}
	layout.mark = machine.State().Tree.NewMark(machine.State().Version)
	return machine, layout, nil
}

// mergeRanges returns the tree of each range. For a small checkpoint, all I/O is on the calling goroutine.
func (l *Layout) mergeRanges(seed uint64, parts map[storage.PartID]storage.CheckpointReader) ([]tree.Tree, error) {
	var dataBytes uint64
	for _, stored := range l.ranges {
		dataBytes += stored.size.dataBytes
	}
	trees, errs := make([]tree.Tree, len(l.ranges)), make([]error, len(l.ranges))
	var claimedCount atomic.Int64
	claimRanges := func() {
		for index := int(claimedCount.Add(1)) - 1; index < len(trees); index = int(claimedCount.Add(1)) - 1 {
			if trees[index], errs[index] = l.mergeRange(seed, index, parts); errs[index] != nil {
				claimedCount.Store(int64(len(trees)))
			}
		}
	}
	var helpers sync.WaitGroup
	for range min(int(dataBytes/minWorkerBytes), runtime.GOMAXPROCS(0)-1) {
		helpers.Go(claimRanges)
	}
	claimRanges()
	helpers.Wait()
	return trees, cmp.Or(errs...)
}

func (l *Layout) mergeRange(seed uint64, index int, parts map[storage.PartID]storage.CheckpointReader) (_ tree.Tree, err error) {
	var runs []tree.RunSource
	for _, id := range l.ranges[index].runs {
		part, isStored := parts[id]
		if !isStored {
			return tree.Tree{}, fmt.Errorf("%w: the manifest lacks run %x", tree.ErrMalformedRun, id)
		}
		defer func() { err = errors.Join(err, part.Close()) }()
		runs = append(runs, part.Next)
	}
	return tree.MergeRuns(seed, l.getSpan(index), runs)
}
