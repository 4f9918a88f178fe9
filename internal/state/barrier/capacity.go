package barrier

import (
	"slices"

	"github.com/RaduBerinde/btreemap"
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/state/replicated"
)

// Limits bounds a Table. See statemachine.Limits.
type Limits struct{ OpenRoundCount, OpenRoundBytes, OutcomeCount, OutcomeBytes uint64 }

// Usage describes the open rounds of a Table.
type Usage struct {
	RoundCount, DeadlineCount, OwnerCount int
	RoundBytes                            uint64
}

// GetUsage takes constant time.
func (t *Table) GetUsage() Usage {
	return Usage{t.rounds.Len(), t.deadlines.Len(), len(t.usages), t.roundBytes}
}

// totalRoundBytesFactor times Limits.OpenRoundBytes bounds the rounds of all owners.
const totalRoundBytesFactor = 4

// maxSkippedRounds bounds the work of findEvictableRound.
const maxSkippedRounds = 64

// roundUsage is the open rounds of one owner.
type roundUsage struct{ count, byteCount uint64 }

// findRoundOwner returns the user of the innermost read-write grant of name or, if several users have that grant, a hash
// of its prefix. An arrival set merges callers, so it has no user. The result is 0 without such a grant, and below LevelAccounting.
func findRoundOwner(context replicated.Context, name string) uint64 {
	if context.Level.LacksUserShares() {
		return 0
	}
	var innermost kv.Grant
	for grant := range context.Policy.FindEnclosingGrants(name) {
		switch {
		case !grant.IsWritable:
		case !innermost.IsWritable:
			innermost = grant
		case grant.Prefix == innermost.Prefix:
			return xxh3.HashString(grant.Prefix) | 1<<63
		default:
			return uint64(innermost.User)
		}
	}
	return uint64(innermost.User)
}

// adjustUsage follows the addition (1) or the removal (-1) of open.
func (t *Table) adjustUsage(open *Round, delta int) {
	usage, deltaBytes := t.usages[open.owner], uint64(delta)*open.measureOpenBytes()
	usage.count += uint64(delta)
	usage.byteCount += deltaBytes
	t.roundBytes += deltaBytes
	if t.usages[open.owner] = usage; usage.count == 0 {
		delete(t.usages, open.owner)
	}
}

// reserveCapacity frees the capacity to apply holds to target, by evicting other rounds that have no ranks.
func (t *Table) reserveCapacity(context replicated.Context, target Round, arrivalSets []wire.ArrivalSet) error {
	for !t.hasCapacity(target, arrivalSets) {
		name, isFound := t.findEvictableRound(context, target)
		if !isFound {
			usage := t.usages[target.owner]
			return kv.Errorf(kv.CodeOverloaded, "cannot open barrier %q: %d rounds of %d bytes are open, of which its user has %d of %d bytes, and the limits are %d and %d",
				target.name, t.rounds.Len(), t.roundBytes, usage.count, usage.byteCount, t.limits.OpenRoundCount, t.limits.OpenRoundBytes)
		}
		t.removeRound(name)
	}
	return nil
}

// findEvictableRound returns a round without ranks to evict for target. For wire.MaxArrivalSetTTL after a withdrawal or a challenge,
// only that round rejects a delayed arrival. From LevelIntegrity on, an owner who has more rounds cannot evict it meanwhile.
func (t *Table) findEvictableRound(context replicated.Context, target Round) (name string, isFound bool) {
	if context.Level < replicated.LevelIntegrity {
		oldest, _, isFound := t.emptyRounds.Min()
		if oldest.name == target.name {
			oldest, _, isFound = t.emptyRounds.Max()
		}
		return oldest.name, isFound && oldest.name != target.name
	}
	skippedCount := 0
	for key := range t.emptyRounds.Ascend(btreemap.Min[deadlineKey](), btreemap.Max[deadlineKey]()) {
		empty, _ := t.findRound(key.name)
		// A withdrawal fixes the size until its own time, and a challenge for up to wire.MaxArrivalSetTTL longer.
		isRecent := empty.isSizeFixed(context.LogTime - wire.MaxArrivalSetTTL)
		if key.name != target.name && (!isRecent || t.usages[empty.owner].count >= t.usages[target.owner].count) {
			return key.name, true
		}
		if skippedCount++; skippedCount == maxSkippedRounds {
			break
		}
	}
	return "", false
}

// hasCapacity lets a round start with at most a quarter of what its owner has left of Limits.OpenRoundBytes. The owner's rounds that have
// started may grow to twice that limit. Past that, holds are only renewed or withdrawn.
//
// An owner has no more bytes than remain free of the total, and a nonzero one no more rounds, so it always leaves room for others.
// Below LevelAccounting, every round has owner 0, for which the rule on the total changes nothing.
func (t *Table) hasCapacity(target Round, arrivalSets []wire.ArrivalSet) bool {
	usage := t.usages[target.owner]
	hasShare := func(addedBytes uint64) bool {
		return (t.roundBytes+usage.byteCount+addedBytes)/totalRoundBytesFactor <= t.limits.OpenRoundBytes
	}
	if target.arrivedCount == 0 {
		heldCount, addedBytes := uint64(1), 4*(target.measureOpenBytes()-target.arrivalSets.byteCount)
		if target.owner != 0 {
			heldCount += usage.count
		}
		hasSlot := target.hasArrivalSets() || budget.IsWithinShare(heldCount, uint64(t.rounds.Len()), t.limits.OpenRoundCount)
		return hasSlot && usage.byteCount+addedBytes <= t.limits.OpenRoundBytes && hasShare(addedBytes)
	}
	return hasShare(0) || !target.hasArrivalSets() || !slices.ContainsFunc(arrivalSets, func(received wire.ArrivalSet) bool {
		_, stored, isStored := target.arrivalSets.byID.Get(received.ID)
		return !isStored || slices.ContainsFunc(received.Callers, func(caller wire.Caller) bool {
			_, isHeld := slices.BinarySearch(stored.callers, caller)
			return !isHeld
		})
	})
}
