package storage

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/wire"
)

// checkpointFile is the manifest's reference to a checkpoint. Number is zero if there is none.
type checkpointFile struct {
	Number   uint64
	Bytes    int64
	Checksum uint64 // of the end block, which covers the whole stream
	Info     infoRecord
}

// Code implements wire.Layout.
func (f *checkpointFile) Code(c *wire.Codec) {
	c.Uint64(&f.Number)
	c.Int64(&f.Bytes)
	c.Uint64(&f.Checksum)
	f.Info.Code(c)
}

func (f *checkpointFile) getFileName() string { return formatFileName(checkpointPrefix, f.Number) }

// Checkpoint describes the current checkpoint. Its index is zero if there is none.
func (s *Store) Checkpoint() CheckpointInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpoint.Info.buildInfo()
}

// CheckpointBytes returns the size of the current checkpoint's file.
func (s *Store) CheckpointBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpoint.Bytes
}

// CheckpointReader reads a checkpoint file, even after a newer one has replaced it.
type CheckpointReader struct {
	*StreamReader
	store    *Store
	file     vfs.File
	expected checkpointFile
}

// OpenCheckpoint opens the current checkpoint, or returns ErrEmpty if there is none.
func (s *Store) OpenCheckpoint() (*CheckpointReader, error) {
	s.readerCount.Add(1)
	reader, err := s.openCurrentCheckpoint()
	if err != nil {
		s.readerCount.Add(-1)
	}
	return reader, err
}

func (s *Store) openCurrentCheckpoint() (*CheckpointReader, error) {
	for {
		current := s.getCheckpointFile()
		if current.Number == 0 {
			return nil, fmt.Errorf("%w: %q has no checkpoint", ErrEmpty, s.directory.path)
		}
		file, err := s.directory.openExpected(current.getFileName(), current.Bytes)
		if err != nil {
			if s.getCheckpointFile().Number != current.Number {
				continue // replaced and deleted meanwhile
			}
			return nil, err
		}
		stream, err := NewStreamReader(file)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return &CheckpointReader{stream, s, file, current}, nil
	}
}

func (s *Store) getCheckpointFile() checkpointFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpoint
}

// Next is StreamReader.Next, and also checks that the file is the one that the manifest names.
func (r *CheckpointReader) Next() ([]byte, error) {
	record, err := r.StreamReader.Next()
	if errors.Is(err, io.EOF) && r.checksum != r.expected.Checksum {
		return nil, newCorruptionError("file %q has checksum %x, but the manifest expects %x",
			r.expected.getFileName(), r.checksum, r.expected.Checksum)
	}
	return record, err
}

// Close releases the file.
func (r *CheckpointReader) Close() error {
	if r.file != nil {
		r.store.readerCount.Add(-1)
	}
	return closeOnce(&r.file)
}

// pacedFile syncs every write, so that unwritten pages never accumulate ahead of a log sync.
type pacedFile struct {
	file vfs.File
	size int64
	pace func(byteCount int) error
}

// Write implements io.Writer.
func (f *pacedFile) Write(content []byte) (int, error) {
	if err := writeAndSync(f.file, content, f.size); err != nil {
		return 0, err
	}
	if f.size += int64(len(content)); f.pace == nil {
		return len(content), nil
	}
	return len(content), f.pace(len(content))
}

// CheckpointWriter writes a checkpoint file, which has no effect until
// CommitCheckpoint or Install accepts it. Its errors leave the store usable. It
// is not safe for concurrent use.
type CheckpointWriter struct {
	directory    directory
	stream       *StreamWriter
	output       pacedFile // its file is nil once closed
	result       checkpointFile
	installCount uint64 // the store's, at creation
	isFinished   bool
	isReleased   bool // deleted, or owned by the store
}

// NewCheckpoint starts a checkpoint. If pace is not nil, it is called after each
// synced step with the step's size; it may sleep, and its error cancels the checkpoint.
func (s *Store) NewCheckpoint(info CheckpointInfo, pace func(byteCount int) error) (*CheckpointWriter, error) {
	s.mutex.Lock()
	w := &CheckpointWriter{
		directory:    s.directory,
		result:       checkpointFile{Number: s.nextCheckpoint, Info: newInfoRecord(info)},
		installCount: s.installCount,
	}
	s.nextCheckpoint++
	failure := s.failure
	s.mutex.Unlock()
	if failure != nil {
		return nil, failure
	}
	file, err := s.directory.openForWrite(w.result.getFileName())
	if err != nil {
		return nil, err
	}
	w.output = pacedFile{file: file, pace: pace}
	if w.stream, err = NewStreamWriter(&w.output, info); err != nil {
		w.Abort()
		return nil, err
	}
	return w, nil
}

var errWriterClosed = errors.New("checkpoint writer is finished or aborted")

// Add appends a copy of record.
func (w *CheckpointWriter) Add(record []byte) error {
	if w.output.file == nil {
		return errWriterClosed
	}
	return w.stream.Add(record)
}

// Finish makes the file complete and durable.
func (w *CheckpointWriter) Finish() error {
	if w.output.file == nil {
		return errWriterClosed
	}
	if err := errors.Join(w.stream.Finish(), w.closeFile()); err != nil {
		return err
	}
	if err := w.directory.sync(); err != nil {
		return err
	}
	w.result.Bytes, w.result.Checksum, w.isFinished = w.output.size, w.stream.checksum, true
	return nil
}

// Abort deletes the file, unless the store has accepted it.
func (w *CheckpointWriter) Abort() {
	if !w.isReleased {
		w.isReleased = true
		// The next Open deletes a file that remains after an error here.
		_ = errors.Join(w.closeFile(), w.directory.removeGradually(w.result.getFileName()))
	}
}

func (w *CheckpointWriter) closeFile() error { return closeOnce(&w.output.file) }

func (w *CheckpointWriter) validateFinished() error {
	if !w.isFinished || w.isReleased {
		return fmt.Errorf("checkpoint at index %d is unfinished, aborted or already in use", w.result.Info.Index)
	}
	return nil
}

// CommitCheckpoint makes the finished checkpoint of w current, and drops the log
// entries up to truncateIndex or the checkpoint's index, whichever is lower. The
// checkpoint's last entry must be committed and in the log. Appends continue meanwhile.
func (s *Store) CommitCheckpoint(w *CheckpointWriter, truncateIndex uint64) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	next, err := s.planCommit(w, truncateIndex)
	if err != nil {
		return err
	}
	w.isReleased = true // even a failed manifest write may have taken effect
	if err := s.directory.writeManifest(next); err != nil {
		return s.recordFailure(err)
	}
	s.mutex.Lock()
	replaced, dropped := s.checkpoint, s.log.dropPrefix(next)
	s.checkpoint = next.Checkpoint
	s.mutex.Unlock()
	return s.recordFailure(s.releaseFiles(replaced, dropped))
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

// releaseFiles disposes of files that the durable manifest no longer references.
func (s *Store) releaseFiles(checkpoint checkpointFile, segments []segment) error {
	if err := s.pool.recycleSegments(segments); err != nil || checkpoint.Number == 0 {
		return err
	}
	if s.readerCount.Load() > 0 {
		return s.directory.remove(checkpoint.getFileName())
	}
	return s.directory.removeGradually(checkpoint.getFileName())
}
