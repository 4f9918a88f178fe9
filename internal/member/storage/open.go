package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"go.etcd.io/raft/v3/raftpb"
)

// Seed is the initial content of a directory.
type Seed struct {
	Identity   Identity
	HardState  *raftpb.HardState // may be nil
	Checkpoint CheckpointInfo
	// Export produces the checkpoint's records. If it is nil, the store has no
	// checkpoint and its log is empty at index zero.
	Export func(visit func(record []byte) error) error
	// MinVersion is the argument of Store.ExcludeEarlierReleases for the first manifest.
	MinVersion uint32
}

// Create initializes an empty or absent directory atomically. It revokes the witness, if there is one.
func Create(options Options, seed Seed) (*Store, error) {
	s := newStore(options)
	s.ExcludeEarlierReleases(seed.MinVersion)
	err := s.directory.create()
	if err == nil {
		err = s.startLocked(func(names []string) error { return s.createFiles(names, seed) })
	}
	if err != nil {
		return nil, fmt.Errorf("creating data directory %q: %w", options.Directory, err)
	}
	return s, nil
}

// Open verifies the manifest, the log and the witness. It repairs or drops an invalid last
// frame, and deletes unreferenced files. The checkpoint's records are verified
// when they are read.
func Open(options Options) (*Store, error) {
	s := newStore(options)
	_, err := options.FS.Stat(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrEmpty
	} else if err == nil {
		err = s.startLocked(func(names []string) error { return s.recoverFiles(names, options.MemberName) })
	}
	if err != nil {
		return nil, fmt.Errorf("opening data directory %q: %w", options.Directory, err)
	}
	return s, nil
}

// Wipe atomically empties a directory that is not open, so that Create accepts
// it. It invalidates the witness, and moves the data files to a subdirectory, which
// stays for inspection until CreateWitness or the next Wipe.
func Wipe(options Options) error {
	s := newStore(options)
	err := s.directory.create()
	if err == nil {
		err = s.startLocked(s.quarantineFiles)
	}
	if err == nil {
		err = errors.Join(s.witness.closeFile(), s.lock.Close())
	}
	if err != nil {
		return fmt.Errorf("wiping data directory %q: %w", options.Directory, err)
	}
	return nil
}

func newStore(options Options) *Store {
	data := directory{options.FS, options.Directory}
	s := &Store{
		directory: data,
		pool:      segmentPool{directory: data, maxBytes: cmp.Or(options.SegmentBytes, defaultSegmentBytes)},
		witness:   witness{directory: directory{options.WitnessFS, options.WitnessDirectory}},
		log:       new(raftLog),
	}
	s.pool.noteTailSize(0)
	return s
}

// startLocked locks the directory and calls start with its file names. After an error nothing stays open.
func (s *Store) startLocked(start func(names []string) error) error {
	lock, names, err := s.directory.acquireLock()
	if err != nil {
		return err
	}
	if err := start(names); err != nil {
		return errors.Join(err, s.log.closeFile(), s.witness.closeFile(), lock.Close())
	}
	s.lock = lock
	return nil
}

func (s *Store) createFiles(names []string, seed Seed) error {
	if err := checkEmptyNames(names); err != nil {
		return err
	}
	content, err := s.witness.readContent()
	if len(content) > 0 {
		err = s.witness.invalidate()
	}
	if err != nil {
		return err
	}
	if err := s.directory.markIncomplete(); err != nil {
		return err
	}
	if err := s.directory.removeDataFiles(names, nil); err != nil {
		return err
	}
	checkpoint, err := s.writeSeedCheckpoint(seed)
	if err != nil {
		return err
	}
	start := logState{Identity: seed.Identity, HardState: s.hardState.applyUpdate(seed.HardState)}
	if err := s.replaceLog(checkpoint, start, nil); err != nil {
		return err
	}
	if err := s.directory.remove(incompleteName); err != nil {
		return err
	}
	return s.directory.sync()
}

func (s *Store) writeSeedCheckpoint(seed Seed) (checkpoint, error) {
	if seed.Export == nil {
		return checkpoint{}, nil
	}
	w, err := s.NewCheckpoint(seed.Checkpoint)
	if err != nil {
		return checkpoint{}, err
	}
	if err = seed.Export(w.Add); err == nil {
		err = w.Finish()
	}
	if err != nil {
		w.Abort()
	}
	return w.result, err
}

func (s *Store) recoverFiles(names []string, memberName string) error {
	// The previous process may have stopped between a rename or removal and its sync.
	if err := s.directory.sync(); err != nil {
		return err
	}
	if !hasStore(names) {
		return ErrEmpty
	}
	m, err := s.directory.readManifest()
	if err != nil {
		return err
	}
	if owner := m.FirstSegment.Start.Identity.Name; memberName != "" && owner != memberName {
		return fmt.Errorf("it belongs to member %q, expected %q", owner, memberName)
	}
	if err := s.directory.restrictModes(names); err != nil {
		return err
	}
	witnessContent, err := s.witness.readContent()
	if err != nil {
		return err
	}
	log, err := replayLog(s.directory, m, witnessContent)
	if err != nil {
		return err
	}
	s.log, s.hardState = log, log.state.HardState
	s.checkpoint = m.Checkpoint
	s.pool.noteTailSize(log.tail.Bytes)

	liveNames := map[string]bool{manifestName: true}
	for _, live := range m.Checkpoint.Files {
		file, _, err := s.directory.openStream(&live)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
		liveNames[live.getFileName()] = true
		s.lastFileNumber.Store(max(s.lastFileNumber.Load(), live.Number))
	}
	for _, live := range log.segments {
		liveNames[live.getFileName()] = true
	}
	if err := s.directory.removeDataFiles(names, liveNames); err != nil {
		return err
	}
	s.hasWitness, err = s.witness.verifyLog(log, witnessContent)
	return err
}

func (s *Store) quarantineFiles(names []string) error {
	// An interrupted Wipe resumes, and one that finds no data keeps the earlier files.
	if hasStore(names) {
		if err := s.directory.remove(quarantineName); err != nil {
			return err
		}
	}
	if err := s.witness.invalidate(); err != nil {
		return err
	}
	if err := s.directory.markIncomplete(); err != nil {
		return err
	}
	quarantine := directory{s.directory.fs, s.directory.join(quarantineName)}
	if err := quarantine.create(); err != nil {
		return err
	}
	for _, name := range names {
		if isDataFile(name) {
			if err := s.directory.fs.Rename(s.directory.join(name), quarantine.join(name)); err != nil {
				return err
			}
		}
	}
	return errors.Join(quarantine.sync(), s.directory.sync())
}
