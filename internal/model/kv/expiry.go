package kv

import "time"

// Expiry describes the credentials that a node has loaded.
type Expiry struct {
	// Name is the node's.
	Name string `json:"name"`
	// Generation is the number by which denials tell the certificate from earlier ones of its name.
	Generation uint32 `json:"generation,omitempty"`
	// CertificateStart is when the node's certificate becomes valid. Release 0.9.0 omits it.
	CertificateStart time.Time `json:"certificate_start,omitzero"`
	// Certificate and Authority are when the node's certificate and its issuer's expire.
	Certificate time.Time `json:"certificate_expiry"`
	Authority   time.Time `json:"ca_expiry"`
	// AuthorityName is the issuer's unique name.
	AuthorityName string `json:"ca_name"`
	// TrustedAuthorityCount is 2 during a rotation of the authority, and otherwise 1.
	TrustedAuthorityCount int `json:"trusted_ca_count"`
}

// GetEarliest returns when peers start to refuse the certificate.
func (e Expiry) GetEarliest() time.Time {
	if e.Authority.Before(e.Certificate) {
		return e.Authority
	}
	return e.Certificate
}
