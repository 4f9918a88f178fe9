package adminserver

import (
	"cmp"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

// memoryCheckTicks separates the leader's comparisons of the voters' memory limits with the replicated one.
const memoryCheckTicks = 20

// TickMemoryLimit makes a leader replicate the limit of the smallest voter.
func (s *Server) TickMemoryLimit() {
	node := s.Supervisor.Node
	if node == nil || !node.IsLeader() || s.Pipeline.Applied.Snapshot.Level < statemachine.LevelCapacity || !s.Config.Memory.GetLimit().IsSet() {
		return
	}
	if s.TickCount < s.nextMemoryCheckTick {
		return
	}
	s.nextMemoryCheckTick = s.TickCount + memoryCheckTicks
	s.CollectStatus(func(status kv.Status) {
		current := status.Memory.Limit
		if next := selectMemoryLimit(status.Members, current); node.IsLeader() && !node.IsStopped && s.Supervisor.IsServing && next != current {
			s.Logger.Info("changing the store's memory limit", "member", next.Member, "cause", next.Cause, "bytes", next.Bytes, "quota_bytes", next.QuotaBytes)
			s.Inbox.Propose(statemachine.AppendMemoryLimit(nil, next), func(error) {})
		}
	})
}

// selectMemoryLimit returns the smallest of the voters' limits. A voter that reports none is only known
// to have room for current, so the limit does not rise until that voter answers or is removed.
func selectMemoryLimit(members []kv.MemberStatus, current kv.MemoryLimit) kv.MemoryLimit {
	var limits []kv.MemoryLimit
	for _, member := range members {
		if limit := cmp.Or(member.MemoryLimit, current); member.IsVoter && limit.IsSet() {
			limits = append(limits, limit)
		}
	}
	if len(limits) == 0 {
		return current
	}
	// Among equal quotas, the current member stays, which saves a log entry.
	smallest := slices.MinFunc(limits, func(a, b kv.MemoryLimit) int { return cmp.Compare(a.QuotaBytes, b.QuotaBytes) })
	if smallest.QuotaBytes == current.QuotaBytes && slices.Contains(limits, current) {
		smallest = current
	}
	for _, limit := range limits {
		smallest.LeaseQuotaBytes = min(smallest.LeaseQuotaBytes, limit.LeaseQuotaBytes)
	}
	return smallest
}

// checkMemory returns an error if the learner called name reports too little memory for the store as it is.
// One that is as large as the smallest voter passes, so that a voter of an overfull store can be replaced.
func (s *changeStep) checkMemory(name string) error {
	usage := s.status.Memory
	neededBytes, neededLeaseBytes := min(usage.UsedBytes, usage.Limit.QuotaBytes), min(usage.LeaseBytes, usage.Limit.LeaseQuotaBytes)
	for _, member := range s.status.Members {
		limit := member.MemoryLimit
		if member.Name == name && limit.IsSet() && (neededBytes > limit.QuotaBytes || neededLeaseBytes > limit.LeaseQuotaBytes) {
			return newChangeRefusal("%s, which is too small for a voter: it has room for %d MiB of keys and values and %d MiB of leases, "+
				"and the store's take %d and %d MiB; restart it with more memory, or remove it",
				limit, limit.QuotaBytes>>20, limit.LeaseQuotaBytes>>20, usage.UsedBytes>>20, usage.LeaseBytes>>20)
		}
	}
	return nil
}
