// Package treefiles stores a member's tree in the files of a checkpoint, and loads it. The keys are divided into ranges.
// Each range has a base run with all its entries, and a run of changes from each later checkpoint that found any.
// So a checkpoint writes the changes, and the whole of only a few ranges. See journal/checkpoint-runs.md.
package treefiles

import (
	"bytes"
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// recordLayout is the kind of the head's last record. The kinds of package statemachine are below it.
const recordLayout = 0x80

// Layout describes the files of one checkpoint. It is immutable.
type Layout struct {
	// ranges is in key order. The first starts at the empty key, and each ends at the start of the next.
	ranges []storedRange
	// mark is that of the checkpoint's tree. It is not stored.
	mark tree.Mark
}

type storedRange struct {
	start []byte
	size  rangeSize
	// baseDataBytes is size.dataBytes as of the first run.
	baseDataBytes uint64
	runs          []storage.PartID // oldest first
}

type rangeSize struct{ keyCount, dataBytes uint64 }

func measureRange(whole tree.Tree, span tree.Span) (size rangeSize) {
	size.keyCount, size.dataBytes = whole.MeasureSpan(span)
	return size
}

// Code implements wire.Layout.
func (l *Layout) Code(c *wire.Codec) {
	wire.Slice(c, &l.ranges, storage.MaxCheckpointFileCount, func(c *wire.Codec, stored *storedRange) {
		c.Bytes(&stored.start)
		c.Uint64(&stored.size.keyCount)
		c.Uint64(&stored.size.dataBytes)
		c.Uint64(&stored.baseDataBytes)
		wire.Slice(c, &stored.runs, storage.MaxCheckpointFileCount, func(c *wire.Codec, id *storage.PartID) { c.Array(id[:]) })
	})
}

func decodeLayout(body []byte) (*Layout, error) {
	layout := new(Layout)
	if err := new(wire.Codec).Parse(bytes.Clone(body), layout); err != nil {
		return nil, fmt.Errorf("layout: %w", err)
	}
	for index := 1; index < len(layout.ranges); index++ {
		if bytes.Compare(layout.ranges[index-1].start, layout.ranges[index].start) >= 0 {
			return nil, errors.New("the ranges of the layout are not in key order")
		}
	}
	return layout, nil
}

func (l *Layout) getSpan(index int) tree.Span {
	span := tree.Span{Start: l.ranges[index].start}
	if index+1 < len(l.ranges) {
		span.End = l.ranges[index+1].start
	}
	return span
}

// isStored reports whether partBytes has every file of r.
func (r *storedRange) isStored(partBytes map[storage.PartID]int64) bool {
	for _, id := range r.runs {
		if _, isStored := partBytes[id]; !isStored {
			return false
		}
	}
	return true
}
