package e2e

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

// runWithoutEffect checks that sendBadInput stops no node and changes no data.
func runWithoutEffect(t *testing.T, sendBadInput func(f *fixture, token client.Token)) {
	t.Helper()
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	token := f.putValue(session, "key", "value")
	before := f.waitForConvergence(token)
	sendBadInput(f, token)
	for _, node := range f.Nodes() {
		if !node.IsRunning() {
			t.Fatalf("%s exited", node.Name)
		}
	}
	if after := f.waitForConvergence(token); after.RootHash != before.RootHash {
		t.Fatalf("status changed from %+v to %+v", before, after)
	}
	if next := f.putValue(f.openSession(2), "key", "next"); next.Version != token.Version+1 {
		t.Fatalf("commit after %s has token %s", token, next)
	}
}

func TestBadTokensAreFinalErrors(t *testing.T) {
	runWithoutEffect(t, func(f *fixture, token client.Token) {
		foreign := client.Token{Store: token.Store ^ 1, Version: token.Version}
		session := f.openSession(2)
		_, err := session.Get(f.Ctx, "key", client.AtLeast(foreign))
		requireError(t, err, client.ErrWrongStore, foreign.Store.String())
		f.requireValue(session, "key", "value")

		endpoint := "--endpoint=" + f.getBroker(2).Endpoint
		requireContains(t, runRootcast(t, 2, "put", endpoint, "--token", foreign.String(), "key", "x"), "wrong store")
		requireContains(t, runRootcast(t, 2, "put", endpoint, "--token", "abc.1", "key", "x"), `"abc.1"`)
		requireContains(t, runRootcast(t, 2, "put", endpoint, "--token", "", "key", "x"), "token")
	})
}

func TestOversizedInputIsAFinalError(t *testing.T) {
	runWithoutEffect(t, func(f *fixture, _ client.Token) {
		session, longKey := f.openSession(2), strings.Repeat("k", client.MaxKeyBytes+1)
		_, err := session.Put(f.Ctx, longKey, nil)
		requireError(t, err, client.ErrTooLarge, "1025", "1024")
		value := make([]byte, client.MaxValueBytes+1)
		_, err = session.Put(f.Ctx, "key", value)
		requireError(t, err, client.ErrTooLarge, "16777217")
		_, err = session.Commit(f.Ctx, client.Txn{Operations: slices.Repeat([]client.Operation{client.PutOperation("key", value[1:])}, 2)})
		requireError(t, err, client.ErrTooLarge, "commit size")
		// Only the state machine can tell that this one is too large.
		_, err = session.Commit(f.Ctx, client.Txn{Operations: []client.Operation{client.AppendOperation("key", value[1:])}})
		requireError(t, err, client.ErrTooLarge)
		requireContains(t, runRootcast(t, 2, "put", "--endpoint", f.getBroker(2).Endpoint, longKey, "x"), "1025", "1024")
	})
}

func encodeFrames(frames ...[]byte) (stream []byte) {
	for _, frame := range frames {
		stream = wire.AppendWithLength(stream, frame)
	}
	return stream
}

func encodeHello(protocol uint32) []byte {
	return new(wire.Codec).AppendFrame(nil, wire.OldestRevision, &wire.Hello{Protocol: protocol})
}

// sendUntilClosed writes input, and returns what the node sends before it closes the connection.
func sendUntilClosed(t *testing.T, connection net.Conn, input []byte) []byte {
	t.Helper()
	defer connection.Close()
	requireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	// The node may close the connection at any point, and so fail the write or reset the read.
	_, _ = connection.Write(input)
	output, err := io.ReadAll(connection)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the node kept the connection open after %.40q", input)
	}
	return output
}

func dialTCP(t *testing.T, node *devcluster.Node) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", node.Address)
	requireNoError(t, err)
	return connection
}

func dialTLS(t *testing.T, node *devcluster.Node, tlsConfig *tls.Config, service event.Service) net.Conn {
	t.Helper()
	tlsConfig = tlsConfig.Clone()
	tlsConfig.ServerName, tlsConfig.NextProtos = node.Name, []string{string(service)}
	return tls.Client(dialTCP(t, node), tlsConfig)
}

func (f *fixture) loadTLSConfig(name string) *tls.Config {
	f.T.Helper()
	loaded, err := credentials.Load(credentials.Path(config.CredentialsDirectory(f.ClusterFile), name))
	requireNoError(f.T, err)
	return loaded.TLSConfig()
}

func TestGarbageFramesCloseOnlyTheirConnection(t *testing.T) {
	runWithoutEffect(t, func(f *fixture, _ client.Token) {
		hello := encodeHello(wire.ProtocolVersion)
		for _, input := range [][]byte{
			[]byte("GET / HTTP/1.1\r\n\r\n"),
			{0, 0, 0, 0},
			encodeFrames([]byte{0xff, 0xff, 0xff}),
			encodeFrames(encodeHello(wire.ProtocolVersion + 1)),
			encodeFrames(hello, []byte{0xee, 1, 2, 3}),
			encodeFrames(hello, []byte{byte(wire.TypeCommit), 1, 0xff}),
			encodeFrames(hello, []byte{byte(wire.TypeRead), 1, 0xff}),
		} {
			local, err := net.Dial("unix", f.getBroker(2).Endpoint)
			requireNoError(t, err)
			sendUntilClosed(t, local, input)
			for _, parent := range []*devcluster.Node{f.getBroker(1), f.Members[0]} {
				sendUntilClosed(t, dialTLS(t, parent, f.loadTLSConfig("broker2"), event.ServiceStore), input)
			}
			sendUntilClosed(t, dialTLS(t, f.Members[0], f.loadTLSConfig("member2"), event.ServicePeer), input)
		}
	})
}

func TestUnauthenticatedConnectionsAreRefused(t *testing.T) {
	runWithoutEffect(t, func(f *fixture, token client.Token) {
		authority, err := credentials.NewAuthority()
		requireNoError(t, err)
		foreign, err := authority.Issue("broker2", event.RoleBroker, 0)
		requireNoError(t, err)
		validConfig, foreignConfig, anonymousConfig := f.loadTLSConfig("broker2"), f.loadTLSConfig("broker2"), f.loadTLSConfig("broker2")
		foreignConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &foreign.TLSConfig().Certificates[0], nil
		}
		anonymousConfig.Certificates = nil
		// The second frame is malformed, which ends an accepted connection after its Welcome.
		input := encodeFrames(encodeHello(wire.ProtocolVersion), []byte{0xee})
		isWelcome := func(output []byte) bool {
			return len(output) > wire.LengthBytes && wire.Type(output[wire.LengthBytes]) == wire.TypeWelcome
		}
		for _, node := range []*devcluster.Node{f.Members[0], f.getBroker(1)} {
			if output := sendUntilClosed(t, dialTLS(t, node, validConfig, event.ServiceStore), input); !isWelcome(output) {
				t.Errorf("%s of store %s answered a valid certificate with %q", node.Name, token.Store, output)
			}
			for name, connection := range map[string]net.Conn{
				"plaintext":         dialTCP(t, node),
				"foreign authority": dialTLS(t, node, foreignConfig, event.ServiceStore),
				"no certificate":    dialTLS(t, node, anonymousConfig, event.ServiceStore),
			} {
				if output := sendUntilClosed(t, connection, input); len(output) > 0 {
					t.Errorf("%s answered a connection with %s: %q", node.Name, name, output)
				}
			}
		}
		// A broker's certificate cannot speak Raft: the member closes before any frame.
		sendUntilClosed(t, dialTLS(t, f.Members[0], validConfig, event.ServicePeer), nil)
		if info, err := os.Stat(f.getBroker(2).Endpoint); err != nil || info.Mode().Perm() != 0o666 {
			t.Errorf("stat of the socket = %v, %v; expected mode 0666", info, err)
		}
	})
}

func TestBadNodeArgumentsAreFinalErrors(t *testing.T) {
	runWithoutEffect(t, func(f *fixture, _ client.Token) {
		member, broker := f.Members[0], f.getBroker(2)
		runNode := func(node *devcluster.Node, extraArguments ...string) string {
			return runCommand(t, 2, slices.Concat(node.Argv, extraArguments)...)
		}
		requireContains(t, runNode(member), member.DataDirectory, "in use")
		requireContains(t, runNode(broker), broker.Endpoint, "in use")
		bootstrap := &devcluster.Node{Argv: []string{
			member.Argv[0], "member", "bootstrap", "--cluster", f.ClusterFile, "--name", member.Name,
			"--data-dir", member.DataDirectory, "--witness-dir", member.WitnessDirectory,
		}}
		requireContains(t, runNode(bootstrap, "--witness-dir", testcluster.CreateWitnessDirectory(t)), member.DataDirectory, "in use")
		requireContains(t, runNode(bootstrap, "--data-dir", t.TempDir()), "already bootstrapped")
		requireContains(t, runNode(member, "--witness-dir", filepath.Join(member.DataDirectory, "witness")), "outside the data directory")
		requireContains(t, runNode(member, "--name", "broker1"), `no member "broker1"`)
		requireContains(t, runNode(broker, "--link-delay", "soon"), `"soon"`)
		requireContains(t, runNode(broker, "--peer-address", "nobody=127.0.0.1:1"), `"nobody"`)
		otherCredentials := credentials.Path(config.CredentialsDirectory(f.ClusterFile), broker.Name)
		requireContains(t, runNode(member, "--credentials", otherCredentials), `belong to broker "broker2"`)

		badFile := filepath.Join(t.TempDir(), "bad.toml")
		requireNoError(t, os.WriteFile(badFile, []byte("format = 1\nfanout = many\n"), 0o600))
		for _, node := range []*devcluster.Node{member, broker} {
			requireContains(t, runNode(node, "--cluster", badFile), badFile, "line 2")
		}
	})
}
