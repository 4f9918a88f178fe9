package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncedFile syncs every write or batch, so that unwritten pages never accumulate ahead of a log sync.
// It then evicts them, so that a checkpoint reuses a few pages and causes no memory pressure.
type syncedFile struct {
	file             vfs.File
	size, syncedSize int64
	// maxUnsyncedBytes is zero unless syncs are batched.
	maxUnsyncedBytes int64
}

// Write implements io.Writer.
func (f *syncedFile) Write(content []byte) (int, error) {
	if _, err := f.file.WriteAt(content, f.size); err != nil {
		return 0, err
	}
	f.size += int64(len(content))
	return len(content), f.syncAbove(f.maxUnsyncedBytes)
}

func (f *syncedFile) syncAbove(unsyncedBytes int64) error {
	if f.size-f.syncedSize <= unsyncedBytes {
		return nil
	}
	if err := f.file.SyncData(); err != nil {
		return err
	}
	evictPages(f.file)
	f.syncedSize = f.size
	return nil
}

// CheckpointWriter writes a checkpoint, which has no effect until CommitCheckpoint
// or Install accepts it. Its errors leave the store usable, and its first one is
// final. It is not safe for concurrent use.
type CheckpointWriter struct {
	store        *Store
	info         CheckpointInfo
	stream       *StreamWriter // of the last file of result
	output       syncedFile    // its file is nil unless stream is open
	result       checkpoint
	createdNames []string
	sharedFiles  []checkpointFile // the files of result that an earlier checkpoint wrote
	installCount uint64           // the store's, at creation
	failure      error
	isFinished   bool
	isReleased   bool // deleted, or owned by the store
}

// NewCheckpoint starts a checkpoint.
func (s *Store) NewCheckpoint(info CheckpointInfo) (*CheckpointWriter, error) {
	s.mutex.Lock()
	w := &CheckpointWriter{store: s, info: info, result: checkpoint{Info: newInfoRecord(info)}, installCount: s.installCount}
	failure := s.failure
	s.mutex.Unlock()
	if failure != nil {
		return nil, failure
	}
	if err := w.startFile(PartID{}); err != nil {
		w.Abort()
		return nil, err
	}
	return w, nil
}

// BatchSyncs syncs once for each batchBytes, and not for each block. A concurrent log sync can queue behind a whole batch.
func (w *CheckpointWriter) BatchSyncs(batchBytes int64) { w.output.maxUnsyncedBytes = batchBytes }

func (w *CheckpointWriter) startFile(id PartID) error {
	added := checkpointFile{Number: w.store.lastFileNumber.Add(1), ID: id}
	w.result.Files, w.createdNames = append(w.result.Files, added), append(w.createdNames, added.getFileName())
	file, err := w.store.directory.openForWrite(added.getFileName())
	if err != nil {
		return err
	}
	w.output.file, w.output.size, w.output.syncedSize = file, 0, 0
	w.stream, err = NewStreamWriter(&w.output, w.info)
	return err
}

// finishFile completes the open file, if there is one.
func (w *CheckpointWriter) finishFile() error {
	if w.output.file == nil {
		return nil
	}
	err := errors.Join(w.stream.Finish(), w.output.syncAbove(0), closeOnce(&w.output.file))
	last := &w.result.Files[len(w.result.Files)-1]
	last.Bytes, last.Checksum = w.output.size, w.stream.checksum
	return err
}

var errWriterClosed = errors.New("checkpoint writer is finished or aborted, or its part is already stored")

// Add appends a copy of record.
func (w *CheckpointWriter) Add(record []byte) error {
	if w.output.file == nil {
		return errWriterClosed
	}
	return w.stream.Add(record)
}

// StartPart begins the run of records that id identifies, which lasts until the next
// StartPart or Finish. If isStored, the current checkpoint supplies them, and Add must not.
func (w *CheckpointWriter) StartPart(id PartID) (isStored bool, err error) {
	if w.failure == nil {
		w.failure = w.finishFile()
	}
	if w.failure == nil && len(w.result.Files) == MaxCheckpointFileCount {
		w.failure = fmt.Errorf("checkpoint has more than %d files", MaxCheckpointFileCount)
	}
	if w.failure != nil {
		return false, w.failure
	}
	file, isStored := w.store.findPart(id)
	if isStored {
		w.result.Files, w.sharedFiles = append(w.result.Files, file), append(w.sharedFiles, file)
	} else {
		w.failure = w.startFile(id)
	}
	return isStored, w.failure
}

// Finish makes the files complete and durable.
func (w *CheckpointWriter) Finish() error {
	if w.failure == nil {
		w.failure = w.finishFile()
	}
	if w.failure == nil {
		w.failure = w.store.directory.sync()
	}
	if w.failure != nil {
		return w.failure
	}
	w.isFinished, w.failure = true, errWriterClosed
	return nil
}

// Abort deletes the files that w created, unless the store has accepted them.
func (w *CheckpointWriter) Abort() {
	if w.isReleased {
		return
	}
	w.isReleased, w.failure = true, errWriterClosed
	// The next Open deletes a file that remains after an error here.
	_ = closeOnce(&w.output.file)
	for _, name := range w.createdNames {
		_ = w.store.directory.removeGradually(name)
	}
}

// validateFinished checks that the store may accept w. The caller holds manifestMutex.
func (w *CheckpointWriter) validateFinished() error {
	if !w.isFinished || w.isReleased {
		return fmt.Errorf("checkpoint at index %d is unfinished, aborted or already in use", w.result.Info.Index)
	}
	current := w.store.getCheckpoint()
	for _, file := range w.sharedFiles {
		if !slices.Contains(current.Files, file) {
			return fmt.Errorf("%w: a later one has released its file %q", ErrStaleCheckpoint, file.getFileName())
		}
	}
	return nil
}
