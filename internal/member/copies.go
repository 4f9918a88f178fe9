package member

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/wire"
)

// A follower that forwards a large batch also sends a copy to each other follower, and the leader's first
// append of that batch to them only refers to it. Bursts and bulk loads then use the network of all followers,
// and not only the leader's. This file has the senders, and abridged.go the receiver. See journal/batch-copies.md.
//
// Raft sees only complete appends. One that cannot be completed is lost, and the leader's next one is not abridged.

const (
	// maxCopyLagBytes is how much more unwritten output the link to a follower may have than that to the leader.
	maxCopyLagBytes = 2 << 20
	// The leader refers to a copy for referenceTicks, and a follower keeps it for twice as long.
	referenceTicks = 20
)

// copyID names a batch by the member that forwarded it, and the ID of that forward.
type copyID struct{ originID, forwardID uint64 }

// copiedBatch is the leader's record of a batch that followers hold.
type copiedBatch struct {
	copyID
	// holderIDs has the Raft IDs of the holders that were not sent the batch's entry yet.
	holderIDs []uint64
	// The batch is size bytes at offset in the data of the entry with index.
	index        uint64
	offset, size int
	tick         int
}

// copyMessage carries a batch from the follower that forwards it to another follower.
type copyMessage struct {
	forwardID uint64
	batch     []byte
}

// Code implements wire.Layout.
func (m *copyMessage) Code(c *wire.Codec) {
	c.Uint64(&m.forwardID)
	c.Bytes(&m.batch)
}

// copiedForwardMessage is a forwardMessage whose batch the members with holderIDs were sent too.
type copiedForwardMessage struct {
	forwardMessage
	holderIDs []uint64
}

// Code implements wire.Layout.
func (m *copiedForwardMessage) Code(c *wire.Codec) {
	m.forwardMessage.Code(c)
	wire.Slice(c, &m.holderIDs, maxMemberCount, (*wire.Codec).Uint64)
}

// announceCopySupport sends a frameForwardReply on the control links. It answers no forward, so earlier releases ignore it.
func (c *consensus) announceCopySupport() {
	frame := c.replica.codec.encode(frameForwardReply, &forwardReply{})
	for _, peer := range c.replica.peers {
		peer.control.send(frame)
	}
}

// supportsCopies is false once the peer's process has ended, so it follows a change of release.
func (p *peerState) supportsCopies() bool {
	return p.isConnected() && p.inbound[channelControl].supportsCopies
}

// sendForward sends message to the leader, and copies of a large batch to the other followers.
func (c *consensus) sendForward(leader *peerState, message forwardMessage) {
	codec := &c.replica.codec
	// All followers hold about the same copies. Past the leader's backlog, they are of batches that it has refused.
	isOverloaded := c.proposer.copyStore.byteCount > maxBacklogBytes
	if size := len(message.batch); size < c.config.getMinCopyBytes() || size >= LargeCommandBytes || isOverloaded || !leader.supportsCopies() {
		leader.bulk.sendForward(&message)
		return
	}
	c.storeCopy(copyID{c.raftID, message.id}, message.batch)
	holderIDs := []uint64{c.raftID}
	frame := codec.encode(frameCopy, &copyMessage{forwardID: message.id, batch: message.batch})
	for _, peer := range c.replica.peers {
		if peer != leader && peer.supportsCopies() && peer.bulk.conn != nil &&
			peer.bulk.conn.QueuedBytes() <= leader.bulk.conn.QueuedBytes()+maxCopyLagBytes {
			peer.bulk.send(frame)
			holderIDs = append(holderIDs, peer.raftID)
		}
	}
	leader.bulk.send(codec.encode(frameCopiedForward, &copiedForwardMessage{message, holderIDs}))
}

// recordCopiedBatches is called when group has become the entry with index, whose data has headerBytes before the batches.
func (c *consensus) recordCopiedBatches(group []proposal, index uint64, headerBytes int) {
	offset := headerBytes
	for _, proposed := range group {
		if copied := proposed.copied; copied != nil {
			copied.index, copied.offset, copied.size, copied.tick = index, offset, len(proposed.batch), c.replica.tickCount
			c.proposer.copiedBatches = append(c.proposer.copiedBatches, copied)
		}
		offset += len(proposed.batch)
	}
}

// abridgeAppend returns frame, a Raft message with entries, or a shorter frame for it that is valid until the next call.
func (c *consensus) abridgeAppend(receiver *peerState, frame []byte, entries []*raftpb.Entry) []byte {
	p := &c.proposer
	var message abridgedMessage
	body := frame[1:]
	// body[:sentBytes] is in message, and no later entry's data starts before position.
	sentBytes, position := 0, 0
	for _, entry := range entries {
		dataOffset := -1
		for _, copied := range p.findCopiedBatches(entry.GetIndex()) {
			holder := slices.Index(copied.holderIDs, receiver.raftID)
			if holder < 0 || copied.offset+copied.size > len(entry.GetData()) {
				continue
			}
			if dataOffset < 0 {
				position += bytes.Index(body[position:], entry.GetData())
				dataOffset = position
			}
			copied.holderIDs = slices.Delete(copied.holderIDs, holder, holder+1)
			start := dataOffset + copied.offset
			message.parts = append(message.parts, abridgedPart{literal: body[sentBytes:start], copyID: copied.copyID})
			sentBytes = start + copied.size
		}
		position += len(entry.GetData())
	}
	if len(message.parts) == 0 || !receiver.supportsCopies() {
		return frame
	}
	message.suffix, message.checksum = body[sentBytes:], xxh3.Hash(body)
	abridged := p.abridgedCodec.encode(frameAbridged, &message)
	c.replica.counters.OmittedAppendBytes.Add(uint64(max(len(frame)-len(abridged), 0)))
	return abridged
}

// findCopiedBatches returns the records of the entry with index, by offset.
func (p *proposer) findCopiedBatches(index uint64) []*copiedBatch {
	findStart := func(index uint64) int {
		start, _ := slices.BinarySearchFunc(p.copiedBatches, index, func(copied *copiedBatch, index uint64) int {
			return cmp.Compare(copied.index, index)
		})
		return start
	}
	return p.copiedBatches[findStart(index):findStart(index+1)]
}

func (c *consensus) expireCopiedBatches() {
	c.proposer.copiedBatches = slices.DeleteFunc(c.proposer.copiedBatches, func(copied *copiedBatch) bool {
		return !c.isLeader() || len(copied.holderIDs) == 0 || c.replica.tickCount-copied.tick > referenceTicks
	})
}
