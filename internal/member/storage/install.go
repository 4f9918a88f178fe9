package storage

import (
	"errors"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/model/wire"
)

// Installation is a complete replacement for a store's checkpoint and log.
type Installation struct {
	Checkpoint *CheckpointWriter // finished
	Identity   *Identity         // nil keeps the identity
	HardState  *raftpb.HardState // nil or empty keeps the hard state
	Entries    []*raftpb.Entry   // the log after the checkpoint's index
}

// Install replaces the checkpoint and the whole log atomically. A commit index
// beyond the new log is lowered to its last index.
func (s *Store) Install(installation Installation) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if err := s.GetFailure(); err != nil {
		return err
	}
	w := installation.Checkpoint
	if w == nil {
		return errors.New("installation has no checkpoint")
	}
	index := w.result.Info.Index
	if err := errors.Join(w.validateFinished(), validateEntries(installation.Entries, index, index)); err != nil {
		return err
	}
	start := logState{Identity: s.log.state.Identity, HardState: s.hardState.applyUpdate(installation.HardState)}
	if installation.Identity != nil {
		start.Identity = *installation.Identity
	}
	if count := len(installation.Entries); count > 0 {
		index = installation.Entries[count-1].GetIndex()
	}
	start.HardState.Commit = min(start.HardState.Commit, index)
	w.isReleased = true // even a failed manifest write may have taken effect
	return s.recordFailure(s.replaceLog(w.result, start, installation.Entries))
}

// replaceLog builds a log beside the current one, and switches the manifest to it.
// It uses the identity and the hard state of start.
func (s *Store) replaceLog(checkpoint checkpoint, start logState, entries []*raftpb.Entry) error {
	old := s.log
	start.LastIndex = checkpoint.Info.Index
	start.Position = position{start.Identity.RaftID, old.state.Position.SyncCount + 1, old.state.Position.Digest}
	start.Position.Digest = xxh3.HashSeed(new(wire.Codec).Append(nil, &start), xxh3.Hash(new(wire.Codec).Append(nil, &checkpoint)))

	// Skipping a number keeps replay from taking an interrupted installation for
	// the continuation of the old log.
	number := old.tail.Number + 2
	file, size, err := s.pool.createSegment(number, maxSealBytes)
	if err != nil {
		return err
	}
	log := newRaftLog(segment{Number: number, Bytes: size, Start: start}, checkpoint.Info.Term, s.selectFormatVersion())
	log.file = file
	if err := s.appendInBatches(log, entries); err != nil {
		return errors.Join(err, log.closeFile())
	}
	log.previousPosition = old.state.Position // to the witness, an installation is one sync
	next := buildManifest(checkpoint, log, log.baseIndex)
	if err := s.directory.writeManifest(next); err != nil {
		return errors.Join(err, log.closeFile())
	}

	s.mutex.Lock()
	replaced, dropped := s.checkpoint, log.dropPrefix(next)
	s.log, s.hardState, s.checkpoint = log, log.state.HardState, checkpoint
	s.installCount++
	s.mutex.Unlock()
	return errors.Join(s.witness.advancePosition(log.state.Position), old.closeFile(),
		s.releaseFiles(replaced, append(dropped, old.segments...)))
}

// appendInBatches bounds the size of frames, and so the memory that replay needs.
func (s *Store) appendInBatches(log *raftLog, entries []*raftpb.Entry) error {
	const batchBytes = 1 << 20
	for len(entries) > 0 {
		count := 0
		for size := 0; count < len(entries) && size < batchBytes; count++ {
			size += len(entries[count].GetData())
		}
		if err := s.appendFrame(log, frameState{HardState: log.state.HardState}, entries[:count]); err != nil {
			return err
		}
		entries = entries[count:]
	}
	return nil
}
