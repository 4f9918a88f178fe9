package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
)

// position identifies the log's content after one sync. Two disks with the same
// sync count and different histories have different digests.
type position struct {
	RaftID, SyncCount, Digest uint64
}

// Code implements wire.Layout.
func (p *position) Code(c *wire.Codec) {
	c.Uint64(&p.RaftID)
	c.Uint64(&p.SyncCount)
	c.Uint64(&p.Digest)
}

// logState is the result of replaying the log up to a position.
type logState struct {
	Position  position
	Identity  Identity
	HardState hardState
	LastIndex uint64
}

// Code implements wire.Layout.
func (l *logState) Code(c *wire.Codec) {
	l.Position.Code(c)
	l.Identity.Code(c)
	l.HardState.Code(c)
	c.Uint64(&l.LastIndex)
}

// segment is one log file. Its size never changes, so truncation is always detected.
type segment struct {
	Number       uint64
	Bytes        int64
	Start        logState // before the first frame
	paddingBytes int64    // raftLog.paddingBytes before the first frame; not stored
}

// Code implements wire.Layout.
func (s *segment) Code(c *wire.Codec) {
	c.Uint64(&s.Number)
	c.Int64(&s.Bytes)
	s.Start.Code(c)
}

func (s *segment) getFileName() string { return formatFileName(segmentPrefix, s.Number) }
func (s *segment) getSalt() uint64     { return s.Start.Position.Digest }

// entryLocation finds one encoded logEntry.
type entryLocation struct {
	term          uint64
	segmentNumber uint64
	offset        int64
	paddingBytes  int64 // raftLog.paddingBytes before the entry
	size          uint32
	checksum      uint32
}

// raftLog indexes the synced frames. Replay and appends both update it through
// applyFrame, so a reopened log equals the one that was written.
//
// Invariants: segments are numbered consecutively and end with tail; locations
// holds the entries from baseIndex+1 to state.LastIndex.
type raftLog struct {
	// Changed only by the writer, under Store.mutex.
	state            logState
	previousPosition position
	tail             segment
	tailOffset       int64
	paddingBytes     int64 // a running total, of which only differences matter

	// version is the manifest's. The writer changes it under Store.manifestMutex.
	version uint32

	// Guarded by Store.mutex.
	segments            []segment
	baseIndex, baseTerm uint64
	locations           []entryLocation

	// Owned by the writer.
	file   vfs.File // the tail
	direct directFile

	hasDroppedFrame, hasRepairedFrame bool // set by replayLog, and constant afterward
}

func newRaftLog(first segment, baseTerm uint64, version uint32) *raftLog {
	return &raftLog{
		version:   version,
		state:     first.Start,
		tail:      first,
		segments:  []segment{first},
		baseIndex: first.Start.LastIndex,
		baseTerm:  baseTerm,
	}
}

// applyFrame advances the log over frame, whose checksums are valid and which is at tailOffset.
func (l *raftLog) applyFrame(frame []byte) error {
	state, paddingBytes, err := decodeFrame(frame, func(entry logEntry, item []byte, offset int) error {
		if entry.Index == 0 || entry.Index > l.state.LastIndex+1 {
			return errors.New("gap between entry indexes")
		}
		// During replay, an entry can overwrite one in a segment that has been dropped.
		l.baseIndex = min(l.baseIndex, entry.Index-1)
		l.locations = append(l.locations[:entry.Index-1-l.baseIndex],
			entryLocation{entry.Term, l.tail.Number, l.tailOffset + int64(offset), l.paddingBytes, uint32(len(item)), uint32(xxh3.Hash(item))})
		l.state.LastIndex = entry.Index
		return nil
	})
	if err != nil {
		return l.describeCorruption(err.Error())
	}

	l.state.HardState = state.HardState
	if state.HasIdentity {
		l.state.Identity = state.Identity
		l.state.Identity.Extra = bytes.Clone(state.Identity.Extra)
	}
	header, _ := parseFrameHeader(frame)
	l.previousPosition = l.state.Position
	l.state.Position = position{l.state.Identity.RaftID, header.syncCount, header.digest}
	l.tailOffset += int64(len(frame))
	l.paddingBytes += int64(paddingBytes)
	if state.NextSegmentBytes != 0 {
		if l.version != initialFormatVersion {
			l.paddingBytes += l.tail.Bytes - l.tailOffset + int64(len(frame))
		}
		l.tail, l.tailOffset = segment{l.tail.Number + 1, state.NextSegmentBytes, l.state, l.paddingBytes}, 0
		l.segments = append(l.segments, l.tail)
	}
	return nil
}

func (l *raftLog) describeCorruption(reason string) error {
	return newCorruptionError("file %q, offset %d: %s", l.tail.getFileName(), l.tailOffset, reason)
}

// dropPrefix removes the entries and segments that m excludes, and returns those segments.
func (l *raftLog) dropPrefix(m *manifest) []segment {
	l.locations = l.locations[m.BaseIndex-l.baseIndex:]
	l.baseIndex, l.baseTerm = m.BaseIndex, m.BaseTerm
	droppedCount := m.FirstSegment.Number - l.segments[0].Number
	dropped := slices.Clone(l.segments[:droppedCount])
	l.segments = l.segments[droppedCount:]
	return dropped
}

func (l *raftLog) getSegment(number uint64) segment { return l.segments[number-l.segments[0].Number] }

// getLocation requires baseIndex < index <= state.LastIndex.
func (l *raftLog) getLocation(index uint64) entryLocation { return l.locations[index-l.baseIndex-1] }

// getTerm requires baseIndex <= index <= state.LastIndex.
func (l *raftLog) getTerm(index uint64) uint64 {
	if index == l.baseIndex {
		return l.baseTerm
	}
	return l.getLocation(index).term
}

func (l *raftLog) closeFile() error { return errors.Join(l.direct.close(), closeOnce(&l.file)) }
