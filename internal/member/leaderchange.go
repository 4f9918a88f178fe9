package member

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
)

// LeaderChangeReason is why the previous leader's term ended, as far as one member knows.
type LeaderChangeReason uint8

const (
	reasonStart LeaderChangeReason = iota
	reasonDisconnected
	reasonSilent
	reasonHandover
	reasonNewTerm
	// Only the previous leader knows the remaining reasons.
	reasonNoQuorum
	reasonSlow
	reasonStalledDisk
	reasonShutdown
	reasonAdministrator
	leaderChangeReasonCount
)

func (r LeaderChangeReason) String() string {
	return [leaderChangeReasonCount]string{
		"start", "disconnected", "silent", "handover", "new_term", "no_quorum", "slow", "stalled_disk", "shutdown", "administrator",
	}[r]
}

// transferVoteContext marks the vote requests of a handover. The Raft library does not export it.
const transferVoteContext = "CampaignTransfer"

// leaderChange attributes each change of leader to a reason. It has no effect on elections.
type leaderChange struct {
	// expectedReason applies if the leader is lost before expiryTick.
	expectedReason LeaderChangeReason
	expiryTick     int
	// lossReason is why the leader of lastTerm was lost.
	lossReason LeaderChangeReason
	lastTerm   uint64
}

// expectLeaderChange records a cause that may end the current leader's term. Raft abandons a handover after ElectionTicks.
func (c *consensus) expectLeaderChange(reason LeaderChangeReason) {
	c.leaderChange.expectedReason, c.leaderChange.expiryTick = reason, c.replica.env.TickCount+base.ElectionTicks+1
}

// detectHandover does nothing on the leader, which knows a more exact reason.
func (c *consensus) detectHandover(message *raftpb.Message) {
	isTransferVote := message.GetType() == raftpb.MsgVote && string(message.GetContext()) == transferVoteContext
	if !c.isLeader() && (isTransferVote || message.GetType() == raftpb.MsgTimeoutNow) {
		c.expectLeaderChange(reasonHandover)
	}
}

// recordLeaderChange logs that c.leaderID has replaced previousID, either of which may be raft.None. It counts each term's leader once.
func (c *consensus) recordLeaderChange(previousID uint64) {
	change, term := &c.leaderChange, c.hardState.GetTerm()
	switch {
	case previousID == raft.None:
	case c.replica.env.TickCount < change.expiryTick:
		change.lossReason = change.expectedReason
	case previousID == c.raftID && term == change.lastTerm:
		change.lossReason = reasonNoQuorum
	default:
		change.lossReason = reasonNewTerm
	}
	change.expiryTick = 0
	if c.leaderID != raft.None && term != change.lastTerm {
		change.lastTerm = term
		c.replica.leaderChanges[change.lossReason]++
	}
	c.Logger.Info("leader changed", "leader", c.replica.known.FindID(c.leaderID).Name, "term", term, "reason", change.lossReason.String())
}
