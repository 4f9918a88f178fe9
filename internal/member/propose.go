package member

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxForwards bounds the forwarded batches that the leader has not answered.
	maxForwards = 8192
	// forwardTicks is how long a follower waits for such an answer.
	forwardTicks = 200
)

var (
	errHandingOver = kv.Errorf(kv.CodeUnavailable, "the leader is handing over")
	errCatchingUp  = kv.Errorf(kv.CodeUnavailable, "the member is receiving a checkpoint")
)

// proposal is a batch that is in no log yet.
type proposal struct {
	batch []byte
	// buffer backs batch, and is nil unless it came from batchPool.
	buffer  *[]byte
	refused func(error)
	// accepted and term are set if a follower forwarded the batch. Only the leader of term may propose it.
	accepted func()
	term     uint64
}

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// newProposal copies a batch of up to MaxCopiedBatchBytes, and retains a larger one.
func newProposal(batch []byte, refused func(error)) proposal {
	if len(batch) > base.MaxCopiedBatchBytes {
		return proposal{batch: batch, refused: refused}
	}
	buffer := batchPool.Get().(*[]byte)
	*buffer = append((*buffer)[:0], batch...)
	return proposal{batch: *buffer, buffer: buffer, refused: refused}
}

func (p *proposal) releaseBatch() {
	if p.buffer != nil {
		batchPool.Put(p.buffer)
	}
	p.batch, p.buffer = nil, nil
}

// forward is a group of proposals that the leader has not answered.
type forward struct {
	id        uint64
	leader    *peernet.Peer
	proposals []proposal
	byteCount int
	tick      int
}

// proposer turns batches into entries. A batch leaves queue exactly once: refused,
// proposed, or sent to the leader. Nothing is ever sent again.
type proposer struct {
	queue []proposal
	// scratch is reused by joinBatches.
	scratch []byte
	// isPacing is set from a busy entry until paceTimer expires.
	isPacing  bool
	paceTimer event.Timer
	// stampTime is when this leader stamped its last entry, or was elected.
	stampTime time.Duration
	// clockTime is the last result of readLogClock.
	clockTime time.Duration

	forwards      []forward // oldest first
	forwardBytes  int
	nextForwardID uint64 // starts at random, so that a reply to an earlier process matches nothing

}

func refuseAll(proposals []proposal, err error) {
	for _, proposed := range proposals {
		proposed.refused(err)
	}
}

func (c *consensus) refuseProposals(err error) {
	proposals := c.proposer.queue
	c.proposer.queue = nil
	refuseAll(proposals, err)
}

// flushProposals proposes or forwards the queue, in groups of about MaxEntryBytes.
func (c *consensus) flushProposals() {
	c.proposer.queue = slices.DeleteFunc(c.proposer.queue, func(proposed proposal) bool {
		isStale := proposed.accepted != nil && (!c.isLeader() || proposed.term != c.hardState.GetTerm())
		if isStale {
			proposed.refused(base.ErrNoLeader)
		}
		return isStale || c.stageProposal(proposed)
	})
	if c.shouldHoldProposals() {
		return
	}
	queue := c.proposer.queue
	c.proposer.queue = nil
	for len(queue) > 0 {
		count, byteCount := 1, len(queue[0].batch)
		for ; count < len(queue) && byteCount+len(queue[count].batch) <= base.MaxEntryBytes; count++ {
			byteCount += len(queue[count].batch)
		}
		group, submit := queue[:count], c.forwardGroup
		if queue = queue[count:]; c.isLeader() {
			submit = c.proposeGroup
		}
		if err := submit(group); err != nil {
			refuseAll(group, err)
		} else if c.isLeader() {
			c.drainReady()
			c.credit.startSample(c.applies.Unapplied.GetLastIndex(), c.proposer.stampTime)
		}
		for index := range group {
			group[index].releaseBatch()
		}
	}
}

// joinBatches returns header followed by the batches of group. The result is valid until the next call.
func (p *proposer) joinBatches(header []byte, group []proposal) []byte {
	joined := p.scratch[:0]
	joined = append(joined, header...)
	for _, proposed := range group {
		joined = append(joined, proposed.batch...)
	}
	if cap(joined) <= 2*base.MaxEntryBytes {
		p.scratch = joined
	}
	return joined
}

// proposeGroup appends one entry, stamped with log time, to the leader's log.
func (c *consensus) proposeGroup(group []proposal) error {
	if !c.hasRecentQuorum() {
		return base.ErrNoQuorum
	} else if c.mustPauseProposals() {
		return errChangingVoters
	}
	now := c.readLogClock()
	header := statemachine.EncodeEntry(now-c.proposer.stampTime, nil)
	// Raft clones the entry, which is the only copy that the leader allocates.
	if c.node.Propose(c.proposer.joinBatches(header, group)) != nil {
		if c.node.BasicStatus().LeadTransferee != raft.None {
			return errHandingOver
		}
		return base.ErrBacklog
	}
	for _, peer := range c.replica.network.Peers {
		if s := &c.remotes[peer].appends; len(s.held) > 0 && c.isResponsive(peer.RaftID) {
			s.observeLogGrowth(measureProposals(group) + base.EntryOverheadBytes)
		}
	}
	c.proposer.stampTime = now
	c.paceEntries(group)
	c.replica.env.Counters.ProposedEntries.Add(1)
	for _, proposed := range group {
		if proposed.accepted != nil {
			proposed.accepted()
		}
	}
	return nil
}

func (c *consensus) forwardGroup(group []proposal) error {
	batch := group[0].batch
	if len(group) > 1 {
		batch = c.proposer.joinBatches(nil, group)
	}
	p, leader := &c.proposer, c.replica.network.FindID(c.leaderID)
	switch {
	case leader == nil:
		return base.ErrNoLeader
	case c.reception != nil && (c.reception.isAccepted || c.reception.inbound.Peer == leader):
		// The checkpoint could skip the entry, and so turn a known outcome into an unknown one.
		// A transfer from a former leader may have stalled for good, so it does not count.
		return errCatchingUp
	case leader.Bulk.Conn == nil, !c.IsRecent(c.replica.network.QuorumTime, 2*c.Config.GetElectionTimeout()):
		return base.ErrNoQuorum
	case len(p.forwards) >= maxForwards, max(p.forwardBytes, leader.Bulk.Conn.QueuedBytes())+len(batch) > base.MaxBacklogBytes:
		return base.ErrBacklog
	}
	p.nextForwardID++
	p.forwardBytes += len(batch)
	p.forwards = append(p.forwards, forward{
		id: p.nextForwardID, leader: leader, proposals: group, byteCount: len(batch), tick: c.replica.env.TickCount,
	})
	// A joined batch is scratch space.
	sendForward(&leader.Bulk, &c.replica.network.Codec, &forwardMessage{id: p.nextForwardID, term: c.hardState.GetTerm(), batch: batch}, len(group) == 1)
	return nil
}

func (c *consensus) handleForward(follower *peernet.Peer, body []byte) error {
	var message forwardMessage
	if err := c.replica.network.Codec.Parse(body, &message); err != nil {
		return err
	}
	if err := kv.CheckLimit("batch size in bytes", len(message.batch), maxBatchBytes); err != nil {
		return err
	}
	reply := forwardReply{id: message.id}
	// On the bulk link, the reply shares a write with the append of the same batch.
	sendReply := func() { follower.Bulk.SendMessage(peernet.FrameForwardReply, &reply) }
	refuse := func(err error) {
		reply.refusal = *wire.NewError(err)
		sendReply()
	}
	if sending := c.remotes[follower].transfer; sending != nil && !sending.hasFailed {
		// The follower had not seen the transfer yet. Installing it would make the outcome unknown.
		refuse(errCatchingUp)
		return nil
	}
	if len(message.batch) > base.MaxCopiedBatchBytes && len(body) <= event.MaxCopiedFrameBytes {
		message.batch = bytes.Clone(message.batch)
	}
	proposed := newProposal(message.batch, refuse)
	proposed.term, proposed.accepted = message.term, sendReply
	c.proposer.queue = append(c.proposer.queue, proposed)
	c.stageTimers.recordArrival(c.Loop.Now())
	c.ScheduleFlush()
	return nil
}

func (c *consensus) handleForwardReply(body []byte) error {
	var reply forwardReply
	if err := c.replica.network.Codec.Parse(body, &reply); err != nil {
		return err
	}
	p := &c.proposer
	position := slices.IndexFunc(p.forwards, func(sent forward) bool { return sent.id == reply.id })
	if position < 0 {
		return nil
	}
	sent := p.forwards[position]
	p.forwards = slices.Delete(p.forwards, position, position+1)
	p.forwardBytes -= sent.byteCount
	if reply.refusal.Cause.Code != kv.CodeOK {
		refuseAll(sent.proposals, &reply.refusal.Cause)
	}
	return nil
}

// forgetForwards gives up on the matching forwards, whose outcome is then unknown.
func (c *consensus) forgetForwards(isLost func(forward) bool) {
	p := &c.proposer
	previousCount := len(p.forwards)
	p.forwards = slices.DeleteFunc(p.forwards, func(sent forward) bool {
		if !isLost(sent) {
			return false
		}
		p.forwardBytes -= sent.byteCount
		return true
	})
	if len(p.forwards) < previousCount {
		c.replica.env.Counters.LossCount++
	}
}

func (c *consensus) tickProposer() {
	c.forgetForwards(func(sent forward) bool { return c.replica.env.TickCount-sent.tick > forwardTicks })
	// Log time advances only with entries, so an idle store needs an empty one to expire a barrier or a lease.
	applied, now := c.replica.applied, c.readLogClock()
	if c.isLeader() && applied.HasDeadline && now-c.proposer.stampTime >= applied.NextDeadline {
		c.proposer.queue = append(c.proposer.queue, proposal{refused: func(error) {}})
	}
}

// sendForward sends message on a connected link. It shares a large batch if isImmutable, since a copy would delay the loop.
func sendForward(l *peernet.Link, codec *peernet.Codec, message *forwardMessage, isImmutable bool) {
	if !isImmutable || len(message.batch) <= base.MaxCopiedBatchBytes {
		l.SendMessage(peernet.FrameForward, message)
		return
	}
	// The last byte of head is the length of an empty batch.
	head := codec.Encode(peernet.FrameForward, &forwardMessage{id: message.id, term: message.term})
	l.SendShared(binary.AppendUvarint(head[:len(head)-1], uint64(len(message.batch))), message.batch)
}
