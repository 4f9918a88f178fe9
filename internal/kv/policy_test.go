package kv

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAccessAgreesWithScanOfGrants(t *testing.T) {
	prefixes, users := rapid.StringMatching(`[ab/]{1,4}`), rapid.Uint32Range(1, 3)
	rapid.Check(t, func(t *rapid.T) {
		policy, model, received := &Policy{}, []Grant(nil), &Policy{}
		for range 40 {
			change := PolicyChange{
				Kind: rapid.SampledFrom([]PolicyChangeKind{ChangeGrantRead, ChangeGrantWrite, ChangeRevoke, ChangeRevokeUser}).Draw(t, "kind"),
				User: users.Draw(t, "user"), Prefix: []byte(prefixes.Draw(t, "prefix")),
			}
			previousCount := len(model)
			model = slices.DeleteFunc(model, func(grant Grant) bool {
				return grant.User == change.User && (change.Kind == ChangeRevokeUser || grant.Prefix == string(change.Prefix))
			})
			if change.Kind <= ChangeGrantWrite {
				model = append(model, Grant{User: change.User, Prefix: string(change.Prefix), IsWritable: change.Kind == ChangeGrantWrite})
			}
			next, err := policy.ApplyChanges([]PolicyChange{change}, policy.Version+1, true)
			if isAbsent := change.Kind > ChangeGrantWrite && len(model) == previousCount; isAbsent != errors.Is(err, ErrNotFound) {
				t.Fatalf("%s returned %v with grants %v", change, err, policy.Grants)
			} else if err == nil {
				policy = next
			}
			if rapid.Bool().Draw(t, "isAnnounced") {
				if received = received.ApplyDelta(received.DiffGrants(policy)); !slices.Equal(received.Grants, policy.Grants) {
					t.Fatalf("the delta led to grants %v, expected %v", received.Grants, policy.Grants)
				}
			}
			user, key := users.Draw(t, "user"), rapid.StringMatching(`[ab/]{0,6}`).Draw(t, "key")
			covers := func(grant Grant) bool { return grant.User == user && strings.HasPrefix(key, grant.Prefix) }
			mayWrite := slices.ContainsFunc(model, func(grant Grant) bool { return covers(grant) && grant.IsWritable })
			access := policy.GetAccess(user)
			if (access.CheckRead(key) == nil) != slices.ContainsFunc(model, covers) || (access.CheckWrite(key) == nil) != mayWrite {
				t.Fatalf("user %d, key %q, grants %v: read returned %v, and write %v", user, key, model, access.CheckRead(key), access.CheckWrite(key))
			}
		}
	})
}

func TestInvalidPolicyChangesApplyNothing(t *testing.T) {
	grant := PolicyChange{Kind: ChangeGrantRead, User: 1, Prefix: []byte("a/")}
	var tooMany []PolicyChange
	for user := range uint32(MaxPolicyBytes / MaxKeyBytes) {
		tooMany = append(tooMany, PolicyChange{Kind: ChangeGrantRead, User: user + 1, Prefix: make([]byte, MaxKeyBytes)})
	}
	for name, test := range map[string]struct {
		changes  []PolicyChange
		expected error
	}{
		"unknown kind": {[]PolicyChange{grant, {Kind: 99}}, ErrInvalidArgument},
		"root":         {[]PolicyChange{{Kind: ChangeGrantRead, Prefix: []byte("a/")}}, ErrInvalidArgument},
		"empty prefix": {[]PolicyChange{{Kind: ChangeGrantWrite, User: 1}}, ErrInvalidArgument},
		"zero quota":   {[]PolicyChange{{Kind: ChangeSetStoreQuota}}, ErrInvalidArgument},
		"absent quota": {[]PolicyChange{grant, {Kind: ChangeRemoveQuota, Prefix: []byte("a/")}}, ErrNotFound},
		"too large":    {tooMany, ErrTooLarge},
	} {
		policy := &Policy{}
		if _, err := policy.ApplyChanges(test.changes, 1, true); !errors.Is(err, test.expected) || len(policy.Grants) > 0 {
			t.Errorf("%s returned %v and left %d grants, expected %v and none", name, err, len(policy.Grants), test.expected)
		}
	}
}

func TestAllowedReadDoesNotAllocate(t *testing.T) {
	policy := Policy{Grants: []Grant{{User: 1, Prefix: "job/1/"}, {User: 1, Prefix: "job/2/"}}}
	key := []byte("job/2/" + strings.Repeat("k", 100))
	if count := testing.AllocsPerRun(100, func() { _ = policy.GetAccess(1).CheckReads(key) }); count != 0 {
		t.Errorf("CheckReads made %v allocations, expected 0", count)
	}
}
