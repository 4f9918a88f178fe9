package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/mutation"
	"holloway.example/rootcast/internal/wire"
)

const witnessName = "witness"

// witness keeps the log's position outside the data directory. It is never
// synced: it must outlive the process, but not the machine's memory.
type witness struct {
	directory directory
	file      vfs.File // nil if there is no witness
	// wasMismatched is set by Open, and constant afterward.
	wasMismatched bool
}

// witnessRecord is a position in fixed-width fields, so that one write replaces the whole file.
type witnessRecord [3 * 8]byte

// Code implements wire.Layout.
func (r *witnessRecord) Code(c *wire.Codec) { c.Array(r[:]) }

func encodeWitness(current position) []byte {
	var record witnessRecord
	for index, field := range [...]uint64{current.RaftID, current.SyncCount, current.Digest} {
		binary.LittleEndian.PutUint64(record[8*index:], field)
	}
	return encodeEnvelope(witnessMagic, &record)
}

// verifyLog resumes a witness that matches log. The log may be one sync ahead: the
// process can stop between a sync and the witness update. Any other witness gets the zero
// position, which no log has. That keeps the evidence of the rollback until RemoveWitness,
// and keeps the member in recovery if the disk that matched is put back later.
func (w *witness) verifyLog(log *raftLog) (isMatch bool, err error) {
	content, err := w.directory.readFile(witnessName)
	// An interrupted CreateWitness leaves an empty file, which is no evidence of a rollback.
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("reading the witness: %w", err)
	}
	if bytes.Equal(content, encodeWitness(log.state.Position)) ||
		bytes.Equal(content, encodeWitness(log.previousPosition)) ||
		mutation.Enabled(mutation.VoteWithRolledBackDisk) {
		return true, w.createFile(log.state.Position)
	}
	w.wasMismatched = true
	return false, errors.Join(w.createFile(position{}), w.closeFile())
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
	if _, err := w.file.WriteAt(encodeWitness(current), 0); err != nil {
		return fmt.Errorf("updating the witness: %w", err)
	}
	return nil
}

func (w *witness) removeFile() error {
	return errors.Join(w.closeFile(), w.directory.remove(witnessName))
}

func (w *witness) closeFile() error { return closeOnce(&w.file) }

// HasWitness reports whether a witness follows this log. Right after Open, true
// means that the disk holds everything that the member has acknowledged.
func (s *Store) HasWitness() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasWitness
}

// WasRolledBack reports whether Open found a witness that the log does not match. Every later Open
// reports it too, until the caller, having recorded it durably, calls RemoveWitness.
func (s *Store) WasRolledBack() bool { return s.witness.wasMismatched }

// CreateWitness declares the disk current, and deletes the files that Wipe
// quarantined. Only a restore or a completed recovery may call it.
func (s *Store) CreateWitness() error {
	return s.changeWitness(true, func() error {
		if err := s.directory.remove(quarantineName); err != nil {
			return err
		}
		return s.witness.createFile(s.log.state.Position)
	})
}

// RemoveWitness deletes the witness, so that a restart needs recovery.
func (s *Store) RemoveWitness() error { return s.changeWitness(false, s.witness.removeFile) }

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
