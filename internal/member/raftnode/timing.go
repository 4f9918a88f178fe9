package raftnode

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/platform/histogram"
)

const (
	// maxIndexMarks bounds an indexTimer. At the limit, further entries share the newest mark.
	maxIndexMarks = 256
	// A follower's median is over recentSampleCount acknowledgments, of which none may be older than maxSampleAge.
	recentSampleCount = 15
	sampleInterval    = 50 * time.Millisecond
	maxSampleAge      = time.Minute
)

// indexMark records when the entries up to index entered a stage.
type indexMark struct {
	index     uint64
	startTime time.Duration
}

// indexTimer times a stage that entries enter and leave in log order. Entries that enter together give one sample.
type indexTimer struct {
	marks []indexMark // oldest first
	// EndIndex is the highest index that has entered or left.
	lastIndex uint64
}

func (t *indexTimer) startEntries(index uint64, now time.Duration) {
	if index <= t.lastIndex {
		return
	}
	t.lastIndex = index
	if len(t.marks) == maxIndexMarks {
		t.marks[maxIndexMarks-1].index = index
	} else {
		t.marks = append(t.marks, indexMark{index, now})
	}
}

// finishEntries adds the durations of the entries up to index to durations, and reports whether there were any.
func (t *indexTimer) finishEntries(index uint64, now time.Duration, durations *histogram.Histogram) bool {
	count := 0
	for ; count < len(t.marks) && t.marks[count].index <= index; count++ {
		durations.Observe(now - t.marks[count].startTime)
	}
	t.marks, t.lastIndex = slices.Delete(t.marks, 0, count), max(t.lastIndex, index)
	return count > 0
}

// measureOldestAge returns zero if no entry is in the stage.
func (t *indexTimer) measureOldestAge(now time.Duration) time.Duration {
	if len(t.marks) == 0 {
		return 0
	}
	return now - t.marks[0].startTime
}

// followerTimer times entries, on the leader, from their proposal to one follower's acknowledgment.
type followerTimer struct {
	indexTimer
	durations histogram.Histogram
	// recent and recentTimes are rings, whose oldest element is at sampleCount modulo their length.
	recent, recentTimes [recentSampleCount]time.Duration
	sampleCount         int
	nextSampleTime      time.Duration
}

// recordResponse takes a MsgAppResp of the current term.
func (t *followerTimer) recordResponse(response *raftpb.Message, now time.Duration) {
	latency := t.measureOldestAge(now)
	if !response.GetReject() && t.finishEntries(response.GetIndex(), now, &t.durations) && now >= t.nextSampleTime {
		index := t.sampleCount % recentSampleCount
		t.recent[index], t.recentTimes[index] = latency, now
		t.sampleCount, t.nextSampleTime = t.sampleCount+1, now+sampleInterval
	}
}

// computeMedian returns zero without enough recent samples.
func (t *followerTimer) computeMedian(now time.Duration) time.Duration {
	if t.sampleCount < recentSampleCount || now-t.recentTimes[t.sampleCount%recentSampleCount] > maxSampleAge {
		return 0
	}
	sorted := t.recent
	slices.Sort(sorted[:])
	return sorted[recentSampleCount/2]
}

// stageTimers holds the measurements in progress of one Raft instance.
type stageTimers struct {
	*raftState
	followers          peernet.States[followerTimer]
	replication, apply indexTimer
	// leaderTerm is the term to which replication and every followerTimer belong.
	leaderTerm uint64
}

// timeStages is called in each flush, after the proposals. A flush follows every event that ends a stage.
func (t *stageTimers) timeStages(lastIndex uint64, now time.Duration) {
	durations, commitIndex := &t.Counters.StageDurations, t.HardState.GetCommit()
	t.apply.finishEntries(t.applied.Snapshot.Index, now, &durations.Apply)
	t.apply.startEntries(commitIndex, now)
	if !t.IsLeader() {
		return
	}
	isNewTerm := t.leaderTerm != t.HardState.GetTerm()
	if isNewTerm {
		t.leaderTerm, t.replication = t.HardState.GetTerm(), indexTimer{}
	}
	if lastIndex > t.replication.lastIndex {
		for _, peer := range t.network.Peers {
			timer := t.followers.Get(peer)
			if isNewTerm {
				*timer = followerTimer{durations: timer.durations}
			}
			timer.startEntries(lastIndex, now)
		}
	}
	t.replication.startEntries(lastIndex, now)
	t.replication.finishEntries(commitIndex, now, &durations.Replication)
}

// Stats is a copy of a Node's current state.
type Stats struct {
	RaftTerm, CommitIndex, AppliedIndex uint64
	ApplyLag                            time.Duration
	LogBytes, CheckpointBytes           int64
	// The bytes that wait for an entry, for the congestion window, for a majority, and for the leader's answer.
	ProposalBytes, StagedBytes, UncommittedBytes, ForwardedBytes int
	// CommitLag is the age of the oldest uncommitted entry on the leader, and zero on a follower.
	CommitLag time.Duration
	// CongestionWindowBytes and Followers are set on the leader, and EchoScores, by member name, on a follower.
	CongestionWindowBytes int
	Followers             []FollowerStats
	EchoScores            map[string]flow.Score
}

// FollowerStats describes the leader's replication to one other member.
type FollowerStats struct {
	kv.FollowerStatus
	// HeldBytes wait for the congestion window, and InFlightBytes for an acknowledgment.
	HeldBytes, InFlightBytes int
	AcknowledgmentDurations  histogram.Histogram
}

// GetStats copies the state of every part.
func (n *Node) GetStats() Stats {
	stats := Stats{
		RaftTerm: n.HardState.GetTerm(), CommitIndex: n.HardState.GetCommit(), AppliedIndex: n.applied.Snapshot.Index,
		ApplyLag: n.Applies.MeasureLag(), LogBytes: n.Store.LogBytes(), CheckpointBytes: n.Store.CheckpointBytes(),
		ProposalBytes: proposal.MeasureBatches(n.proposer.queue), StagedBytes: n.proposer.stager.ByteCount,
		UncommittedBytes: n.Applies.Unapplied.MeasureUncommitted(n.HardState.GetCommit()), ForwardedBytes: n.Forwarder.ByteCount,
		EchoScores: n.monitor.collectEchoScores(),
	}
	if n.IsLeader() {
		stats.CongestionWindowBytes = n.messages.congestionWindow.GetLimit(n.Loop.Now())
	}
	if n.IsLeader() && n.timers.leaderTerm == n.HardState.GetTerm() {
		stats.CommitLag, stats.Followers = n.timers.replication.measureOldestAge(n.Loop.Now()), n.collectFollowerStats()
	}
	return stats
}

// collectFollowerStats requires that this member leads the term of its timers.
func (n *Node) collectFollowerStats() (followers []FollowerStats) {
	now, commitIndex := n.Loop.Now(), n.HardState.GetCommit()
	n.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := n.network.FindID(raftID)
		if peer == nil {
			return
		}
		appends, timer := n.messages.getStream(peer), n.timers.followers.Get(peer)
		follower := FollowerStats{InFlightBytes: appends.sentBytes, AcknowledgmentDurations: timer.durations}
		follower.FollowerStatus = kv.FollowerStatus{
			Name: peer.Name, LagEntryCount: commitIndex - min(progress.Match, commitIndex),
			LagSeconds: timer.measureOldestAge(now).Seconds(), AcknowledgmentSeconds: timer.computeMedian(now).Seconds(),
		}
		for _, message := range appends.held {
			follower.HeldBytes += base.MeasureEntries(message.GetEntries())
		}
		followers = append(followers, follower)
	})
	return followers
}
