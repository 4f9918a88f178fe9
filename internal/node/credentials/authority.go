// Package credentials issues and loads the certificates of a cluster. One
// certificate authority signs an Ed25519 certificate for each node, which
// carries the node's name, role and generation.
package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

const (
	// AdminName is the name in the administrator's certificate. No node may use it.
	AdminName = "admin"
	// SchedulerName is the name of the credentials that commands use on a machine without the administrator's.
	SchedulerName = "scheduler"

	authorityFileName = "ca.key"
	validity          = 20 * 365 * 24 * time.Hour
	// clockSkew backdates certificates for nodes whose clock is behind the issuer's.
	clockSkew = 48 * time.Hour
)

// Authority signs node certificates. It is safe for concurrent use.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
	// trusted lists the authorities that issued credentials trust, this one first.
	trusted []*x509.Certificate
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
	return &Authority{certificate: certificate, key: key, trusted: []*x509.Certificate{certificate}}, nil
}

// LoadAuthority reads the authority that signs in directory, and any other that a rotation makes trusted.
func LoadAuthority(directory string) (*Authority, error) {
	authority, err := readAuthority(AuthorityPath(directory))
	if err != nil {
		return nil, err
	}
	for _, name := range []string{nextAuthorityFileName, previousAuthorityFileName} {
		if other, err := readAuthority(filepath.Join(directory, name)); err == nil {
			authority.trusted = append(authority.trusted, other.certificate)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return authority, nil
}

func readAuthority(path string) (*Authority, error) {
	file, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	if !file.certificates[0].IsCA {
		return nil, fmt.Errorf("credentials %q: not a certificate authority", path)
	}
	return &Authority{certificate: file.certificates[0], key: file.key, trusted: file.certificates[:1]}, nil
}

// AuthorityPath returns the path of the authority's certificate and key in directory.
func AuthorityPath(directory string) string {
	return filepath.Join(directory, authorityFileName)
}

// Save atomically writes the authority to AuthorityPath(directory).
func (a *Authority) Save(directory string) error { return a.save(AuthorityPath(directory)) }

func (a *Authority) save(path string) error {
	return keyFile{key: a.key, certificates: []*x509.Certificate{a.certificate}}.write(path)
}

// GetExpiry returns the time after which no certificate that a signs is accepted.
func (a *Authority) GetExpiry() time.Time { return a.certificate.NotAfter }

// CheckExpiry returns an error if a has expired.
func (a *Authority) CheckExpiry() error {
	if time.Now().After(a.GetExpiry()) {
		return fmt.Errorf(`the certificate authority expired at %s: replace it with "rootcast cert rotate-ca"`, a.GetExpiry().Format(time.RFC3339))
	}
	return nil
}

// IsRotating reports whether a rotation makes another authority trusted.
func (a *Authority) IsRotating() bool { return len(a.trusted) > 1 }

// HasIssued reports whether a signed the certificate of issued.
func (a *Authority) HasIssued(issued *Credentials) bool {
	return a.certificate.Equal(issued.file.certificates[1])
}

// IsTrustedBy reports whether holder accepts the certificates that a signs.
func (a *Authority) IsTrustedBy(holder *Credentials) bool {
	return slices.ContainsFunc(holder.file.certificates[1:], a.certificate.Equal)
}

// UpdateTrust returns issued, which a signed, with a's trusted authorities. It returns nil if issued has them.
func (a *Authority) UpdateTrust(issued *Credentials) (*Credentials, error) {
	if slices.EqualFunc(issued.file.certificates[1:], a.trusted, (*x509.Certificate).Equal) {
		return nil, nil
	}
	return a.attachTrust(issued.file.key, issued.file.certificates[0])
}

func (a *Authority) attachTrust(key ed25519.PrivateKey, certificate *x509.Certificate) (*Credentials, error) {
	return newCredentials(keyFile{key: key, certificates: append([]*x509.Certificate{certificate}, a.trusted...)})
}

// Issue generates a key and a certificate for name, which must be a valid host name.
func (a *Authority) Issue(name string, role event.Role, generation uint32) (*Credentials, error) {
	return a.IssueIdentity(event.Peer{Name: name, Role: role}, generation, "")
}

// IssueIdentity is Issue for an identity that may have a prefix. memberAddress may be empty.
func (a *Authority) IssueIdentity(identity event.Peer, generation uint32, memberAddress string) (*Credentials, error) {
	if err := a.CheckExpiry(); err != nil {
		return nil, err
	}
	name := identity.Name
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate key for %q: %w", name, err)
	}
	template := newTemplate(pkix.Name{CommonName: name, OrganizationalUnit: []string{string(identity.Role)}})
	if identity.Prefix != "" {
		template.Subject.Organization = []string{identity.Prefix}
	}
	if memberAddress != "" {
		template.Subject.Locality = []string{memberAddress}
	}
	if generation > 0 {
		template.Subject.SerialNumber = strconv.FormatUint(uint64(generation), 10)
	}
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
	return a.attachTrust(key, leaf)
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
