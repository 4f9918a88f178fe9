package member

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/wire"
)

// This file completes the leader's abridged appends from copies, or fetches them from the leader. See copies.go.

const maxCopyReferences = 1 << 16

// copyReference inserts a copy at offset in the abridged data of the entry at position in an append.
type copyReference struct {
	copyID
	position, offset uint64
}

// abridgedMessage has the body of a frameRaft that lacks the batches of references, which are in order.
type abridgedMessage struct {
	id         uint64
	references []copyReference
	body       []byte
}

// Code implements wire.Layout.
func (m *abridgedMessage) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	wire.Slice(c, &m.references, maxCopyReferences, func(c *wire.Codec, reference *copyReference) {
		c.Uint64(&reference.originID)
		c.Uint64(&reference.forwardID)
		c.Uint64(&reference.position)
		c.Uint64(&reference.offset)
	})
	c.Bytes(&m.body)
}

type batchCopy struct {
	batch []byte
	tick  int
}

// incompleteAppend waits for its copies, for the leader's reply to a fetch, or for an earlier append.
type incompleteAppend struct {
	abridgedMessage
	tick int
}

func (c *consensus) storeCopy(id copyID, batch []byte) {
	if s := &c.copier; s.copyBytes+len(batch) <= maxBacklogBytes {
		s.copies[id] = batchCopy{bytes.Clone(batch), c.replica.tickCount}
		s.copyBytes += len(batch)
	}
}

func (s *copier) takeCopy(id copyID) []byte {
	batch := s.copies[id].batch
	delete(s.copies, id)
	s.copyBytes -= len(batch)
	return batch
}

func (s *copier) lacksCopy(references []copyReference) bool {
	return slices.ContainsFunc(references, func(reference copyReference) bool { return s.copies[reference.copyID].batch == nil })
}

func (c *consensus) handleCopy(origin *peerState, body []byte) error {
	var message forwardMessage
	if err := c.replica.codec.Parse(body, &message); err != nil {
		return err
	}
	c.storeCopy(copyID{origin.raftID, message.id}, message.batch)
	c.completeAllAppends()
	return nil
}

// queueAppend takes a frameAbridged, a frameAppendFetchReply, or a frameRaft that follows an incomplete append.
func (c *consensus) queueAppend(inbound *peerConn, kind frameType, body []byte) error {
	received := incompleteAppend{tick: c.replica.tickCount}
	body = bytes.Clone(body)
	if kind == frameRaft {
		received.body = body
	} else if err := c.replica.codec.Parse(body, &received.abridgedMessage); err != nil {
		return err
	}
	if kind == frameAppendFetchReply {
		if index := slices.IndexFunc(inbound.incomplete, func(queued incompleteAppend) bool { return queued.id == received.id }); index >= 0 {
			inbound.incomplete[index] = received
		}
	} else if len(inbound.incomplete) < 2*maxInflightAppends {
		inbound.incomplete = append(inbound.incomplete, received)
		if c.copier.lacksCopy(received.references) {
			c.replica.counters.FetchedAppends.Add(1)
			inbound.peer.control.send(c.replica.codec.encode(frameAppendFetch, &abridgedMessage{id: received.id}))
		}
	}
	return c.completeAppends(inbound)
}

func (c *consensus) completeAllAppends() {
	for _, peer := range c.replica.peers {
		if inbound := peer.inbound[channelBulk]; inbound != nil {
			if err := c.completeAppends(inbound); err != nil {
				inbound.closeWithError(frameAbridged, err)
			}
		}
	}
}

// completeAppends passes queued appends to Raft, in order. It drops one whose fetch has failed, which Raft sends again.
func (c *consensus) completeAppends(inbound *peerConn) error {
	for len(inbound.incomplete) > 0 {
		first := inbound.incomplete[0]
		lacksCopy := c.copier.lacksCopy(first.references)
		if lacksCopy && c.replica.tickCount-first.tick <= retryTicks {
			return nil
		}
		inbound.incomplete[0], inbound.incomplete = incompleteAppend{}, inbound.incomplete[1:]
		if lacksCopy || len(first.body) == 0 {
			continue
		}
		message, sender, err := c.replica.codec.decodeRaft(first.body)
		if err == nil {
			err = c.copier.insertCopies(message.GetEntries(), first.references)
		}
		if err == nil {
			err = c.handleRaftMessage(inbound, message, sender)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *copier) insertCopies(entries []*raftpb.Entry, references []copyReference) error {
	for position, entry := range entries {
		var parts [][]byte
		var start uint64
		for ; len(references) > 0 && references[0].position == uint64(position); references = references[1:] {
			offset := references[0].offset
			if offset < start || offset > uint64(len(entry.GetData())) {
				return wire.ErrMalformed
			}
			parts, start = append(parts, entry.GetData()[start:offset], s.takeCopy(references[0].copyID)), offset
		}
		if len(parts) > 0 {
			entry.Data = slices.Concat(append(parts, entry.GetData()[start:])...)
		}
	}
	if len(references) > 0 {
		return wire.ErrMalformed
	}
	return nil
}
