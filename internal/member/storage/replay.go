package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// logReplay verifies the log and builds its index, with one segment in memory at a time.
type logReplay struct {
	directory directory
	log       *raftLog
	content   []byte // of the segment being read

	lastFrame       []byte
	lastFrameFile   string
	lastFrameOffset int64
}

func newLogReplay(d directory, m *manifest) logReplay {
	return logReplay{directory: d, log: newRaftLog(m.FirstSegment, m.BaseTerm, m.Version)}
}

// replayLog returns the log that m describes, synced and open for appends.
func replayLog(d directory, m *manifest, witnessContent []byte) (*raftLog, error) {
	replay := newLogReplay(d, m)
	log := replay.log
	err := replay.replayToEnd()
	if err == nil && log.hasDroppedFrame {
		if log.hasRepairedFrame, err = replay.repairTail(); err == nil && log.hasRepairedFrame {
			replay = newLogReplay(d, m)
			log, replay.log.hasRepairedFrame = replay.log, true
			err = replay.replayToEnd()
		}
	}
	if err != nil {
		return nil, err
	}
	if log.state.Position.SyncCount < m.SyncCount || log.baseIndex > m.BaseIndex ||
		log.state.LastIndex < m.Checkpoint.Info.Index {
		return nil, log.describeCorruption("the log ends before the position that the manifest records")
	}
	if log.state.Position.SyncCount == m.SyncCount {
		log.previousPosition = m.PreviousPosition
	}
	log.dropPrefix(m)
	log.hasDroppedFrame = log.hasDroppedFrame && !log.matchesWitness(witnessContent)
	if err := replay.syncLastFrame(witnessContent); err != nil {
		return nil, err
	}
	file, err := d.openForWrite(log.tail.getFileName())
	if err != nil {
		return nil, err
	}
	log.file = file
	return log, nil
}

func (r *logReplay) replayToEnd() error {
	if err := r.replaySegments(func() {}); err != nil {
		return err
	}
	return r.checkTail()
}

func (r *logReplay) replaySegments(onSegment func()) error {
	for {
		number := r.log.tail.Number
		err := r.replaySegment()
		onSegment()
		if err != nil || r.log.tail.Number == number {
			return err
		}
	}
}

// replaySegment applies the tail's frames, up to its seal or its first invalid frame.
func (r *logReplay) replaySegment() error {
	current := r.log.tail
	name := current.getFileName()
	file, err := r.directory.openExpected(name, current.Bytes)
	if err != nil {
		return err
	}
	r.content = slices.Grow(r.content[:0], int(current.Bytes))[:current.Bytes]
	_, err = file.ReadAt(r.content, 0)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	var lastFrame []byte
	for r.log.tail.Number == current.Number {
		frame := r.findNextFrame()
		if frame == nil {
			break
		}
		lastFrame, r.lastFrameFile, r.lastFrameOffset = frame, name, r.log.tailOffset
		if err := r.log.applyFrame(frame); err != nil {
			return err
		}
	}
	if lastFrame != nil {
		r.lastFrame = bytes.Clone(lastFrame)
	}
	return nil
}

// findNextFrame returns the frame that continues the log, or nil.
func (r *logReplay) findNextFrame() []byte {
	header, frame := cutFrame(r.content[r.log.tailOffset:])
	if end := r.log.state.Position; header.salt != r.log.tail.getSalt() || header.syncCount != end.SyncCount+1 || header.previousDigest != end.Digest {
		return nil
	}
	return frame
}

// checkTail tells a torn write from corruption. A frame is written only after its
// predecessor is synced, so any later header proves that the invalid frame was synced.
func (r *logReplay) checkTail() error {
	isLaterHeader := func(input []byte) bool {
		header, isValid := parseFrameHeader(input)
		return isValid && header.syncCount > r.log.state.Position.SyncCount+1
	}
	salt := binary.LittleEndian.AppendUint64(nil, r.log.tail.getSalt())
	// Either field identifies the frame, since the damage may be in the other.
	header, _ := parseFrameHeader(r.content[r.log.tailOffset:])
	r.log.hasDroppedFrame = header.salt == r.log.tail.getSalt() || header.previousDigest == r.log.state.Position.Digest
	for rest := r.content[r.log.tailOffset:]; ; rest = rest[1:] {
		offset := bytes.Index(rest, salt)
		if offset < 0 {
			break
		}
		if rest = rest[offset:]; isLaterHeader(rest) {
			return r.log.describeCorruption("invalid frame before a valid one")
		}
	}
	nextHeader := make([]byte, frameHeaderBytes)
	err := r.directory.readRange(formatFileName(segmentPrefix, r.log.tail.Number+1), nextHeader, 0)
	if err != nil && !isMissingData(err) {
		return err
	}
	if isLaterHeader(nextHeader) {
		return r.log.describeCorruption("invalid frame before a valid segment")
	}
	return nil
}

// syncLastFrame makes the last frame durable: it may have been read from the page cache. Linux marks pages clean
// after a failed sync, so a frame that is ahead of the witness is written again. Any other may have been acknowledged.
func (r *logReplay) syncLastFrame(witnessContent []byte) error {
	if r.lastFrame == nil {
		return nil
	}
	file, err := r.directory.openForWrite(r.lastFrameFile)
	if err != nil {
		return err
	}
	if isWitnessAt(witnessContent, r.log.previousPosition) {
		return errors.Join(writeAndSync(file, r.lastFrame, r.lastFrameOffset), file.Close())
	}
	return errors.Join(file.SyncData(), file.Close())
}
