package member

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// isChained makes the leader of five members send each append to two followers, which forward it to the other two.
// It halves the leader's output. It is off because those two fell behind for good (journal/batch-copies.md).
const isChained = false

// chainAppends merges equal appends to a pair of followers. RejectHint names the second one.
func (c *consensus) chainAppends(messages []*raftpb.Message) []*raftpb.Message {
	if !isChained || !c.isLeader() || len(c.replica.peers) < 4 {
		return messages
	}
	for pair := range 2 {
		headID, tailID := c.replica.peers[pair].raftID, c.replica.peers[pair+2].raftID
		for _, message := range messages {
			if message.GetType() != raftpb.MsgApp || message.GetTo() != headID {
				continue
			}
			position := slices.IndexFunc(messages, func(other *raftpb.Message) bool {
				return other.GetType() == raftpb.MsgApp && other.GetTo() == tailID &&
					other.GetIndex() == message.GetIndex() && len(other.Entries) == len(message.Entries)
			})
			if position >= 0 {
				message.RejectHint, messages[position] = &tailID, nil
			}
		}
	}
	return slices.DeleteFunc(messages, func(message *raftpb.Message) bool { return message == nil })
}

// forwardChainedAppend returns the leader's connection, or nil.
func (c *consensus) forwardChainedAppend(message *raftpb.Message, sender freshness) *peerConn {
	if tail := c.replica.findPeerByID(message.GetRejectHint()); tail != nil && tail.bulk.conn != nil {
		ownID := message.To
		message.To, message.RejectHint = message.RejectHint, nil
		tail.bulk.sendRaft(&c.replica.codec, message, sender)
		message.To = ownID
	}
	if leader := c.replica.findPeerByID(message.GetFrom()); leader != nil {
		return leader.inbound[channelBulk]
	}
	return nil
}
