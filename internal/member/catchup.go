package member

import (
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
)

// This file bounds what a member that is far behind costs the others. See journal/catch-up.md.

// deferredAppends holds the appends that arrive while the state machine is too far behind. Unacknowledged, they
// fill the leader's window. If they were dropped, the leader would send them again as fast as its link allows.
type deferredAppends struct {
	messages  []*raftpb.Message
	byteCount int
}

func (c *consensus) isApplyBehind() bool {
	return c.log.UnappliedBytes > c.Config.GetMaxUnappliedBytes() && c.applies.JobCount > 0
}

// deferAppend reports whether it has taken message. It drops an empty one, which the next heartbeat repeats.
func (c *consensus) deferAppend(message *raftpb.Message) bool {
	d := &c.deferred
	if message.GetType() != raftpb.MsgApp || len(d.messages) == 0 && !c.isApplyBehind() {
		return false
	}
	if byteCount := base.MeasureEntries(message.GetEntries()); byteCount > 0 && d.byteCount+byteCount <= base.MaxBacklogBytes {
		d.messages, d.byteCount = append(d.messages, message), d.byteCount+byteCount
	}
	return true
}

// resumeAppends steps the deferred appends, which to Raft is a delay in the network.
func (c *consensus) resumeAppends() {
	if len(c.deferred.messages) == 0 || c.isApplyBehind() {
		return
	}
	messages := c.deferred.messages
	c.deferred = deferredAppends{}
	for _, message := range messages {
		message.Entries = c.dropOwnRemoval(message.Entries)
		c.step(message)
	}
}

// isReplyToEarlierTerm detects the MsgAppResp without an index by which a follower tells a deposed leader its term.
// If that leader has since won this term, Raft takes it to mean that the follower's log is empty, and sends it a checkpoint.
func (c *consensus) isReplyToEarlierTerm(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && message.GetIndex() == 0 && !message.GetReject() &&
		message.GetTerm() == c.node.BasicStatus().GetTerm()
}

// isLive reports whether peer has sent a report lately.
func (c *consensus) isLive(peer *remote) bool {
	return c.replica.env.TickCount-peer.reportTick <= base.RetryTicks
}

// findTruncateIndex returns the index up to which a new checkpoint lets the log be dropped.
//
// The log after the previous checkpoint stays, up to a bound. So does the log that a peer has not applied, while it is
// smaller than the checkpoint that the peer would otherwise get. Only a live peer's may exceed the bound. Every member
// keeps it, since any may become the leader.
func (c *consensus) findTruncateIndex(checkpointIndex uint64) (_ uint64, isDurable bool) {
	if c.node.BasicStatus().Applied < checkpointIndex {
		return 0, false
	}
	boundIndex := c.Store.FindTailStart(keptLogFactor * c.Config.CheckpointLogBytes)
	truncateIndex := max(c.Store.Checkpoint().Metadata.GetIndex(), boundIndex)
	cheaperIndex := c.Store.FindTailStart(c.Store.CheckpointBytes())
	for _, peer := range c.replica.network.Peers {
		receiver := c.remotes[peer]
		if sending := c.sender.GetTransfer(peer); sending.IsActive() {
			// The receiver of a transfer needs the entries that follow it.
			truncateIndex = min(truncateIndex, sending.Index)
		} else if index := receiver.appliedIndex; index >= max(cheaperIndex, c.Store.FirstIndex()-1) && (c.isLive(receiver) || index >= boundIndex) {
			truncateIndex = min(truncateIndex, index)
		}
	}
	return truncateIndex, true
}

// keptLogFactor times CheckpointLogBytes bounds the log that is kept only for absent members.
const keptLogFactor = 32
