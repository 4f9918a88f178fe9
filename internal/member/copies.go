package member

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

// While the leader's output queues in a burst, it asks relays to commit through their followers. A follower then copies each batch that it
// forwards to the other current followers, and the leader's append only refers to it. This file has the senders, and
// abridged.go the receiver. Raft sees only complete appends. See journal/replication-bytes.md.

const (
	// The leader asks for copies once every responsive peer has minQueuedAppendBytes of unacknowledged entries.
	minQueuedAppendBytes = 256 << 10
	// minCopyBytes is the least batch that is worth a packet to each follower.
	minCopyBytes = 4 << 10
	// copyRequestTicks is the duration of the leader's request, which outlasts the relays' route.
	copyRequestTicks = 6
	// The leader refers to a copy for referenceTicks, and a follower keeps it for twice as long.
	referenceTicks = 4
)

// copyID names a batch by the member that forwarded it, and the ID of that forward.
type copyID struct{ originID, forwardID uint64 }

// copiedBatch is the leader's record of a batch that followers hold.
type copiedBatch struct {
	copyID
	// holderIDs has the Raft IDs of the holders that were not sent the batch's entry yet.
	holderIDs []uint64
	// The batch is size bytes at offset in the data of an entry of term.
	term         uint64
	offset, size int
	tick         int
}

// abridgedAppend is kept by the leader for a frameAppendFetch.
type abridgedAppend struct {
	id      uint64
	message *raftpb.Message
	tick    int
}

// copier is a member's state for copies, in either role.
type copier struct {
	// batches is by log index, and each element is in order of offset.
	batches       map[uint64][]*copiedBatch
	abridged      []abridgedAppend // oldest first
	lastID        uint64
	requestedTick int // of the leader's last frameCopyRequest
	// targetIDs has the followers that get copies, until targetsEndTick.
	targetIDs      []uint64
	targetsEndTick int
	copies         map[copyID]batchCopy
	copyBytes      int
}

// copyRequest names the followers that are current.
type copyRequest struct{ targetIDs []uint64 }

// Code implements wire.Layout.
func (m *copyRequest) Code(c *wire.Codec) {
	wire.Slice(c, &m.targetIDs, maxMemberCount, (*wire.Codec).Uint64)
}

// copiedForwardMessage is a forwardMessage whose batch the members with targetIDs hold.
type copiedForwardMessage struct {
	forwardMessage
	copyRequest
}

// Code implements wire.Layout.
func (m *copiedForwardMessage) Code(c *wire.Codec) {
	m.forwardMessage.Code(c)
	m.copyRequest.Code(c)
}

// PrefersFollowerRoute reports whether this leader asks relays to commit through their followers. It is safe from any goroutine.
func (r *Replica) PrefersFollowerRoute() bool {
	return r.loop.Now() < time.Duration(r.counters.followerRouteEndTime.Load())
}

// requestCopies selects the route from the leader's output queue. The route can itself delay acknowledgments, so only a burst selects it.
func (c *consensus) requestCopies() {
	r := c.replica
	if !c.isLeader() || !c.leaderMonitor.IsInBurst() || c.copier.requestedTick == r.tickCount || r.applied.snapshot.Level < statemachine.LevelIsolation {
		return
	}
	// The threshold is lower while copies keep the queue short.
	thresholdBytes := minQueuedAppendBytes
	if r.PrefersFollowerRoute() {
		thresholdBytes = minQueuedAppendBytes * 3 / 4
	}
	// The fragments of large commits have no copies.
	if c.stager.byteCount > 0 {
		thresholdBytes += 2 * c.credit.GetLimit(c.loop.Now())
	}
	var request copyRequest
	for _, peer := range r.peers {
		switch stream := &c.remotes[peer].appends; {
		case !c.isResponsive(peer.raftID) || len(stream.held) > 0 || c.remotes[peer].transfer != nil:
		case stream.sentBytes < thresholdBytes:
			return
		default:
			request.targetIDs = append(request.targetIDs, peer.raftID)
		}
	}
	if len(request.targetIDs) == 0 {
		return
	}
	c.copier.requestedTick = r.tickCount
	r.counters.followerRouteEndTime.Store(int64(c.loop.Now() + 2*c.config.TickInterval))
	for _, peer := range r.peers {
		peer.control.send(r.codec.encode(frameCopyRequest, &request))
	}
}

func (c *consensus) handleCopyRequest(body []byte) error {
	var request copyRequest
	err := c.replica.codec.Parse(body, &request)
	c.copier.targetIDs, c.copier.targetsEndTick = request.targetIDs, c.replica.tickCount+copyRequestTicks
	return err
}

// sendForward sends message to the leader, and the copies that the leader has requested.
func (c *consensus) sendForward(leader *peerState, message *forwardMessage) {
	size, codec := len(message.batch), &c.replica.codec
	if c.replica.tickCount >= c.copier.targetsEndTick || size < minCopyBytes || size > maxEntryBytes || (&proposal{batch: message.batch}).isLarge() {
		leader.bulk.sendForward(message)
		return
	}
	c.storeCopy(copyID{c.raftID, message.id}, message.batch)
	holderIDs := []uint64{c.raftID}
	frame := codec.encode(frameCopy, message)
	for _, peer := range c.replica.peers {
		if slices.Contains(c.copier.targetIDs, peer.raftID) && peer.bulk.conn != nil && peer.bulk.conn.QueuedBytes() <= maxEntryBytes {
			peer.bulk.send(frame)
			holderIDs = append(holderIDs, peer.raftID)
		}
	}
	leader.bulk.send(codec.encode(frameCopiedForward, &copiedForwardMessage{*message, copyRequest{holderIDs}}))
}

// recordCopiedBatches is called when group has become the entry with index, whose data has offset bytes before the batches.
func (c *consensus) recordCopiedBatches(group []proposal, index uint64, offset int) {
	for _, proposed := range group {
		if copied := proposed.copied; copied != nil {
			copied.term, copied.offset, copied.size, copied.tick = c.hardState.GetTerm(), offset, len(proposed.batch), c.replica.tickCount
			c.copier.batches[index] = append(c.copier.batches[index], copied)
		}
		offset += len(proposed.batch)
	}
}

// sendAbridged reports whether it has sent message, without the batches that receiver holds.
func (c *consensus) sendAbridged(receiver *peerState, message *raftpb.Message, sender freshness) bool {
	if len(c.copier.batches) == 0 || message.GetType() != raftpb.MsgApp {
		return false
	}
	var abridged abridgedMessage
	entries := slices.Clone(message.GetEntries())
	for position, entry := range entries {
		var data []byte
		end := 0
		for _, copied := range c.copier.batches[entry.GetIndex()] {
			if holder := slices.Index(copied.holderIDs, receiver.raftID); holder >= 0 && copied.term == entry.GetTerm() {
				copied.holderIDs = slices.Delete(copied.holderIDs, holder, holder+1)
				data, end = append(data, entry.GetData()[end:copied.offset]...), copied.offset+copied.size
				abridged.references = append(abridged.references, copyReference{copied.copyID, uint64(position), uint64(len(data))})
			}
		}
		if end > 0 {
			entries[position] = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: append(data, entry.GetData()[end:]...)}
		}
	}
	if len(abridged.references) == 0 {
		return false
	}
	c.copier.lastID++
	abridged.id = c.copier.lastID
	c.copier.abridged = append(c.copier.abridged, abridgedAppend{abridged.id, message, c.replica.tickCount})
	message.Entries, entries = entries, message.Entries
	abridged.body = bytes.Clone(c.replica.codec.encodeRaft(frameRaft, message, sender)[1:])
	message.Entries = entries
	receiver.bulk.send(c.replica.codec.encode(frameAbridged, &abridged))
	return true
}

// handleAppendFetch sends an abridged append again, complete. The reply has no body if the append has expired.
func (c *consensus) handleAppendFetch(follower *peerState, body []byte) error {
	var reply abridgedMessage
	if err := c.replica.codec.Parse(body, &reply); err != nil {
		return err
	}
	if index := slices.IndexFunc(c.copier.abridged, func(sent abridgedAppend) bool { return sent.id == reply.id }); index >= 0 {
		reply.body = bytes.Clone(c.replica.codec.encodeRaft(frameRaft, c.copier.abridged[index].message, c.describeFreshness())[1:])
	}
	follower.bulk.send(c.replica.codec.encode(frameAppendFetchReply, &reply))
	return nil
}

func (c *consensus) tickCopies() {
	s, tick := &c.copier, c.replica.tickCount
	for index, batches := range s.batches {
		if tick-batches[0].tick > referenceTicks {
			delete(s.batches, index)
		}
	}
	s.abridged = slices.DeleteFunc(s.abridged, func(sent abridgedAppend) bool { return tick-sent.tick > retryTicks })
	for id, stored := range s.copies {
		if tick-stored.tick > 2*referenceTicks {
			s.takeCopy(id)
		}
	}
	c.completeAllAppends()
}
