// Package storage holds a member's durable state: its identity, its Raft hard
// state and log, its checkpoint, and the witness that detects a rolled-back disk.
//
// Every call blocks. The package starts no goroutine and reads no clock or
// random source, so it is deterministic over an in-memory vfs.FS.
// docs/formats.md describes the files.
package storage

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// Errors that callers tell apart with errors.Is.
var (
	ErrLocked          = errors.New("data directory is in use by another process")
	ErrEmpty           = errors.New("data directory is empty")
	ErrNotEmpty        = errors.New("data directory is not empty")
	ErrCorrupt         = errors.New("stored data is corrupt")
	ErrNewerFormat     = errors.New("stored data has a newer format")
	ErrStaleCheckpoint = errors.New("checkpoint is superseded")

	errClosed = errors.New("storage is closed")
)

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// Options locates a member's files.
type Options struct {
	FS        vfs.FS
	Directory string
	// MemberName, unless it is empty, makes Open refuse the directory of another member.
	MemberName string
	// The witness directory must be memory-backed, outside Directory, and used by one member only.
	WitnessFS        vfs.FS
	WitnessDirectory string
	// SegmentBytes is the size that log segments grow to. Zero selects 32 MiB.
	SegmentBytes int64
}

// Identity says which member of which store owns the directory.
type Identity struct {
	Name   string
	Store  kv.StoreID
	RaftID uint64
	Epoch  uint64 // recovery epoch
	Extra  []byte // opaque to this package; never modified once passed in or returned
}

// Code implements wire.Layout.
func (i *Identity) Code(c *wire.Codec) {
	c.String(&i.Name)
	wire.Uint(c, &i.Store)
	c.Uint64(&i.RaftID)
	c.Uint64(&i.Epoch)
	c.Bytes(&i.Extra)
}

// Store is an open, locked data directory.
//
// Invariants:
//   - The manifest names the checkpoint and the first log segment, and each
//     sealed segment names the next. Any other file is garbage.
//   - The log holds every entry after the checkpoint's index.
//   - At most one log frame is unsynced at any time.
//   - A witness, if there is one, is at most one sync behind the log, and is
//     current whenever a writer method has returned nil.
//
// Append, a PendingAppend, Sync, SetIdentity, Install, CreateWitness, RevokeWitness and Close are
// the writer methods: only one may run at a time. All other methods are safe
// from any goroutine. After an I/O error in a writer method or in
// CommitCheckpoint the state on disk is unknown, so every later write fails
// until the directory is opened again.
type Store struct {
	directory directory
	lock      io.Closer
	pool      segmentPool
	// lastFileNumber is the highest number of any checkpoint file.
	lastFileNumber   atomic.Uint64
	minFormatVersion atomic.Uint32
	directError      atomic.Pointer[error]

	// Owned by the writer.
	witness      witness
	frameBuffer  []byte
	directBuffer []byte // aligned to a page

	// checkpointMutex serializes replacements of the checkpoint, with the slow removal of its files. It is taken first, and never by an append.
	checkpointMutex sync.Mutex
	obsoleteFiles   []checkpointFile // replaced while a reader was open
	// manifestMutex serializes changes of the manifest. It is taken before mutex, and by an append only when the format rises.
	manifestMutex sync.Mutex

	// mutex is never held during a write or a sync.
	mutex        sync.Mutex
	log          *raftLog
	hardState    hardState // the log's, or that with a higher commit index
	checkpoint   checkpoint
	damagedFiles []checkpointFile // may include some of earlier checkpoints
	readerCount  int              // of open CheckpointReaders
	installCount uint64
	hasWitness   bool
	failure      error
}

// Identity returns the durable identity.
func (s *Store) Identity() Identity {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.state.Identity
}

// HardState returns the latest hard state. Its commit index is at least the checkpoint's index.
func (s *Store) HardState() *raftpb.HardState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &raftpb.HardState{
		Term:   new(s.hardState.Term),
		Vote:   new(s.hardState.Vote),
		Commit: new(max(s.hardState.Commit, s.checkpoint.Info.Index)),
	}
}

// Close syncs a pending commit index and releases the directory, even after an
// error. Checkpoint writers and PrepareSegment must have returned.
func (s *Store) Close() error {
	failure := s.GetFailure()
	if errors.Is(failure, errClosed) {
		return nil
	}
	var syncError error
	if failure == nil {
		syncError = s.Sync()
	}
	s.mutex.Lock()
	s.failure = errClosed
	s.mutex.Unlock()
	return errors.Join(syncError, s.log.closeFile(), s.witness.closeFile(), s.lock.Close())
}

// GetFailure returns the error with which every write fails until the directory is opened again, or nil.
func (s *Store) GetFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

// recordFailure makes a non-nil err the result of every later write, and returns it.
func (s *Store) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failure = fmt.Errorf("writing to data directory %q: %w", s.directory.path, err)
	}
	return s.failure
}
