package raftnode

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

// DrainInbox takes the requests of other goroutines.
func (n *Node) DrainInbox() {
	proposals, confirmations, arrivalTime := n.options.Inbox.TakeRequests()
	for _, done := range confirmations {
		n.confirmer.addConfirmation(done)
	}
	n.proposer.addBatches(arrivalTime, proposals...)
}

// ProposeInTerm appends batch to the log as the leader of the current term, or calls refused. It never forwards batch.
func (n *Node) ProposeInTerm(batch []byte, refused func(error)) {
	n.proposer.addBatches(n.Loop.Now(), proposal.Batch{Data: batch, Refused: refused, Term: n.HardState.GetTerm()})
}

// WithdrawCommit refuses the large commit with tag, unless a part of it is in a log.
func (n *Node) WithdrawCommit(tag uint64) { n.proposer.withdrawCommit(tag) }

// ProposeEmptyEntry makes the next flush propose an entry, even if no batch is waiting.
func (n *Node) ProposeEmptyEntry() { n.proposer.addEmptyBatch() }

// RaiseTerm ends every term below term. The next flush writes it.
func (n *Node) RaiseTerm(term uint64) { n.election.raiseTerm(term) }

// HandOver reports whether it has started a handover to the best voter.
func (n *Node) HandOver(reason base.LeaderChangeReason) bool {
	return n.election.transferLeadership(reason)
}

// HandOverTo starts an administrator's handover, unless one is in progress.
// Another successor would restart its timeout, during which commits are refused.
func (n *Node) HandOverTo(successorID uint64) {
	if n.node.BasicStatus().LeadTransferee == raft.None {
		n.election.startHandover(successorID, base.ReasonAdministrator)
	}
}

// IsHandingOver reports whether the leader refuses proposals because of a handover.
func (n *Node) IsHandingOver() bool { return n.election.isHandingOver() }

// PrepareChange brings the mirror up to date, and reports whether this member leads and Raft has applied an entry of its term.
func (n *Node) PrepareChange() bool {
	n.drainReady()
	return n.IsLeader() && n.Changer.appliedTerm == n.HardState.GetTerm()
}

// HandleFrame implements peernet.Consensus.
func (n *Node) HandleFrame(inbound *peernet.Inbound, kind peernet.FrameType, body []byte) error {
	switch kind {
	case peernet.FrameRaft, peernet.FramePackedAppend:
		return n.handleRaft(inbound, kind, body)
	case peernet.FrameForward:
		return n.proposer.handleForward(inbound.Peer, body)
	case peernet.FrameForwardFragment:
		return n.proposer.handleForwardFragment(inbound.Peer, body)
	case peernet.FramePadding:
		return nil
	case peernet.FrameRateQuery:
		n.monitor.rates.handleQuery(inbound.Peer)
		return nil
	case peernet.FrameRateReply:
		return peernet.Deliver(inbound, body, n.monitor.rates.handleReply)
	case peernet.FrameForwardReply:
		return n.Forwarder.HandleReply(body)
	case peernet.FrameWithdraw:
		return peernet.Deliver(inbound, body, n.proposer.handleWithdraw)
	case peernet.FrameProgress:
		return peernet.Deliver(inbound, body, (*peernet.Inbound).HandleProgress)
	case peernet.FrameEcho:
		return peernet.Deliver(inbound, body, n.monitor.handleEcho)
	case peernet.FrameEchoReply:
		return peernet.Deliver(inbound, body, n.monitor.handleEchoReply)
	case peernet.FrameReport:
		return peernet.Deliver(inbound, body, n.reporter.handleReport)
	case peernet.FrameTransferStart:
		return n.Receiver.Start(inbound, body, n.RaftID, n.HardState.GetTerm())
	case peernet.FrameChunk:
		n.stall.resetWait()
		return n.Receiver.HandleChunk(inbound, body)
	default:
		return peernet.NewFrameError(kind)
	}
}

func (n *Node) handleRaft(inbound *peernet.Inbound, frameType peernet.FrameType, body []byte) error {
	message, sender, err := n.network.Codec.DecodeRaft(body)
	if err == nil && frameType == peernet.FramePackedAppend {
		err = unpackAppend(message)
	}
	if err != nil {
		return err
	}
	kind := message.GetType()
	if message.GetFrom() != inbound.Hello.Identity.RaftID || raft.IsLocalMsg(kind) || kind == raftpb.MsgProp || kind == raftpb.MsgSnap {
		return fmt.Errorf("unexpected %s from Raft ID %d on the connection of Raft ID %d",
			kind, message.GetFrom(), inbound.Hello.Identity.RaftID)
	}
	n.stall.observeMessage(inbound.Peer, message)
	if message.GetTo() != n.RaftID || n.appender.IsFull() || !n.isAdmitted(message) || n.progress.isPartitioned(inbound.Peer) {
		return nil
	}
	// A follower would forward the request under its sender's ID, which the leader refuses. The sender retries.
	if kind == raftpb.MsgReadIndex && (n.node.BasicStatus().RaftState != raft.StateLeader || !n.confirmer.canReadIndex()) {
		return nil
	}
	if n.detectLostCommit(message) || n.isReplyToEarlierTerm(message) || n.reporter.isDifferingResponse(inbound.Peer, message) ||
		n.Deferred.Defer(message, n.isApplyBehind()) {
		return nil
	}
	n.stepPeerMessage(message)
	n.observeContact(inbound.Peer, message, sender)
	return nil
}

func (n *Node) stepPeerMessage(message *raftpb.Message) {
	if kept := n.Changer.dropOwnRemoval(message.Entries); len(kept) < len(message.Entries) {
		message.Entries = kept
		n.limitRecoveryFloor(message)
	}
	n.election.detectHandover(message)
	n.step(message)
}

// limitRecoveryFloor handles an append that ends before this member's own removal. A deposed leader's log may lack committed entries.
func (n *Node) limitRecoveryFloor(message *raftpb.Message) {
	last := rejoin.Position{Term: message.GetLogTerm(), Index: message.GetIndex() + uint64(len(message.Entries))}
	if count := len(message.Entries); count > 0 {
		last.Term = message.Entries[count-1].GetTerm()
	}
	if message.GetTerm() >= n.HardState.GetTerm() {
		n.options.Recovery.ObserveOwnRemoval(last)
	}
}

// isAdmitted reports whether the state of the recovery lets Raft see message.
func (n *Node) isAdmitted(message *raftpb.Message) bool {
	recovery := n.options.Recovery
	if slices.Contains([]raftpb.MessageType{raftpb.MsgVote, raftpb.MsgPreVote}, message.GetType()) {
		return recovery.AllowsVote(rejoin.Position{Term: message.GetLogTerm(), Index: message.GetIndex()})
	}
	return message.GetType() != raftpb.MsgTimeoutNow || recovery.IsRecovered()
}

// isReplyToEarlierTerm detects the MsgAppResp without an index by which a follower tells a deposed leader its term.
// If that leader has since won this term, Raft takes it to mean that the follower's log is empty, and sends it a checkpoint.
func (n *Node) isReplyToEarlierTerm(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && message.GetIndex() == 0 && !message.GetReject() &&
		message.GetTerm() == n.node.BasicStatus().GetTerm()
}

// getFreeApplyBytes returns the size of the further entries that the apply backlog has room for. It is negative past the limit.
func (n *Node) getFreeApplyBytes() int {
	return n.Applies.ScaleToLogBytes(n.Config.GetMaxUnappliedBytes()) - n.Log.UnappliedBytes
}

func (n *Node) isApplyBehind() bool { return n.getFreeApplyBytes() < 0 && n.Applies.JobCount > 0 }

// observeContact notes a message that the node has just stepped.
func (n *Node) observeContact(peer *peernet.Peer, message *raftpb.Message, sender peernet.Freshness) {
	switch status, kind := n.node.BasicStatus(), message.GetType(); {
	case message.GetTerm() != status.GetTerm():
	case message.GetFrom() == status.Lead:
		n.election.scheduleCampaign(status.Lead, base.ElectionTicks)
		n.network.QuorumTime = max(n.network.QuorumTime, n.Loop.Now()-sender.QuorumAge)
		n.Applies.ObserveCommit(sender.CommitIndex)
		n.stall.leaderCommitIndex = max(n.stall.leaderCommitIndex, sender.CommitIndex)
	case kind == raftpb.MsgHeartbeatResp, kind == raftpb.MsgVoteResp:
		n.contacts.times[peer] = n.Loop.Now()
	case kind == raftpb.MsgAppResp:
		now := n.Loop.Now()
		n.contacts.times[peer] = now
		if byteCount := n.messages.getStream(peer).recordResponse(message); byteCount > 0 {
			n.monitor.deliveredBytes += byteCount
			n.progress.observeDelivery(peer)
		}
		n.timers.followers.Get(peer).recordResponse(message, now)
	}
}

// AddPeer implements peernet.Consensus.
func (n *Node) AddPeer(peer *peernet.Peer) { n.contacts.times[peer] = n.network.QuorumTime }

// RemovePeer implements peernet.Consensus.
func (n *Node) RemovePeer(peer *peernet.Peer) {
	n.Sender.EndTransfer(peer)
	n.HandleBulkLoss(peer)
	if inbound := peer.Inbound[peernet.ChannelTransfer]; inbound != nil {
		n.Receiver.Abort(inbound)
	}
	if n.LeaderID == peer.RaftID {
		n.election.suspectLeader()
	}
	delete(n.contacts.times, peer)
	delete(n.messages.peers, peer)
	delete(n.monitor.peers, peer)
	delete(n.progress.failedPeers, peer)
	delete(n.progress.bulkDownTicks, peer)
	delete(n.stall.preVoteExpiryTicks, peer)
	delete(n.reporter.peers, peer)
	delete(n.timers.followers, peer)
}

// HandleBulkLoss implements peernet.Consensus.
func (n *Node) HandleBulkLoss(peer *peernet.Peer) {
	if n.findLeader() == peer {
		n.Counters.LossCount++
		n.proposer.stager.RefuseCommits(base.ErrNoQuorum)
	}
	*n.messages.getStream(peer) = appendStream{}
	n.progress.failedPeers[peer] = true
	n.Forwarder.HandleBulkLoss(peer)
	n.ScheduleFlush()
}

// HandleFragmentDelivery implements peernet.Consensus.
func (n *Node) HandleFragmentDelivery() { n.ScheduleFlush() }

// HandleInboundLoss implements peernet.Consensus.
func (n *Node) HandleInboundLoss(inbound *peernet.Inbound) {
	n.drainReady()
	// Either connection may close last, and a message on it restores the leader's lease.
	if n.findLeader() == inbound.Peer && !inbound.Peer.IsConnected() {
		n.election.suspectLeader()
	}
	switch inbound.Hello.Channel {
	case peernet.ChannelControl:
		state := n.reporter.peers.Get(inbound.Peer)
		state.pending, state.differingIndex = apply.IndexedDigest{}, 0
	case peernet.ChannelBulk:
		n.HandleBulkLoss(inbound.Peer) // It carried the refusals.
	default:
		n.Receiver.Abort(inbound)
	}
}
