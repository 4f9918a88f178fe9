package member

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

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
	ticks := electionTicks << min(max(c.election.termCount-1, 0), maxElectionBackoff)
	c.election.elapsedTicks, c.election.timeoutTicks = 0, ticks+c.config.Random.IntN(ticks)
}

// scheduleCampaign makes the voters other than absentID campaign one after
// another, starting after delayTicks. Unlike random timeouts, turns two ticks apart
// do not split the vote. If a leader is alive, the pre-vote fails and disturbs nothing.
func (c *consensus) scheduleCampaign(absentID uint64, delayTicks int) {
	c.election.elapsedTicks, c.election.timeoutTicks = 0, delayTicks+1
	for _, member := range c.members.list {
		if member.raftID == c.raftID {
			break
		} else if member.isVoter && member.raftID != absentID {
			c.election.timeoutTicks += 2
		}
	}
}

// suspectLeader is called when the leader's connection closes, as it does when its process dies.
func (c *consensus) suspectLeader() {
	c.expectLeaderChange(reasonDisconnected)
	c.scheduleCampaign(c.leaderID, 0)
	c.scheduleFlush()
	mustSucceed(c.node.ForgetLeader())
}

func (c *consensus) tickElection() {
	// A leader that returns in the same term has lost nothing, so callers wait a little for that.
	if c.leaderID == raft.None && c.replica.tickCount-c.election.leaderChangeTick == electionTicks {
		c.replica.lossCount++
	}
	if c.isLeader() {
		c.node.Tick()
		c.observeCommit(c.hardState.GetCommit())
		c.updateQuorumTime()
		return
	}
	if c.leaderID == raft.None && c.appender.isWriting {
		return // A vote may be waiting for this write.
	}
	e := &c.election
	if e.elapsedTicks++; e.elapsedTicks >= electionTicks && c.leaderID != raft.None {
		c.expectLeaderChange(reasonSilent)
		mustSucceed(c.node.ForgetLeader())
	}
	if e.elapsedTicks >= e.timeoutTicks {
		c.resetElectionTimer()
		if c.members.findID(c.raftID).isVoter && c.replica.recovery.IsRecovered() {
			mustSucceed(c.node.Campaign())
		}
	}
}

// observeState mirrors the changes in a Ready. Either argument may be nil.
func (c *consensus) observeState(soft *raft.SoftState, hard *raftpb.HardState) {
	previous, previousLeaderID := c.hardState, c.leaderID
	if !raft.IsEmptyHardState(hard) {
		c.hardState = hard
		if hard.GetTerm() != previous.GetTerm() {
			c.replica.lossCount++
			c.election.termCount++
			c.abortTransfers()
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
	c.election.leaderChangeTick = c.replica.tickCount
	for _, peer := range c.remotes {
		peer.appends, peer.echo.gain = appendStream{}, 0
	}
	if c.leaderMonitor.hasSeenLeader {
		c.leaderMonitor.RecordMove(c.loop.Now())
	}
	c.leaderMonitor.hasSeenLeader = true
	if wasLeader {
		c.abortTransfers()
		c.resetElectionTimer()
	}
	if c.isLeader() {
		c.replica.counters.Elections.Add(1)
		c.proposer.stampTime = c.loop.Now()
		c.updateQuorumTime()
	}
}

// observeContact notes a message that the node has just stepped.
func (c *consensus) observeContact(peer *peerState, message *raftpb.Message, sender freshness) {
	status := c.node.BasicStatus()
	if message.GetTerm() != status.GetTerm() {
		return
	}
	switch kind := message.GetType(); {
	case message.GetFrom() == status.Lead:
		c.scheduleCampaign(status.Lead, electionTicks)
		c.replica.quorumTime = max(c.replica.quorumTime, c.loop.Now()-sender.quorumAge)
		c.observeCommit(sender.commitIndex)
	case kind == raftpb.MsgHeartbeatResp, kind == raftpb.MsgAppResp, kind == raftpb.MsgVoteResp:
		c.remotes[peer].contactTime = c.loop.Now()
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
	for _, raftID := range c.members.listVoters() {
		if raftID == c.raftID {
			times = append(times, c.loop.Now())
		} else if peer := c.replica.findPeerByID(raftID); peer != nil {
			times = append(times, c.remotes[peer].contactTime)
		}
	}
	slices.Sort(times)
	if position := len(times) - c.members.countQuorum(); position >= 0 {
		c.replica.quorumTime = max(c.replica.quorumTime, times[position])
	}
}

// isResponsive reports whether the leader is connected to raftID and has heard from it within the election timeout.
func (c *consensus) isResponsive(raftID uint64) bool {
	peer := c.replica.findPeerByID(raftID)
	return peer != nil && peer.isConnected() && c.isRecent(c.remotes[peer].contactTime, c.config.getElectionTimeout())
}

// isRecent reports whether contactTime is at most maxAge old.
func (c *consensus) isRecent(contactTime, maxAge time.Duration) bool {
	return c.loop.Now()-contactTime <= maxAge
}

// hasRecentQuorum reports whether the leader can expect to commit a new entry.
func (c *consensus) hasRecentQuorum() bool {
	voterCount, responsiveCount := 0, 0
	for _, member := range c.members.list {
		if member.isVoter {
			voterCount++
			if member.raftID == c.raftID || c.isResponsive(member.raftID) {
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
		c.scheduleFlush()
	}
	return bestID != raft.None
}
