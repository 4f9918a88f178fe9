package member

import (
	"holloway.example/rootcast/internal/histogram"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/raftnode"
)

// Stats is a copy of a Replica's counters and current state.
type Stats struct {
	Health Health
	// Counters has the names of kv.MemberStatus.Counters.
	Counters         map[string]uint64
	LogSyncDurations histogram.Histogram
	StageDurations   base.StageDurations
	// LeaderChanges is indexed by LeaderChangeReason.
	LeaderChanges [base.LeaderChangeReasonCount]uint64

	KeyCount, DataBytes, QuotaBytes uint64
	PeerCount, ConnectedPeerCount   int
	raftnode.Stats                  // zero while Raft is stopped
}

// GetStats runs on the Replica's loop.
func (r *Replica) GetStats() Stats {
	snapshot := r.applied.Snapshot
	stats := Stats{
		Health: r.health, Counters: r.env.Counters.Collect(), LogSyncDurations: r.env.Counters.LogSyncDurations,
		KeyCount: snapshot.Tree.KeyCount(), DataBytes: snapshot.Tree.DataBytes(), QuotaBytes: r.applier.GetMachine().State().Limits.QuotaBytes,
		PeerCount: len(r.network.Peers), StageDurations: r.env.Counters.StageDurations, LeaderChanges: r.env.Counters.LeaderChanges,
	}
	for _, peer := range r.network.Peers {
		if peer.IsConnected() {
			stats.ConnectedPeerCount++
		}
	}
	if r.consensus != nil {
		stats.Stats = r.consensus.GetStats()
	}
	return stats
}
