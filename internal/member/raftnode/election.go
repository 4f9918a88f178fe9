package raftnode

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

// maxElectionBackoff bounds the doublings of the election timeout after elections without a winner.
const maxElectionBackoff = 3

// transferVoteContext marks the vote requests of a handover. The Raft library does not export it.
const transferVoteContext = "CampaignTransfer"

// election starts campaigns and handovers. Only a leader ticks the Raft node, because the
// library draws its timeouts from a random source that cannot be injected.
type election struct {
	*raftState
	contacts *contactTracker
	// elapsedTicks counts from the last message of the leader, vote or campaign.
	elapsedTicks int
	timeoutTicks int
	// termCount is the number of terms since there was a leader.
	termCount        int
	leaderChangeTick int
	// campaignTick is the first tick in which a leader that has stepped down may campaign.
	campaignTick int

	// The remaining fields attribute each change of leader to a reason. expectedReason applies if
	// the leader is lost before expiryTick, and lossReason is why the leader of lastTerm was lost.
	expectedReason, lossReason base.LeaderChangeReason
	expiryTick                 int
	lastTerm                   uint64
}

// resetTimer draws a random timeout, in case the campaigns of scheduleCampaign elect no leader.
func (e *election) resetTimer() {
	// Votes wait for syncs, so slow disks need a longer timeout to finish an election.
	ticks := base.ElectionTicks << min(max(e.termCount-1, 0), maxElectionBackoff)
	e.elapsedTicks, e.timeoutTicks = 0, ticks+e.Config.Random.IntN(ticks)
}

// scheduleCampaign makes the voters other than absentID campaign one after
// another, starting after delayTicks. Unlike random timeouts, campaigns two ticks apart
// do not split the vote. If a leader is alive, the pre-vote fails and disturbs nothing.
func (e *election) scheduleCampaign(absentID uint64, delayTicks int) {
	e.elapsedTicks, e.timeoutTicks = 0, delayTicks+1
	for _, member := range e.Members.List {
		if member.RaftID == e.RaftID {
			break
		} else if member.IsVoter && member.RaftID != absentID {
			e.timeoutTicks += 2
		}
	}
}

// suspectLeader is called when the leader's connection closes, as it does when its process dies.
func (e *election) suspectLeader() {
	e.expectLeaderChange(base.ReasonDisconnected)
	e.scheduleCampaign(e.LeaderID, 0)
	e.ScheduleFlush()
	base.MustSucceed(e.node.ForgetLeader())
}

func (e *election) tick(isWritingLog, mayCampaign bool) {
	// A leader that returns in the same term has lost no proposal, so LossCount rises only after ElectionTicks without one.
	if e.LeaderID == raft.None && e.TickCount-e.leaderChangeTick == base.ElectionTicks {
		e.Counters.LossCount++
	}
	if e.IsLeader() {
		e.node.Tick()
		e.contacts.updateQuorumTime()
		return
	}
	if e.LeaderID == raft.None && isWritingLog {
		return // A vote may be waiting for this write.
	}
	e.elapsedTicks++
	if e.elapsedTicks >= base.ElectionTicks && e.LeaderID != raft.None {
		e.expectLeaderChange(base.ReasonSilent)
		base.MustSucceed(e.node.ForgetLeader())
	}
	if e.elapsedTicks >= e.timeoutTicks {
		e.resetTimer()
		if e.IsVoter() && mayCampaign && e.TickCount >= e.campaignTick {
			base.MustSucceed(e.node.Campaign())
		}
	}
}

// observeReady follows a Ready that has replaced previousTerm and previousLeaderID.
func (e *election) observeReady(previousTerm, previousLeaderID uint64) {
	if e.LeaderID != raft.None {
		e.termCount = 0
	} else if e.HardState.GetVote() == raft.None && rejoin.ExtractEpoch(e.HardState.GetTerm()) > rejoin.ExtractEpoch(previousTerm) {
		// A recovering member has started a new epoch. The previous leader is probably alive, so it campaigns first.
		e.scheduleCampaign(previousLeaderID, 2)
		if previousLeaderID == e.RaftID {
			e.timeoutTicks = 1
		}
	}
}

func (e *election) raiseTerm(term uint64) {
	e.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
}

// stepDown ends the leader's term without a handover, which would need a successor with the whole log.
// The leader has the longest log and would win again, so it does not campaign for waitTicks.
func (e *election) stepDown(waitTicks int) {
	e.expectLeaderChange(base.ReasonNoQuorum)
	e.campaignTick = e.TickCount + waitTicks
	e.raiseTerm(e.HardState.GetTerm() + 1)
}

// transferLeadership starts a handover to the responsive voter with the longest
// log. It returns false if this member is not the leader or there is no such voter.
func (e *election) transferLeadership(reason base.LeaderChangeReason) bool {
	if !e.IsLeader() {
		return false
	}
	var bestID, bestMatch uint64
	e.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner && progress.Match >= bestMatch && e.contacts.isResponsive(raftID) {
			bestID, bestMatch = raftID, progress.Match
		}
	})
	if bestID != raft.None {
		e.startHandover(bestID, reason)
	}
	return bestID != raft.None
}

func (e *election) startHandover(successorID uint64, reason base.LeaderChangeReason) {
	e.expectLeaderChange(reason)
	e.node.TransferLeader(successorID)
	e.ScheduleFlush()
}

// isHandingOver runs after every flush, so it asks Raft for its status, which allocates, only while a change is expected.
func (e *election) isHandingOver() bool {
	return e.TickCount < e.expiryTick && e.node.BasicStatus().LeadTransferee != raft.None
}

// expectLeaderChange records a cause that may end the current leader's term. Raft abandons a handover after ElectionTicks.
func (e *election) expectLeaderChange(reason base.LeaderChangeReason) {
	e.expectedReason, e.expiryTick = reason, e.TickCount+base.ElectionTicks+1
}

// detectHandover does nothing on the leader, which knows a more exact reason.
func (e *election) detectHandover(message *raftpb.Message) {
	isTransferVote := message.GetType() == raftpb.MsgVote && string(message.GetContext()) == transferVoteContext
	if !e.IsLeader() && (isTransferVote || message.GetType() == raftpb.MsgTimeoutNow) {
		e.expectLeaderChange(base.ReasonHandover)
	}
}

// recordLeaderChange logs that e.LeaderID has replaced previousID, either of which may be raft.None. It counts each term's leader once.
func (e *election) recordLeaderChange(previousID uint64) {
	term := e.HardState.GetTerm()
	switch {
	case previousID == raft.None:
	case e.TickCount < e.expiryTick:
		e.lossReason = e.expectedReason
	case previousID == e.RaftID && term == e.lastTerm:
		e.lossReason = base.ReasonNoQuorum
	default:
		e.lossReason = base.ReasonNewTerm
	}
	e.expiryTick, e.leaderChangeTick = 0, e.TickCount
	if e.LeaderID != raft.None && term != e.lastTerm {
		e.lastTerm = term
		e.Counters.LeaderChanges[e.lossReason]++
	}
	e.Logger.Info("leader changed", "leader", e.network.Known.FindID(e.LeaderID).Name, "term", term, "reason", e.lossReason.String())
}
