package credentials_test

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

func newAuthority(t *testing.T) *credentials.Authority {
	t.Helper()
	authority, err := credentials.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func issueCredentials(t *testing.T, authority *credentials.Authority, name string, role event.Role) *credentials.Credentials {
	t.Helper()
	issued, err := authority.Issue(name, role, 0)
	if err != nil {
		t.Fatal(err)
	}
	return issued
}

// runHandshake returns the client's identity as the server sees it.
func runHandshake(t *testing.T, node *credentials.Credentials, clientConfig *tls.Config, serverName string) (event.Peer, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	clientConfig.ServerName = serverName
	go func() {
		if connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig); err == nil {
			_ = connection.Close()
		}
	}()
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	server := tls.Server(connection, node.TLSConfig())
	if err := server.Handshake(); err != nil {
		return event.Peer{}, err
	}
	return node.VerifyPeer(server.ConnectionState(), "")
}

func TestSavedCredentialsAuthenticateNameAndRole(t *testing.T) {
	directory := t.TempDir()
	original := newAuthority(t)
	if err := original.Save(directory); err != nil {
		t.Fatal(err)
	}
	reloaded, err := credentials.LoadAuthority(directory)
	if err != nil {
		t.Fatal(err)
	}
	issued := issueCredentials(t, reloaded, "compute01", event.RoleBroker)
	if err := issued.Save(directory); err != nil {
		t.Fatal(err)
	}
	broker, err := credentials.Load(credentials.Path(directory, "compute01"))
	if err != nil {
		t.Fatal(err)
	}
	member := issueCredentials(t, original, "kv1", event.RoleMember)
	peer, err := runHandshake(t, member, broker.TLSConfig(), "kv1")
	if expected := (event.Peer{Role: event.RoleBroker, Name: "compute01"}); err != nil || peer != expected {
		t.Errorf("peer = %+v, %v; expected %+v", peer, err, expected)
	}
	for _, path := range []string{credentials.AuthorityPath(directory), credentials.Path(directory, "compute01")} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("stat %s = %v, %v; expected mode 0600", path, info, err)
		}
	}
}

func TestRenewedCredentialsKeepTheirOwner(t *testing.T) {
	const owner = 54321
	directory, issued := t.TempDir(), issueCredentials(t, newAuthority(t), "kv1", event.RoleMember)
	path := credentials.Path(directory, "kv1")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chown(path, owner, owner)); err != nil {
		t.Skipf("changing a file's owner needs root: %v", err)
	}
	var status syscall.Stat_t
	if err := errors.Join(issued.Save(directory), syscall.Stat(path, &status)); err != nil || status.Uid != owner || status.Size == 0 {
		t.Errorf("the file has owner %d, size %d and error %v, expected owner %d and contents", status.Uid, status.Size, err, owner)
	}
}

func TestHandshakeRejectsUnauthenticatedPeers(t *testing.T) {
	authority := newAuthority(t)
	member := issueCredentials(t, authority, "kv1", event.RoleMember)
	broker := issueCredentials(t, authority, "compute01", event.RoleBroker)
	foreign := issueCredentials(t, newAuthority(t), "compute01", event.RoleBroker)
	for name, modify := range map[string]func(client *tls.Config, serverName *string){
		"foreign authority": func(client *tls.Config, _ *string) {
			client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
				return &foreign.TLSConfig().Certificates[0], nil
			}
		},
		"no certificate":    func(client *tls.Config, _ *string) { client.Certificates = nil },
		"TLS 1.2":           func(client *tls.Config, _ *string) { client.MinVersion, client.MaxVersion = 0, tls.VersionTLS12 },
		"other server name": func(_ *tls.Config, serverName *string) { *serverName = "kv2" },
	} {
		clientConfig, serverName := broker.TLSConfig(), "kv1"
		modify(clientConfig, &serverName)
		if peer, err := runHandshake(t, member, clientConfig, serverName); err == nil {
			t.Errorf("%s: accepted as %+v", name, peer)
		}
	}
	if _, err := authority.Issue("compute02", event.RoleLocal, 0); err == nil {
		t.Error("issued a certificate with the role of a local process")
	}
}

func TestLoadErrorNamesTheFile(t *testing.T) {
	directory := t.TempDir()
	if err := errors.Join(newAuthority(t).Save(directory), os.WriteFile(credentials.Path(directory, "garbage"), []byte("x"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{credentials.Path(directory, "absent"), credentials.Path(directory, "garbage"), credentials.AuthorityPath(directory)} {
		if _, err := credentials.Load(path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("Load(%q) = %v, expected an error with the path", path, err)
		}
	}
}
