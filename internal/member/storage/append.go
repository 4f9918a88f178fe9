package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/platform/mutation"
)

// maxRetainedBufferBytes keeps one large append from holding memory indefinitely.
const maxRetainedBufferBytes = 4 << 20

// Append makes update and entries durable atomically, with one sync. An entry
// replaces any entries at or after its index, including earlier ones of the same
// call. A nil or empty update keeps the hard state. A change of only the commit
// index stays in memory until the next sync.
func (s *Store) Append(update *raftpb.HardState, entries []*raftpb.Entry) error {
	s.mutex.Lock()
	next, failure := s.hardState.applyUpdate(update), s.failure
	checkpointIndex := s.checkpoint.Info.Index
	needsSync := len(entries) > 0 || next.Term != s.hardState.Term || next.Vote != s.hardState.Vote
	if failure == nil && !needsSync {
		s.hardState = next
	}
	s.mutex.Unlock()
	if failure != nil || !needsSync {
		return failure
	}
	if err := validateEntries(entries, checkpointIndex, s.log.state.LastIndex); err != nil {
		return err
	}
	return s.appendToCurrentLog(frameState{HardState: next}, entries)
}

// Sync makes a pending commit index durable.
func (s *Store) Sync() error {
	if s.hardState == s.log.state.HardState {
		return s.GetFailure()
	}
	return s.appendToCurrentLog(frameState{HardState: s.hardState}, nil)
}

// SetIdentity makes identity durable.
func (s *Store) SetIdentity(identity Identity) error {
	state := frameState{HardState: s.hardState, HasIdentity: true, Identity: identity}
	return s.appendToCurrentLog(state, nil)
}

// validateEntries checks that entries neither leave a gap nor overwrite the checkpoint.
func validateEntries(entries []*raftpb.Entry, checkpointIndex, lastIndex uint64) error {
	for _, entry := range entries {
		if entry.GetIndex() <= checkpointIndex || entry.GetIndex() > lastIndex+1 {
			return fmt.Errorf("entry index %d is outside the writable range [%d, %d]",
				entry.GetIndex(), checkpointIndex+1, lastIndex+1)
		}
		lastIndex = entry.GetIndex()
	}
	return nil
}

func (s *Store) appendToCurrentLog(state frameState, entries []*raftpb.Entry) error {
	if err := s.GetFailure(); err != nil {
		return err
	}
	err := s.upgradeManifest()
	if err == nil {
		err = s.appendFrame(s.log, state, entries)
	}
	return s.recordWriteResult(err)
}

func (s *Store) recordWriteResult(err error) error {
	if err != nil && s.witness.file == nil && !s.witness.wasMismatched {
		// Open rewrites a frame whose sync has failed only if a witness shows that it was not acknowledged.
		err = errors.Join(err, s.witness.revoke(s.log.state.Position))
	}
	return s.recordFailure(err)
}

// appendFrame writes one frame to log, in a new segment if it does not fit in the tail.
func (s *Store) appendFrame(log *raftLog, state frameState, entries []*raftpb.Entry) error {
	frame := encodeFrame(s.frameBuffer, state, entries)
	if !log.hasRoom(frame) {
		if err := s.rotateSegment(log, computeFrameEnd(0, frame)+pageBytes); err != nil {
			return err
		}
	}
	frame = log.padFrame(frame)
	if cap(frame) <= maxRetainedBufferBytes {
		s.frameBuffer = frame
	}
	return s.writeFrame(log, frame)
}

// rotateSegment seals the tail. The next segment is durable first, so that its
// absence after a seal is corruption.
func (s *Store) rotateSegment(log *raftLog, requiredBytes int64) error {
	file, size, err := s.pool.createSegment(log.tail.Number+1, requiredBytes)
	if err != nil {
		return err
	}
	err = s.writeFrame(log, encodeFrame(nil, frameState{HardState: log.state.HardState, NextSegmentBytes: size}, nil))
	err = errors.Join(err, log.closeFile())
	log.file = file
	return err
}

// writeFrame syncs frame at the end of log, and publishes it.
func (s *Store) writeFrame(log *raftLog, frame []byte) error {
	fillFrameHeader(frame, log.tail.getSalt(), log.state.Position)
	if isDurable, err := s.writeDirectly(log, frame); err != nil {
		return err
	} else if isDurable {
		return s.publishFrame(log, frame)
	}
	if _, err := log.file.WriteAt(frame, log.tailOffset); err != nil {
		return err
	}
	if !mutation.Enabled(mutation.AcknowledgeBeforeSync) {
		if err := log.file.SyncData(); err != nil {
			return err
		}
	}
	return s.publishFrame(log, frame)
}

// publishFrame shows the durable frame to readers and the witness.
func (s *Store) publishFrame(log *raftLog, frame []byte) error {
	isCurrent := log == s.log // false while Install builds a log
	s.mutex.Lock()
	err := log.applyFrame(frame)
	if isCurrent {
		s.hardState = log.state.HardState
	}
	committed := s.findCommittedEntry()
	s.mutex.Unlock()
	if err != nil || !isCurrent {
		return err
	}
	if err := s.witness.advancePosition(log.state.Position); err != nil {
		return err
	}
	return s.witness.recordCommit(committed)
}

func writeAndSync(file vfs.File, content []byte, offset int64) error {
	if _, err := file.WriteAt(content, offset); err != nil {
		return err
	}
	return file.SyncData()
}
