package member

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"holloway.example/rootcast/internal/flow"
	"holloway.example/rootcast/internal/histogram"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/proposal"
)

// Stats is a copy of a Replica's counters and current state.
type Stats struct {
	Health Health
	// Counters has the names of kv.MemberStatus.Counters.
	Counters         map[string]uint64
	LogSyncDurations histogram.Histogram
	StageDurations   base.StageDurations
	// LeaderChanges is indexed by LeaderChangeReason.
	LeaderChanges [leaderChangeReasonCount]uint64

	KeyCount, DataBytes, QuotaBytes uint64
	PeerCount, ConnectedPeerCount   int
	// The remaining fields are zero while Raft is stopped.
	RaftTerm, CommitIndex, AppliedIndex uint64
	ApplyLag                            time.Duration
	LogBytes, CheckpointBytes           int64
	// The bytes that wait for an entry, for the credit, for a majority, and for the leader's answer.
	ProposalBytes, StagedBytes, UncommittedBytes, ForwardedBytes int
	// CreditBytes and Followers are set on the leader, and EchoScores, by member name, on a follower.
	CreditBytes int
	Followers   []FollowerStats
	EchoScores  map[string]flow.Score
}

// FollowerStats describes the leader's replication to one other member.
type FollowerStats struct {
	kv.FollowerStatus
	// HeldBytes wait for the credit, and InFlightBytes for an acknowledgment.
	HeldBytes, InFlightBytes int
	AcknowledgmentDurations  histogram.Histogram
}

// GetStats runs on the Replica's loop.
func (r *Replica) GetStats() Stats {
	snapshot := r.applied.Snapshot
	stats := Stats{
		Health: r.health, Counters: r.env.Counters.Collect(), LogSyncDurations: r.env.Counters.LogSyncDurations,
		KeyCount: snapshot.Tree.KeyCount(), DataBytes: snapshot.Tree.DataBytes(), QuotaBytes: r.applier.GetMachine().State().Limits.QuotaBytes,
		PeerCount: len(r.network.Peers), StageDurations: r.env.Counters.StageDurations, LeaderChanges: r.leaderChanges,
	}
	for _, peer := range r.network.Peers {
		if peer.IsConnected() {
			stats.ConnectedPeerCount++
		}
	}
	if c := r.consensus; c != nil {
		stats.RaftTerm, stats.CommitIndex, stats.AppliedIndex = c.hardState.GetTerm(), c.hardState.GetCommit(), snapshot.Index
		stats.ApplyLag, stats.LogBytes, stats.CheckpointBytes = c.applies.MeasureLag(), c.Store.LogBytes(), c.Store.CheckpointBytes()
		stats.ProposalBytes, stats.StagedBytes = proposal.MeasureBatches(c.proposer.queue), c.stager.ByteCount
		stats.UncommittedBytes, stats.ForwardedBytes = c.applies.Unapplied.MeasureUncommitted(stats.CommitIndex), c.forwarder.ByteCount
		stats.Followers, stats.EchoScores = c.collectFollowerStats(), c.collectEchoScores()
		if c.isLeader() {
			stats.CreditBytes = c.credit.GetLimit(c.Loop.Now())
		}
	}
	return stats
}

// collectFollowerStats returns nil unless this member is the leader.
func (c *consensus) collectFollowerStats() (followers []FollowerStats) {
	if !c.isLeader() || c.stageTimers.leaderTerm != c.hardState.GetTerm() {
		return nil
	}
	now, commitIndex := c.Loop.Now(), c.hardState.GetCommit()
	c.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := c.replica.network.FindID(raftID)
		if peer == nil {
			return
		}
		state := c.remotes[peer]
		follower := FollowerStats{InFlightBytes: state.appends.sentBytes, AcknowledgmentDurations: state.timer.durations}
		follower.FollowerStatus = kv.FollowerStatus{
			Name: peer.Name, LagEntryCount: commitIndex - min(progress.Match, commitIndex),
			LagSeconds: state.timer.measureOldestAge(now).Seconds(), AcknowledgmentSeconds: state.timer.computeMedian(now).Seconds(),
		}
		for _, message := range state.appends.held {
			follower.HeldBytes += base.MeasureEntries(message.GetEntries())
		}
		followers = append(followers, follower)
	})
	return followers
}

// collectEchoScores returns nil unless this member is a follower with a leader, since no other sends echoes.
func (c *consensus) collectEchoScores() map[string]flow.Score {
	if c.isLeader() || c.leaderID == raft.None || !c.members.FindID(c.raftID).IsVoter {
		return nil
	}
	scores := map[string]flow.Score{}
	for _, peer := range c.replica.network.Peers {
		scores[peer.Name] = c.remotes[peer].echo.score
	}
	return scores
}
