package member

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/rejoin"
)

// maxElectionBackoff bounds the doublings of the election timeout after elections that chose nobody.
const maxElectionBackoff = 3

// election is the election timer. Only a leader ticks the Raft node, because the
// library draws its timeouts from a random source that cannot be injected.
type election struct {
	// elapsedTicks counts from the last message of the leader, vote or campaign.
	elapsedTicks int
	timeoutTicks int
	// termCount is the number of terms since there was a leader.
	termCount        int
	leaderChangeTick int
}

// resetElectionTimer draws a random timeout, for when the turns of scheduleCampaign have chosen nobody.
func (c *consensus) resetElectionTimer() {
	// Votes wait for syncs, so slow disks need a longer timeout to finish an election.
	ticks := base.ElectionTicks << min(max(c.election.termCount-1, 0), maxElectionBackoff)
	c.election.elapsedTicks, c.election.timeoutTicks = 0, ticks+c.Config.Random.IntN(ticks)
}

// scheduleCampaign makes the voters other than absentID campaign one after
// another, starting after delayTicks. Unlike random timeouts, turns two ticks apart
// do not split the vote. If a leader is alive, the pre-vote fails and disturbs nothing.
func (c *consensus) scheduleCampaign(absentID uint64, delayTicks int) {
	c.election.elapsedTicks, c.election.timeoutTicks = 0, delayTicks+1
	for _, member := range c.members.List {
		if member.RaftID == c.raftID {
			break
		} else if member.IsVoter && member.RaftID != absentID {
			c.election.timeoutTicks += 2
		}
	}
}

// suspectLeader is called when the leader's connection closes, as it does when its process dies.
func (c *consensus) suspectLeader() {
	c.expectLeaderChange(reasonDisconnected)
	c.scheduleCampaign(c.leaderID, 0)
	c.ScheduleFlush()
	base.MustSucceed(c.node.ForgetLeader())
}

func (c *consensus) tickElection() {
	// A leader that returns in the same term has lost nothing, so callers wait a little for that.
	if c.leaderID == raft.None && c.replica.env.TickCount-c.election.leaderChangeTick == base.ElectionTicks {
		c.replica.env.Counters.LossCount++
	}
	if c.isLeader() {
		c.node.Tick()
		c.applies.ObserveCommit(c.hardState.GetCommit())
		c.updateQuorumTime()
		return
	}
	if c.leaderID == raft.None && c.appender.IsWriting {
		return // A vote may be waiting for this write.
	}
	e := &c.election
	if e.elapsedTicks++; e.elapsedTicks >= base.ElectionTicks && c.leaderID != raft.None {
		c.expectLeaderChange(reasonSilent)
		base.MustSucceed(c.node.ForgetLeader())
	}
	if e.elapsedTicks >= e.timeoutTicks {
		c.resetElectionTimer()
		if c.members.FindID(c.raftID).IsVoter && c.replica.recovery.IsRecovered() {
			base.MustSucceed(c.node.Campaign())
		}
	}
}

// observeState mirrors the changes in a Ready. Either argument may be nil.
func (c *consensus) observeState(soft *raft.SoftState, hard *raftpb.HardState) {
	previous, previousLeaderID := c.hardState, c.leaderID
	if !raft.IsEmptyHardState(hard) {
		c.hardState = hard
		if hard.GetTerm() != previous.GetTerm() {
			c.replica.env.Counters.LossCount++
			c.election.termCount++
			c.sender.AbortTransfers()
		}
		if hard.GetTerm() != previous.GetTerm() || hard.GetVote() != previous.GetVote() {
			c.resetElectionTimer()
		}
	}
	if soft != nil {
		c.observeLeader(soft)
	}
	if c.leaderID != raft.None {
		c.election.termCount = 0
	} else if c.hardState.GetVote() == raft.None && rejoin.ExtractEpoch(c.hardState.GetTerm()) > rejoin.ExtractEpoch(previous.GetTerm()) {
		// A recovering member has ended the term of a leader that is probably alive, and goes first.
		c.scheduleCampaign(previousLeaderID, 2)
		if previousLeaderID == c.raftID {
			c.election.timeoutTicks = 1
		}
	}
}

func (c *consensus) observeLeader(soft *raft.SoftState) {
	wasLeader, previousID := c.isLeader(), c.leaderID
	c.state, c.leaderID = soft.RaftState, soft.Lead
	if c.leaderID == previousID {
		return
	}
	c.recordLeaderChange(previousID)
	c.confirmer.isRetryDue = true
	c.election.leaderChangeTick = c.replica.env.TickCount
	for _, peer := range c.remotes {
		peer.appends, peer.echo.gain = appendStream{}, 0
	}
	if c.leaderMonitor.hasSeenLeader {
		c.leaderMonitor.RecordMove(c.Loop.Now())
	}
	c.leaderMonitor.hasSeenLeader = true
	if wasLeader {
		c.sender.AbortTransfers()
		c.resetElectionTimer()
	}
	if c.isLeader() {
		c.replica.env.Counters.Elections.Add(1)
		c.proposer.stampTime = c.Loop.Now()
		c.updateQuorumTime()
	}
}

// observeContact notes a message that the node has just stepped.
func (c *consensus) observeContact(peer *peernet.Peer, message *raftpb.Message, sender peernet.Freshness) {
	status := c.node.BasicStatus()
	if message.GetTerm() != status.GetTerm() {
		return
	}
	switch kind := message.GetType(); {
	case message.GetFrom() == status.Lead:
		c.scheduleCampaign(status.Lead, base.ElectionTicks)
		c.replica.network.QuorumTime = max(c.replica.network.QuorumTime, c.Loop.Now()-sender.QuorumAge)
		c.applies.ObserveCommit(sender.CommitIndex)
	case kind == raftpb.MsgHeartbeatResp, kind == raftpb.MsgAppResp, kind == raftpb.MsgVoteResp:
		c.remotes[peer].contactTime = c.Loop.Now()
		if kind == raftpb.MsgAppResp {
			inFlightBytes := c.remotes[peer].appends.sentBytes
			c.remotes[peer].appends.recordResponse(message)
			c.leaderMonitor.deliveredBytes += inFlightBytes - c.remotes[peer].appends.sentBytes
			c.remotes[peer].timer.recordResponse(message, c.remotes[peer].contactTime)
		}
	}
}

// updateQuorumTime advances the leader's time of contact with a majority.
func (c *consensus) updateQuorumTime() {
	var times []time.Duration
	for _, raftID := range c.members.ListVoters() {
		if raftID == c.raftID {
			times = append(times, c.Loop.Now())
		} else if peer := c.replica.network.FindID(raftID); peer != nil {
			times = append(times, c.remotes[peer].contactTime)
		}
	}
	slices.Sort(times)
	if position := len(times) - c.members.CountQuorum(); position >= 0 {
		c.replica.network.QuorumTime = max(c.replica.network.QuorumTime, times[position])
	}
}

// isResponsive reports whether the leader is connected to RaftID and has heard from it within the election timeout.
func (c *consensus) isResponsive(raftID uint64) bool {
	peer := c.replica.network.FindID(raftID)
	return peer != nil && peer.IsConnected() && c.IsRecent(c.remotes[peer].contactTime, c.Config.GetElectionTimeout())
}

// hasRecentQuorum reports whether the leader can expect to commit a new entry.
func (c *consensus) hasRecentQuorum() bool {
	voterCount, responsiveCount := 0, 0
	for _, member := range c.members.List {
		if member.IsVoter {
			voterCount++
			if member.RaftID == c.raftID || c.isResponsive(member.RaftID) {
				responsiveCount++
			}
		}
	}
	return responsiveCount > voterCount/2
}

// transferLeadership starts a handover to the responsive voter with the longest
// log. It returns false if this member is not the leader or there is no such voter.
func (c *consensus) transferLeadership(reason LeaderChangeReason) bool {
	if !c.isLeader() {
		return false
	}
	var bestID, bestMatch uint64
	c.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner && progress.Match >= bestMatch && c.isResponsive(raftID) {
			bestID, bestMatch = raftID, progress.Match
		}
	})
	if bestID != raft.None {
		c.expectLeaderChange(reason)
		c.node.TransferLeader(bestID)
		c.ScheduleFlush()
	}
	return bestID != raft.None
}
