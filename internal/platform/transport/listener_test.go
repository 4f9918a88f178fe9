package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

func TestTLSAuthentication(t *testing.T) {
	issue, issueForeign := newIssuer(t), newIssuer(t)
	member, broker := issue("server", event.RoleMember), issue("server", event.RoleBroker)
	for name, test := range map[string]struct {
		server, client *Authenticator
		serverName     string
		service        event.Service
		isAccepted     bool
	}{
		"member to member":  {member, issue("client", event.RoleMember), "server", event.ServicePeer, true},
		"broker to member":  {member, issue("client", event.RoleBroker), "server", event.ServicePeer, false},
		"member to broker":  {broker, issue("client", event.RoleMember), "server", event.ServicePeer, false},
		"wrong name":        {member, issue("client", event.RoleMember), "other", event.ServicePeer, false},
		"unknown service":   {member, issue("client", event.RoleMember), "server", event.ServiceStore, false},
		"foreign authority": {member, issueForeign("client", event.RoleMember), "server", event.ServicePeer, false},
		"no authenticator":  {member, nil, "server", event.ServicePeer, false},
	} {
		t.Run(name, func(t *testing.T) {
			loop := startLoop(t, test.client, DefaultLimits())
			endpoint := startTCPListener(t, test.server, event.ServicePeer, Route{loop, func(conn event.Conn, peer event.Peer) event.Handler {
				conn.Send([]byte(peer.Name))
				return newRecorder()
			}})
			endpoint.Name, endpoint.Service = test.serverName, test.service
			replies := newRecorder()
			loop.PostAndWait(func() { loop.Dial(endpoint, replies) })
			if test.isAccepted {
				if peerName := receiveValue(t, replies.frames); string(peerName) != "client" {
					t.Fatalf("peer name is %q", peerName)
				}
			} else if err := receiveValue(t, replies.errors); len(replies.frames) > 0 {
				t.Fatalf("a frame arrived before error %v", err)
			}
		})
	}
}

func TestRefusalByDialerNamesItsCause(t *testing.T) {
	issue := newIssuer(t)
	for expected, test := range map[string]struct {
		client     *Authenticator
		serverName string
	}{
		`expected node "other" at this address, and this node is "server"`: {issue("client", event.RoleMember), "other"},
		`refused the certificate of this node, "server"`:                   {newIssuer(t)("client", event.RoleMember), "server"},
	} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		requireNoError(t, err)
		clientConfig, _ := test.client.newClientSession(event.Endpoint{Name: test.serverName, Service: event.ServicePeer})
		dialer := tls.Client(dialStream(t, "tcp", listener.Addr().String()), clientConfig)
		go func() { _ = dialer.HandshakeContext(t.Context()) }()
		stream, err := listener.Accept()
		requireNoError(t, errors.Join(err, listener.Close()))
		serverConfig, outcome := issue("server", event.RoleMember).newServerSession([]event.Service{event.ServicePeer})
		err = outcome.explainFailure(tls.Server(stream, serverConfig).HandshakeContext(t.Context()))
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "bad certificate") {
			t.Errorf("the handshake's error is %v, expected %q and the alert", err, expected)
		}
		requireNoError(t, stream.Close())
	}
}

func TestDialTimesOutOnSilentServer(t *testing.T) {
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, silent.Close()) })
	limits := DefaultLimits()
	limits.dialTimeout = 20 * time.Millisecond
	loop, replies := startLoop(t, newIssuer(t)("client", event.RoleBroker), limits), newRecorder()
	loop.PostAndWait(func() {
		endpoint := event.Endpoint{Name: "server", Address: silent.Addr().String(), Service: event.ServiceStore}
		loop.Dial(endpoint, nil).Close()
		loop.Dial(endpoint, replies).Send([]byte("queued"))
	})
	if err := receiveValue(t, replies.errors); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("close error is %v, expected a timeout", err)
	}
	waitUntil(t, loop, "both are released", func() bool { return len(loop.conns) == 0 && loop.outputBytes == 0 })
}

func TestListenerClosesSilentClient(t *testing.T) {
	t.Parallel()
	route := Route{startLoop(t, nil, DefaultLimits()), acceptEcho}
	endpoint := startTCPListener(t, newIssuer(t)("server", event.RoleMember), event.ServiceStore, route)
	if _, err := dialStream(t, "tcp", endpoint.Address).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read gave %v, expected EOF after the handshake timeout", err)
	}
}

func TestUnixListenerSpreadsConnectionsUpToLimit(t *testing.T) {
	limits := DefaultLimits()
	limits.connCount = 1
	accept := func(conn event.Conn, peer event.Peer) event.Handler {
		if peer.Role != event.RoleLocal || int(peer.UID) != os.Geteuid() {
			t.Errorf("peer is %+v", peer)
		}
		conn.Send([]byte("accepted"))
		return newRecorder()
	}
	path := startUnixListener(t, Route{startLoop(t, nil, limits), accept}, Route{startLoop(t, nil, limits), accept})
	for index, expected := range []error{nil, nil, io.EOF} {
		if _, err := wire.NewFrameReader(dialStream(t, "unix", path)).ReadFrame(); !errors.Is(err, expected) {
			t.Fatalf("connection %d got %v, expected %v", index, err, expected)
		}
	}
}

func TestListenUnixReplacesOnlyStaleSocket(t *testing.T) {
	routes := []Route{{startLoop(t, nil, DefaultLimits()), acceptEcho}}
	path := makeSocketPath(t)
	requireRefusal := func(path, expected string) {
		t.Helper()
		if _, err := ListenUnix(path, routes); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("ListenUnix(%q) gave %v, expected %q", path, err, expected)
		}
	}
	requireRefusal(path+strings.Repeat("x", maxUnixPathBytes), "invalid socket path")
	requireNoError(t, os.WriteFile(path+".txt", nil, 0o600))
	requireRefusal(path+".txt", "not a socket")

	previous, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	requireNoError(t, err)
	requireRefusal(path, "in use")
	previous.SetUnlinkOnClose(false)
	requireNoError(t, previous.Close())

	listener, err := ListenUnix(path, routes)
	requireNoError(t, err)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o666 {
		t.Fatalf("socket file is %v, %v; expected mode 0666", info, err)
	}
	requireNoError(t, listener.Close())
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("socket file after Close: %v", err)
	}
}

// exhaustedListener fails its first calls of Accept as a process without file descriptors does.
type exhaustedListener struct {
	net.Listener
	failureCount int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	l.failureCount--
	if l.failureCount >= 0 {
		return nil, unix.EMFILE
	}
	return l.Listener.Accept()
}

func TestListenerSurvivesDescriptorExhaustion(t *testing.T) {
	path := makeSocketPath(t)
	inner, err := new(net.ListenConfig).Listen(t.Context(), "unix", path)
	requireNoError(t, err)
	admitted := make(chan error, 1)
	listener := startListener(&exhaustedListener{inner, 3}, func(_ context.Context, stream streamConn) error {
		admitted <- stream.Close()
		return nil
	})
	dialStream(t, "unix", path)
	requireNoError(t, receiveValue(t, admitted))
	requireNoError(t, listener.Close())
}
