package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/mutation"
)

// maxDirectBytes bounds the entries that PrepareWrite copies and hashes, so that it takes about 0.1 ms at most.
const maxDirectBytes = 256 << 10

// directFile is a second descriptor of the log's tail, whose writes bypass the page cache and are durable when they complete.
type directFile struct {
	wasTried, isOpen bool
	descriptor       int
}

func (d *directFile) close() error {
	closed := *d
	*d = directFile{}
	if !closed.isOpen {
		return nil
	}
	return unix.Close(closed.descriptor)
}

// openDirectFile opens log.direct once for each tail. It stays closed on a file system without direct I/O.
func (s *Store) openDirectFile(log *raftLog) {
	if log.direct.wasTried || log.file.Fd() == vfs.InvalidFd || s.GetDirectError() != nil {
		return
	}
	evictPages(log.file)
	descriptor, err := unix.Open(fmt.Sprint("/proc/self/fd/", log.file.Fd()), unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0)
	log.direct = directFile{wasTried: true, isOpen: err == nil, descriptor: descriptor}
	if errors.Is(err, unix.EINVAL) {
		s.directError.Store(&err)
	}
}

// GetDirectError returns the error with which the file system has refused direct I/O, or nil. The store does not try it again.
func (s *Store) GetDirectError() error {
	if err := s.directError.Load(); err != nil {
		return *err
	}
	return nil
}

// writeDirectly reports whether one blocking direct write has made frame durable. If not, and without an error, the caller
// writes it through the page cache. That is the last resort: the kernel may write back a block or a folio, with earlier frames in it.
func (s *Store) writeDirectly(log *raftLog, frame []byte) (isDurable bool, err error) {
	s.openDirectFile(log)
	end := computeFrameEnd(log.tailOffset, frame)
	if !log.direct.isOpen || isFaultInjected() || log.tailOffset%pageBytes != 0 || end > log.tail.Bytes {
		return false, nil
	}
	// The runtime aligns a larger allocation to a page. Only a seal has no padding yet.
	if len(frame) <= maxDirectBytes {
		pages := s.getDirectBuffer()[:end-log.tailOffset]
		clear(pages[copy(pages, frame):])
		frame = pages
	}
	byteCount, err := unix.Pwrite(log.direct.descriptor, frame, log.tailOffset)
	if err == nil && byteCount < len(frame) {
		err = io.ErrShortWrite
	}
	return err == nil, s.classifyDirectError(log, err)
}

// classifyDirectError returns nil, and ends direct I/O, if err only refuses the alignment of a write. Any other error is the disk's.
func (s *Store) classifyDirectError(log *raftLog, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.EINVAL):
		s.directError.Store(new(err))
		return log.direct.close()
	default:
		return &fs.PathError{Op: "write", Path: s.directory.join(log.tail.getFileName()), Err: err}
	}
}

func (s *Store) getDirectBuffer() []byte {
	if s.directBuffer == nil {
		s.directBuffer = allocatePages(maxDirectBytes)
	}
	return s.directBuffer
}

// evictPages drops the clean pages of file from the page cache. A direct write would have to do that.
func evictPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // Advice may be refused.
	}
}

// readDirectly is file.ReadAt for whole pages. It bypasses the page cache and its readahead, unless the file system refuses that.
func readDirectly(file vfs.File, pages []byte, offset int64) (int, error) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT); err == nil {
			if byteCount, err := file.ReadAt(pages, offset); !errors.Is(err, unix.EINVAL) {
				return byteCount, err
			}
			_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, 0) // Clearing the flag cannot fail.
		}
	}
	return file.ReadAt(pages, offset)
}

// PendingAppend is Store.Append in two steps, between which the caller may perform the write without blocking.
type PendingAppend struct {
	Store      *Store
	HardState  *raftpb.HardState
	Entries    []*raftpb.Entry
	frame      []byte
	writeError error // of the write of PrepareWrite
}

// PrepareWrite encodes the frame, without I/O. It reports false unless one small direct write makes the append durable.
func (p *PendingAppend) PrepareWrite() (event.DirectWrite, bool) {
	s := p.Store
	s.mutex.Lock()
	log, next, failure, checkpointIndex := s.log, s.hardState.applyUpdate(p.HardState), s.failure, s.checkpoint.Info.Index
	s.mutex.Unlock()
	frameBytes := maxSealBytes
	for _, entry := range p.Entries {
		frameBytes += maxEntryHeaderBytes + len(entry.GetData())
	}
	if failure != nil || !log.direct.isOpen || isFaultInjected() || frameBytes > maxDirectBytes || len(p.Entries) == 0 ||
		s.selectFormatVersion() != log.version || log.tailOffset%pageBytes != 0 ||
		validateEntries(p.Entries, checkpointIndex, log.state.LastIndex) != nil {
		return event.DirectWrite{}, false
	}
	frame := encodeFrame(s.getDirectBuffer(), frameState{HardState: next}, p.Entries)
	if !log.hasRoom(frame) {
		return event.DirectWrite{}, false
	}
	p.frame = log.padFrame(frame)
	fillFrameHeader(p.frame, log.tail.getSalt(), log.state.Position)
	return event.DirectWrite{Descriptor: log.direct.descriptor, Data: p.frame, Offset: log.tailOffset, Error: &p.writeError}, true
}

// Finish returns the result of the append. Unless the write of PrepareWrite isDurable or has failed, it blocks, and writes the frame itself.
func (p *PendingAppend) Finish(isDurable bool) error {
	if !isDurable {
		if err := p.Store.classifyDirectError(p.Store.log, p.writeError); err != nil {
			return p.Store.recordWriteResult(err)
		}
		return p.Store.Append(p.HardState, p.Entries)
	}
	return p.Store.recordWriteResult(p.Store.publishFrame(p.Store.log, p.frame))
}

// isFaultInjected reports whether a fault test needs writes to pass through the vfs.File.
func isFaultInjected() bool {
	injection := mutation.GetInjection()
	return injection.DiskDelay != 0 || injection.IsDiskHung || injection.DiskErrorRate != 0 || mutation.Enabled(mutation.AcknowledgeBeforeSync)
}

// allocatePages returns byteCount bytes that start at a page boundary.
func allocatePages(byteCount int) []byte {
	buffer := make([]byte, byteCount+pageBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%pageBytes:][:byteCount]
}

// overwriteRaw reports whether it has written content at the start of file, which must be memory-backed.
// An ordinary system call would wake the runtime's monitor thread for each sync of the log.
func overwriteRaw(file vfs.File, content []byte) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, file.Fd(), uintptr(unsafe.Pointer(&content[0])), uintptr(len(content)), 0, 0, 0)
	return errno == 0 && int(byteCount) == len(content)
}
