package recovery

import (
	"maps"
	"slices"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/model/kv"
)

// hintLifetimeTicks outlasts the interval between the dials of a running member.
const hintLifetimeTicks = 3 * base.RetryTicks

// storeHint is the last announcement of a member of another store.
type storeHint struct {
	store      kv.StoreID
	generation uint64
	members    membership.Set // empty unless the sender has confirmed it
	tick       int
}

// storeHints holds a storeHint by its sender's name.
type storeHints map[string]storeHint

func (h storeHints) removeExpired(tick int) {
	maps.DeleteFunc(h, func(_ string, hint storeHint) bool { return tick-hint.tick > hintLifetimeTicks })
}

// findBest returns the hint whose members to ask, or a zero one. It excludes generations below minGeneration, and takes the
// store that most members of the cluster file announce, at least one. Generations and membership versions only break ties.
func (h storeHints) findBest(listed []base.Peer, minGeneration uint64) (best storeHint) {
	var bestRank []uint64
	for _, name := range slices.Sorted(maps.Keys(h)) {
		hint := h[name]
		var holderCount uint64
		for _, peer := range listed {
			if h[peer.Name].store == hint.store {
				holderCount++
			}
		}
		rank := []uint64{holderCount, hint.generation, hint.members.Version}
		if holderCount > 0 && hint.members.List != nil && hint.generation >= minGeneration && slices.Compare(rank, bestRank) > 0 {
			best, bestRank = hint, rank
		}
	}
	return best
}

func (h storeHints) isHeldByMajority(hint storeHint) bool {
	holderCount := 0
	for _, member := range hint.members.List {
		if member.IsVoter && h[member.Name].store == hint.store {
			holderCount++
		}
	}
	return holderCount >= hint.members.CountQuorum()
}
