// Package lease holds the leases, and the keys whose life a lease or a TTL limits. It changes no key of
// the tree: it follows the write sets of commits, and returns the keys that its caller must delete.
package lease

import (
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// Grant adds the lease id, unless that passes a limit.
func (t *Table) Grant(context replicated.Context, user uint32, id kv.LeaseID, ttl time.Duration) error {
	if err := t.checkLeaseCount(user); err != nil {
		return err
	}
	t.addLease(leaseRecord{id: id, ttl: ttl, renewedAt: context.LogTime, user: user})
	return nil
}

// Renew returns the lease's TTL, zero if it does not exist, or wire.DeniedTTL.
func (t *Table) Renew(context replicated.Context, user uint32, id kv.LeaseID, isLockKey func(key string) bool) time.Duration {
	mustStay := func(key string) bool { return context.Level >= replicated.LevelIntegrity && isLockKey(key) }
	if user != 0 && (t.isForeign(id, user) || context.Policy.GetAccess(user).CheckAnyWrite() != nil || t.authorizeLeasedKeys(context, user, id, mustStay) != nil) {
		return wire.DeniedTTL
	}
	return t.renewLease(id, context.LogTime)
}

// ExtendAll renews every lease at the log time now, in constant time.
func (t *Table) ExtendAll(now time.Duration) { t.extendedAt = now }

// HasMoreKeys reports whether the lease has more than keyCount keys.
func (t *Table) HasMoreKeys(id kv.LeaseID, keyCount int) bool {
	for start := ""; keyCount >= 0; {
		switch leased, isFound := t.findLeasedKey(id, start); {
		case !isFound:
			return false
		case t.isAttached(leased):
			start, keyCount = leased.key+"\x00", keyCount-1
		default:
			t.removeLeasedKey(leased)
		}
	}
	return true
}

// Revoke removes a lease if it exists, and returns its keys, which the caller must delete.
func (t *Table) Revoke(id kv.LeaseID) []string {
	keys := t.removeLease(id, nil)
	t.attachments.removeAll(keys)
	return keys
}

// AuthorizeOperations checks that the restricted user granted every existing lease that operations name.
// A revocation deletes the lease's keys, so it needs a grant for each.
func (t *Table) AuthorizeOperations(context replicated.Context, user uint32, operations []kv.Operation) error {
	for index := range operations {
		if id := operations[index].Lease; id != 0 && t.isForeign(id, user) {
			return kv.Errorf(kv.CodePermissionDenied, "lease %d does not belong to user %d", id, user)
		}
	}
	if first := &operations[0]; first.Kind == kv.OperationRevokeLease {
		return t.authorizeLeasedKeys(context, user, first.Lease, func(string) bool { return false })
	}
	return nil
}

// RemoveWithin removes the leases that have keys under prefix and none elsewhere. The caller then deletes prefix.
// So that a large job does not stall commits, it stops after MaxExpiryCount leases or kv.MaxLeaseKeys keys. The rest expire.
func (t *Table) RemoveWithin(prefix string) {
	isVisited, keyCount := map[kv.LeaseID]bool{}, 0
	t.attachments.root.visitLeased(prefix, func(attached *attachment) bool {
		if !isVisited[attached.lease] && !t.hasKeyOutside(attached.lease, prefix) {
			t.removeLeaseRecord(attached.lease)
		}
		isVisited[attached.lease] = true
		keyCount++
		return len(isVisited) < MaxExpiryCount && keyCount < kv.MaxLeaseKeys
	})
}

// hasKeyOutside reports whether the lease has a key that does not start with prefix, which ends in "/".
func (t *Table) hasKeyOutside(id kv.LeaseID, prefix string) bool {
	for start := ""; ; {
		switch leased, isFound := t.findLeasedKey(id, start); {
		case !isFound:
			return false
		case strings.HasPrefix(leased.key, prefix):
			start = string(kv.PrefixEnd([]byte(prefix)))
		case t.isAttached(leased):
			return true
		default:
			t.removeLeasedKey(leased)
		}
	}
}

// Inspect sets the Leases and LeaseCount of result to those with keys under prefix, at the log time now.
func (s *State) Inspect(prefix string, now time.Duration, result *kv.Inspection) {
	keyCounts := map[kv.LeaseID]uint32{}
	s.attachmentRoot.visitLeased(prefix, func(attached *attachment) bool {
		if keyCounts[attached.lease] == 0 && len(result.Leases) < kv.MaxInspectedLeases {
			result.Leases = append(result.Leases, kv.LeaseSummary{ID: attached.lease, FirstKey: attached.key})
		}
		keyCounts[attached.lease]++
		return true
	})
	result.LeaseCount = uint32(len(keyCounts))
	for index := range result.Leases {
		summary := &result.Leases[index]
		_, granted, _ := s.leases.Get(summary.ID)
		summary.User, summary.TTL, summary.KeyCount = granted.user, granted.ttl, keyCounts[summary.ID]
		summary.RenewalAge = now - s.renewals.getTime(granted.slot)
	}
}
