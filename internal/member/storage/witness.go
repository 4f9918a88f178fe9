package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/mutation"
)

const witnessName = "witness"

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
}

// witnessRecord is a position in fixed-width fields, so that one write replaces the whole file.
type witnessRecord [3 * 8]byte

// Code implements wire.Layout.
func (r *witnessRecord) Code(c *wire.Codec) { c.Array(r[:]) }

func encodeWitness(current position, isRevoked bool) []byte {
	var record witnessRecord
	for index, field := range [...]uint64{current.RaftID, current.SyncCount, current.Digest} {
		binary.LittleEndian.PutUint64(record[8*index:], field)
	}
	if isRevoked {
		return encodeEnvelope(revokedWitnessMagic, initialFormatVersion, &record)
	}
	return encodeEnvelope(witnessMagic, initialFormatVersion, &record)
}

// isWitnessAt reports whether content is a witness, revoked or not, of expected.
func isWitnessAt(content []byte, expected position) bool {
	return bytes.Equal(content, encodeWitness(expected, false)) || bytes.Equal(content, encodeWitness(expected, true))
}

// readContent returns no bytes if there is no witness. An interrupted creation leaves an empty file, which counts as none.
func (w *witness) readContent() ([]byte, error) {
	content, err := w.directory.readFile(witnessName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the witness: %w", err)
	}
	return content, nil
}

// verifyLog resumes a witness that matches log. The log may be one sync ahead: the
// process can stop between a sync and the witness update. Any other witness is
// invalidated. That keeps the evidence of the rollback until RevokeWitness,
// and keeps the member in recovery if the disk that matched is put back later.
func (w *witness) verifyLog(log *raftLog, content []byte) (isIntact bool, err error) {
	if len(content) == 0 {
		return false, nil
	}
	if isWitnessAt(content, log.state.Position) || isWitnessAt(content, log.previousPosition) {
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
	content := encodeWitness(current, w.isRevoked)
	if overwriteRaw(w.file, content) {
		return nil
	}
	if _, err := w.file.WriteAt(content, 0); err != nil {
		return fmt.Errorf("updating the witness: %w", err)
	}
	return nil
}

func (w *witness) closeFile() error { return closeOnce(&w.file) }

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
