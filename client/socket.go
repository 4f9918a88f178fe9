package client

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/rawio"
)

// socket is a non-blocking Unix socket that wakes no thread when the broker reads a request.
//
// Go's network poller watches each of its descriptors for output space, which a Unix socket reports whenever
// its peer reads. So the poller gets an epoll instance that watches the socket for input only (journal/call-cost.md).
// One goroutine may read while one writes, and any may call Close.
type socket struct {
	// descriptor is used only inside the callbacks of raw, for which epoll.Close waits.
	descriptor uintptr
	epoll      *os.File
	raw        syscall.RawConn
	// cleanup closes descriptor if the socket becomes unreachable without Close.
	cleanup runtime.Cleanup

	// The callbacks are allocated once, and these fields hold their arguments and results.
	receive       func(uintptr)
	receiveOrWait func(uintptr) (isDone bool)
	send          func(uintptr)
	input, output transfer
	pollSpace     [1]byte

	// writeDeadline belongs to the writer.
	writeDeadline time.Time

	mutex    sync.Mutex
	isClosed bool
	// blockedWriter is a duplicate of descriptor in Go's poller, while Write waits for space.
	blockedWriter *os.File
}

// transfer is one system call's buffer and result.
type transfer struct {
	buffer    []byte
	byteCount int
	errno     syscall.Errno
}

func dialSocket(path string) (*socket, error) {
	stream, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	descriptor, err := rawio.DuplicateDescriptor(stream)
	if _ = stream.Close(); err != nil {
		return nil, err
	}
	s := &socket{descriptor: uintptr(descriptor)}
	if s.epoll, err = watchInput(descriptor); err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	s.cleanup = runtime.AddCleanup(s, func(descriptor int) { _ = unix.Close(descriptor) }, descriptor)
	s.raw, _ = s.epoll.SyscallConn() // fails only for a nil file
	s.receive = func(uintptr) { s.input.byteCount, s.input.errno = rawio.Receive(s.descriptor, s.input.buffer) }
	s.receiveOrWait = func(epoll uintptr) bool {
		s.receive(epoll)
		return s.input.errno != syscall.EAGAIN
	}
	s.send = func(uintptr) { s.output.byteCount, s.output.errno = rawio.Send(s.descriptor, s.output.buffer) }
	return s, nil
}

// watchInput returns an epoll instance that is readable while descriptor has input or has ended. Nothing has to read its events.
func watchInput(descriptor int) (*os.File, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile registers only a non-blocking descriptor, and does not report a failure to do so.
	err = errors.Join(unix.SetNonblock(epoll, true), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
	file := os.NewFile(uintptr(epoll), "epoll")
	if err = errors.Join(err, file.SetReadDeadline(time.Time{})); err != nil {
		_ = file.Close()
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	return file, nil
}

// Read implements io.Reader, and allocates nothing.
func (s *socket) Read(buffer []byte) (int, error) {
	s.input.buffer = buffer
	err := s.raw.Read(s.receiveOrWait)
	s.input.buffer = nil
	switch {
	case err != nil:
		return 0, convertFileError(err)
	case s.input.errno != 0:
		return 0, os.NewSyscallError("read", s.input.errno)
	case s.input.byteCount == 0:
		return 0, io.EOF
	}
	return s.input.byteCount, nil
}

// convertFileError converts the error of an operation on a pollable file, which either timed out or was closed.
func convertFileError(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return os.ErrDeadlineExceeded
	}
	return net.ErrClosed
}

// isSilent reports whether the socket is open and has no input. It is for the reader, does not block, and may consume a byte.
func (s *socket) isSilent() bool {
	s.input.buffer = s.pollSpace[:]
	return s.raw.Control(s.receive) == nil && s.input.errno == syscall.EAGAIN
}

// setReadDeadline is safe for concurrent use.
func (s *socket) setReadDeadline(deadline time.Time) {
	_ = s.epoll.SetReadDeadline(deadline) // fails only on a closed socket, which the next Read reports
}

// writeAvailable returns how much of data, which must not be empty, it wrote without blocking. Write reports any error again.
func (s *socket) writeAvailable(data []byte) int {
	s.output = transfer{buffer: data}
	_ = s.raw.Control(s.send)
	s.output.buffer = nil
	return s.output.byteCount
}

// Write implements io.Writer.
func (s *socket) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	writtenBytes := s.writeAvailable(data)
	if writtenBytes == len(data) {
		return writtenBytes, nil
	}
	writer, err := s.openBlockedWriter()
	if err != nil {
		return writtenBytes, err
	}
	defer writer.Close()
	if err := writer.SetWriteDeadline(s.writeDeadline); err != nil {
		return writtenBytes, err
	}
	byteCount, err := writer.Write(data[writtenBytes:])
	return writtenBytes + byteCount, err
}

func (s *socket) openBlockedWriter() (*os.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	duplicate, err := s.duplicateDescriptor()
	if err != nil {
		return nil, err
	}
	s.blockedWriter = os.NewFile(uintptr(duplicate), "socket")
	return s.blockedWriter, nil
}

// duplicateDescriptor returns a non-blocking duplicate, which Go's poller does not watch.
func (s *socket) duplicateDescriptor() (duplicate int, err error) {
	if s.raw.Control(func(uintptr) { duplicate, err = unix.FcntlInt(s.descriptor, unix.F_DUPFD_CLOEXEC, 0) }) != nil {
		return 0, net.ErrClosed
	}
	return duplicate, os.NewSyscallError("fcntl", err)
}

// Close interrupts Read and Write. It is idempotent.
func (s *socket) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.isClosed = true
		s.cleanup.Stop()
		_, _, _ = s.epoll.Close(), s.blockedWriter.Close(), unix.Close(int(s.descriptor))
	}
}
