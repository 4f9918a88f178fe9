package wire

import (
	"time"

	"holloway.example/rootcast/internal/kv"
)

// MaxRenewLeases bounds the leases of a Renew.
const MaxRenewLeases = 8192

// Renew restarts the TTL of leases. It is idempotent, and takes no version.
type Renew struct {
	Timeout time.Duration
	Leases  []kv.LeaseID
}

// Type implements Message.
func (*Renew) Type() Type { return TypeRenew }

// GetTimeout implements Request.
func (m *Renew) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *Renew) Code(c *Codec) {
	c.Duration(&m.Timeout)
	Slice(c, &m.Leases, MaxRenewLeases, Uint)
}

// RenewReply answers Renew.
type RenewReply struct {
	// Version is the store's version when the renewal was applied.
	Version uint64
	// TTLs holds the TTL of each requested lease, or zero if the lease does not exist.
	TTLs []time.Duration
}

// Type implements Message.
func (*RenewReply) Type() Type { return TypeRenewReply }

// Code implements Layout.
func (m *RenewReply) Code(c *Codec) {
	c.Uint64(&m.Version)
	Slice(c, &m.TTLs, MaxRenewLeases, (*Codec).Duration)
}
