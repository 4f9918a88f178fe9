package member

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/statemachine"
)

var (
	errHandingOver = kv.Errorf(kv.CodeUnavailable, "the leader is handing over")
	errCatchingUp  = kv.Errorf(kv.CodeUnavailable, "the member is receiving a checkpoint")
)

// proposer turns batches into entries. A batch leaves queue exactly once: refused,
// proposed, or sent to the leader. Nothing is ever sent again.
type proposer struct {
	queue []proposal.Batch
	// scratch is reused by joinBatches.
	scratch []byte
	// isPacing is set from a busy entry until paceTimer expires.
	isPacing  bool
	paceTimer event.Timer
	// stampTime is when this leader stamped its last entry, or was elected.
	stampTime time.Duration
	// clockTime is the last result of readLogClock.
	clockTime time.Duration

	// stagingTime is when the stager last held a commit. It is often empty while a follower forwards the next one.
	stagingTime time.Duration
	// withdrawnTags holds the withdrawals since the last flush.
	withdrawnTags []uint64
}

func (c *consensus) refuseProposals(err error) {
	proposals := c.proposer.queue
	c.proposer.queue = nil
	proposal.RefuseAll(proposals, err)
}

// flushProposals proposes or forwards the queue, in groups of about MaxEntryBytes.
func (c *consensus) flushProposals() {
	c.proposer.queue = slices.DeleteFunc(c.proposer.queue, func(proposed proposal.Batch) bool {
		isStale := proposed.Accepted != nil && (!c.isLeader() || proposed.Term != c.hardState.GetTerm())
		if isStale {
			proposed.Refused(base.ErrNoLeader)
		}
		return isStale || c.replica.applied.Snapshot.Level >= statemachine.LevelIsolation && c.stager.Stage(proposed)
	})
	if c.shouldHoldProposals() {
		return
	}
	queue := c.proposer.queue
	c.proposer.queue = nil
	for len(queue) > 0 {
		count, byteCount := 1, len(queue[0].Data)
		for ; count < len(queue) && byteCount+len(queue[count].Data) <= base.MaxEntryBytes; count++ {
			byteCount += len(queue[count].Data)
		}
		group, submit := queue[:count], c.forwardGroup
		if queue = queue[count:]; c.isLeader() {
			submit = c.proposeGroup
		}
		if err := submit(group); err != nil {
			proposal.RefuseAll(group, err)
		} else if c.isLeader() {
			c.credit.startSample(c.applies.Unapplied.GetLastIndex(), c.proposer.stampTime)
		}
		for index := range group {
			group[index].Release()
		}
	}
}

// joinBatches returns header followed by the batches of group. The result is valid until the next call.
func (p *proposer) joinBatches(header []byte, group []proposal.Batch) []byte {
	joined := p.scratch[:0]
	joined = append(joined, header...)
	for _, proposed := range group {
		joined = append(joined, proposed.Data...)
	}
	if cap(joined) <= 2*base.MaxEntryBytes {
		p.scratch = joined
	}
	return joined
}

// proposeGroup appends one entry, stamped with log time, to the leader's log.
func (c *consensus) proposeGroup(group []proposal.Batch) error {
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
			s.observeLogGrowth(proposal.MeasureBatches(group) + base.EntryOverheadBytes)
		}
	}
	c.proposer.stampTime = now
	c.paceEntries(group)
	c.replica.env.Counters.ProposedEntries.Add(1)
	for _, proposed := range group {
		if proposed.Accepted != nil {
			proposed.Accepted()
		}
	}
	c.drainReady()
	return nil
}

func (c *consensus) tickProposer() {
	c.forwarder.Tick()
	// Log time advances only with entries, so an idle store needs an empty one to expire a barrier or a lease.
	applied, now := c.replica.applied, c.readLogClock()
	if c.isLeader() && applied.HasDeadline && now-c.proposer.stampTime >= applied.NextDeadline {
		c.proposer.queue = append(c.proposer.queue, proposal.Batch{Refused: func(error) {}})
	}
}

// drainInbox takes the requests of other goroutines.
func (c *consensus) drainInbox() {
	proposals, confirmations, arrivalTime := c.replica.inbox.TakeRequests()
	if len(proposals) > 0 {
		c.stageTimers.recordArrival(arrivalTime)
	}
	c.proposer.queue = append(c.proposer.queue, proposals...)
	for _, done := range confirmations {
		c.addConfirmation(done)
	}
	c.ScheduleFlush()
}

// ProposeBatch implements proposal.Log.
func (c *consensus) ProposeBatch(batch proposal.Batch) (uint64, error) {
	err := c.proposeGroup([]proposal.Batch{batch})
	return c.applies.Unapplied.GetLastIndex(), err
}

func (c *consensus) MeasureUncommitted(commitIndex uint64) int {
	return c.applies.Unapplied.MeasureUncommitted(commitIndex)
}

func (c *consensus) forwardGroup(group []proposal.Batch) error {
	leader := c.replica.network.FindID(c.leaderID)
	switch {
	case leader == nil:
		return base.ErrNoLeader
	case c.receiver.IsCatchingUp(leader):
		// The checkpoint could skip the entry, and so turn a known outcome into an unknown one.
		return errCatchingUp
	case leader.Bulk.Conn == nil, !c.IsRecent(c.replica.network.QuorumTime, 2*c.Config.GetElectionTimeout()):
		return base.ErrNoQuorum
	}
	data := group[0].Data
	if len(group) > 1 {
		data = c.proposer.joinBatches(nil, group)
	}
	return c.forwarder.Send(leader, c.hardState.GetTerm(), group, data)
}

func (c *consensus) handleForward(follower *peernet.Peer, body []byte) error {
	proposed, err := c.forwarder.DecodeBatch(follower, body)
	switch {
	case err != nil:
	case c.sender.GetTransfer(follower).IsActive():
		// The follower had not seen the transfer yet. Installing it would make the outcome unknown.
		proposed.Refused(errCatchingUp)
	default:
		c.proposer.queue = append(c.proposer.queue, proposed)
		c.stageTimers.recordArrival(c.Loop.Now())
		c.ScheduleFlush()
	}
	return err
}

func (c *consensus) flushStaged(now time.Duration) {
	c.flushWithdrawals()
	if c.stager.ByteCount > 0 {
		c.proposer.stagingTime = now
	}
	if c.isLeader() {
		c.stager.ProposeFragments(c, c.hardState.GetCommit(), c.replica.applied.Snapshot.Index, now)
	}
	for !c.isLeader() && c.forwarder.ByteCount < 2*base.MaxEntryBytes {
		if !c.stager.ForwardCommit(c.forwardGroup) {
			break
		}
	}
	c.stager.SendDueRefusals(now)
}
