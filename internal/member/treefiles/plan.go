package treefiles

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// rangeDivisor is the ratio of the data size to the largest size of a new range.
	rangeDivisor = 128
	// runDivisor makes each run of changes count as at least this fraction of its base, which bounds their number.
	runDivisor = 48
)

// action is what a checkpoint does with a range.
type action int

const (
	actionKeep action = iota
	actionAppend
	actionRewrite
)

// Plan is the work of one checkpoint. It retains no node of the tree.
type Plan struct {
	// RewrittenBytes is the size of the keys and values that are written whether or not they have changed.
	RewrittenBytes int64
	// layout is nil below statemachine.LevelCapacity, where the head holds the whole tree.
	layout  *Layout
	actions []action // for each of layout.ranges
	changes *tree.Changes
}

// NewPlan plans the checkpoint of snapshot. previous is nil, or the layout of an earlier state. Its ranges are used as far as
// partBytes, which has the sizes of the current checkpoint's intact files, covers them. A small tree has ranges of about minRangeBytes.
func NewPlan(previous *Layout, partBytes map[storage.PartID]int64, snapshot *statemachine.Snapshot, minRangeBytes uint64) *Plan {
	whole := snapshot.Tree
	if snapshot.Level < statemachine.LevelCapacity {
		return &Plan{RewrittenBytes: int64(whole.DataBytes())}
	}
	p := planner{Plan: &Plan{layout: &Layout{mark: whole.NewMark(snapshot.Version)}}, snapshot: snapshot, partBytes: partBytes}
	p.maxRangeBytes = max(minRangeBytes, whole.DataBytes()/rangeDivisor, 1)
	if previous != nil && len(previous.ranges) > 0 {
		p.changes = whole.FindChanges(previous.mark)
		p.planRanges(previous)
	} else {
		p.rewriteSpan(tree.Span{})
	}
	if len(p.layout.ranges) > 0 {
		p.layout.ranges[0].start = nil
	}
	return p.Plan
}

type planner struct {
	*Plan
	snapshot      *statemachine.Snapshot
	partBytes     map[storage.PartID]int64
	maxRangeBytes uint64
}

// planRanges drops each empty range, so that a neighbor covers its keys, and divides adjacent rewritten ones anew.
func (p *planner) planRanges(previous *Layout) {
	ranges, actions := slices.Clone(previous.ranges), make([]action, len(previous.ranges))
	for index := range ranges {
		span := previous.getSpan(index)
		ranges[index].size = measureRange(p.snapshot.Tree, span)
		switch {
		case !ranges[index].isStored(p.partBytes):
			actions[index] = actionRewrite
		// Without a put, the entries are a subset of the stored ones.
		case ranges[index].size == previous.ranges[index].size && !p.snapshot.Tree.HasPut(span, p.changes):
		case p.changes.HasDeletions && !p.needsRewrite(&ranges[index]):
			actions[index] = actionAppend
		default:
			actions[index] = actionRewrite
		}
		if index > 0 && ranges[index-1].size.dataBytes+ranges[index].size.dataBytes <= p.maxRangeBytes/2 {
			actions[index-1], actions[index] = actionRewrite, actionRewrite
		}
	}
	for index := 0; index < len(ranges); index++ {
		if actions[index] != actionRewrite {
			p.addRange(ranges[index], actions[index])
			continue
		}
		start := ranges[index].start
		for index+1 < len(ranges) && actions[index+1] == actionRewrite {
			index++
		}
		p.rewriteSpan(tree.Span{Start: start, End: previous.getSpan(index).End})
	}
}

// needsRewrite bounds the size and the number of the files of stored, in proportion to its data.
func (p *planner) needsRewrite(stored *storedRange) bool {
	baseBytes, changeBytes := p.partBytes[stored.runs[0]], int64(0)
	for _, id := range stored.runs[1:] {
		changeBytes += max(p.partBytes[id], baseBytes/runDivisor)
	}
	// The limit is 0.5 to 1.25 times the base, by its pseudorandom ID. So uniform writes do not make all ranges due at once.
	maxChangeBytes := baseBytes/2 + baseBytes*3/4*int64(stored.runs[0][0])/256
	return changeBytes >= maxChangeBytes || stored.size.dataBytes <= stored.baseDataBytes/2 || stored.size.dataBytes > 2*p.maxRangeBytes
}

// rewriteSpan adds ranges of about equal size for the entries in span.
func (p *planner) rewriteSpan(span tree.Span) {
	whole := p.snapshot.Tree
	totalBytes, offset := measureRange(whole, span).dataBytes, whole.DataBytes()-measureRange(whole, tree.Span{Start: span.Start}).dataBytes
	rangeCount := (totalBytes + p.maxRangeBytes - 1) / p.maxRangeBytes
	for index, start := uint64(1), span.Start; index <= rangeCount; index++ {
		end := span.End
		if index < rangeCount {
			end = whole.FindKeyAt(offset + totalBytes/rangeCount*index)
		}
		if size := measureRange(whole, tree.Span{Start: start, End: end}); size.keyCount > 0 {
			p.addRange(storedRange{start: bytes.Clone(start), size: size, baseDataBytes: size.dataBytes}, actionRewrite)
			start = end
		}
	}
	p.RewrittenBytes += int64(totalBytes)
}

func (p *planner) addRange(added storedRange, chosen action) {
	if chosen != actionKeep {
		root := p.snapshot.Tree.Root()
		id := sha256.Sum256(binary.AppendUvarint(binary.AppendUvarint(root[:], p.snapshot.Index), uint64(len(p.actions))))
		// A repair may be at the index of the current checkpoint.
		for p.partBytes[id] != 0 {
			id = sha256.Sum256(id[:])
		}
		added.runs = append(slices.Clip(added.runs), id)
	}
	p.layout.ranges, p.actions = append(p.layout.ranges, added), append(p.actions, chosen)
}

// Export visits the records that follow the state's head. sweep reads the planned tree.
// startPart begins each further file, and reports whether the current checkpoint has it.
func (p *Plan) Export(sweep *tree.Sweep, startPart func(storage.PartID) (isStored bool, err error), visit func(record []byte) error) error {
	if p.layout == nil {
		return statemachine.ExportTree(sweep, visit)
	}
	if err := visit(new(wire.Codec).Append([]byte{recordLayout}, p.layout)); err != nil {
		return err
	}
	for index, planned := range p.layout.ranges {
		for runIndex, id := range planned.runs {
			isNew := p.actions[index] != actionKeep && runIndex == len(planned.runs)-1
			if isStored, err := startPart(id); err != nil {
				return err
			} else if isStored == isNew {
				return fmt.Errorf("%w: the files changed after it was planned", storage.ErrStaleCheckpoint)
			}
		}
		changes := p.changes
		switch p.actions[index] {
		case actionKeep:
			continue
		case actionRewrite:
			changes = new(tree.Changes)
		case actionAppend:
		}
		if err := sweep.ExportRun(p.layout.getSpan(index), changes, visit); err != nil {
			return err
		}
	}
	return nil
}

// Commit returns the layout for the next plan, or nil. The store must have accepted the checkpoint.
func (p *Plan) Commit() *Layout {
	if p.layout != nil {
		p.layout.mark.DropEarlierDeletions()
	}
	return p.layout
}
