package kv

// GrantDelta leads from the grants of one Policy to those of another. Both lists are in order of user and then prefix.
type GrantDelta struct {
	// Version is that of the second policy.
	Version uint64
	// A grant whose other fields change is in both lists.
	Removed, Added []Grant
}

// DiffGrants returns the delta from p to next. If one derives from the other, it takes logarithmic time for each changed grant.
func (p *Policy) DiffGrants(next *Policy) GrantDelta {
	delta := GrantDelta{Version: next.Version}
	p.grantsByUser.diff(next.grantsByUser, &delta.Removed, &delta.Added)
	return delta
}

// DiffQuotas is DiffGrants for quotas.
func (p *Policy) DiffQuotas(next *Policy) (removed, added []Quota) {
	p.quotas.diff(next.quotas, &removed, &added)
	return removed, added
}

// ApplyDelta returns the policy that delta leads to from p, which has no quotas.
func (p *Policy) ApplyDelta(delta GrantDelta) *Policy {
	if p.grantsByUser == nil {
		return NewPolicy(delta.Version, delta.Added, nil)
	}
	next := new(*p)
	next.Version = delta.Version
	for _, grant := range delta.Removed {
		next.removeGrant(grant)
	}
	for _, grant := range delta.Added {
		next.putGrant(grant)
	}
	return next
}

// IsUnrevokedAt reports whether next is at least as new as p, and still has every grant of p that covers one of keys.
func (p *Policy) IsUnrevokedAt(next *Policy, keys [][]byte) bool {
	if next.Version <= p.Version {
		return next.Version == p.Version
	}
	for _, key := range keys {
		for grant := range findEnclosing(p.grantsByPrefix, 0, key) {
			if kept, _ := next.grantsByUser.find(grant.getUserKey()); kept != grant {
				return false
			}
		}
	}
	return true
}
