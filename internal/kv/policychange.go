package kv

import (
	"fmt"
	"slices"
)

// Limits on a Policy. Every broker holds all grants, and copies their list for each change.
const (
	MaxPolicyBytes = 512 << 10
	// MaxPolicyChanges bounds the changes that apply together.
	MaxPolicyChanges = 1024
	// policyRuleBytes is what a grant or quota counts besides its prefix. It is a rule of the log.
	policyRuleBytes = 12
)

// PolicyChangeKind selects what a PolicyChange does. The values are part of the wire and disk formats.
type PolicyChangeKind uint8

// The kinds of change. Removing what does not exist fails with ErrNotFound.
const (
	ChangeGrantRead     PolicyChangeKind = iota + 1 // replaces User's grant of Prefix
	ChangeGrantWrite                                // the same, read-write
	ChangeRevoke                                    // removes User's grant of Prefix
	ChangeRevokeUser                                // removes all of User's grants
	ChangeSetQuota                                  // sets the quota of Prefix to Bytes
	ChangeRemoveQuota                               // removes the quota of Prefix
	ChangeSetStoreQuota                             // sets the store's quota, which is not a field of Policy, to Bytes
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
	"none", "grant-read", "grant-write", "revoke", "revoke-user", "set-quota", "remove-quota", "set-store-quota",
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
	case c.Kind < ChangeGrantRead || c.Kind > ChangeSetStoreQuota:
		return Errorf(CodeInvalidArgument, "unknown policy change kind %d", c.Kind)
	case c.Kind <= ChangeRevokeUser && c.User == 0:
		return Errorf(CodeInvalidArgument, "user 0 always has full access")
	case (c.Kind == ChangeSetQuota || c.Kind == ChangeSetStoreQuota) && c.Bytes == 0:
		return Errorf(CodeInvalidArgument, "quota is 0 bytes, expected a positive size")
	case len(c.Prefix) == 0 && c.Kind != ChangeRevokeUser && c.Kind != ChangeSetStoreQuota:
		return Errorf(CodeInvalidArgument, "prefix is empty")
	}
	return CheckLimit("prefix size in bytes", len(c.Prefix), MaxKeyBytes)
}

// ApplyChanges returns the policy after all of changes, at version, or an error.
// Grant.StartVersion and Quota.EndsWithGrants are set only if hasLifetimes.
func (p *Policy) ApplyChanges(changes []PolicyChange, version uint64, hasLifetimes bool) (*Policy, error) {
	if len(changes) == 0 {
		return nil, Errorf(CodeInvalidArgument, "the list of policy changes is empty")
	}
	next := &Policy{version, cloneWithRoom(p.Grants, len(changes)), cloneWithRoom(p.Quotas, len(changes))}
	for _, change := range changes {
		if err := change.Validate(); err != nil {
			return nil, err
		}
		if err := next.applyChange(change); err != nil {
			return nil, err
		}
	}
	if hasLifetimes {
		next.startLifetimes(p, changes)
		next.removeEndedQuotas(p, changes)
	}
	if err := CheckLimit("size in bytes of the grants and quotas", next.measureBytes(), MaxPolicyBytes); err != nil {
		return nil, err
	}
	return next, nil
}

func (p *Policy) applyChange(change PolicyChange) error {
	name := string(change.Prefix)
	grant := Grant{User: change.User, Prefix: name, IsWritable: change.Kind == ChangeGrantWrite}
	quota := Quota{Prefix: name, Bytes: change.Bytes}
	switch change.Kind {
	case ChangeGrantRead, ChangeGrantWrite:
		putSorted(&p.Grants, grant, compareGrants)
	case ChangeRevoke:
		if !deleteSorted(&p.Grants, grant, compareGrants) {
			return Errorf(CodeNotFound, "user %d has no grant of exactly the prefix %q", change.User, name)
		}
	case ChangeRevokeUser:
		if !p.GetAccess(change.User).HasGrants() {
			return Errorf(CodeNotFound, "user %d has no grant", change.User)
		}
		p.Grants = slices.DeleteFunc(p.Grants, func(other Grant) bool { return other.User == change.User })
	case ChangeSetQuota:
		putSorted(&p.Quotas, quota, compareQuotas)
	case ChangeRemoveQuota:
		if !deleteSorted(&p.Quotas, quota, compareQuotas) {
			return Errorf(CodeNotFound, "prefix %q has no quota", name)
		}
	}
	return nil
}

func (p *Policy) measureBytes() int {
	totalBytes := policyRuleBytes * (len(p.Grants) + len(p.Quotas))
	for _, grant := range p.Grants {
		totalBytes += len(grant.Prefix)
	}
	for _, quota := range p.Quotas {
		totalBytes += len(quota.Prefix)
	}
	return totalBytes
}

// cloneWithRoom returns a copy that addedCount insertions do not copy again.
func cloneWithRoom[T any](elements []T, addedCount int) []T {
	return append(make([]T, 0, len(elements)+addedCount), elements...)
}

// putSorted inserts element, or replaces the one that compares equal.
func putSorted[T any](elements *[]T, element T, compare func(a, b T) int) {
	if index, isFound := slices.BinarySearchFunc(*elements, element, compare); isFound {
		(*elements)[index] = element
	} else {
		*elements = slices.Insert(*elements, index, element)
	}
}

func deleteSorted[T any](elements *[]T, element T, compare func(a, b T) int) (isFound bool) {
	index, isFound := slices.BinarySearchFunc(*elements, element, compare)
	if isFound {
		*elements = slices.Delete(*elements, index, index+1)
	}
	return isFound
}
