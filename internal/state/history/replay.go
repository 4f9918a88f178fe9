package history

import (
	"errors"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/txn"
)

const (
	// A replay builds a tree, and pins it transiently, once its commits since the last one have cost maxSegmentBytes.
	// That bounds its buffered writes, and what a later replay repeats.
	maxSegmentBytes = 1 << 20
)

// ErrNeedsReplay is the error of History.WithoutReplay for a version whose tree is not computed.
var ErrNeedsReplay = errors.New("the version is neither published nor pinned")

// segment describes the nodes that one build of a replay has added. A computed tree may retain those of all its segments.
type segment struct {
	ownBytes uint64
	// previous is nil if the build started from a published tree.
	previous  *segment
	isCounted bool // scratch space for measureSegments
}

// replayAndPin pins an unpublished version. The caller holds replayMutex.
func (h *History) replayAndPin(version uint64, expiry pinExpiry, now time.Duration) (tree.Tree, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if content, err := h.pinComputed(version, expiry, now); !errors.Is(err, ErrNeedsReplay) {
		return content, err
	}
	base, _ := h.findBase(version)
	computed, resetCount := h.buildPin(&base, pinExpiry{}, now), h.resetCount
	if index, _ := h.pins.searchVersion(version); index > 0 && h.pins[index-1].version > base.version {
		nearest := &h.pins[index-1]
		computed.version, computed.tree, computed.segment = nearest.version, nearest.tree, nearest.segment
	}
	for computed.version < version {
		h.mutex.Unlock()
		computed.replaySegment(&base.successorWrites, version)
		h.mutex.Lock()
		if h.resetCount != resetCount {
			return tree.Tree{}, kv.Errorf(kv.CodeSnapshotExpired, "version %d was discarded when the member replaced its state", version)
		}
		computed.pinExpiry = expiry
		if computed.version < version {
			computed.pinExpiry = pinExpiry{transientUntil: now + wire.PinDuration, reader: expiry.reader, hasReader: expiry.hasReader}
		}
		computed.divergedBytes = h.measureReplacedSince(&base)
		h.uncheckedBytes += computed.segment.ownBytes
		h.addPin(computed, now)
	}
	return computed.tree, nil
}

// replaySegment advances the version and the tree of p by one build, at most to lastVersion.
func (p *pin) replaySegment(commits *CommitList, lastVersion uint64) {
	var (
		codec                   wire.Codec
		body                    wire.CommitBody
		set                     txn.WriteSet
		addedBytes, bufferBytes uint64
	)
	editor, reachedVersion := p.tree.Edit(), lastVersion
	for version, encoded := range commits.iterateCommits(p.version) {
		if version > lastVersion {
			break
		}
		if bufferBytes >= maxSegmentBytes {
			reachedVersion = version - 1
			break
		}
		if err := codec.Parse(encoded, &body); err != nil {
			panic("statemachine: the data of an applied entry changed in memory")
		}
		set.TransfersLockKeys = version <= commits.LastLockTransferVersion
		cost := set.ReplayOperations(editor, body.Txn.Operations, version)
		addedBytes += uint64(len(encoded) + cost.CopiedBytes)
		bufferBytes += uint64(len(encoded) + cost.EstimateRetainedBytes())
	}
	computed, replacedBytes := editor.Finish()
	// Deleted data is replaced, but is no part of the computed tree.
	deletedBytes := p.tree.DataBytes() - min(p.tree.DataBytes(), computed.DataBytes())
	p.version, p.tree = reachedVersion, computed
	p.segment = &segment{ownBytes: addedBytes + replacedBytes - min(replacedBytes, deletedBytes), previous: p.segment}
}

// measureSegments returns the size of the segments of all pins, each counted once.
func (s *pinSet) measureSegments() (totalBytes uint64) {
	for index := range *s {
		for next := (*s)[index].segment; next != nil && !next.isCounted; next = next.previous {
			next.isCounted, totalBytes = true, totalBytes+next.ownBytes
		}
	}
	for index := range *s {
		for next := (*s)[index].segment; next != nil && next.isCounted; next = next.previous {
			next.isCounted = false
		}
	}
	return totalBytes
}
