package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/mutation"
)

const (
	witnessName = "witness"
	// remnantName holds a Remnant beside the witness. It is true whichever disk is mounted, so nothing revokes it.
	remnantName = "committed"
)

// witness keeps the log's position outside the data directory. It is never
// synced: it must outlive the process, but not the machine's memory.
type witness struct {
	directory directory
	file      vfs.File // nil if there is no witness
	// A revoked witness follows the log of a member that has not recovered. It detects a
	// replaced disk, but does not show that the disk holds all that the member has acknowledged.
	isRevoked bool
	// wasMismatched is set by Open, and constant afterward.
	wasMismatched bool
	remnantFile   vfs.File // nil until the first recordCommit
	remnant       Remnant  // the content of remnantFile
}

// witnessRecord is a position in fixed-width fields, so that one write replaces the whole file.
type witnessRecord [3 * 8]byte

// Code implements wire.Layout.
func (r *witnessRecord) Code(c *wire.Codec) { c.Array(r[:]) }

func encodeWitnessRecord(magic string, fields [3]uint64) []byte {
	var record witnessRecord
	for index, field := range fields {
		binary.LittleEndian.PutUint64(record[8*index:], field)
	}
	return encodeEnvelope(magic, initialFormatVersion, &record)
}

func encodeWitness(current position, isRevoked bool) []byte {
	magic := witnessMagic
	if isRevoked {
		magic = revokedWitnessMagic
	}
	return encodeWitnessRecord(magic, [...]uint64{current.RaftID, current.SyncCount, current.Digest})
}

// isWitnessAt reports whether content is a witness, revoked or not, of expected.
func isWitnessAt(content []byte, expected position) bool {
	return bytes.Equal(content, encodeWitness(expected, false)) || bytes.Equal(content, encodeWitness(expected, true))
}

// matchesWitness allows the log to be one sync ahead: the process can stop between a sync and the witness update.
func (l *raftLog) matchesWitness(content []byte) bool {
	return isWitnessAt(content, l.state.Position) || isWitnessAt(content, l.previousPosition)
}

// readContent returns no bytes if there is no witness. An interrupted creation leaves an empty file, which counts as none.
func (w *witness) readContent() ([]byte, error) {
	content, err := w.directory.readFile(witnessName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the witness: %w", err)
	}
	return content, nil
}

// verifyLog resumes a witness that matches log. Any other witness is invalidated. That keeps the
// evidence of the rollback until RevokeWitness, and keeps the member in recovery if the disk that matched is put back later.
func (w *witness) verifyLog(log *raftLog, content []byte) (isIntact bool, err error) {
	if len(content) == 0 {
		return false, nil
	}
	if log.matchesWitness(content) {
		w.isRevoked = bytes.HasPrefix(content, []byte(revokedWitnessMagic))
		return !w.isRevoked, w.createFile(log.state.Position)
	}
	if mutation.Enabled(mutation.VoteWithRolledBackDisk) {
		return true, w.createFile(log.state.Position)
	}
	w.wasMismatched = true
	if validBytes := len(encodeWitness(position{}, false)); len(content) > validBytes {
		// An overwrite would keep the excess bytes, so that the witness could never match.
		return false, w.directory.writeFile(witnessName, make([]byte, validBytes))
	}
	return false, errors.Join(w.invalidate(), w.closeFile())
}

// invalidate writes a revoked witness that matches no log.
func (w *witness) invalidate() error { return w.revoke(position{Digest: 1}) }

func (w *witness) revoke(current position) error {
	w.isRevoked = true
	return w.createFile(current)
}

func (w *witness) createFile(current position) error {
	if w.file == nil {
		if err := w.directory.fs.MkdirAll(w.directory.path, directoryMode); err != nil {
			return fmt.Errorf("creating the witness directory: %w", err)
		}
		file, err := w.directory.openForWrite(witnessName)
		if err != nil {
			return fmt.Errorf("opening the witness: %w", err)
		}
		w.file = file
	}
	return w.advancePosition(current)
}

// advancePosition updates the witness, if there is one.
func (w *witness) advancePosition(current position) error {
	if w.file == nil {
		return nil
	}
	return overwriteWitnessFile(w.file, encodeWitness(current, w.isRevoked))
}

// recordCommit raises the Remnant beside the witness, if there is a witness.
func (w *witness) recordCommit(committed Remnant) error {
	if w.file == nil {
		return nil
	}
	if w.remnantFile == nil {
		file, err := w.directory.openForWrite(remnantName)
		if err != nil {
			return fmt.Errorf("opening the witness: %w", err)
		}
		w.remnantFile, w.remnant = file, w.directory.readRemnant()
	}
	if committed.Store == w.remnant.Store && committed.Index <= w.remnant.Index {
		return nil
	}
	w.remnant = committed
	return overwriteWitnessFile(w.remnantFile, encodeWitnessRecord(remnantMagic, [...]uint64{uint64(committed.Store), committed.Term, committed.Index}))
}

// readRemnant returns the zero value unless the witness directory d has a valid Remnant.
func (d directory) readRemnant() Remnant {
	var record witnessRecord
	if content, err := d.readFile(remnantName); err != nil || decodeEnvelope(content, remnantMagic, &record, remnantName) != nil {
		return Remnant{}
	}
	readField := func(index int) uint64 { return binary.LittleEndian.Uint64(record[8*index:]) }
	return Remnant{kv.StoreID(readField(0)), readField(1), readField(2)}
}

func overwriteWitnessFile(file vfs.File, content []byte) error {
	if overwriteRaw(file, content) {
		return nil
	}
	if _, err := file.WriteAt(content, 0); err != nil {
		return fmt.Errorf("updating the witness: %w", err)
	}
	return nil
}

func (w *witness) closeFile() error {
	return errors.Join(closeOnce(&w.file), closeOnce(&w.remnantFile))
}

// CompareWitness reports whether the directory at path holds a witness, and whether that matches the log. It changes nothing.
func (s *Store) CompareWitness(fileSystem vfs.FS, path string) (isPresent, isMatching bool, err error) {
	content, err := (&witness{directory: directory{fileSystem, path}}).readContent()
	return len(content) > 0, s.log.matchesWitness(content), err
}

// HasWitness reports whether a witness that is not revoked follows this log. Right after Open, true
// means that the disk holds everything that the member has acknowledged.
func (s *Store) HasWitness() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasWitness
}

// WasRolledBack reports whether Open found a witness that the log does not match. Every later Open
// reports it too, until the caller, having recorded it durably, calls RevokeWitness.
func (s *Store) WasRolledBack() bool { return s.witness.wasMismatched }

// CreateWitness declares the disk current, and deletes the files that Wipe
// quarantined. Only a restore or a completed recovery may call it.
func (s *Store) CreateWitness() error {
	return s.changeWitness(true, func() error {
		if err := s.directory.remove(quarantineName); err != nil {
			return err
		}
		s.witness.isRevoked = false
		return s.witness.createFile(s.log.state.Position)
	})
}

// RevokeWitness makes a restart need recovery, until CreateWitness. Open still reports any other disk as rolled back.
func (s *Store) RevokeWitness() error {
	return s.changeWitness(false, func() error { return s.witness.revoke(s.log.state.Position) })
}

func (s *Store) changeWitness(hasWitness bool, change func() error) error {
	if err := s.GetFailure(); err != nil {
		return err
	}
	if err := change(); err != nil {
		return s.recordFailure(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasWitness = hasWitness
	return nil
}
