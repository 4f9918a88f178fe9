package kv

import (
	"cmp"
	"fmt"
)

// Limits on a Policy. See journal/scaled-limits.md.
const (
	// MaxPolicyBytes bounds the grants of one user, which its leaves hold. It is also the least PolicyFeatures.LimitBytes.
	MaxPolicyBytes = 1 << 20
	// MaxScaledPolicyBytes bounds PolicyFeatures.LimitBytes, because a relay holds all grants once for each of its links.
	MaxScaledPolicyBytes = 4 << 20
	// maxEarlierPolicyBytes applies to a store whose rules have no lifetimes yet.
	maxEarlierPolicyBytes = 512 << 10
	// MaxPolicyChanges bounds the changes that apply together.
	MaxPolicyChanges = 1024
	// MaxGrantRate bounds Grant.Rate.
	MaxGrantRate = 10_000_000
	// policyRuleBytes is what a grant or quota counts besides its prefix. It is a rule of the log.
	policyRuleBytes = 12
)

// PolicyChangeKind selects what a PolicyChange does. The values are part of the wire and disk formats.
type PolicyChangeKind uint8

// The kinds of change. Removing what does not exist fails with ErrNotFound.
// The changes of a job are idempotent. ApplyChanges accepts one only as the sole change, and with PolicyFeatures.HasLifetimes.
const (
	ChangeGrantRead     PolicyChangeKind = iota + 1 // replaces User's grant of Prefix
	ChangeGrantWrite                                // the same, read-write
	ChangeRevoke                                    // removes User's grant of Prefix
	ChangeRevokeUser                                // removes all of User's grants
	ChangeSetQuota                                  // sets the quota of Prefix to Bytes
	ChangeRemoveQuota                               // removes the quota of Prefix
	ChangeSetStoreQuota                             // sets the store's quota, which is not a field of Policy, to Bytes
	ChangeStartJob                                  // grants Prefix to User, and sets its quota to Bytes, unless that is zero
	ChangeEndJob                                    // removes all grants and quotas within Prefix, and its keys, barriers and leases
	ChangeSetRate                                   // sets the Rate of User's read-write grant of Prefix to Bytes; needs PolicyFeatures.HasRates
)

// PolicyChange is one step from a Policy to the next.
type PolicyChange struct {
	Kind PolicyChangeKind
	User uint32
	// Prefix is raw. It is a slice, so that JSON preserves any bytes.
	Prefix []byte
	Bytes  uint64
}

var changeNames = [...]string{
	"none", "grant-read", "grant-write", "revoke", "revoke-user", "set-quota", "remove-quota", "set-store-quota", "start-job", "end-job", "set-rate",
}

// String describes the change for a log.
func (c PolicyChange) String() string {
	kind := "unknown"
	if int(c.Kind) < len(changeNames) {
		kind = changeNames[c.Kind]
	}
	return fmt.Sprintf("%s(user %d, prefix %.128q, %d bytes)", kind, c.User, c.Prefix, c.Bytes)
}

// Validate checks the fields that the kind uses.
func (c PolicyChange) Validate() error {
	switch {
	case c.Kind == ChangeStartJob && c.User == UnmappedUser:
		return Errorf(CodeInvalidArgument, "no process has user ID %d", c.User)
	case c.Kind.IsJobChange():
		return ValidatePrefix(string(c.Prefix))
	case c.Kind == ChangeSetRate && c.Bytes > MaxGrantRate:
		return Errorf(CodeInvalidArgument, "rate is %d commits a second, expected at most %d", c.Bytes, MaxGrantRate)
	case c.Kind == ChangeSetRate:
	case c.Kind < ChangeGrantRead || c.Kind > ChangeSetStoreQuota:
		return c.describeUnknownKind()
	case c.Kind <= ChangeRevokeUser && c.User == 0:
		return Errorf(CodeInvalidArgument, "user 0 always has full access")
	case (c.Kind == ChangeSetQuota || c.Kind == ChangeSetStoreQuota) && c.Bytes == 0:
		return Errorf(CodeInvalidArgument, "quota is 0 bytes, expected a positive size")
	case len(c.Prefix) == 0 && c.Kind != ChangeRevokeUser && c.Kind != ChangeSetStoreQuota:
		return Errorf(CodeInvalidArgument, "prefix is empty")
	}
	return CheckLimit("prefix size in bytes", len(c.Prefix), MaxKeyBytes)
}

func (c PolicyChange) describeUnknownKind() error {
	return Errorf(CodeInvalidArgument, "unknown policy change kind %d", c.Kind)
}

// PolicyFeatures holds the rules of ApplyChanges that depend on the store's feature level.
type PolicyFeatures struct {
	// HasLifetimes enables jobs, Grant.StartVersion and Quota.EndsWithGrants.
	HasLifetimes bool
	// HasRootJobs records a job of user 0 as a grant, which no access check needs.
	HasRootJobs bool
	// LimitBytes, unless it is zero, bounds the grants, and the quotas. Otherwise MaxPolicyBytes bounds their sum.
	LimitBytes int
	// HasRates enables ChangeSetRate.
	HasRates bool
	// MarksJobs enables Grant.IsJob.
	MarksJobs bool
}

// ApplyChanges returns the policy after all of changes, at version, or an error.
func (p *Policy) ApplyChanges(changes []PolicyChange, version uint64, features PolicyFeatures) (*Policy, error) {
	if len(changes) == 0 {
		return nil, Errorf(CodeInvalidArgument, "the list of policy changes is empty")
	}
	next := new(*p)
	next.Version = version
	for _, change := range changes {
		if change.Kind.IsJobChange() && !features.HasLifetimes {
			return nil, Errorf(CodeInvalidArgument, "the store's feature level has no jobs: upgrade every member first")
		} else if change.Kind.IsJobChange() && len(changes) > 1 {
			return nil, Errorf(CodeInvalidArgument, "%s is one of %d changes, expected it to be the only one", change, len(changes))
		}
		if change.Kind == ChangeSetRate && !features.HasRates {
			return nil, change.describeUnknownKind()
		}
		if err := change.Validate(); err != nil {
			return nil, err
		}
		if err := next.applyChange(p, change, features); err != nil {
			return nil, err
		}
	}
	limitBytes := maxEarlierPolicyBytes
	if features.HasLifetimes {
		limitBytes = MaxPolicyBytes
		next.startLifetimes(p, changes)
		next.removeEndedQuotas(p, changes)
	}
	err := CheckLimit("size in bytes of the grants and quotas", next.grantBytes+next.quotaBytes, limitBytes)
	if features.LimitBytes != 0 {
		err = next.checkGrowth(p, changes, features.LimitBytes)
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

// checkGrowth passes whatever has not grown since previous, so jobs can end after limitBytes has fallen.
func (p *Policy) checkGrowth(previous *Policy, changes []PolicyChange, limitBytes int) error {
	err := cmp.Or(
		CheckLimit("size in bytes of the grants", p.grantBytes, max(limitBytes, previous.grantBytes)),
		CheckLimit("size in bytes of the quotas", p.quotaBytes, max(limitBytes, previous.quotaBytes)))
	for _, change := range changes {
		if userBytes, _ := p.userBytes.find(ruleKey{group: change.User}); err == nil && userBytes > MaxPolicyBytes {
			err = CheckLimit(fmt.Sprint("size in bytes of the grants of user ", change.User), userBytes, MaxPolicyBytes)
		}
	}
	return err
}

func (p *Policy) applyChange(previous *Policy, change PolicyChange, features PolicyFeatures) error {
	name := string(change.Prefix)
	grant := Grant{User: change.User, Prefix: name, IsWritable: change.Kind == ChangeGrantWrite}
	quota := Quota{Prefix: name, Bytes: change.Bytes}
	switch change.Kind {
	case ChangeGrantRead, ChangeGrantWrite:
		replaced, _ := p.grantsByUser.find(grant.getUserKey())
		grant.IsJob = replaced.IsJob // The job has not ended.
		p.putGrant(grant)
	case ChangeRevoke:
		if !p.removeGrant(grant) {
			return Errorf(CodeNotFound, "user %d has no grant of exactly the prefix %q", change.User, name)
		}
	case ChangeRevokeUser:
		if !p.GetAccess(change.User).HasGrants() {
			return Errorf(CodeNotFound, "user %d has no grant", change.User)
		}
		for revoked := range p.GetAccess(change.User).FindGrants() {
			p.removeGrant(revoked)
		}
	case ChangeSetQuota:
		p.putQuota(quota)
	case ChangeRemoveQuota:
		if !p.removeQuota(quota) {
			return Errorf(CodeNotFound, "prefix %q has no quota", name)
		}
	case ChangeSetRate:
		if grant, _ = p.grantsByUser.find(grant.getUserKey()); !grant.IsWritable {
			return Errorf(CodeNotFound, "user %d has no read-write grant of exactly the prefix %q", change.User, name)
		}
		grant.Rate = uint32(change.Bytes)
		p.putGrant(grant)
	case ChangeStartJob:
		return p.startJob(previous, change, features)
	case ChangeEndJob:
		p.endJob(name)
	}
	return nil
}
