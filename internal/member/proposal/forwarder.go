package proposal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxForwards bounds the forwarded batches that the leader has not answered.
	maxForwards = 8192
	// forwardTicks is how long a follower waits for such an answer.
	forwardTicks = 200
)

// forwardMessage asks the leader of term to propose batch. It is never sent twice.
type forwardMessage struct {
	id    uint64
	term  uint64
	batch []byte
}

// Code implements wire.Layout.
func (m *forwardMessage) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	c.Uint64(&m.term)
	c.Bytes(&m.batch)
}

// forwardReply has CodeOK if the batch entered the leader's log. With any other code it is in no log.
type forwardReply struct {
	id      uint64
	refusal wire.Error
}

// Code implements wire.Layout.
func (m *forwardReply) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	m.refusal.Code(c)
}

// forward is a group of proposals that the leader has not answered.
type forward struct {
	id        uint64
	leader    *peernet.Peer
	proposals []Batch
	byteCount int
	tick      int
}

// Forwarder sends a follower's batches to the leader, each at most once. A batch is then refused,
// accepted, or abandoned, which increases Counters.LossCount. It belongs to the loop.
type Forwarder struct {
	*base.Env
	Codec *peernet.Codec
	// LastID starts at random, so that a reply to an earlier process matches nothing.
	LastID    uint64
	ByteCount int       // of forwards
	forwards  []forward // oldest first
}

// Send forwards data, the joined batches of group, to the leader of term, whose bulk link must be connected.
func (f *Forwarder) Send(leader *peernet.Peer, term uint64, group []Batch, data []byte) error {
	if len(f.forwards) >= maxForwards || max(f.ByteCount, leader.Bulk.Conn.QueuedBytes())+len(data) > base.MaxBacklogBytes {
		return base.ErrBacklog
	}
	f.LastID++
	f.ByteCount += len(data)
	f.forwards = append(f.forwards, forward{id: f.LastID, leader: leader, proposals: group, byteCount: len(data), tick: f.TickCount})
	// Several batches are joined in scratch space, which cannot be shared.
	if len(group) > 1 || len(data) <= base.MaxCopiedBatchBytes {
		leader.Bulk.SendMessage(peernet.FrameForward, &forwardMessage{id: f.LastID, term: term, batch: data})
		return nil
	}
	// A copy would delay the loop. The last byte of head is the length of an empty batch.
	head := f.Codec.Encode(peernet.FrameForward, &forwardMessage{id: f.LastID, term: term})
	leader.Bulk.SendShared(binary.AppendUvarint(head[:len(head)-1], uint64(len(data))), data)
	return nil
}

// DecodeBatch returns the batch in the body of a FrameForward. Its callbacks reply to follower.
func (f *Forwarder) DecodeBatch(follower *peernet.Peer, body []byte) (Batch, error) {
	var message forwardMessage
	if err := f.Codec.Parse(body, &message); err != nil {
		return Batch{}, err
	}
	reply := forwardReply{id: message.id}
	// On the bulk link, the reply shares a write with the append of the same batch.
	sendReply := func() { follower.Bulk.SendMessage(peernet.FrameForwardReply, &reply) }
	if len(message.batch) > base.MaxCopiedBatchBytes && len(body) <= event.MaxCopiedFrameBytes {
		message.batch = bytes.Clone(message.batch)
	}
	proposed := newBatch(message.batch, func(err error) {
		reply.refusal = *wire.NewError(err)
		sendReply()
	})
	proposed.Term, proposed.Accepted = message.term, sendReply
	return proposed, kv.CheckLimit("batch size in bytes", len(message.batch), MaxBatchBytes)
}

// HandleReply handles the body of a FrameForwardReply.
func (f *Forwarder) HandleReply(body []byte) error {
	var reply forwardReply
	err := f.Codec.Parse(body, &reply)
	index := slices.IndexFunc(f.forwards, func(sent forward) bool { return sent.id == reply.id })
	if err != nil || index < 0 {
		return err
	}
	sent := f.forwards[index]
	f.forwards = slices.Delete(f.forwards, index, index+1)
	f.ByteCount -= sent.byteCount
	if reply.refusal.Cause.Code != kv.CodeOK {
		RefuseAll(sent.proposals, &reply.refusal.Cause)
	}
	return nil
}

// HandleBulkLoss abandons the forwards to leader.
func (f *Forwarder) HandleBulkLoss(leader *peernet.Peer) {
	f.abandonForwards(func(sent forward) bool { return sent.leader == leader })
}

// Tick abandons the forwards that have timed out.
func (f *Forwarder) Tick() {
	f.abandonForwards(func(sent forward) bool { return f.TickCount-sent.tick > forwardTicks })
}

// abandonForwards removes the matching forwards, whose outcome is then unknown.
func (f *Forwarder) abandonForwards(isLost func(forward) bool) {
	previousCount := len(f.forwards)
	f.forwards = slices.DeleteFunc(f.forwards, func(sent forward) bool {
		if !isLost(sent) {
			return false
		}
		f.ByteCount -= sent.byteCount
		return true
	})
	if len(f.forwards) < previousCount {
		f.Counters.LossCount++
	}
}
