package kv

import (
	"errors"
	"iter"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func listGrants(policy *Policy) []Grant { return slices.Collect(policy.FindGrantsWithin("")) }

// requireMatches checks that found yields exactly the grants of model for which isMatch holds.
func requireMatches(t *rapid.T, found iter.Seq[Grant], model []Grant, isMatch func(Grant) bool) {
	expected := slices.DeleteFunc(slices.Clone(model), func(grant Grant) bool { return !isMatch(grant) })
	for grant := range found {
		grant.StartVersion = 0
		index := slices.Index(expected, grant)
		if index < 0 {
			t.Fatalf("found grant %v, expected one of %v", grant, expected)
		}
		expected = slices.Delete(expected, index, index+1)
	}
	if len(expected) > 0 {
		t.Fatalf("grants %v were not found", expected)
	}
}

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
			next, err := policy.ApplyChanges([]PolicyChange{change}, policy.Version+1, PolicyFeatures{HasLifetimes: true})
			if isAbsent := change.Kind > ChangeGrantWrite && len(model) == previousCount; isAbsent != errors.Is(err, ErrNotFound) {
				t.Fatalf("%s returned %v with grants %v", change, err, model)
			} else if err == nil {
				policy = next
			}
			if rapid.Bool().Draw(t, "isAnnounced") {
				received = received.ApplyDelta(received.DiffGrants(policy))
				if !reflect.DeepEqual(received, policy) {
					t.Fatalf("the delta led to grants %v, expected %v", listGrants(received), listGrants(policy))
				}
			}
			user, key := users.Draw(t, "user"), rapid.StringMatching(`[ab/]{0,6}`).Draw(t, "key")
			covers := func(grant Grant) bool { return grant.User == user && strings.HasPrefix(key, grant.Prefix) }
			mayWrite := slices.ContainsFunc(model, func(grant Grant) bool { return covers(grant) && grant.IsWritable })
			access := policy.GetAccess(user)
			requireMatches(t, access.FindGrants(), model, func(grant Grant) bool { return grant.User == user })
			requireMatches(t, policy.FindEnclosingGrants(key), model, func(grant Grant) bool { return strings.HasPrefix(key, grant.Prefix) })
			requireMatches(t, policy.FindGrantsWithin(key), model, func(grant Grant) bool { return strings.HasPrefix(grant.Prefix, key) })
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
		if _, err := policy.ApplyChanges(test.changes, 1, PolicyFeatures{HasLifetimes: true}); !errors.Is(err, test.expected) || len(listGrants(policy)) > 0 {
			t.Errorf("%s returned %v and left %d grants, expected %v and none", name, err, len(listGrants(policy)), test.expected)
		}
	}
}

func TestAllowedReadDoesNotAllocate(t *testing.T) {
	policy := NewPolicy(0, []Grant{{User: 1, Prefix: "job/1/"}, {User: 1, Prefix: "job/2/"}}, nil)
	key := []byte("job/2/" + strings.Repeat("k", 100))
	if count := testing.AllocsPerRun(100, func() { _ = policy.GetAccess(1).CheckReadsAt(1, key) }); count != 0 {
		t.Errorf("CheckReadsAt made %v allocations, expected 0", count)
	}
}
