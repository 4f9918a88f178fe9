package checker

import (
	"math/rand/v2"

	"holloway.example/rootcast/internal/model/kv"
)

// LockName is outside the workload's prefix, because no client learns the version at which a contender's key expires.
const LockName = "lock/faults"

// One holder in lockRevokeInterval revokes its lease instead of unlocking, and one in lockAbandonInterval lets it expire.
const lockRevokeInterval, lockAbandonInterval = 10, 40

// LockScript generates the requests of one session that repeatedly acquires LockName, with one lease after another.
// A runner may renew the lease in the background from its first KindLock on, and must stop that at the next grant.
type LockScript struct {
	Random *rand.Rand
	// RetriesUnlock is set if the client continues a failed Unlock in the background. Otherwise the script abandons the lease.
	RetriesUnlock bool

	// lease is zero between two leases, and fencingToken is zero unless the session holds the lock.
	lease        kv.LeaseID
	fencingToken uint64
	// hasRenewed is set once the holder has tried to renew its lease, and hasLeaseEnded if that had expired.
	hasRenewed, hasLeaseEnded bool
}

// IsHolding reports whether the next request ends the session's hold of the lock. A runner pauses before it.
func (s *LockScript) IsHolding() bool { return s.hasRenewed }

// Next returns the next request.
func (s *LockScript) Next() Request {
	switch {
	case s.lease == 0:
		return buildLeaseGrant()
	case s.fencingToken == 0:
		return Request{Kind: KindLock, Prefix: LockName, Lease: s.lease}
	case !s.hasRenewed:
		// The checker does not see background renewals. This one bounds the time at which the lease can end.
		return Request{Kind: KindRenew, Lease: s.lease}
	case s.Random.IntN(lockAbandonInterval) == 0:
		return buildLeaseGrant()
	case s.Random.IntN(lockRevokeInterval) == 0:
		return buildLeaseCommit(s.lease, kv.Operation{Kind: kv.OperationRevokeLease, Lease: s.lease})
	default:
		return Request{Kind: KindUnlock, Prefix: LockName, ReleasedFencingToken: s.fencingToken}
	}
}

// Learn takes the finished operation of the last request.
func (s *LockScript) Learn(operation *Operation) {
	if operation.Kind == KindRenew {
		s.hasRenewed, s.hasLeaseEnded = true, operation.showsLeaseEnded()
		return
	}
	switch {
	case operation.isLeaseOperation(kv.OperationGrantLease):
		s.lease = operation.getLease()
	case operation.Kind == KindLeaseCommit, s.hasLeaseEnded, operation.showsLeaseEnded(), operation.IsLeaseUnconfirmed,
		operation.Kind == KindUnlock && operation.hasFailed() && !s.RetriesUnlock:
		s.lease = 0
	}
	s.fencingToken, s.hasRenewed, s.hasLeaseEnded = operation.FencingToken, false, false
}
