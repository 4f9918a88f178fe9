package kv

import (
	"iter"
	"slices"
)

// Policy is what administrators have decided for a store. It is replicated with the keys, and every server
// holds the grants of its newest snapshot: a leaf only those of its own users. It is immutable, and shares its unchanged rules with its predecessor.
type Policy struct {
	// Version is the store's version at the last change.
	Version uint64
	// Both trees have the same grants, at most one for each user and prefix.
	grantsByUser, grantsByPrefix *ruleTree[Grant]
	// quotas has at most one for each prefix. Only members have them.
	quotas *ruleTree[Quota]
	// grantBytes and quotaBytes are what the rules count towards MaxPolicyBytes.
	grantBytes, quotaBytes int
	// userBytes divides grantBytes by user, which is the group of its keys.
	userBytes *ruleTree[int]
	// rateCount is the number of grants that have a Rate.
	rateCount int
}

// Grant lets a Unix user read the keys that start with Prefix, and write them if IsWritable.
type Grant struct {
	User uint32
	// Rate, unless it is zero, bounds the commits a second in which User writes under Prefix. Only members have it.
	Rate       uint32
	Prefix     string
	IsWritable bool
	// IsJob is set by ChangeStartJob, with PolicyFeatures.MarksJobs. Only members have it.
	IsJob bool
	// StartVersion is the oldest snapshot that the grant covers: User has been able to read Prefix since then.
	// It is zero for a grant that was made without lifetimes. See ApplyChanges.
	StartVersion uint64
}

// Quota bounds the size of the keys that start with Prefix and of their values, whoever writes them.
type Quota struct {
	Prefix string
	Bytes  uint64
	// EndsWithGrants marks a quota that was created with a grant. It is removed with the last grant within Prefix.
	EndsWithGrants bool
}

func (g Grant) getUserKey() ruleKey   { return ruleKey{group: g.User, prefix: g.Prefix} }
func (g Grant) getPrefixKey() ruleKey { return ruleKey{prefix: g.Prefix, user: g.User} }
func (q Quota) getKey() ruleKey       { return ruleKey{prefix: q.Prefix} }

// NewPolicy returns the policy of grants, in order of user and then prefix, and of quotas, in prefix order.
func NewPolicy(version uint64, grants []Grant, quotas []Quota) *Policy {
	p := &Policy{Version: version, grantsByUser: buildRuleTree(grants, Grant.getUserKey), quotas: buildRuleTree(quotas, Quota.getKey)}
	for start, end := 0, 0; start < len(grants); start = end {
		for end < len(grants) && grants[end].User == grants[start].User {
			end++
		}
		p.countGrants(1, grants[start:end]...)
	}
	grants = slices.Clone(grants)
	slices.SortFunc(grants, func(a, b Grant) int { return a.getPrefixKey().compare(b.getPrefixKey()) })
	p.grantsByPrefix = buildRuleTree(grants, Grant.getPrefixKey)
	for _, quota := range quotas {
		p.quotaBytes += measureRule(quota.Prefix)
	}
	return p
}

func measureRule(prefix string) int { return policyRuleBytes + len(prefix) }

// GetAccess returns what user may do, unless it is root or the broker's own user.
func (p *Policy) GetAccess(user uint32) Access {
	return Access{user: user, grants: p.grantsByUser.findGroup(user)}
}

// FindEnclosingGrants yields all users' grants that cover key.
func (p *Policy) FindEnclosingGrants(key string) iter.Seq[Grant] {
	return findEnclosing(p.grantsByPrefix, 0, key)
}

// FindEnclosingQuotas yields the quotas that cover key, longest prefix first.
func (p *Policy) FindEnclosingQuotas(key string) iter.Seq[Quota] {
	return findEnclosing(p.quotas, 0, key)
}

// FindGrantsWithin yields the grants whose prefix starts with prefix, in order of prefix and then user.
func (p *Policy) FindGrantsWithin(prefix string) iter.Seq[Grant] {
	return p.grantsByPrefix.findWithin(0, prefix)
}

// FindQuotasWithin yields in order the quotas whose prefix starts with prefix.
func (p *Policy) FindQuotasWithin(prefix string) iter.Seq[Quota] {
	return p.quotas.findWithin(0, prefix)
}

// HasQuotas reports whether any prefix has a quota.
func (p *Policy) HasQuotas() bool { return p.quotas != nil }

// HasGrants reports whether any user has a grant.
func (p *Policy) HasGrants() bool { return p.grantsByUser != nil }

// HasRates reports whether any grant has a Rate.
func (p *Policy) HasRates() bool { return p.rateCount > 0 }

// The methods below build a policy that is not yet shared.

// countGrants adds grants of one user, times sign, to the totals.
func (p *Policy) countGrants(sign int, grants ...Grant) {
	key := ruleKey{group: grants[0].User}
	userBytes, _ := p.userBytes.find(key)
	for _, grant := range grants {
		p.grantBytes += sign * measureRule(grant.Prefix)
		userBytes += sign * measureRule(grant.Prefix)
		p.rateCount += sign * int(min(grant.Rate, 1))
	}
	if userBytes == 0 {
		p.userBytes = p.userBytes.remove(key)
	} else {
		p.userBytes = p.userBytes.put(key, userBytes)
	}
}

func (p *Policy) putGrant(grant Grant) {
	if replaced, isReplaced := p.grantsByUser.find(grant.getUserKey()); isReplaced {
		p.countGrants(-1, replaced)
	}
	p.countGrants(1, grant)
	p.grantsByUser, p.grantsByPrefix = p.grantsByUser.put(grant.getUserKey(), grant), p.grantsByPrefix.put(grant.getPrefixKey(), grant)
}

func (p *Policy) removeGrant(grant Grant) bool {
	removed, isFound := p.grantsByUser.find(grant.getUserKey())
	if isFound {
		p.countGrants(-1, removed)
		p.grantsByUser, p.grantsByPrefix = p.grantsByUser.remove(grant.getUserKey()), p.grantsByPrefix.remove(grant.getPrefixKey())
	}
	return isFound
}

func (p *Policy) putQuota(quota Quota) {
	p.removeQuota(quota)
	p.quotaBytes += measureRule(quota.Prefix)
	p.quotas = p.quotas.put(quota.getKey(), quota)
}

func (p *Policy) removeQuota(quota Quota) bool {
	_, isFound := p.quotas.find(quota.getKey())
	if isFound {
		p.quotaBytes -= measureRule(quota.Prefix)
		p.quotas = p.quotas.remove(quota.getKey())
	}
	return isFound
}
