package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"holloway.example/rootcast/internal/platform/event"
)

const (
	// maxHandshakes bounds concurrent handshakes. Further connections wait in the kernel's backlog.
	maxHandshakes    = 512
	handshakeTimeout = 5 * time.Second
	minAcceptBackoff = 5 * time.Millisecond
	maxAcceptBackoff = 500 * time.Millisecond
	maxUnixPathBytes = len(unix.RawSockaddrUnix{}.Path) - 1
)

// Route is a destination for accepted connections.
type Route struct {
	Loop   *Loop
	Accept event.Acceptor
}

// routeSet spreads connections over routes in turn.
type routeSet struct {
	routes    []Route
	connCount atomic.Uint64
}

func (r *routeSet) routeSocket(s *socket, peer event.Peer, connectTime time.Duration) error {
	route := r.routes[r.connCount.Add(1)%uint64(len(r.routes))]
	return route.Loop.adoptSocket(s, peer, connectTime, route.Accept)
}

// Listener accepts and authenticates connections, and hands them to loops.
type Listener struct {
	listener   net.Listener
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	logLimiter rate.Sometimes
}

// ListenTCP accepts TLS connections on address. The service that a client names (ALPN) selects its routes.
func ListenTCP(address string, authenticator *Authenticator, routes map[event.Service][]Route) (*Listener, error) {
	routeSets := make(map[event.Service]*routeSet)
	for service, serviceRoutes := range routes {
		if len(serviceRoutes) == 0 {
			return nil, fmt.Errorf("listen on %q: service %q has no routes", address, service)
		}
		routeSets[service] = &routeSet{routes: serviceRoutes}
	}
	services := slices.Sorted(maps.Keys(routes))
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return startListener(listener, func(ctx context.Context, stream streamConn) error {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		connectTime := readLoopTime()
		config, outcome := authenticator.newServerSession(services)
		s, err := newTLSSocket(ctx, stream, tls.Server, config, outcome)
		if err != nil {
			return outcome.explainFailure(err)
		}
		return routeSets[outcome.service].routeSocket(s, outcome.peer, connectTime)
	}), nil
}

// ListenUnix accepts connections on a socket that OpenUnixSocket creates at path.
func ListenUnix(path string, routes []Route) (*Listener, error) {
	if len(routes) == 0 {
		return nil, fmt.Errorf("listen on %q: no routes", path)
	}
	listener, err := OpenUnixSocket(path)
	if err != nil {
		return nil, err
	}
	destinations := &routeSet{routes: routes}
	return startListener(listener, func(_ context.Context, stream streamConn) error {
		uid, err := ReadPeerUID(stream)
		if err != nil {
			return err
		}
		s, err := newSocket(stream)
		if err != nil {
			return err
		}
		return destinations.routeSocket(s, event.Peer{Role: event.RoleLocal, UID: uid}, 0)
	}), nil
}

func removeStaleSocket(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return fmt.Errorf("socket path %q exists and is not a socket", path)
	}
	stream, err := new(net.Dialer).DialContext(context.Background(), "unix", path)
	switch {
	case err == nil:
		_ = stream.Close()
		return fmt.Errorf("socket path %q is in use by a running process", path)
	case errors.Is(err, unix.ECONNREFUSED):
		return os.Remove(path)
	}
	return fmt.Errorf("check whether socket path %q is in use: %w", path, err)
}

// startListener calls admit with each accepted stream, and then closes the stream.
func startListener(listener net.Listener, admit func(context.Context, streamConn) error) *Listener {
	ctx, cancel := context.WithCancel(context.Background())
	l := &Listener{listener: listener, cancel: cancel, logLimiter: rate.Sometimes{First: 10, Interval: time.Second}}
	l.goroutines.Go(func() {
		var handshakes errgroup.Group
		handshakes.SetLimit(maxHandshakes)
		for stream := l.acceptStream(ctx); stream != nil; stream = l.acceptStream(ctx) {
			handshakes.Go(func() error {
				defer stream.Close()
				// io.EOF means that the dialer has closed the connection, as a broker does when another of its dials succeeds first.
				if err := admit(ctx, stream); err != nil && ctx.Err() == nil && !errors.Is(err, io.EOF) {
					refusedConnCount.Add(1)
					l.logWarning("refused a connection", "remote", stream.RemoteAddr(), "error", err)
				}
				return nil
			})
		}
		_ = handshakes.Wait()
	})
	return l
}

// acceptStream returns nil once the listener is closed. Other errors, such as EMFILE, are retried with backoff.
func (l *Listener) acceptStream(ctx context.Context) streamConn {
	for backoff := minAcceptBackoff; ; backoff = min(2*backoff, maxAcceptBackoff) {
		stream, err := l.listener.Accept()
		if err == nil {
			return stream.(streamConn)
		}
		if ctx.Err() != nil {
			return nil
		}
		l.logWarning("cannot accept a connection", "error", err, "backoff", backoff)
		select {
		case <-ctx.Done():
		case <-time.After(backoff):
		}
	}
}

func (l *Listener) logWarning(message string, attributes ...any) {
	l.logLimiter.Do(func() { slog.With("listener", l.Addr()).Warn(message, attributes...) })
}

// Addr returns the bound address.
func (l *Listener) Addr() net.Addr { return l.listener.Addr() }

// Close stops accepting, aborts handshakes and removes a Unix socket's file. Established
// connections belong to their loops and stay open. Do not call it on a loop.
func (l *Listener) Close() error {
	l.cancel()
	err := l.listener.Close()
	l.goroutines.Wait()
	return err
}
