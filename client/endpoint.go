package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// maxSocketPathBytes is the capacity of sockaddr_un.sun_path on Linux, without the terminator.
	maxSocketPathBytes = 107
	handshakeTimeout   = 10 * time.Second
	// failoverDelay is how long calls wait for a handshake when there is another
	// endpoint. The handshake continues, so that slow brokers remain reachable.
	failoverDelay = time.Second
	// minDialInterval bounds the dial rate, however many calls are retrying.
	minDialInterval = 5 * time.Millisecond
)

// endpoint is one broker. At most one shared connection is open, and at most one dial and one probe are in progress.
type endpoint struct {
	client      *Client
	index       int32
	path        string
	user        uint32 // see DialAsUser
	hasFallback bool
	current     atomic.Pointer[connection]
	wasWelcomed atomic.Bool
	// silenceCount is how often the broker was found silent.
	silenceCount atomic.Uint64
	// These have further shared connections to the same broker, for runCommit and SelectRenewalConnection. Their own fields are nil.
	largeCommitEndpoint, renewalEndpoint *endpoint
	isForRenewals                        bool

	mutex               sync.Mutex
	lastDial, lastProbe *dial
}

// dial is a connection attempt that concurrent calls share. Its result is set before done is closed.
type dial struct {
	startTime  time.Time
	done       chan struct{}
	connection *connection
	err        error
}

func (e *endpoint) getOpenConnection() *connection {
	if connection := e.current.Load(); connection != nil && connection.checkOpen() {
		return connection
	}
	return nil
}

// connect returns the open connection, or the result of a dial.
func (e *endpoint) connect(ctx context.Context) (*connection, error) {
	if connection := e.getOpenConnection(); connection != nil {
		return connection, nil
	}
	if e.client.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	for startTime := time.Now(); ; {
		attempt := e.joinDial()
		if err := e.awaitDial(ctx, attempt); err != nil {
			return nil, err
		}
		// The denial of a dial that began before the call may precede a grant that the caller knows.
		if !errors.Is(attempt.err, ErrPermissionDenied) || !attempt.startTime.Before(startTime) {
			return attempt.connection, attempt.err
		}
		time.Sleep(minDialInterval - time.Since(attempt.startTime))
	}
}

// awaitDial returns nil once attempt has its result.
func (e *endpoint) awaitDial(ctx context.Context, attempt *dial) error {
	if attempt.isDone() {
		return nil
	}
	var failover <-chan time.Time
	if e.hasFallback {
		failover = time.After(failoverDelay - time.Since(attempt.startTime))
	}
	select {
	case <-attempt.done:
		return nil
	case <-failover:
	case <-ctx.Done():
	}
	return kv.Errorf(kv.CodeUnavailable, "endpoint %q did not answer the handshake in %s",
		e.path, time.Since(attempt.startTime).Round(time.Millisecond))
}

func (d *dial) isDone() bool {
	select {
	case <-d.done:
		return true
	default:
		return false
	}
}

func (e *endpoint) joinDial() *dial {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if last := e.lastDial; last == nil || last.isDone() && e.getOpenConnection() == nil && time.Since(last.startTime) >= minDialInterval {
		e.lastDial = e.startDial(e.current.Store)
	}
	return e.lastDial
}

// joinProbe returns a handshake on a connection of its own, which is closed afterwards.
func (e *endpoint) joinProbe() *dial {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lastProbe == nil || e.lastProbe.isDone() {
		e.lastProbe = e.startDial(func(probe *connection) {
			if probe != nil {
				probe.Close(ErrClosed)
				if shared := e.current.Load(); shared != nil {
					shared.watchdog.recordActivity()
					// A call may have stopped waiting for a slow handshake. Its next attempt needs the index.
					shared.CopyLogIndex(&probe.Connection)
				}
			}
		})
	}
	return e.lastProbe
}

// startDial passes the connection, or nil after a failure, to handleResult before the dial is done.
func (e *endpoint) startDial(handleResult func(*connection)) *dial {
	attempt := &dial{startTime: time.Now(), done: make(chan struct{})}
	go func() {
		silenceTimer := time.AfterFunc(failoverDelay, e.recordSilence)
		attempt.connection, attempt.err = e.openConnection(e.client.lifetime)
		silenceTimer.Stop()
		handleResult(attempt.connection)
		close(attempt.done)
	}()
	return attempt
}

func (e *endpoint) openConnection(lifetime context.Context) (*connection, error) {
	socket, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: e.path, Net: "unix"})
	if err != nil {
		// An absent socket may belong to a broker that is starting. Another kind of file cannot.
		if file, statErr := os.Stat(e.path); statErr == nil && file.Mode().Type() != fs.ModeSocket {
			err = kv.Errorf(kv.CodeInvalidArgument, "not a socket: expected the path of a broker's Unix socket")
		}
		return nil, e.describeDialError(err)
	}
	stopClosing := context.AfterFunc(lifetime, func() { _ = socket.Close() })
	connection, err := newConnection(e, socket, stopClosing)
	if err != nil {
		stopClosing()
		_ = socket.Close()
		if errors.Is(err, ErrPermissionDenied) && e.wasWelcomed.Load() {
			return nil, clientcore.RevocationError{Denial: e.describeDialError(err)}
		}
		return nil, e.describeDialError(err)
	}
	e.wasWelcomed.Store(true)
	return connection, nil
}

// describeDialError names the endpoint. The broker's own refusal keeps its code.
func (e *endpoint) describeDialError(err error) error {
	code, cause := kv.CodeUnavailable, err.Error()
	if refusal, ok := errors.AsType[*kv.Error](err); ok {
		code, cause = refusal.Code, refusal.Message
	} else if operation, ok := errors.AsType[*net.OpError](err); ok {
		cause = operation.Err.Error()
	}
	if errors.Is(err, fs.ErrPermission) {
		code = kv.CodePermissionDenied
	}
	return kv.Errorf(code, "endpoint %q: %s", e.path, cause)
}

// exchangeHello performs the handshake on a new socket.
func exchangeHello(socket *net.UnixConn, reader *wire.FrameReader, user uint32) (wire.Welcome, error) {
	var welcome wire.Welcome
	var codec wire.Codec
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return welcome, err
	}
	// A broker may refuse and close before it reads Hello, so the read reports every failure.
	_, _ = socket.Write(appendRequest(nil, &codec, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion, User: user}))
	frame, err := reader.ReadFrame()
	if errors.Is(err, wire.ErrFrameLength) {
		return welcome, kv.Errorf(kv.CodeInvalidArgument, "the server speaks another protocol: expected a broker's --socket, not its --resp-socket")
	}
	if err != nil {
		return welcome, err
	}
	messageType, _, body, err := wire.SplitFrame(frame)
	if err != nil {
		return welcome, err
	}
	if err := clientcore.DecodeReply(&codec, messageType, body, &welcome); err != nil {
		return welcome, err
	}
	return welcome, cmp.Or(welcome.CheckRevision("the broker", wire.OldestClientRevision), socket.SetDeadline(time.Time{}))
}
