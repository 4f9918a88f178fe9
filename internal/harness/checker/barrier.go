package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// barrierGroup holds the calls of one barrier name.
//
// A call counts in at most one completed round. A call that began before the faults healed
// and failed may have counted in any later one: a fault can delay both its arrival and
// its withdrawal, and the rank's next call may then learn of that completion.
type barrierGroup struct {
	size int
	// released and failed hold the calls by rank. A call that never returned is failed.
	released, failed map[int][]*Operation
	// releases has one released call for each version, in version order.
	releases []*Operation
	// maxUnobservedCount bounds the completions that released no call. checkBarriers sets it.
	maxUnobservedCount int
}

func compareVersions(a, b *Operation) int { return cmp.Compare(a.Token.Version, b.Token.Version) }

// groupBarriers returns the groups in name order.
func groupBarriers(operations []*Operation) []*barrierGroup {
	byName := map[string]*barrierGroup{}
	for _, call := range operations {
		if call.Kind != KindBarrier {
			continue
		}
		group := byName[call.Barrier.Name]
		if group == nil {
			group = &barrierGroup{size: call.Barrier.Size, released: map[int][]*Operation{}, failed: map[int][]*Operation{}}
			byName[call.Barrier.Name] = group
		}
		if rank := call.Barrier.Rank; call.hasSucceeded() {
			group.released[rank] = append(group.released[rank], call)
			group.releases = append(group.releases, call)
		} else {
			group.failed[rank] = append(group.failed[rank], call)
		}
	}
	var groups []*barrierGroup
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		group := byName[name]
		slices.SortStableFunc(group.releases, compareVersions)
		group.releases = slices.CompactFunc(group.releases, func(a, b *Operation) bool { return compareVersions(a, b) == 0 })
		groups = append(groups, group)
	}
	return groups
}

// ComputeWithdrawalDelay returns how long a failed call may count on a healed store. deadlineSlack
// is that of Check, and applies to the scheduling of the brokers and of the members.
func ComputeWithdrawalDelay(deadlineSlack time.Duration) time.Duration {
	return time.Second + 2*deadlineSlack
}

func (c *checker) checkBarriers(groups []*barrierGroup, withdrawalDelay time.Duration) {
	for _, group := range groups {
		group.maxUnobservedCount = len(group.failed[0])
		for rank := range group.size {
			group.maxUnobservedCount = min(group.maxUnobservedCount, c.matchArrivals(group, rank))
			c.checkWithdrawals(group, rank, withdrawalDelay)
		}
		for _, call := range group.failed[0] {
			c.checkBarrierProgress(group, call)
		}
	}
}

// matchArrivals finds, for each completion, a distinct call of rank that began
// before it. It returns the number of failed calls that are left over.
func (c *checker) matchArrivals(group *barrierGroup, rank int) int {
	// A call began before the completion at version only if that version was not yet known.
	findKnownVersion := func(call *Operation) uint64 {
		version, _ := c.times.findCommitted(call, 0)
		return max(version, call.writeVersion)
	}
	failed := group.failed[rank]
	slices.SortStableFunc(failed, func(a, b *Operation) int { return cmp.Compare(findKnownVersion(a), findKnownVersion(b)) })
	takeFailedCall := func(version uint64) bool {
		if len(failed) == 0 || findKnownVersion(failed[0]) >= version {
			return false
		}
		failed = failed[1:]
		return true
	}
	released := group.released[rank]
	slices.SortStableFunc(released, compareVersions)
	for _, release := range group.releases {
		version := release.Token.Version
		if (len(released) == 0 || released[0].Token.Version != version) && !takeFailedCall(version) {
			c.addViolation(RuleBarrierEarly, release, "rank %d has no call that can have counted in this round", rank)
		}
		for ; len(released) > 0 && released[0].Token.Version == version; released = released[1:] {
			if findKnownVersion(released[0]) >= version && !takeFailedCall(version) {
				c.explainLateArrival(released[0])
			}
		}
	}
	return len(failed)
}

// checkWithdrawals reports each completion for which rank has only calls that were withdrawn before it.
func (c *checker) checkWithdrawals(group *barrierGroup, rank int, withdrawalDelay time.Duration) {
	hasBegunBefore := func(call *Operation, version uint64) bool {
		knownVersion, _ := c.times.findCommitted(call, 0)
		return knownVersion < version
	}
	waitedVersions := map[uint64]bool{}
	for _, call := range group.released[rank] {
		if hasBegunBefore(call, call.Token.Version) {
			waitedVersions[call.Token.Version] = true
		}
	}
	withdrawnVersions := map[*Operation]uint64{}
	for _, call := range group.failed[rank] {
		withdrawnVersions[call] = c.findWithdrawnVersion(call, withdrawalDelay)
	}
	for _, release := range group.releases {
		version := release.Token.Version
		if waitedVersions[version] {
			continue
		}
		calls := slices.DeleteFunc(slices.Clone(group.failed[rank]), func(call *Operation) bool { return !hasBegunBefore(call, version) })
		if len(calls) > 0 && !slices.ContainsFunc(calls, func(call *Operation) bool { return version < withdrawnVersions[call] }) {
			c.addViolation(RuleBarrierWithdrawal, release, "the round completed over %v after the end of %v", withdrawalDelay, calls[len(calls)-1])
		}
	}
}

// findWithdrawnVersion returns the lowest version of a commit that began withdrawalDelay after
// the end of call, which failed. It returns math.MaxUint64 if nothing bounds the withdrawal.
func (c *checker) findWithdrawnVersion(call *Operation, withdrawalDelay time.Duration) uint64 {
	version := uint64(math.MaxUint64)
	if !call.hasReturned() || !c.isAfterHealing(call) {
		return version
	}
	for _, later := range c.history.Operations {
		if later.Kind == KindCommit && later.hasSucceeded() && later.Clock == call.Clock && later.Start > call.End+withdrawalDelay {
			version = min(version, later.Token.Version)
		}
	}
	return version
}

// explainLateArrival reports a call that was released by a completion that preceded it.
func (c *checker) explainLateArrival(call *Operation) {
	if call.writeVersion >= call.Token.Version {
		c.addViolation(RuleBarrierToken, call, "the token does not cover the fence's writes at version %d", call.writeVersion)
		return
	}
	if version, source := c.times.findSessionVersion(call); version >= call.Token.Version && source.Kind == KindCommit {
		c.addViolation(RuleBarrierToken, call, "the token does not cover the rank's earlier %v", source)
		return
	}
	_, source := c.times.findCommitted(call, 0)
	c.addViolation(RuleBarrierEarly, call, "the round had completed before this rank called, as shown by the earlier %v", source)
}

// checkBarrierProgress reports a round of a healed store that did not complete,
// although all ranks waited in it together for half of first's timeout.
func (c *checker) checkBarrierProgress(group *barrierGroup, first *Operation) {
	if first.Deadline == 0 || !c.isAfterHealing(first) {
		return
	}
	minOverlap := (first.Deadline - first.Start) / 2
	start, end := first.Start, first.End
	for rank := range group.size {
		index := slices.IndexFunc(group.failed[rank], func(call *Operation) bool {
			return call.Clock == first.Clock && c.isAfterHealing(call) && measureOverlap(call, start, end) > minOverlap
		})
		if index < 0 {
			return
		}
		start, end = max(start, group.failed[rank][index].Start), min(end, group.failed[rank][index].End)
	}
	c.addViolation(RuleProgress, first, "all ranks waited from %v to %v, after the faults healed, and none was released", start, end)
}

func measureOverlap(call *Operation, start, end time.Duration) time.Duration {
	return min(end, call.End) - max(start, call.Start)
}
