package wire

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Inspect asks a member for the latest barriers and leases under Prefix.
type Inspect struct {
	Timeout time.Duration
	Prefix  string
	// User is as in CommitBody. The first server sets it.
	User uint32
}

// Type implements Message.
func (*Inspect) Type() Type { return TypeInspect }

// GetTimeout implements Request.
func (m *Inspect) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *Inspect) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.String(&m.Prefix)
	Uint(c, &m.User)
}

// InspectReply answers Inspect.
type InspectReply struct{ kv.Inspection }

// Type implements Message.
func (*InspectReply) Type() Type { return TypeInspectReply }

// Code implements Layout.
func (m *InspectReply) Code(c *Codec) {
	Uint(c, &m.Token.Store)
	c.Uint64(&m.Token.Version)
	Uint(c, &m.BarrierCount)
	Slice(c, &m.Barriers, kv.MaxInspectedBarriers, func(c *Codec, barrier *kv.OpenBarrier) {
		c.String(&barrier.Name)
		Uint(c, &barrier.Size)
		Uint(c, &barrier.MissingCount)
		Slice(c, &barrier.MissingRanks, MaxMissingRanks, Uint)
	})
	Uint(c, &m.LeaseCount)
	Slice(c, &m.Leases, kv.MaxInspectedLeases, func(c *Codec, lease *kv.LeaseSummary) {
		Uint(c, &lease.ID)
		Uint(c, &lease.User)
		c.Duration(&lease.TTL)
		c.Int64((*int64)(&lease.RenewalAge))
		Uint(c, &lease.KeyCount)
		c.String(&lease.FirstKey)
	})
}

// ListGrants asks the first server for the latest grants of the connection's user.
type ListGrants struct{ Status }

// Type implements Message.
func (*ListGrants) Type() Type { return TypeListGrants }

// GrantsReply answers ListGrants. It is empty for a user with full access.
type GrantsReply struct{ Grants []kv.Grant }

// Type implements Message.
func (*GrantsReply) Type() Type { return TypeGrantsReply }

// Code implements Layout.
func (m *GrantsReply) Code(c *Codec) {
	Slice(c, &m.Grants, kv.MaxPolicyBytes, codeGrant)
	codeStartVersions(c, m.Grants)
}
