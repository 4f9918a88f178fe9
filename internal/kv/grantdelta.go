package kv

import "slices"

// GrantDelta leads from the grants of one Policy to those of another. Both lists are in a Policy's order.
type GrantDelta struct {
	// Version is that of the second policy.
	Version uint64
	// A grant whose IsWritable or StartVersion changes is in both lists.
	Removed, Added []Grant
}

// DiffGrants returns the delta from p to next.
func (p *Policy) DiffGrants(next *Policy) GrantDelta {
	return GrantDelta{next.Version, subtractGrants(p.Grants, next.Grants), subtractGrants(next.Grants, p.Grants)}
}

// ApplyDelta returns the policy that delta leads to from p, without quotas.
func (p *Policy) ApplyDelta(delta GrantDelta) *Policy {
	kept := subtractGrants(p.Grants, delta.Removed)
	merged := make([]Grant, 0, len(kept)+len(delta.Added))
	for _, grant := range delta.Added {
		count, _ := slices.BinarySearchFunc(kept, grant, compareGrants)
		merged, kept = append(append(merged, kept[:count]...), grant), kept[count:]
	}
	return &Policy{Version: delta.Version, Grants: append(merged, kept...)}
}

// subtractGrants returns the elements of grants that are not in excluded, in linear time.
func subtractGrants(grants, excluded []Grant) (remaining []Grant) {
	for _, grant := range grants {
		for len(excluded) > 0 && excluded[0] != grant && compareGrants(excluded[0], grant) < 0 {
			excluded = excluded[1:]
		}
		if len(excluded) > 0 && excluded[0] == grant {
			excluded = excluded[1:]
		} else {
			remaining = append(remaining, grant)
		}
	}
	return remaining
}

// ClearStartVersions makes d the delta between the same grants without their StartVersion.
func (d *GrantDelta) ClearStartVersions() {
	for _, grants := range [][]Grant{d.Removed, d.Added} {
		for index := range grants {
			grants[index].StartVersion = 0
		}
	}
}
