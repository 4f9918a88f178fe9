package transport

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

const testTimeout = time.Minute

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("received no %T within %v", value, testTimeout)
	}
	return value
}

// waitUntil polls condition on the loop.
func waitUntil(t *testing.T, loop *Loop, description string, condition func() bool) {
	t.Helper()
	for deadline, isMet := time.Now().Add(testTimeout), false; ; time.Sleep(time.Millisecond) {
		loop.PostAndWait(func() { isMet = condition() })
		if isMet {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func startLoop(t testing.TB, authenticator *Authenticator, limits Limits) *Loop {
	loop, err := NewLoop(authenticator, limits)
	requireNoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

// recorder is a Handler that forwards its events to channels.
type recorder struct {
	frames chan []byte
	errors chan error
}

func newRecorder() *recorder {
	return &recorder{frames: make(chan []byte, 1<<14), errors: make(chan error, 2*maxPollEvents)}
}

func (r *recorder) HandleFrame(frame []byte) { r.frames <- bytes.Clone(frame) }
func (r *recorder) HandleClose(err error)    { r.errors <- err }

func (r *recorder) acceptConn(event.Conn, event.Peer) event.Handler { return r }

// responder is a Handler that calls a function with each frame.
type responder struct {
	*recorder
	respond func(frame []byte)
}

func (r responder) HandleFrame(frame []byte) { r.respond(frame) }

func acceptEcho(conn event.Conn, _ event.Peer) event.Handler {
	return responder{newRecorder(), conn.Send}
}

func makeSocketPath(t testing.TB) string {
	directory, err := os.MkdirTemp("", "socket") //nolint:usetesting // t.TempDir can exceed the socket path limit
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "socket")
}

func startUnixListener(t testing.TB, routes ...Route) string {
	path := makeSocketPath(t)
	listener, err := ListenUnix(path, routes)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, listener.Close()) })
	return path
}

func dialStream(t testing.TB, network, address string) net.Conn {
	stream, err := new(net.Dialer).DialContext(t.Context(), network, address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	requireNoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
	return stream
}

func writeBytes(t testing.TB, stream net.Conn, data []byte) {
	t.Helper()
	_, err := stream.Write(data)
	requireNoError(t, err)
}

func encodeFrame(frame []byte) []byte { return wire.AppendWithLength(nil, frame) }

// newIssuer returns a function that issues certificates of one new authority.
func newIssuer(t testing.TB) func(name string, role event.Role) *Authenticator {
	authority, err := credentials.NewAuthority()
	requireNoError(t, err)
	return func(name string, role event.Role) *Authenticator {
		issued, err := authority.Issue(name, role, 0)
		requireNoError(t, err)
		return NewAuthenticator(issued, 0)
	}
}

// startTCPListener returns the endpoint of a node named "server".
func startTCPListener(t testing.TB, authenticator *Authenticator, service event.Service, route Route) event.Endpoint {
	listener, err := ListenTCP("127.0.0.1:0", authenticator, map[event.Service][]Route{service: {route}})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, listener.Close()) })
	return event.Endpoint{Name: "server", Address: listener.Addr().String(), Service: service}
}
