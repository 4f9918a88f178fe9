package checker

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	// leaseClockSlack covers the jumps of a leader's clock that are too short to tell from a late tick.
	leaseClockSlack = 300 * time.Millisecond
	// LeaseCallInterval is the longest pause between the calls of a LeaseScript.
	LeaseCallInterval = 200 * time.Millisecond
)

// LeaseScript generates the requests of one session that holds one lease after
// another. It grants a lease, attaches two keys, renews it for a while, revokes or
// abandons it, and reads the keys until they are gone. The keys are outside the
// workload's prefix, because no client learns the version at which they expire.
type LeaseScript struct {
	random    *rand.Rand
	usesMoves bool
	// lease is zero between two leases.
	lease      kv.LeaseID
	isAttached bool
	// heldCallCount is the number of calls until the lease is revoked or abandoned.
	heldCallCount int
}

// NewLeaseScript returns a script that holds no lease. With usesMoves, a move or a copy attaches the second key of most leases.
func NewLeaseScript(random *rand.Rand, usesMoves bool) *LeaseScript {
	return &LeaseScript{random: random, usesMoves: usesMoves}
}

func buildLeaseCommit(lease kv.LeaseID, operations ...kv.Operation) Request {
	return Request{Kind: KindLeaseCommit, Lease: lease, Txn: kv.Txn{Operations: operations}}
}

func buildLeaseGrant() Request {
	return buildLeaseCommit(0, kv.Operation{Kind: kv.OperationGrantLease, TTL: kv.MinLeaseTTL})
}

// IsIdle reports whether the last lease is known to have ended. A runner
// continues the script until then, which shows that leases do expire.
func (s *LeaseScript) IsIdle() bool { return s.lease == 0 }

// Next returns the next request. If isEnding, the script abandons its lease.
func (s *LeaseScript) Next(isEnding bool) Request {
	directory := fmt.Sprintf("lease/%d/", s.lease)
	keys := []string{directory + "a", directory + "b"}
	buildPut := func(key string) kv.Operation { return kv.Operation{Kind: kv.OperationPut, Key: key, Lease: s.lease} }
	s.heldCallCount--
	switch {
	case s.lease == 0:
		return buildLeaseGrant()
	case !s.isAttached && s.usesMoves && s.random.IntN(3) > 0:
		source, kind := "source/"+directory, []kv.OperationKind{kv.OperationMoveOverwriting, kv.OperationCopyOverwriting}[s.random.IntN(2)]
		return buildLeaseCommit(s.lease, buildPut(keys[0]), kv.Operation{Kind: kv.OperationPut, Key: "source/" + keys[1]},
			kv.Operation{Kind: kind, Key: source, Value: []byte(directory), Delta: kv.AllKeys, Lease: s.lease})
	case !s.isAttached:
		return buildLeaseCommit(s.lease, buildPut(keys[0]), buildPut(keys[1]))
	case s.heldCallCount == 0 && s.random.IntN(3) == 0:
		return buildLeaseCommit(s.lease, kv.Operation{Kind: kv.OperationRevokeLease, Lease: s.lease})
	case s.heldCallCount > 0 && !isEnding && s.random.IntN(2) == 0:
		return Request{Kind: KindRenew, Lease: s.lease}
	default:
		return Request{Kind: KindLeaseRead, Lease: s.lease, Keys: keys, Freshness: Freshness{Mode: ModeLatest}}
	}
}

// Learn takes the finished operation of the last request.
func (s *LeaseScript) Learn(operation *Operation) {
	switch {
	case operation.showsLeaseEnded():
		// One more read may show that the lease came back.
		if !s.isAttached || s.random.IntN(2) == 0 {
			s.lease = 0
		}
	case !operation.hasSucceeded():
	case operation.isLeaseOperation(kv.OperationGrantLease):
		s.lease, s.isAttached, s.heldCallCount = operation.getLease(), false, 1+s.random.IntN(30)
	case operation.isLeaseOperation(kv.OperationPut):
		s.isAttached = true
	}
}

func (o *Operation) isLeaseOperation(kind kv.OperationKind) bool {
	return o.Kind == KindLeaseCommit && o.Txn.Operations[0].Kind == kind
}

// getLease returns zero for a grant that did not succeed, and for an operation without a lease.
func (o *Operation) getLease() kv.LeaseID {
	if o.isLeaseOperation(kv.OperationGrantLease) {
		return kv.LeaseID(o.Token.Version)
	}
	return o.Lease
}

func (o *Operation) showsLeaseEnded() bool {
	return o.Code == kv.CodeLeaseExpired || o.hasSucceeded() &&
		(o.isLeaseOperation(kv.OperationRevokeLease) || o.Kind == KindLeaseRead && !o.Entries[0].Found)
}

// checkLeases checks the calls of each lease, which one session made one at a time.
func (c *checker) checkLeases() {
	calls := map[kv.LeaseID][]*Operation{}
	for _, operation := range c.history.Operations {
		if id := operation.getLease(); id != 0 {
			calls[id] = append(calls[id], operation)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(calls)) {
		slices.SortFunc(calls[id], func(a, b *Operation) int { return int(a.Start - b.Start) })
		if grant := calls[id][0]; grant.isLeaseOperation(kv.OperationGrantLease) {
			c.checkLease(grant, calls[id][1:])
		} else {
			c.addViolation(RuleInvalidHistory, grant, "lease %d has no grant", id)
		}
	}
}

func (c *checker) checkLease(grant *Operation, calls []*Operation) {
	ttl, lastRenewal, mayBeRevoked := grant.Txn.Operations[0].TTL, grant, false
	var ending *Operation
	for _, call := range calls {
		mayBeRevoked = mayBeRevoked || call.isLeaseOperation(kv.OperationRevokeLease) && !call.isRefused()
		if call.Kind == KindLeaseRead && call.hasSucceeded() && call.Entries[0].Found != call.Entries[1].Found {
			c.addViolation(RuleLeaseAtomic, call, "only one of the lease's keys is present")
		}
		switch {
		case call.showsLeaseEnded():
			ending = call
			if !mayBeRevoked && call.End < lastRenewal.Start+ttl-leaseClockSlack {
				c.addViolation(RuleLeaseEarly, call, "the lease has ended, although its TTL of %v began with %v", ttl, lastRenewal)
			}
		case call.IsLeaseUnconfirmed && call.End < grant.Start+ttl:
			// The client's Lease does not learn of the recorded renewals, so only the grant bounds this error.
			c.addViolation(RuleLeaseEarly, call, "the lease is unconfirmed, although its TTL of %v began with %v", ttl, grant)
		case !call.hasSucceeded():
		case ending != nil:
			c.addViolation(RuleLeaseRevived, call, "the lease had ended in %v", ending)
		case call.Kind == KindRenew:
			lastRenewal = call
		}
	}
}

// listLeaseCommits returns the acknowledged commits of lease scripts, and a bound on
// their other versions: expiries, and commits of unknown outcome.
func (c *checker) listLeaseCommits() (acknowledged []*Operation, maxUnobservedCount uint64) {
	for _, operation := range c.history.Operations {
		if operation.Kind != KindLeaseCommit || operation.isRefused() {
			continue
		}
		if operation.hasSucceeded() {
			acknowledged = append(acknowledged, operation)
		} else {
			maxUnobservedCount++
		}
		if operation.isLeaseOperation(kv.OperationGrantLease) {
			maxUnobservedCount++
		}
	}
	return acknowledged, maxUnobservedCount
}
