package proposal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// maxForwards bounds the forwarded batches that the leader has not answered.
const maxForwards = 8192

var errFragmentLost = kv.Errorf(kv.CodeUnavailable, "a fragment of the forwarded commit was lost")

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

// forwardFragment carries the bytes from start of a forwardMessage's batch, which has totalBytes. Only the last one is
// answered, and only its id and term count. A follower sends the fragments of one batch at a time.
type forwardFragment struct {
	start, totalBytes uint32
	forwardMessage
}

// Code implements wire.Layout.
func (m *forwardFragment) Code(c *wire.Codec) {
	wire.Uint(c, &m.start)
	wire.Uint(c, &m.totalBytes)
	m.forwardMessage.Code(c)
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
}

// Forwarder sends a follower's batches to the leader, each at most once. A batch is then refused,
// accepted, or abandoned, which increases Counters.LossCount. It belongs to the loop.
//
// A forward has no timeout. Its frames and its reply are lost only with a bulk connection or with the leader's term.
type Forwarder struct {
	*base.Env
	Codec *peernet.Codec
	// LastID starts at random, so that a reply to an earlier process matches nothing.
	LastID    uint64
	ByteCount int       // of forwards
	forwards  []forward // oldest first
	// assemblies holds, on the leader, the fragments of each follower's incomplete batch.
	assemblies map[*peernet.Peer][]byte
}

// Send forwards data, the joined batches of group, to the leader of term, whose bulk link must be connected.
func (f *Forwarder) Send(leader *peernet.Peer, term uint64, group []Batch, data []byte) error {
	if err := f.addForward(leader, group, len(data)); err != nil {
		return err
	}
	// Several batches are joined in scratch space, which cannot be shared.
	message := forwardMessage{id: f.LastID, term: term}
	f.sendFrame(leader, peernet.FrameForward, &message, &message.batch, data, len(group) == 1)
	return nil
}

// SendFragment is Send for batch.Data[start:end], which counts against the link's window.
func (f *Forwarder) SendFragment(leader *peernet.Peer, term uint64, batch Batch, start, end int) (err error) {
	switch {
	case end-start == len(batch.Data):
		err = f.Send(leader, term, []Batch{batch}, batch.Data)
	case end == len(batch.Data):
		err = f.addForward(leader, []Batch{batch}, end)
	}
	if err != nil {
		return err
	}
	if end-start < len(batch.Data) {
		message := forwardFragment{uint32(start), uint32(len(batch.Data)), forwardMessage{id: f.LastID, term: term}}
		f.sendFrame(leader, peernet.FrameForwardFragment, &message, &message.batch, batch.Data[start:end], true)
	}
	leader.Bulk.RecordFragment(end - start)
	return nil
}

// addForward gives group the ID LastID.
func (f *Forwarder) addForward(leader *peernet.Peer, group []Batch, byteCount int) error {
	if len(f.forwards) >= maxForwards || max(f.ByteCount, leader.Bulk.Conn.QueuedBytes())+byteCount > base.MaxBacklogBytes {
		return base.ErrBacklog
	}
	f.LastID++
	f.ByteCount += byteCount
	f.forwards = append(f.forwards, forward{id: f.LastID, leader: leader, proposals: group, byteCount: byteCount})
	return nil
}

// sendFrame sends message with data as its last field, which is empty so far.
func (f *Forwarder) sendFrame(leader *peernet.Peer, kind peernet.FrameType, message wire.Layout, field *[]byte, data []byte, mayShare bool) {
	if !mayShare || len(data) <= base.MaxCopiedBatchBytes {
		*field = data
		leader.Bulk.SendMessage(kind, message)
		return
	}
	// A copy would delay the loop. The last byte of head is the length of the empty field.
	head := f.Codec.Encode(kind, message)
	leader.Bulk.SendShared(binary.AppendUvarint(head[:len(head)-1], uint64(len(data))), data)
}

// DecodeBatch returns the batch in the body of a FrameForward. Its callbacks reply to follower.
func (f *Forwarder) DecodeBatch(follower *peernet.Peer, body []byte) (Batch, error) {
	var message forwardMessage
	if err := f.Codec.Parse(body, &message); err != nil {
		return Batch{}, err
	}
	if len(message.batch) > base.MaxCopiedBatchBytes && len(body) <= event.MaxCopiedFrameBytes {
		message.batch = bytes.Clone(message.batch)
	}
	return message.buildBatch(follower), kv.CheckLimit("batch size in bytes", len(message.batch), MaxBatchBytes)
}

// AssembleBatch is DecodeBatch for a FrameForwardFragment. It returns no batch unless that completes one.
func (f *Forwarder) AssembleBatch(follower *peernet.Peer, body []byte) (_ Batch, isComplete bool, _ error) {
	var message forwardFragment
	if err := f.Codec.Parse(body, &message); err != nil {
		return Batch{}, false, err
	}
	start, totalBytes := int(message.start), int(message.totalBytes)
	end := start + len(message.batch)
	if err := cmp.Or(kv.CheckLimit("batch size in bytes", totalBytes, MaxBatchBytes), kv.CheckLimit("end of a fragment", end, totalBytes)); err != nil {
		return Batch{}, false, err
	}
	assembly := f.assemblies[follower]
	delete(f.assemblies, follower)
	if start == 0 {
		assembly = make([]byte, 0, totalBytes)
	}
	switch isNext := start == len(assembly) && totalBytes == cap(assembly); {
	case isNext && end == totalBytes:
		message.batch = append(assembly, message.batch...)
		return message.buildBatch(follower), true, nil
	case isNext:
		if f.assemblies == nil {
			f.assemblies = map[*peernet.Peer][]byte{}
		}
		f.assemblies[follower] = append(assembly, message.batch...)
	case end == totalBytes:
		follower.Bulk.SendMessage(peernet.FrameForwardReply, &forwardReply{id: message.id, refusal: *wire.NewError(errFragmentLost)})
	}
	return Batch{}, false, nil
}

// buildBatch retains m.batch if that is above base.MaxCopiedBatchBytes.
func (m *forwardMessage) buildBatch(follower *peernet.Peer) Batch {
	reply := forwardReply{id: m.id}
	// On the bulk link, the reply shares a write with the append of the same batch.
	sendReply := func() { follower.Bulk.SendMessage(peernet.FrameForwardReply, &reply) }
	proposed := newBatch(m.batch, func(err error) {
		reply.refusal = *wire.NewError(err)
		sendReply()
	})
	proposed.Term, proposed.Accepted = m.term, sendReply
	return proposed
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

// HandleBulkLoss abandons the forwards to peer, and drops its fragments.
func (f *Forwarder) HandleBulkLoss(peer *peernet.Peer) {
	delete(f.assemblies, peer)
	f.abandonForwards(func(sent forward) bool { return sent.leader == peer })
}

// HandleNewTerm is HandleBulkLoss for every peer.
func (f *Forwarder) HandleNewTerm() {
	clear(f.assemblies)
	f.abandonForwards(func(forward) bool { return true })
}

// Tick abandons the forwards to a leader from which no bytes arrive.
func (f *Forwarder) Tick() {
	f.abandonForwards(func(sent forward) bool { return !sent.leader.Inbound[peernet.ChannelBulk].IsReceiving() })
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
