package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/rawio"
)

const (
	// acknowledgmentTimeout closes a TCP connection whose peer takes no data. Without it, retransmission
	// backoff keeps a connection stalled for up to two minutes after a partition has healed.
	acknowledgmentTimeout = 20 * time.Second
	// maxSegmentBytes keeps a TCP segment far below the least receive window. Linux does not send into a window that is
	// smaller than one segment until a timer expires, and the peer's own traffic restarts that timer. See journal/segment-size.md.
	maxSegmentBytes = 16 << 10
)

// streamConn is what *net.TCPConn and *net.UnixConn have in common.
type streamConn interface {
	net.Conn
	syscall.Conn
}

// socket is a non-blocking stream with optional TLS. It owns a duplicate of a streamConn's
// descriptor, so that closing the streamConn removes the stream from Go's network poller.
type socket struct {
	descriptor int
	tls        *tls.Conn // nil on a Unix socket
	records    *recordStream
	session    *session // nil on a Unix socket

	// A short read has drained the kernel's buffer, and the next input is a new edge, so no
	// read has to fail with EAGAIN. After a hangup there is no further edge, and reads go on.
	isReadable, hasHangup bool
	mayHaveInput          bool // isReadable, or input may be buffered in tls or readAhead
	// readAhead holds what a paused connection has taken from the kernel, in order. readAheadBytes is its total size.
	readAhead      [][]byte
	readAheadBytes int

	unwritten      *chunk // the staged chunk, encrypted
	writtenBytes   int    // of unwritten
	plaintextBytes int    // of unwritten, before encryption
}

// newSocket returns a socket for stream, which the caller closes in any case.
func newSocket(stream streamConn) (*socket, error) {
	descriptor, err := DuplicateDescriptor(stream)
	if err != nil {
		return nil, fmt.Errorf("duplicate the socket's descriptor: %w", err)
	}
	return &socket{descriptor: descriptor, isReadable: true, mayHaveInput: true}, nil
}

// DuplicateDescriptor returns a descriptor of stream that Go's network poller does not watch.
func DuplicateDescriptor(stream streamConn) (duplicate int, err error) {
	err = controlStream(stream, func(descriptor int) (err error) {
		duplicate, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	return duplicate, err
}

func (s *socket) close() { _ = unix.Close(s.descriptor) }

// newTLSSocket runs the handshake on a TCP stream; wrap is tls.Client or tls.Server. Package
// net has set TCP_NODELAY and keep-alives. The caller closes stream in any case.
func newTLSSocket(
	ctx context.Context, stream streamConn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, outcome *session,
) (*socket, error) {
	records := &recordStream{Conn: stream}
	tlsConn := wrap(records, config)
	if err := tlsConn.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	if err := outcome.complete(tlsConn.ConnectionState()); err != nil {
		return nil, err
	}
	err := controlStream(stream, func(descriptor int) error {
		return errors.Join(
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, outcome.getShare().unsentBytes),
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgmentTimeout.Milliseconds())))
	})
	if err != nil {
		return nil, fmt.Errorf("set TCP options: %w", err)
	}
	s, err := newSocket(stream)
	if err != nil {
		return nil, err
	}
	s.tls, s.session, s.records, records.socket = tlsConn, outcome, records, s
	return s, nil
}

// limitSegmentSize is a net.Dialer.Control. The TCP handshake applies the limit to both directions.
func limitSegmentSize(_, _ string, raw syscall.RawConn) error {
	return controlSocket(raw, func(descriptor int) error {
		return os.NewSyscallError("setsockopt TCP_MAXSEG", unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegmentBytes))
	})
}

// controlSocket calls control with the file descriptor of raw.
func controlSocket(raw syscall.RawConn, control func(descriptor int) error) error {
	var controlErr error
	err := raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}

func controlStream(stream streamConn, control func(descriptor int) error) error {
	raw, err := stream.SyscallConn()
	if err != nil {
		return err
	}
	return controlSocket(raw, control)
}

// errWouldBlock is a temporary net.Error, after which a tls.Conn can be read again.
var errWouldBlock error = unix.EAGAIN

// readStream reads readAhead, and then the kernel's buffer. It returns errWouldBlock instead of 0 bytes.
func (s *socket) readStream(buffer []byte) (int, error) {
	if len(s.readAhead) > 0 {
		return s.takeReadAhead(buffer), nil
	}
	return s.readKernel(buffer)
}

func (s *socket) readKernel(buffer []byte) (int, error) {
	if !s.isReadable {
		return 0, errWouldBlock
	}
	byteCount, errno := rawio.Receive(uintptr(s.descriptor), buffer)
	s.isReadable = byteCount == len(buffer) || s.hasHangup && byteCount > 0
	switch {
	case byteCount > 0:
		return byteCount, nil
	case errno == 0:
		return 0, io.EOF
	case errno == unix.EAGAIN:
		return 0, errWouldBlock
	}
	return 0, os.NewSyscallError("read", errno)
}

// readPlaintext reads until buffer is full or mayHaveInput is false. An error may come with bytes.
func (s *socket) readPlaintext(buffer []byte) (totalBytes int, err error) {
	for totalBytes < len(buffer) && err == nil {
		var byteCount int
		if s.tls == nil {
			byteCount, err = s.readStream(buffer[totalBytes:])
		} else {
			byteCount, err = s.tls.Read(buffer[totalBytes:])
		}
		totalBytes += byteCount
	}
	if errors.Is(err, errWouldBlock) {
		s.mayHaveInput, err = false, nil
	}
	return totalBytes, err
}

// stageChunk consumes plaintext, and sets unwritten.
func (s *socket) stageChunk(plaintext *chunk) error {
	s.plaintextBytes, s.writtenBytes = len(plaintext.data), 0
	if s.tls == nil {
		s.unwritten = plaintext
		return nil
	}
	defer plaintext.release()
	_, err := s.tls.Write(plaintext.data)
	s.unwritten, s.records.output = s.records.output, nil
	return err
}

// writeChunk returns the plaintext size of the staged chunk once it is written, and 0 if the kernel's buffer is full.
func (s *socket) writeChunk() (int, error) {
	byteCount, errno := rawio.Send(uintptr(s.descriptor), s.unwritten.data[s.writtenBytes:])
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("write", errno)
	}
	s.writtenBytes += byteCount
	if s.writtenBytes < len(s.unwritten.data) {
		return 0, nil
	}
	s.unwritten.release()
	s.unwritten = nil
	return s.plaintextBytes, nil
}

// recordStream is the connection under a tls.Conn. After the handshake it reads the socket
// without blocking, and collects records instead of writing them. Reading also produces
// records (key updates and alerts), which leave with the next output.
type recordStream struct {
	net.Conn
	socket *socket // nil during the handshake
	output *chunk
}

func (r *recordStream) Read(buffer []byte) (int, error) {
	if r.socket == nil {
		return r.Conn.Read(buffer)
	}
	return r.socket.readStream(buffer)
}

func (r *recordStream) Write(record []byte) (int, error) {
	if r.socket == nil {
		return r.Conn.Write(record)
	}
	if r.output == nil {
		r.output = allocateChunk()
	}
	if len(r.output.data) > 2*maxChunkBytes {
		return 0, fmt.Errorf("peer caused more than %d bytes of unsent TLS key updates", maxChunkBytes)
	}
	r.output.data = append(r.output.data, record...)
	return len(record), nil
}
