package storage

import (
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/mutation"
)

// maxDirectBytes bounds a direct write. A larger frame goes through the page cache, from which a lagging follower then reads it.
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

// openDirectFile opens l.direct once for each tail. It stays closed on a file system without direct I/O.
func (l *raftLog) openDirectFile() {
	if l.direct.wasTried || l.file.Fd() == vfs.InvalidFd {
		return
	}
	evictPages(l.file)
	descriptor, err := unix.Open(fmt.Sprint("/proc/self/fd/", l.file.Fd()), unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0)
	l.direct = directFile{wasTried: true, isOpen: err == nil, descriptor: descriptor}
}

// evictPages drops the clean pages of file from the page cache. A direct write would otherwise have to invalidate them.
func evictPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // Advice may be refused.
	}
}

// writeDirectly reports whether one direct write has made frame durable at the end of log.
// Otherwise any part of frame may have reached the file, and the caller repeats the write to find the error.
func (s *Store) writeDirectly(log *raftLog, frame []byte) bool {
	log.openDirectFile()
	if !log.direct.isOpen || isFaultInjected() || len(frame) > maxDirectBytes || len(frame)%pageBytes != 0 || log.tailOffset%pageBytes != 0 {
		return false
	}
	if s.directBuffer == nil {
		s.directBuffer = allocatePages(maxDirectBytes)
	}
	writtenBytes, err := unix.Pwrite(log.direct.descriptor, s.directBuffer[:copy(s.directBuffer, frame)], log.tailOffset)
	return err == nil && writtenBytes == len(frame)
}

// isFaultInjected reports whether a fault test needs writes to pass through the vfs.File.
func isFaultInjected() bool {
	injection := mutation.GetInjection()
	return injection.DiskDelay != 0 || injection.DiskErrorRate != 0 || mutation.Enabled(mutation.AcknowledgeBeforeSync)
}

// allocatePages returns byteCount bytes that start at a page boundary.
func allocatePages(byteCount int) []byte {
	buffer := make([]byte, byteCount+pageBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%pageBytes:][:byteCount]
}
