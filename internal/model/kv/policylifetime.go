package kv

import "slices"

// startLifetimes completes the grants and quotas that changes have put into p, the successor of previous.
// A replaced rule keeps its lifetime.
func (p *Policy) startLifetimes(previous *Policy, changes []PolicyChange) {
	isGranted := map[string]bool{}
	for _, change := range changes {
		grant, isFound := p.grantsByUser.find(Grant{User: change.User, Prefix: string(change.Prefix)}.getUserKey())
		if isFound && (change.Kind == ChangeGrantRead || change.Kind == ChangeGrantWrite) {
			p.startGrant(previous, grant)
			isGranted[grant.Prefix] = true
		}
	}
	for _, change := range changes {
		quota, isFound := p.quotas.find(ruleKey{prefix: string(change.Prefix)})
		if change.Kind != ChangeSetQuota || !isFound {
			continue
		}
		quota.EndsWithGrants = isGranted[quota.Prefix]
		if replaced, isReplaced := previous.quotas.find(quota.getKey()); isReplaced {
			quota.EndsWithGrants = replaced.EndsWithGrants
		}
		p.putQuota(quota)
	}
}

// startGrant puts grant with its StartVersion into p, the successor of previous.
func (p *Policy) startGrant(previous *Policy, grant Grant) {
	grant.StartVersion = min(p.Version, findKeyStartVersion(previous.GetAccess(grant.User), grant.Prefix))
	p.putGrant(grant)
}

// removeEndedQuotas removes the quotas with EndsWithGrants whose last grant in previous was revoked by changes.
func (p *Policy) removeEndedQuotas(previous *Policy, changes []PolicyChange) {
	for _, revoked := range previous.listRevokedGrants(changes) {
		for quota := range p.FindEnclosingQuotas(revoked.Prefix) {
			if quota.EndsWithGrants && !p.hasGrantWithin(quota.Prefix) {
				p.removeQuota(quota)
			}
		}
	}
}

func (p *Policy) hasGrantWithin(prefix string) bool {
	for range p.FindGrantsWithin(prefix) {
		return true
	}
	return false
}

func (p *Policy) listRevokedGrants(changes []PolicyChange) (revoked []Grant) {
	for _, change := range changes {
		switch change.Kind {
		case ChangeRevoke:
			revoked = append(revoked, Grant{User: change.User, Prefix: string(change.Prefix)})
		case ChangeRevokeUser:
			revoked = slices.AppendSeq(revoked, p.GetAccess(change.User).FindGrants())
		case ChangeEndJob:
			revoked = slices.AppendSeq(revoked, p.FindGrantsWithin(string(change.Prefix)))
		}
	}
	return revoked
}
