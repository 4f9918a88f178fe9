package credentials

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// Credentials are one node's key and certificate, and what it trusts. They are immutable.
type Credentials struct {
	// Identity is the name and role in the certificate.
	Identity event.Peer
	// Generation is the number by which Denials tell this certificate from earlier ones of its name.
	Generation uint32

	// file holds the node's certificate, its issuer's, and during a rotation another authority's.
	file         keyFile
	roots        *x509.CertPool
	denials      Denials
	storeDenials wire.Denials
}

// Denials maps a name, in lowercase, to the lowest generation of its certificates that is accepted.
type Denials map[string]uint32

// GetMinGeneration returns the lowest accepted generation of name.
func (d Denials) GetMinGeneration(name string) uint32 { return d[strings.ToLower(name)] }

// Path returns the path of the credentials of name in directory.
func Path(directory, name string) string {
	return filepath.Join(directory, name+".pem")
}

// Load reads a file that Credentials.Save wrote, and verifies the certificate against its issuer's.
func Load(path string) (*Credentials, error) {
	return loadVerified(path, func(loaded *Credentials) error {
		_, err := loaded.file.certificates[0].Verify(x509.VerifyOptions{Roots: loaded.roots})
		return err
	})
}

// LoadIgnoringExpiry is Load for the issuer, which must know the identity and generation of an expired certificate to replace it.
func LoadIgnoringExpiry(path string) (*Credentials, error) {
	return loadVerified(path, func(loaded *Credentials) error {
		return loaded.file.certificates[0].CheckSignatureFrom(loaded.file.certificates[1])
	})
}

func loadVerified(path string, verify func(*Credentials) error) (*Credentials, error) {
	file, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	if len(file.certificates) < 2 {
		return nil, fmt.Errorf("credentials %q: expected a key, a node certificate and the CA certificate", path)
	}
	loaded, err := newCredentials(file)
	if err == nil {
		err = verify(loaded)
	}
	if err != nil {
		return nil, fmt.Errorf("credentials %q: %w", path, err)
	}
	return loaded, nil
}

func newCredentials(file keyFile) (*Credentials, error) {
	identity, generation, err := parseIdentity(file.certificates[0])
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	for _, authority := range file.certificates[1:] {
		roots.AddCert(authority)
	}
	return &Credentials{Identity: identity, Generation: generation, file: file, roots: roots}, nil
}

// Save atomically writes the key and the certificates to Path(directory, name).
func (c *Credentials) Save(directory string) error {
	return c.file.write(Path(directory, c.Identity.Name))
}

// WithDenials returns credentials that refuse the denied peers. It fails if c itself is denied.
func (c *Credentials) WithDenials(denials Denials) (*Credentials, error) {
	restricted := *c
	restricted.denials = denials
	return &restricted, denials.check(c.Identity, c.Generation)
}

// WithStoreDenials returns credentials that also refuse the peers that the store denies, in place of those from an earlier call.
func (c *Credentials) WithStoreDenials(denials wire.Denials) *Credentials {
	restricted := *c
	restricted.storeDenials = denials
	return &restricted
}

func (d Denials) check(identity event.Peer, generation uint32) error {
	return checkGeneration("the cluster file", identity, generation, d.GetMinGeneration(identity.Name))
}

func checkGeneration(source string, identity event.Peer, generation, minGeneration uint32) error {
	if generation < minGeneration {
		return fmt.Errorf("%s denies the certificate of %s %q: its generation is %d, expected at least %d",
			source, identity.Role, identity.Name, generation, minGeneration)
	}
	return nil
}

// GetMemberAddress returns the address of the machine for which a member's certificate was issued, or "". No handshake checks it.
func (c *Credentials) GetMemberAddress() string {
	return strings.Join(c.file.certificates[0].Subject.Locality, "")
}

// GetExpiry returns when the node's certificate and its issuer's expire.
func (c *Credentials) GetExpiry() kv.Expiry {
	issuer := c.file.certificates[1]
	return kv.Expiry{
		Name: c.Identity.Name, Generation: c.Generation, CertificateStart: c.file.certificates[0].NotBefore, Certificate: c.file.certificates[0].NotAfter,
		Authority: issuer.NotAfter, AuthorityName: issuer.Subject.CommonName, TrustedAuthorityCount: len(c.file.certificates) - 1,
	}
}

// DeriveTreeSeed returns a value that is equal for all credentials of one issuer, and that needs one of their files to compute.
// Its key is the signature of the issuer's certificate, which no handshake carries.
func (c *Credentials) DeriveTreeSeed(store kv.StoreID) uint64 {
	hash := hmac.New(sha256.New, c.file.certificates[1].Signature)
	hash.Write(binary.LittleEndian.AppendUint64([]byte("tree seed"), uint64(store)))
	return binary.LittleEndian.Uint64(hash.Sum(nil))
}

// TLSConfig returns a new configuration for both ends of a mutual TLS 1.3
// connection. A dialer sets ServerName to the name of the node that it expects.
func (c *Credentials) TLSConfig() *tls.Config {
	certificate := c.file.certificates[0]
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate.Raw}, PrivateKey: c.file.key, Leaf: certificate}},
		RootCAs:      c.roots,
		ClientCAs:    c.roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := c.VerifyPeer(state, "")
			return err
		},
		// Connections are long-lived, so resumption gains nothing.
		SessionTicketsDisabled: true,
	}
}

// VerifyPeer returns the identity of the remote end of a handshake, which may have used earlier credentials.
// It fails if c does not trust the peer's issuer or denies its certificate, or if role is set and the peer has another.
func (c *Credentials) VerifyPeer(state tls.ConnectionState, role event.Role) (event.Peer, error) {
	if len(state.VerifiedChains) == 0 {
		return event.Peer{}, errors.New("peer has no verified certificate")
	}
	chain := state.VerifiedChains[0]
	peer, generation, err := parseIdentity(chain[0])
	switch issuer := chain[len(chain)-1]; {
	case err != nil:
		return peer, err
	case !slices.ContainsFunc(c.file.certificates[1:], issuer.Equal):
		return peer, fmt.Errorf("the certificate of %s %q is from %q, which is no longer trusted", peer.Role, peer.Name, issuer.Subject.CommonName)
	case role != "" && peer.Role != role:
		return peer, fmt.Errorf("the certificate of %q has role %q, expected %q", peer.Name, peer.Role, role)
	}
	return peer, cmp.Or(c.denials.check(peer, generation), checkGeneration("the store", peer, generation, c.storeDenials.GetMinGeneration(peer.Name)))
}

// parseIdentity reads the subject. Its serial number is the generation, and is absent in generation 0.
// The organization of a scheduler is its prefix.
func parseIdentity(certificate *x509.Certificate) (identity event.Peer, generation uint32, err error) {
	subject := &certificate.Subject
	name, units := subject.CommonName, subject.OrganizationalUnit
	roles := []event.Role{event.RoleMember, event.RoleBroker, event.RoleAdmin, event.RoleScheduler}
	if len(units) != 1 || !slices.Contains(roles, event.Role(units[0])) {
		return identity, 0, fmt.Errorf("certificate of %q has roles %q, expected one of %q", name, units, roles)
	}
	number, err := strconv.ParseUint("0"+subject.SerialNumber, 10, 32)
	if err != nil {
		return identity, 0, fmt.Errorf("certificate of %q has generation %q, expected a 32-bit number", name, subject.SerialNumber)
	}
	identity = event.Peer{Role: event.Role(units[0]), Name: name}
	if identity.Role == event.RoleScheduler {
		if len(subject.Organization) != 1 || kv.ValidatePrefix(subject.Organization[0]) != nil {
			return identity, 0, fmt.Errorf("certificate of scheduler %q has prefixes %q, expected one valid prefix", name, subject.Organization)
		}
		identity.Prefix = subject.Organization[0]
	}
	return identity, uint32(number), nil
}
