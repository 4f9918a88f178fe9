package checker

import (
	"maps"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

func TestLockRules(t *testing.T) {
	type calls = map[time.Duration]*Operation
	const second = time.Second
	newCall := func(request Request, version uint64) *Operation {
		return &Operation{Request: request, Response: Response{Token: kv.Token{Store: 1, Version: version}}}
	}
	newLeaseCommit := func(operation kv.Operation, version uint64) *Operation {
		return newCall(Request{Kind: KindLeaseCommit, Lease: operation.Lease, Txn: kv.Txn{Operations: []kv.Operation{operation}}}, version)
	}
	newLock := func(lease kv.LeaseID, fencingToken, sessionVersion uint64) *Operation {
		call := newCall(Request{Kind: KindLock, Prefix: "lock", Lease: lease}, sessionVersion)
		call.FencingToken = fencingToken
		return call
	}
	newUnlock := func(version uint64) *Operation {
		return newCall(Request{Kind: KindUnlock, Prefix: "lock", ReleasedFencingToken: 3}, version)
	}
	newRenewal := func() *Operation { return &Operation{Request: Request{Kind: KindRenew, Lease: 1}} }
	failedUnlock := &Operation{Request: newUnlock(0).Request, Response: NewErrorResponse(kv.ErrOutcomeUnknown)}
	newUnconfirmedLock := func() *Operation {
		return &Operation{Request: newLock(1, 0, 0).Request, Response: Response{Error: "lease may have expired", IsLeaseUnconfirmed: true}}
	}
	revocation := newLeaseCommit(kv.Operation{Kind: kv.OperationRevokeLease, Lease: 1}, 4)
	// Each call lasts 1 ms, so those that start within 1 ms overlap.
	for name, test := range map[string]struct {
		calls    calls
		expected map[Rule]int
	}{
		"after an unlock":       {calls{second: newLock(1, 3, 3), 2 * second: newUnlock(4), 3 * second: newLock(2, 5, 5)}, nil},
		"after a failed unlock": {calls{second: newLock(1, 3, 3), 2 * second: failedUnlock, 3 * second: newLock(2, 5, 5)}, nil},
		"after a revocation":    {calls{second: newLock(1, 3, 3), 2 * second: revocation, 3 * second: newLock(2, 5, 5)}, nil},
		"after the TTL":         {calls{second: newLock(1, 3, 3), 10 * second: newLock(2, 5, 5)}, nil},
		"before the TTL":        {calls{second: newLock(1, 3, 3), 9 * second: newLock(2, 5, 5)}, map[Rule]int{RuleLockExclusion: 1}},
		"after a renewal":       {calls{second: newLock(1, 3, 3), 5 * second: newRenewal(), 10 * second: newLock(2, 5, 5)}, map[Rule]int{RuleLockExclusion: 1}},
		"before the unlock": {
			calls{second: newLock(1, 3, 3), 2 * second: newLock(2, 4, 4), 3 * second: newUnlock(5)}, map[Rule]int{RuleLockExclusion: 1, RuleLockHandover: 1},
		},
		"stale session":                 {calls{second: newLock(1, 3, 3), 2 * second: newUnlock(5), 2*second + 1: newLock(2, 4, 4)}, map[Rule]int{RuleLockHandover: 1}},
		"lower token of a later call":   {calls{second: newLock(2, 4, 4), 20 * second: newLock(1, 3, 5)}, map[Rule]int{RuleLockOrder: 2}},
		"lower token of a later holder": {calls{second: newLock(2, 4, 4), second + 1: newLock(1, 3, 5)}, map[Rule]int{RuleLockOrder: 1}},
		"unconfirmed after the TTL":     {calls{11 * second: newUnconfirmedLock()}, nil},
		"unconfirmed before the TTL":    {calls{9 * second: newUnconfirmedLock()}, map[Rule]int{RuleLeaseEarly: 1}},
		"equal tokens": {
			calls{20 * second: newLock(1, 3, 3), 20*second + 1: newLock(2, 3, 5)}, map[Rule]int{RuleVersionReused: 1},
		},
	} {
		grant := kv.Operation{Kind: kv.OperationGrantLease, TTL: 10 * second}
		test.calls[1], test.calls[2] = newLeaseCommit(grant, 1), newLeaseCommit(grant, 2)
		if actual := checkCalls(test.calls, 5); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: the violations are %v, expected %v", name, actual, test.expected)
		}
	}
}
