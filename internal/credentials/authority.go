// Package credentials issues and loads the certificates of a cluster. One
// certificate authority signs an Ed25519 certificate for each node, which
// carries the node's name and role.
package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
)

const (
	// AdminName is the name in the administrator's certificate. No node may use it.
	AdminName = "admin"

	authorityFileName = "ca.key"
	validity          = 20 * 365 * 24 * time.Hour
	// clockSkew backdates certificates for nodes whose clock is behind the issuer's.
	clockSkew = 48 * time.Hour
)

// Authority signs node certificates. It is safe for concurrent use.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// NewAuthority generates a certificate authority in memory.
func NewAuthority() (*Authority, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate CA key: %w", err)
	}
	template := newTemplate(pkix.Name{CommonName: "Rootcast CA " + rand.Text()})
	template.KeyUsage = x509.KeyUsageCertSign
	template.IsCA, template.MaxPathLenZero = true, true
	der, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	if err != nil {
		return nil, fmt.Errorf("create CA certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("parse CA certificate: %w", err)
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// LoadAuthority reads the authority that Authority.Save wrote to directory.
func LoadAuthority(directory string) (*Authority, error) {
	path := AuthorityPath(directory)
	pair, err := readKeyPair(path)
	if err != nil {
		return nil, err
	}
	key, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 || !pair.Leaf.IsCA {
		return nil, fmt.Errorf("credentials %q: not an Ed25519 certificate authority", path)
	}
	return &Authority{certificate: pair.Leaf, key: key}, nil
}

// AuthorityPath returns the path of the authority's certificate and key in directory.
func AuthorityPath(directory string) string {
	return filepath.Join(directory, authorityFileName)
}

// Save writes the authority to AuthorityPath(directory). It refuses to overwrite a file.
func (a *Authority) Save(directory string) error {
	return writeKeyPair(AuthorityPath(directory), a.key, [][]byte{a.certificate.Raw})
}

// Issue generates a key and a certificate for name, which must be a valid host name.
func (a *Authority) Issue(name string, role event.Role) (*Credentials, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate key for %q: %w", name, err)
	}
	template := newTemplate(pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}})
	template.DNSNames = []string{name}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	der, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", name, err)
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("parse certificate for %q: %w", name, err)
	}
	return newCredentials(leaf, key, a.certificate)
}

func newTemplate(subject pkix.Name) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               subject,
		NotBefore:             now.Add(-clockSkew),
		NotAfter:              now.Add(validity),
		BasicConstraintsValid: true,
	}
}

// readKeyPair reads one PEM file that holds a private key and its certificate chain.
func readKeyPair(path string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("credentials %q: %w", path, err)
	}
	return pair, nil
}

// writeKeyPair creates path with mode 0600, and its directory with mode 0700.
func writeKeyPair(path string, key ed25519.PrivateKey, chain [][]byte) error {
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode key for %q: %w", path, err)
	}
	contents := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	for _, der := range chain {
		contents = slices.Concat(contents, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fmt.Errorf("write credentials: %w", err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("write credentials: %w", err)
	}
	_, err = file.Write(contents)
	return errors.Join(err, file.Close())
}
