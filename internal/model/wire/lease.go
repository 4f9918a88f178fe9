package wire

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// MaxRenewLeases bounds the leases of a Renew.
const MaxRenewLeases = 8192

// Renew restarts the TTL of leases. It is idempotent, and takes no version.
type Renew struct {
	Timeout time.Duration
	Leases  []kv.LeaseID
	// Users is empty, and not encoded, or has the CommitBody.User of each renewal. The first server sets it.
	Users []uint32
}

// Type implements Message.
func (*Renew) Type() Type { return TypeRenew }

// GetTimeout implements Request.
func (m *Renew) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *Renew) Code(c *Codec) {
	c.Duration(&m.Timeout)
	Slice(c, &m.Leases, MaxRenewLeases, Uint)
	if c.isDecoding {
		m.Users = nil
	}
	if c.isDecoding && len(c.buffer) > 0 || len(m.Users) > 0 {
		Slice(c, &m.Users, MaxRenewLeases, Uint)
		if len(m.Users) != len(m.Leases) {
			c.fail()
		}
	}
}

// GetUser returns the user who renews the lease at index.
func (m *Renew) GetUser(index int) uint32 {
	if len(m.Users) == 0 {
		return 0
	}
	return m.Users[index]
}

// Merge appends the renewals of other. Users stays empty if both have none.
func (m *Renew) Merge(other *Renew) {
	if len(m.Users)+len(other.Users) > 0 {
		m.Users = append(m.Users, make([]uint32, len(m.Leases)-len(m.Users))...)
		for index := range other.Leases {
			m.Users = append(m.Users, other.GetUser(index))
		}
	}
	m.Leases = append(m.Leases, other.Leases...)
}

// DeniedTTL answers a renewal that its user may not make. No lease has it.
const DeniedTTL = kv.MaxTTL + time.Millisecond

// RenewReply answers Renew.
type RenewReply struct {
	// Version is the store's version when the renewal was applied.
	Version uint64
	// TTLs holds the TTL of each requested lease, zero if the lease does not exist, or DeniedTTL.
	TTLs []time.Duration
}

// Type implements Message.
func (*RenewReply) Type() Type { return TypeRenewReply }

// Code implements Layout.
func (m *RenewReply) Code(c *Codec) {
	c.Uint64(&m.Version)
	Slice(c, &m.TTLs, MaxRenewLeases, (*Codec).Duration)
}
