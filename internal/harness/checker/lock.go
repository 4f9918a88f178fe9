package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// holder is a successful call of Lock.
type holder struct {
	*Operation
	// heldUntil is the earliest time at which the lock can have been released, or its lease can have ended.
	heldUntil time.Duration
	// releaseVersion is the version of the Unlock that deleted the holder's key, or 0 if that is unknown.
	releaseVersion uint64
}

// computeLeaseBounds returns for each lease the earliest time at which it can have ended.
// Renewals that the history lacks, such as the client's background renewals, only extend a lease.
func (c *checker) computeLeaseBounds() map[kv.LeaseID]time.Duration {
	ttls, renewalTimes := map[kv.LeaseID]time.Duration{}, map[kv.LeaseID]time.Duration{}
	for _, operation := range c.history.Operations {
		isGrant := operation.isLeaseOperation(kv.OperationGrantLease)
		if id := operation.getLease(); operation.hasSucceeded() && (isGrant || operation.Kind == KindRenew) {
			if renewalTimes[id] = max(renewalTimes[id], operation.Start); isGrant {
				ttls[id] = operation.Txn.Operations[0].TTL
			}
		}
	}
	bounds := map[kv.LeaseID]time.Duration{}
	for id, ttl := range ttls {
		bounds[id] = renewalTimes[id] + ttl - leaseClockSlack
	}
	for _, operation := range c.history.Operations {
		if operation.isLeaseOperation(kv.OperationRevokeLease) && !operation.isRefused() {
			bounds[operation.Lease] = min(bounds[operation.Lease], operation.Start)
		}
	}
	return bounds
}

// groupHolders returns the holders of each lock. A holder calls Unlock at most once.
func (c *checker) groupHolders() map[string][]holder {
	unlocks := map[uint64]*Operation{}
	for _, operation := range c.history.Operations {
		if operation.Kind == KindUnlock {
			unlocks[operation.ReleasedFencingToken] = operation
		}
	}
	leaseBounds, holders := c.computeLeaseBounds(), map[string][]holder{}
	for _, operation := range c.history.Operations {
		if operation.Kind != KindLock || !operation.hasSucceeded() {
			continue
		}
		next := holder{Operation: operation, heldUntil: leaseBounds[operation.Lease]}
		// A failed Unlock continues in the background, so it also ends the interval.
		if unlock := unlocks[operation.FencingToken]; unlock != nil {
			if unlock.hasSucceeded() && unlock.End < next.heldUntil {
				next.releaseVersion = unlock.Token.Version
			}
			next.heldUntil = min(next.heldUntil, unlock.Start)
		}
		holders[operation.Prefix] = append(holders[operation.Prefix], next)
	}
	return holders
}

func (c *checker) checkLocks() {
	holders := c.groupHolders()
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		slices.SortFunc(holders[name], func(a, b holder) int { return cmp.Compare(a.FencingToken, b.FencingToken) })
		c.checkHolders(holders[name])
	}
}

// checkHolders compares each of holders, which are sorted by fencing token, with all of its predecessors.
func (c *checker) checkHolders(holders []holder) {
	// Of the predecessors, longestHolders has the one with the latest heldUntil on each clock, and lastReleased the one with the highest releaseVersion.
	longestHolders, lastReleased := map[ClockID]holder{}, holder{}
	for _, next := range holders {
		if known, source := c.times.findCommitted(next.Operation, 0); next.FencingToken <= known {
			c.addViolation(RuleLockOrder, next.Operation, "fencing token %d is not above the version of the earlier %v", next.FencingToken, source)
		}
		switch previous := longestHolders[next.Clock]; {
		case next.End >= previous.heldUntil:
		case next.End < previous.End:
			c.addViolation(RuleLockOrder, next.Operation, "fencing token %d is above the token %d of the later holder %v",
				next.FencingToken, previous.FencingToken, previous.Operation)
		default:
			c.addViolation(RuleLockExclusion, next.Operation, "the lock was held until at least %v by %v", previous.heldUntil, previous.Operation)
		}
		if next.Token.Version < lastReleased.releaseVersion {
			c.addViolation(RuleLockHandover, next.Operation, "the session's token is below version %d, which released the earlier %v",
				lastReleased.releaseVersion, lastReleased.Operation)
		}
		if next.heldUntil > longestHolders[next.Clock].heldUntil {
			longestHolders[next.Clock] = next
		}
		if next.releaseVersion > lastReleased.releaseVersion {
			lastReleased = next
		}
	}
}

// listLockClaims returns the known versions of Lock and Unlock calls, and a bound on their other
// versions. A call that fails may still commit, and then deletes its key in the background.
func (c *checker) listLockClaims() (claims []claim, maxUnobservedCount uint64) {
	for _, operation := range c.history.Operations {
		switch {
		case operation.Kind != KindLock && operation.Kind != KindUnlock:
		case !operation.hasSucceeded():
			maxUnobservedCount += 2
		case operation.Kind == KindLock:
			claims = append(claims, claim{operation.FencingToken, operation})
		default:
			claims = append(claims, claim{operation.Token.Version, operation})
		}
	}
	return claims, maxUnobservedCount
}
