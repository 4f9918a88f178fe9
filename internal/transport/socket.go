package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/credentials"
	"holloway.example/rootcast/internal/event"
)

const (
	// maxUnsentBytes bounds what the kernel accepts and has not sent, so that a backlog shows in QueuedBytes.
	maxUnsentBytes = 256 << 10
	// acknowledgmentTimeout closes a TCP connection whose peer takes no data. Without it, retransmission
	// backoff keeps a connection stalled for up to two minutes after a partition has healed.
	acknowledgmentTimeout = 20 * time.Second
)

// streamConn is what *net.TCPConn and *net.UnixConn have in common.
type streamConn interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// socket is a stream with optional TLS, on which encryption never blocks.
// One goroutine may read while one other encrypts and writes.
type socket struct {
	stream  streamConn
	raw     syscall.RawConn
	reader  io.Reader // of plaintext
	tls     *tls.Conn // nil on a Unix socket
	records *recordBuffer

	// The state of tryWrite is kept here, so that it allocates no closure.
	writeOnce  func(descriptor uintptr) bool
	unwritten  []byte
	writeError error
}

func newSocket(stream streamConn) (*socket, error) {
	raw, err := stream.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{stream: stream, raw: raw, reader: stream}
	s.writeOnce = func(descriptor uintptr) bool {
		byteCount, err := unix.Write(int(descriptor), s.unwritten)
		if err == nil {
			s.unwritten = s.unwritten[byteCount:]
		} else if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			s.writeError = fmt.Errorf("write: %w", err)
		}
		return true
	}
	return s, nil
}

// newTLSSocket runs the handshake on a TCP stream; wrap is tls.Client or tls.Server. Package
// net has set TCP_NODELAY and keep-alives. On failure the caller closes stream.
func newTLSSocket(
	ctx context.Context, stream streamConn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) (*socket, event.Service, event.Peer, error) {
	s, err := newSocket(stream)
	if err != nil {
		return nil, "", event.Peer{}, err
	}
	err = controlSocket(s.raw, func(descriptor int) error {
		return errors.Join(
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgmentTimeout.Milliseconds())))
	})
	if err != nil {
		return nil, "", event.Peer{}, fmt.Errorf("set TCP options: %w", err)
	}
	s.records = &recordBuffer{Conn: stream}
	s.tls = wrap(s.records, config)
	s.reader = s.tls
	if err := s.tls.HandshakeContext(ctx); err != nil {
		return nil, "", event.Peer{}, fmt.Errorf("TLS handshake: %w", err)
	}
	s.records.isBuffering = true
	service, peer, err := authenticatePeer(s.tls.ConnectionState())
	return s, service, peer, err
}

// authenticatePeer applies the rules that hold at both ends of a TLS connection.
func authenticatePeer(state tls.ConnectionState) (event.Service, event.Peer, error) {
	service := event.Service(state.NegotiatedProtocol)
	peer, err := credentials.PeerOf(state)
	switch {
	case err != nil:
		return "", peer, err
	case service == "":
		return "", peer, fmt.Errorf("node %q negotiated no service (ALPN)", peer.Name)
	case service == event.ServicePeer && peer.Role != event.RoleMember:
		return "", peer, fmt.Errorf("node %q has role %q, but service %q requires role %q",
			peer.Name, peer.Role, service, event.RoleMember)
	}
	return service, peer, nil
}

// cloneTLSConfig returns base with this package's protocol settings.
func cloneTLSConfig(base *tls.Config, services ...event.Service) *tls.Config {
	config := base.Clone()
	config.MinVersion = tls.VersionTLS13
	config.DynamicRecordSizingDisabled = true
	config.NextProtos = nil
	for _, service := range services {
		config.NextProtos = append(config.NextProtos, string(service))
	}
	return config
}

// controlSocket calls control with the file descriptor of raw.
func controlSocket(raw syscall.RawConn, control func(descriptor int) error) error {
	var controlErr error
	err := raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}

// encryptChunk consumes plaintext and returns the bytes to write to the stream.
func (s *socket) encryptChunk(plaintext *chunk) (*chunk, error) {
	if s.tls == nil {
		return plaintext, nil
	}
	defer plaintext.release()
	if _, err := s.tls.Write(plaintext.data); err != nil {
		return nil, err
	}
	return s.records.takeRecords(), nil
}

// tryWrite writes what the kernel accepts without blocking, and returns the rest.
func (s *socket) tryWrite(data []byte) ([]byte, error) {
	s.unwritten = data
	err := s.raw.Write(s.writeOnce)
	data, s.unwritten = s.unwritten, nil
	return data, errors.Join(err, s.writeError)
}

// writeChunk consumes plaintext, and blocks until it is written.
func (s *socket) writeChunk(plaintext *chunk) error {
	encrypted, err := s.encryptChunk(plaintext)
	if err != nil {
		return err
	}
	defer encrypted.release()
	_, err = s.stream.Write(encrypted.data)
	return err
}

// recordBuffer is the connection under a tls.Conn. After the handshake it collects
// records instead of writing them. The reader also writes records (key updates and
// alerts), which leave with the next output.
type recordBuffer struct {
	net.Conn
	isBuffering bool

	mutex   sync.Mutex
	records *chunk
}

func (b *recordBuffer) Write(record []byte) (int, error) {
	if !b.isBuffering {
		return b.Conn.Write(record)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.records == nil {
		b.records = allocateChunk()
	}
	if len(b.records.data) > 2*maxChunkBytes {
		return 0, fmt.Errorf("peer caused more than %d bytes of unsent TLS key updates", maxChunkBytes)
	}
	b.records.data = append(b.records.data, record...)
	return len(record), nil
}

func (b *recordBuffer) takeRecords() *chunk {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	records := b.records
	b.records = nil
	return records
}
