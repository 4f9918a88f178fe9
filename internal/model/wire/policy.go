package wire

import (
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// PolicyDelta has ID 0, and goes to a broker that set Hello.WithPolicy. A connection starts with no grants.
// The result holds for the head of each later Welcome or Announce, until the next PolicyDelta.
type PolicyDelta struct{ kv.GrantDelta }

// Type implements Message.
func (*PolicyDelta) Type() Type { return TypePolicy }

// Code implements Layout.
func (m *PolicyDelta) Code(c *Codec) {
	c.Uint64(&m.Version)
	Slice(c, &m.Removed, kv.MaxPolicyBytes, codeGrant)
	Slice(c, &m.Added, kv.MaxPolicyBytes, codeGrant)
	if c.isDecoding && len(c.buffer) > 0 || hasStartVersions(m.Removed) || hasStartVersions(m.Added) {
		codeStartVersions(c, m.Removed)
		codeStartVersions(c, m.Added)
	}
}

// GrantUsers replaces the users whose grants a connection with Hello.NamesUsers receives. There are none at first. It has no reply, and any ID but 0.
// A subscriber sends one at once after the Welcome, and gets no Announce before it. Each is followed by a PolicyDelta and an Announce.
type GrantUsers struct {
	// Users is in increasing order.
	Users []uint32
}

// Type implements Message.
func (*GrantUsers) Type() Type { return TypeGrantUsers }

// Code implements Layout.
func (m *GrantUsers) Code(c *Codec) { Slice(c, &m.Users, kv.MaxPolicyBytes, Uint) }

func hasStartVersions(grants []kv.Grant) bool {
	return slices.ContainsFunc(grants, func(grant kv.Grant) bool { return grant.StartVersion != 0 })
}

func codeStartVersions(c *Codec, grants []kv.Grant) {
	for index := range grants {
		c.Uint64(&grants[index].StartVersion)
	}
}

func codeGrant(c *Codec, grant *kv.Grant) {
	if c.isDecoding {
		grant.StartVersion, grant.Rate, grant.IsJob = 0, 0, false
	}
	Uint(c, &grant.User)
	c.String(&grant.Prefix)
	c.Bool(&grant.IsWritable)
}

// Policy is a whole policy, as a checkpoint holds it. The lifetimes, the rates and the marks of jobs come last, each only if it or a later one is needed.
type Policy struct {
	Version uint64
	Grants  []kv.Grant
	Quotas  []kv.Quota
}

// NewPolicy lists the rules of policy in the order that kv.NewPolicy takes.
func NewPolicy(policy *kv.Policy) *Policy {
	return &Policy{policy.Version, new(kv.Policy).DiffGrants(policy).Added, slices.Collect(policy.FindQuotasWithin(""))}
}

// Code implements Layout.
func (m *Policy) Code(c *Codec) {
	c.Uint64(&m.Version)
	reserveElements(c, m.Grants, func(grant *kv.Grant) int { return len(grant.Prefix) + elementOverheadBytes })
	Slice(c, &m.Grants, kv.MaxPolicyBytes, codeGrant)
	reserveElements(c, m.Quotas, func(quota *kv.Quota) int { return len(quota.Prefix) + elementOverheadBytes })
	Slice(c, &m.Quotas, kv.MaxPolicyBytes, func(c *Codec, quota *kv.Quota) {
		c.String(&quota.Prefix)
		c.Uint64(&quota.Bytes)
		if c.isDecoding {
			quota.EndsWithGrants = false
		}
	})
	endsWithGrants := func(quota kv.Quota) bool { return quota.EndsWithGrants }
	hasJobs := slices.ContainsFunc(m.Grants, func(grant kv.Grant) bool { return grant.IsJob })
	hasRates := hasJobs || slices.ContainsFunc(m.Grants, func(grant kv.Grant) bool { return grant.Rate != 0 })
	if c.isDecoding && len(c.buffer) > 0 || hasRates || hasStartVersions(m.Grants) || slices.ContainsFunc(m.Quotas, endsWithGrants) {
		codeStartVersions(c, m.Grants)
		for index := range m.Quotas {
			c.Bool(&m.Quotas[index].EndsWithGrants)
		}
	}
	if c.HasTrailer(hasRates) {
		for index := range m.Grants {
			Uint(c, &m.Grants[index].Rate)
		}
	}
	if c.HasTrailer(hasJobs) {
		for index := range m.Grants {
			c.Bool(&m.Grants[index].IsJob)
		}
	}
}

// PolicyChanges is the body of the log command that changes the policy.
type PolicyChanges []kv.PolicyChange

// Code implements Layout.
func (m *PolicyChanges) Code(c *Codec) {
	Slice(c, (*[]kv.PolicyChange)(m), kv.MaxPolicyChanges, func(c *Codec, change *kv.PolicyChange) {
		Uint(c, &change.Kind)
		Uint(c, &change.User)
		c.Bytes(&change.Prefix)
		c.Uint64(&change.Bytes)
	})
}
