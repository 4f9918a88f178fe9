package kv

import "slices"

// startLifetimes completes the grants and quotas that changes have put into p, the successor of previous.
// A replaced rule keeps its lifetime.
func (p *Policy) startLifetimes(previous *Policy, changes []PolicyChange) {
	isGranted := map[string]bool{}
	for _, change := range changes {
		prefix := string(change.Prefix)
		switch change.Kind {
		case ChangeGrantRead, ChangeGrantWrite:
			if index, isFound := slices.BinarySearchFunc(p.Grants, Grant{User: change.User, Prefix: prefix}, compareGrants); isFound {
				p.Grants[index].StartVersion = min(p.Version, previous.GetAccess(change.User).FindStartVersion(change.Prefix))
				isGranted[prefix] = true
			}
		}
	}
	for _, change := range changes {
		quota := Quota{Prefix: string(change.Prefix)}
		index, isFound := slices.BinarySearchFunc(p.Quotas, quota, compareQuotas)
		if change.Kind != ChangeSetQuota || !isFound {
			continue
		}
		p.Quotas[index].EndsWithGrants = isGranted[quota.Prefix]
		if previousIndex, isReplaced := slices.BinarySearchFunc(previous.Quotas, quota, compareQuotas); isReplaced {
			p.Quotas[index].EndsWithGrants = previous.Quotas[previousIndex].EndsWithGrants
		}
	}
}

// removeEndedQuotas removes the quotas with EndsWithGrants whose last grant in previous was revoked by changes.
func (p *Policy) removeEndedQuotas(previous *Policy, changes []PolicyChange) {
	var candidates []Quota
	for _, revoked := range previous.listRevokedGrants(changes) {
		for index := range FindEnclosing(p.Quotas, revoked.Prefix) {
			if p.Quotas[index].EndsWithGrants {
				putSorted(&candidates, p.Quotas[index], compareQuotas)
			}
		}
	}
	if len(candidates) == 0 {
		return
	}
	hasGrant := make([]bool, len(candidates))
	for _, grant := range p.Grants {
		for index := range FindEnclosing(candidates, grant.Prefix) {
			hasGrant[index] = true
		}
	}
	for index, candidate := range slices.Backward(candidates) {
		if !hasGrant[index] {
			deleteSorted(&p.Quotas, candidate, compareQuotas)
		}
	}
}

func (p *Policy) listRevokedGrants(changes []PolicyChange) (revoked []Grant) {
	for _, change := range changes {
		switch change.Kind {
		case ChangeRevoke:
			revoked = append(revoked, Grant{User: change.User, Prefix: string(change.Prefix)})
		case ChangeRevokeUser:
			revoked = append(revoked, p.GetAccess(change.User).grants...)
		}
	}
	return revoked
}
