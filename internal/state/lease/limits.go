package lease

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

// OverheadBytes estimates the memory of a lease besides its keys.
const OverheadBytes = 448

// Limits bounds a Table. Past any of them, a commit that adds a lease or a key is refused.
type Limits struct {
	LeaseCount, LeasedKeyBytes uint64
	// Memory bounds both together by its LeaseQuotaBytes, if it is set.
	Memory kv.MemoryLimit
}

// SetLimits must precede the first grant or write.
func (t *Table) SetLimits(limits Limits) { t.limits = limits }

// Usage counts the elements of each collection of a Table.
type Usage struct {
	LeaseCount, DeadlineCount, LeasedKeyCount, UserCount int
	// KeyBytes is the sum of MeasureAttachment over the keys with a lease or a TTL.
	KeyBytes uint64
}

// GetUsage takes constant time. LeasedKeyCount includes deleted keys until Sweep has removed them.
func (t *Table) GetUsage() Usage {
	return Usage{len(t.live), t.expiries.Len(), t.leasedKeys.Len(), len(t.userCounts), t.summarizeAttachments().totalBytes}
}

// MeasureBytes estimates the memory that counts against the lease quota.
func (t *Table) MeasureBytes() uint64 {
	return uint64(t.leases.Len())*OverheadBytes + t.summarizeAttachments().totalBytes
}

// limitByLeaseQuota lowers maxCount to the number of units of unitBytes that fit in the lease quota beside otherBytes.
// If it does, explanation is the end of a refusal's message.
func (t *Table) limitByLeaseQuota(maxCount, unitBytes, otherBytes uint64) (_ uint64, explanation leaseLimitCause) {
	limit := &t.limits.Memory
	if count := (limit.LeaseQuotaBytes - min(otherBytes, limit.LeaseQuotaBytes)) / unitBytes; limit.IsSet() && count < maxCount {
		return count, leaseLimitCause{limit}
	}
	return maxCount, leaseLimitCause{}
}

// leaseLimitCause is formatted only for a refusal.
type leaseLimitCause struct{ limit *kv.MemoryLimit }

func (c leaseLimitCause) String() string {
	if c.limit == nil {
		return ""
	}
	return ", because " + c.limit.String()
}

// checkLeaseCount lets a user hold no more leases than remain free, so that it always leaves room for others.
func (t *Table) checkLeaseCount(user uint32) error {
	count := uint64(t.leases.Len())
	limit, explanation := t.limitByLeaseQuota(t.limits.LeaseCount, OverheadBytes, t.summarizeAttachments().totalBytes)
	if count >= limit {
		return kv.Errorf(kv.CodeQuotaExceeded, "the store has %d leases, and the limit is %d%s", count, limit, explanation)
	}
	if userCount := t.userCounts[user]; !budget.IsWithinShare(userCount+1, count, limit) {
		return kv.Errorf(kv.CodeQuotaExceeded, "user %d has %d leases, and only %d of the store's %d are free", user, userCount, limit-count, limit)
	}
	return nil
}

// CheckWrites returns an error if a put names a lease that has ended, or if writes would pass a limit.
// From replicated.LevelIntegrity on, the keys that they detach are credited, except by a prefix deletion.
func (t *Table) CheckWrites(context replicated.Context, user uint32, writes []txn.Write) error {
	err := t.checkAddedKeys(context, user, writes)
	if err != nil && context.Level >= replicated.LevelIntegrity && t.fitsWithCredit(context, user, writes) {
		return nil
	}
	return err
}

// checkAddedKeys is CheckWrites without credit, and so reads no key of a write that has no lifetime.
func (t *Table) checkAddedKeys(context replicated.Context, user uint32, writes []txn.Write) error {
	var addedCounts map[kv.LeaseID]int
	isCounted := map[leasedKey]bool{}
	initialBytes := t.summarizeAttachments().totalBytes
	totalBytes := initialBytes
	for index := range writes {
		next := &writes[index]
		if next.KeepsLifetime {
			if err := t.checkTTLWriter(context, user, next.Key); err != nil {
				return err
			}
		}
		put := leasedKey{next.Lease, next.Key}
		if !next.HasLifetime() || isCounted[put] {
			continue
		}
		if !context.Level.CountsRepeatedPuts() {
			isCounted[put] = true
		}
		previous, isAttached := t.attachments.findAttachment(next.Key)
		if !isAttached {
			totalBytes += MeasureAttachment(next.Key)
		}
		if next.Lease == 0 || next.Lease == previous.lease || next.Origin == txn.OriginMove {
			continue
		}
		if _, ok := t.live[next.Lease]; !ok {
			return kv.Errorf(kv.CodeLeaseExpired, "lease %d of key %q does not exist at version %d", next.Lease, next.Key, context.Version)
		}
		if addedCounts == nil {
			addedCounts = map[kv.LeaseID]int{}
		}
		addedCounts[next.Lease]++
		if err := t.checkKeyCount(next.Lease, addedCounts[next.Lease]); err != nil {
			return err
		}
	}
	// The limit falls with the store's memory limit, so the table may already exceed it.
	if totalBytes == initialBytes {
		return nil
	}
	limitBytes, explanation := t.computeKeyLimit(user)
	if totalBytes > limitBytes {
		return kv.Errorf(kv.CodeQuotaExceeded, "keys with a lease or a TTL would take %d bytes, and the limit is %d%s", totalBytes, limitBytes, explanation)
	}
	// No grant has more than is free while the table is at most half full.
	if freeBytes := limitBytes - totalBytes; !context.Level.LacksUserShares() && user != 0 && totalBytes > freeBytes {
		return t.checkAttachmentShares(context, user, writes, freeBytes)
	}
	return nil
}

// computeKeyLimit returns the limit on the keys with a lifetime, for a write by user.
func (t *Table) computeKeyLimit(user uint32) (limitBytes uint64, explanation leaseLimitCause) {
	limitBytes, explanation = t.limitByLeaseQuota(t.limits.LeasedKeyBytes, 1, uint64(t.leases.Len())*OverheadBytes)
	if user != 0 {
		limitBytes -= limitBytes / 4 // reserved for users with full access
	}
	return limitBytes, explanation
}

// checkAttachmentShares lets the keys with a lifetime under one grant take no more than
// freeBytes, which remain after writes, so that a job always leaves room for others.
func (t *Table) checkAttachmentShares(context replicated.Context, user uint32, writes []txn.Write, freeBytes uint64) error {
	access, grantBytes, isCounted := context.Policy.GetAccess(user), map[string]uint64{}, map[string]bool{}
	for index := range writes {
		key := writes[index].Key
		if !writes[index].HasLifetime() || isCounted[key] {
			continue
		}
		isCounted[key] = true
		if _, isAttached := t.attachments.findAttachment(key); isAttached {
			continue
		}
		prefix, _ := access.FindWritablePrefix(key)
		if grantBytes[prefix] == 0 {
			grantBytes[prefix] = t.attachments.root.measurePrefix(prefix)
		}
		if grantBytes[prefix] += MeasureAttachment(key); grantBytes[prefix] > freeBytes {
			return kv.Errorf(kv.CodeQuotaExceeded, "keys with a lease or a TTL under %.128q would take %d bytes, and only %d would remain free for other jobs",
				prefix, grantBytes[prefix], freeBytes)
		}
	}
	return nil
}
