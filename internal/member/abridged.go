package member

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/wire"
)

// This file completes the leader's abridged appends from the copies of batches. See copies.go.

const (
	// An append waits for a copy until its origin has sent none for copySilenceTicks, and for referenceTicks at most.
	copySilenceTicks  = 3
	maxAbridgedParts  = 1 << 16
	maxCopyStoreBytes = 2 * maxBacklogBytes
)

// abridgedPart stands for literal, followed by the batch with copyID.
type abridgedPart struct {
	literal []byte
	copyID
}

// abridgedMessage stands for the body of a frameRaft: its parts, and then suffix.
type abridgedMessage struct {
	parts    []abridgedPart
	suffix   []byte
	checksum uint64 // of that body
}

// Code implements wire.Layout.
func (m *abridgedMessage) Code(c *wire.Codec) {
	wire.Slice(c, &m.parts, maxAbridgedParts, func(c *wire.Codec, part *abridgedPart) {
		c.Bytes(&part.literal)
		c.Uint64(&part.originID)
		c.Uint64(&part.forwardID)
	})
	c.Bytes(&m.suffix)
	c.Uint64(&m.checksum)
}

type batchCopy struct {
	copyID
	batch []byte
	tick  int
}

// copyStore holds the copies that no append has used yet, oldest first, up to maxCopyStoreBytes.
type copyStore struct {
	copies    []batchCopy
	byteCount int
	// scratch is reused for completed appends.
	scratch []byte
}

func (s *copyStore) findCopy(id copyID) int {
	return slices.IndexFunc(s.copies, func(stored batchCopy) bool { return stored.copyID == id })
}

func (s *copyStore) removeCopy(position int) (batch []byte) {
	batch = s.copies[position].batch
	s.byteCount -= len(batch)
	s.copies = slices.Delete(s.copies, position, position+1)
	return batch
}

// copyReceiver is the state of an accepted bulk connection.
type copyReceiver struct {
	// heldAppends came from the leader. The first one waits for a copy, and the others keep their order.
	heldAppends []heldAppend
	// These describe the last copy from this peer. isOverdue is set if an append has timed out since.
	lastForwardID uint64
	lastCopyTick  int
	isOverdue     bool
}

// heldAppend is a complete append in suffix if it has no parts.
type heldAppend struct {
	abridgedMessage
	tick int
}

// dispatchWithCopies handles the frames that concern copies, and passes the others to dispatch.
func (c *consensus) dispatchWithCopies(inbound *peerConn, kind frameType, body []byte) error {
	switch {
	case kind == frameAbridged, kind == frameRaft && len(inbound.heldAppends) > 0:
		return c.holdAppend(inbound, kind, body)
	case kind == frameCopy:
		return c.handleCopy(inbound, body)
	case kind == frameCopiedForward:
		var message copiedForwardMessage
		if err := c.replica.codec.Parse(body, &message); err != nil {
			return err
		}
		copied := &copiedBatch{copyID: copyID{inbound.peer.raftID, message.id}, holderIDs: message.holderIDs}
		return c.queueForward(inbound.peer, message.forwardMessage, len(body), copied)
	case kind == frameForwardReply && inbound.hello.channel == channelControl:
		inbound.supportsCopies = true
		return nil
	default:
		return c.dispatch(inbound, kind, body)
	}
}

func (c *consensus) storeCopy(id copyID, batch []byte) {
	s := &c.proposer.copyStore
	s.copies = append(s.copies, batchCopy{copyID: id, batch: bytes.Clone(batch), tick: c.replica.tickCount})
	for s.byteCount += len(batch); s.byteCount > maxCopyStoreBytes; {
		s.removeCopy(0)
	}
}

func (c *consensus) handleCopy(inbound *peerConn, body []byte) error {
	var message copyMessage
	if err := c.replica.codec.Parse(body, &message); err != nil {
		return err
	}
	c.storeCopy(copyID{inbound.peer.raftID, message.forwardID}, message.batch)
	inbound.lastForwardID, inbound.lastCopyTick, inbound.isOverdue = message.forwardID, c.replica.tickCount, false
	c.releaseAllAppends()
	return nil
}

// holdAppend queues a frameAbridged, or a frameRaft that follows one. It drops those past Raft's own window.
func (c *consensus) holdAppend(inbound *peerConn, kind frameType, body []byte) error {
	held := heldAppend{tick: c.replica.tickCount}
	if body = bytes.Clone(body); kind == frameRaft {
		held.suffix = body
	} else if err := c.replica.codec.Parse(body, &held.abridgedMessage); err != nil {
		return err
	}
	if len(inbound.heldAppends) < 2*maxInflightAppends {
		inbound.heldAppends = append(inbound.heldAppends, held)
	}
	return c.releaseAppends(inbound)
}

func (c *consensus) releaseAllAppends() {
	for _, peer := range c.replica.peers {
		if inbound := peer.inbound[channelBulk]; inbound != nil {
			if err := c.releaseAppends(inbound); err != nil {
				inbound.closeWithError(frameAbridged, err)
			}
		}
	}
}

// releaseAppends passes held appends to Raft, or drops them, up to the first whose copies may still arrive.
func (c *consensus) releaseAppends(inbound *peerConn) error {
	for len(inbound.heldAppends) > 0 {
		held := inbound.heldAppends[0]
		missing := slices.IndexFunc(held.parts, func(part abridgedPart) bool { return c.proposer.copyStore.findCopy(part.copyID) < 0 })
		if missing >= 0 && c.isCopyExpected(held.parts[missing].copyID, held.tick) {
			return nil
		}
		inbound.heldAppends[0], inbound.heldAppends = heldAppend{}, inbound.heldAppends[1:]
		body, isComplete := c.proposer.copyStore.completeAppend(&held.abridgedMessage)
		if !isComplete {
			c.replica.counters.IncompleteAppends.Add(1)
		} else if err := c.handleRaft(inbound, body); err != nil {
			return err
		}
	}
	return nil
}

// isCopyExpected reports whether an append that arrived in heldTick should wait for the copy with id.
func (c *consensus) isCopyExpected(id copyID, heldTick int) bool {
	origin := c.replica.findPeerByID(id.originID)
	if origin == nil || origin.inbound[channelBulk] == nil {
		return false
	}
	source, tick := origin.inbound[channelBulk], c.replica.tickCount
	if tick-max(heldTick, source.lastCopyTick) > copySilenceTicks || tick-heldTick > referenceTicks {
		source.isOverdue = true
	}
	return !source.isOverdue && source.lastForwardID < id.forwardID
}

// completeAppend consumes the copies that message refers to. body is valid until the next call.
func (s *copyStore) completeAppend(message *abridgedMessage) (body []byte, isComplete bool) {
	if len(message.parts) == 0 {
		return message.suffix, true
	}
	body = s.scratch[:0]
	for _, part := range message.parts {
		position := s.findCopy(part.copyID)
		if position < 0 {
			return nil, false
		}
		body = append(append(body, part.literal...), s.removeCopy(position)...)
	}
	// The entries of a larger body would alias it.
	if body = append(body, message.suffix...); cap(body) <= maxScratchBytes {
		s.scratch = body
	}
	return body, xxh3.Hash(body) == message.checksum
}

func (c *consensus) tickCopies() {
	c.expireCopiedBatches()
	c.releaseAllAppends()
	for s := &c.proposer.copyStore; len(s.copies) > 0 && c.replica.tickCount-s.copies[0].tick > 2*referenceTicks; {
		s.removeCopy(0)
	}
}
