package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/model/wire"
)

// MaxCheckpointFileCount bounds the files of one checkpoint.
const MaxCheckpointFileCount = 1 << 20

// PartID identifies a run of records by its content. The zero PartID identifies none.
type PartID = [32]byte

// checkpointFile is the manifest's reference to one immutable file of a checkpoint.
type checkpointFile struct {
	Number   uint64
	Bytes    int64
	Checksum uint64 // of the end block, which covers the whole stream
	ID       PartID
}

// Code implements wire.Layout.
func (f *checkpointFile) Code(c *wire.Codec) {
	c.Uint64(&f.Number)
	c.Int64(&f.Bytes)
	c.Uint64(&f.Checksum)
	c.Array(f.ID[:])
}

func (f *checkpointFile) getFileName() string { return formatFileName(checkpointPrefix, f.Number) }

// checkpoint is a sequence of files, whose records concatenate. It may share files
// with its predecessor. It has none if the store has no checkpoint.
type checkpoint struct {
	Files []checkpointFile
	Info  infoRecord
}

// Code implements wire.Layout.
func (k *checkpoint) Code(c *wire.Codec) {
	wire.Slice(c, &k.Files, MaxCheckpointFileCount, func(c *wire.Codec, file *checkpointFile) { file.Code(c) })
	k.Info.Code(c)
}

// checkChecksum takes a stream that has reached its end.
func (f *checkpointFile) checkChecksum(stream *StreamReader) error {
	if stream.checksum != f.Checksum {
		return newCorruptionError("file %q has checksum %x, but the manifest expects %x", f.getFileName(), stream.checksum, f.Checksum)
	}
	return nil
}

func (s *Store) findPart(id PartID) (checkpointFile, bool) {
	files := s.listIntactFiles()
	index := slices.IndexFunc(files, func(file checkpointFile) bool { return file.ID == id })
	if index < 0 || id == (PartID{}) {
		return checkpointFile{}, false
	}
	return files[index], true
}

// Checkpoint describes the current checkpoint. Its index is zero if there is none.
func (s *Store) Checkpoint() CheckpointInfo {
	current := s.getCheckpoint()
	return current.Info.buildInfo()
}

// CheckpointBytes returns the size of the current checkpoint's files.
func (s *Store) CheckpointBytes() (size int64) {
	for _, file := range s.getCheckpoint().Files {
		size += file.Bytes
	}
	return size
}

// ListPartBytes returns the size of each part of the current checkpoint that has no known damage.
func (s *Store) ListPartBytes() map[PartID]int64 {
	partBytes := map[PartID]int64{}
	for _, file := range s.listIntactFiles() {
		partBytes[file.ID] = file.Bytes
	}
	delete(partBytes, PartID{})
	return partBytes
}

func (s *Store) getCheckpoint() checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpoint
}

// CheckpointReader reads a checkpoint, even after a newer one has replaced it.
type CheckpointReader struct {
	Info CheckpointInfo

	directory *directory
	store     *Store           // nil once closed, and in a detached part
	unread    []checkpointFile // file and stream, if they are open, read the first
	file      vfs.File
	stream    *StreamReader
}

// OpenCheckpoint opens the current checkpoint, or returns ErrEmpty if there is none.
func (s *Store) OpenCheckpoint() (*CheckpointReader, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.checkpoint.Files) == 0 {
		return nil, fmt.Errorf("%w: %q has no checkpoint", ErrEmpty, s.directory.path)
	}
	s.readerCount++
	return &CheckpointReader{Info: s.checkpoint.Info.buildInfo(), directory: &s.directory, store: s, unread: s.checkpoint.Files}, nil
}

// Next is StreamReader.Next over all files, and also checks that each is the one that the manifest names.
func (r *CheckpointReader) Next() ([]byte, error) {
	for ; len(r.unread) > 0; r.unread, r.stream = r.unread[1:], nil {
		expected := &r.unread[0]
		if r.stream == nil {
			var err error
			r.file, r.stream, err = r.directory.openStream(expected)
			if err != nil {
				return nil, err
			}
		}
		if record, err := r.stream.Next(); err == nil {
			return record, nil
		} else if !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("file %q: %w", expected.getFileName(), err)
		}
		if err := expected.checkChecksum(r.stream); err != nil {
			return nil, err
		}
		// The tree reuses these pages. A new one costs a host's page fault on a new virtual machine, and reclaim in a cgroup.
		evictPages(r.file)
		if err := closeOnce(&r.file); err != nil {
			return nil, err
		}
	}
	return nil, io.EOF
}

// DetachParts ends r with its current file, and returns a reader for each later one. Different goroutines may use
// them until r is closed. Each must be closed too, once it has been read from.
func (r *CheckpointReader) DetachParts() map[PartID]CheckpointReader {
	parts := map[PartID]CheckpointReader{}
	for index := 1; index < len(r.unread); index++ {
		parts[r.unread[index].ID] = CheckpointReader{Info: r.Info, directory: r.directory, unread: r.unread[index:][:1]}
	}
	r.unread = r.unread[:min(len(r.unread), 1)]
	return parts
}

// Close releases the checkpoint. Next must not be called after it.
func (r *CheckpointReader) Close() error {
	if s := r.store; s != nil {
		s.mutex.Lock()
		s.readerCount--
		s.mutex.Unlock()
	}
	r.store = nil
	return closeOnce(&r.file)
}

// openStream opens a checkpoint file, and checks its size and its header.
func (d directory) openStream(expected *checkpointFile) (vfs.File, *StreamReader, error) {
	file, err := d.openExpected(expected.getFileName(), expected.Bytes)
	if err != nil {
		return nil, nil, err
	}
	stream, err := NewStreamReader(file)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("file %q: %w", expected.getFileName(), err), file.Close())
	}
	return file, stream, nil
}

// CommitCheckpoint makes the finished checkpoint of w current, and drops the log
// entries up to truncateIndex or the checkpoint's index, whichever is lower. The
// checkpoint's last entry must be committed and in the log. Appends continue meanwhile.
func (s *Store) CommitCheckpoint(w *CheckpointWriter, truncateIndex uint64) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	replaced, dropped, err := s.switchManifest(w, truncateIndex)
	if err != nil {
		return err
	}
	return s.recordFailure(s.releaseFiles(replaced, dropped))
}

// switchManifest returns the files that the new manifest may no longer reference.
func (s *Store) switchManifest(w *CheckpointWriter, truncateIndex uint64) (replaced checkpoint, dropped []segment, err error) {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	next, err := s.planCommit(w, truncateIndex)
	if err != nil {
		return replaced, nil, err
	}
	w.isReleased = true // even a failed manifest write may have taken effect
	if err := s.directory.writeManifest(next); err != nil {
		return replaced, nil, s.recordFailure(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replaced, dropped = s.checkpoint, s.log.dropPrefix(next)
	s.checkpoint = next.Checkpoint
	return replaced, dropped, nil
}

func (s *Store) planCommit(w *CheckpointWriter, truncateIndex uint64) (*manifest, error) {
	if err := w.validateFinished(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, term := w.result.Info.Index, w.result.Info.Term
	switch {
	case s.failure != nil:
		return nil, s.failure
	case w.installCount != s.installCount || index < s.checkpoint.Info.Index:
		return nil, fmt.Errorf("%w: its index is %d, and the current one's is %d",
			ErrStaleCheckpoint, index, s.checkpoint.Info.Index)
	case index > s.log.state.LastIndex || s.log.getTerm(index) != term:
		return nil, fmt.Errorf("checkpoint at index %d and term %d is not in the log, whose last index is %d",
			index, term, s.log.state.LastIndex)
	}
	return buildManifest(w.result, s.log, max(s.log.baseIndex, min(truncateIndex, index))), nil
}

// releaseFiles disposes of the files that the durable manifest no longer references. While a
// reader is open, checkpoint files wait for a later call. The caller holds checkpointMutex.
func (s *Store) releaseFiles(replaced checkpoint, segments []segment) error {
	s.mutex.Lock()
	current, hasReader := s.checkpoint, s.readerCount > 0
	s.mutex.Unlock()
	for _, file := range replaced.Files {
		if !slices.Contains(current.Files, file) {
			s.obsoleteFiles = append(s.obsoleteFiles, file)
		}
	}
	if err := s.pool.recycleSegments(segments); err != nil || hasReader {
		return err
	}
	for ; len(s.obsoleteFiles) > 0; s.obsoleteFiles = s.obsoleteFiles[1:] {
		if err := s.directory.removeGradually(s.obsoleteFiles[0].getFileName()); err != nil {
			return err
		}
	}
	return nil
}
