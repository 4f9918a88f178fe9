package recovery

import (
	"maps"
	"slices"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/rejoin"
)

// hintLifetimeTicks outlasts the interval between the dials of a running member.
const hintLifetimeTicks = 3 * base.RetryTicks

// storeHint is the last announcement of a member of another store.
type storeHint struct {
	rejoin.State
	hasElected bool
	members    membership.Set // empty unless the sender has confirmed it
	tick       int
}

// storeHints holds a storeHint by its sender's name.
type storeHints map[string]storeHint

func (h storeHints) removeExpired(tick int) {
	maps.DeleteFunc(h, func(_ string, hint storeHint) bool { return tick-hint.tick > hintLifetimeTicks })
}

// findBest returns the hint whose members to ask, or a zero one. It excludes replaced stores, and takes the store that most
// members of the cluster file announce, at least one. Generations and membership versions only break ties: a restore resets both.
func (h storeHints) findBest(listed []base.Peer, ownName string, additions additionTable) (best storeHint) {
	var bestRank []uint64
	for _, name := range slices.Sorted(maps.Keys(h)) {
		hint := h[name]
		var holderCount uint64
		for _, peer := range listed {
			if h[peer.Name].Store == hint.Store {
				holderCount++
			}
		}
		rank := []uint64{holderCount, hint.Generation, hint.members.Version}
		if holderCount > 0 && hint.members.List != nil && !h.isReplaced(hint, ownName, additions) && slices.Compare(rank, bestRank) > 0 {
			best, bestRank = hint, rank
		}
	}
	return best
}

// isReplaced believes only a voter of candidate, or a store that lists this member. Any other sender may hold a trial restore.
func (h storeHints) isReplaced(candidate storeHint, ownName string, additions additionTable) bool {
	for sender, hint := range h {
		reporter, self := candidate.members.FindName(sender), candidate.members.FindName(ownName)
		isTrusted := reporter.IsVoter && !additions.wasAddedAfter(candidate.Store, reporter.RaftID, hint.Store) ||
			hint.members.FindName(ownName).RaftID != 0 && !additions.wasListedEarlier(candidate.Store, self.RaftID, hint.State)
		if isTrusted && hint.hasElected && hint.Lineage.ListFenced().Contains(candidate.Store) {
			return true
		}
	}
	return false
}

func (h storeHints) isHeldByMajority(hint storeHint) bool {
	holderCount := 0
	for _, member := range hint.members.List {
		if member.IsVoter && h[member.Name].Store == hint.Store {
			holderCount++
		}
	}
	return holderCount >= hint.members.CountQuorum()
}
