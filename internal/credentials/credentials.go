package credentials

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"holloway.example/rootcast/internal/event"
)

// Credentials are one node's key and certificate, and the authority that it trusts. They are immutable.
type Credentials struct {
	// Identity is the name and role in the certificate.
	Identity event.Peer

	certificate *x509.Certificate
	key         ed25519.PrivateKey
	authority   *x509.Certificate
	roots       *x509.CertPool
}

// Path returns the path of the credentials of name in directory.
func Path(directory, name string) string {
	return filepath.Join(directory, name+".pem")
}

// Load reads a file that Credentials.Save wrote, and verifies the certificate against the authority in it.
func Load(path string) (*Credentials, error) {
	pair, err := readKeyPair(path)
	if err != nil {
		return nil, err
	}
	key, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 || len(pair.Certificate) != 2 {
		return nil, fmt.Errorf("credentials %q: expected an Ed25519 key, a node certificate and the CA certificate", path)
	}
	authority, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return nil, fmt.Errorf("credentials %q: CA certificate: %w", path, err)
	}
	loaded, err := newCredentials(pair.Leaf, key, authority)
	if err != nil {
		return nil, fmt.Errorf("credentials %q: %w", path, err)
	}
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: loaded.roots}); err != nil {
		return nil, fmt.Errorf("credentials %q: %w", path, err)
	}
	return loaded, nil
}

func newCredentials(certificate *x509.Certificate, key ed25519.PrivateKey, authority *x509.Certificate) (*Credentials, error) {
	identity, err := parseIdentity(certificate)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &Credentials{Identity: identity, certificate: certificate, key: key, authority: authority, roots: roots}, nil
}

// Save writes the key and both certificates to Path(directory, name). It refuses to overwrite a file.
func (c *Credentials) Save(directory string) error {
	return writeKeyPair(Path(directory, c.Identity.Name), c.key, [][]byte{c.certificate.Raw, c.authority.Raw})
}

// TLSConfig returns a new configuration for both ends of a mutual TLS 1.3
// connection. A dialer sets ServerName to the name of the node that it expects.
func (c *Credentials) TLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{c.certificate.Raw}, PrivateKey: c.key, Leaf: c.certificate}},
		RootCAs:      c.roots,
		ClientCAs:    c.roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Connections are long-lived, so resumption gains nothing.
		SessionTicketsDisabled: true,
	}
}

// PeerOf returns the identity of the remote end of a completed handshake.
func PeerOf(state tls.ConnectionState) (event.Peer, error) {
	if len(state.VerifiedChains) == 0 {
		return event.Peer{}, errors.New("peer has no verified certificate")
	}
	return parseIdentity(state.VerifiedChains[0][0])
}

func parseIdentity(certificate *x509.Certificate) (event.Peer, error) {
	name, units := certificate.Subject.CommonName, certificate.Subject.OrganizationalUnit
	roles := []event.Role{event.RoleMember, event.RoleBroker, event.RoleAdmin}
	if len(units) != 1 || !slices.Contains(roles, event.Role(units[0])) {
		return event.Peer{}, fmt.Errorf("certificate of %q has roles %q, expected one of %q", name, units, roles)
	}
	return event.Peer{Role: event.Role(units[0]), Name: name}, nil
}
