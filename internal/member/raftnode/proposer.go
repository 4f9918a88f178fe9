package raftnode

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/checkpoint"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/state/statemachine"
)

// maxHeldBytes of proposals do not wait for the sync in progress, so copying and sending
// them overlaps it. See journal/build-cost.md.
const maxHeldBytes = 64 << 10

// MinMassExpiryCount expiries in one update take longer to apply than an entry takes to commit.
const MinMassExpiryCount = 1024

var (
	errHandingOver      = kv.Errorf(kv.CodeUnavailable, "the leader is handing over")
	errLinkBacklogged   = kv.Errorf(kv.CodeOverloaded, "the member's link to the leader is too slow for the commits that it forwards")
	errLargePacketsLost = kv.Errorf(kv.CodeUnavailable, "large packets do not reach the leader from the member: check the MTU of the path")
	// ErrCatchingUp refuses a batch whose entry a checkpoint could skip.
	ErrCatchingUp = kv.Errorf(kv.CodeUnavailable, "the member is receiving a checkpoint")
)

// proposer turns batches into entries. A batch leaves queue exactly once: refused,
// proposed, or sent to the leader. Nothing is ever sent again.
type proposer struct {
	*raftState
	contacts                  *contactTracker
	messages                  *messageSender
	unapplied                 *apply.UnappliedLog
	hasRecentWrite, mustPause func() bool
	isCatchingUp              func(leader *peernet.Peer) bool
	getTransfer               func(*peernet.Peer) *checkpoint.Transfer
	drainReady                func()
	hasExecuted               func(index uint64) bool

	stager    proposal.Stager
	forwarder *proposal.Forwarder
	queue     []proposal.Batch
	// queueStartTime is zero unless a batch has arrived since queue was last empty.
	queueStartTime time.Duration
	// scratch is reused by joinBatches.
	scratch  []byte
	expiry   expiryPacer
	timeline timelineStarter
	clock    logClock

	// stagingTime is when the stager last held a commit. It is often empty while a follower forwards the next one.
	stagingTime time.Duration
	// nextFragmentTick is when the stager may repeat a fragment that was refused.
	nextFragmentTick int
	// withdrawnTags holds the withdrawals since the last flush.
	withdrawnTags []uint64
}

// addBatches queues batches that reached the member at arrivalTime.
func (p *proposer) addBatches(arrivalTime time.Duration, batches ...proposal.Batch) {
	p.queue = append(p.queue, batches...)
	if len(batches) > 0 && (p.queueStartTime == 0 || arrivalTime < p.queueStartTime) {
		p.queueStartTime = arrivalTime
	}
	p.ScheduleFlush()
}

func (p *proposer) addEmptyBatch() {
	p.queue = append(p.queue, proposal.Batch{Refused: func(error) {}})
	p.ScheduleFlush()
}

func (p *proposer) refuseProposals(err error) {
	proposals := p.queue
	p.queue = nil
	proposal.RefuseAll(proposals, err)
	p.stager.RefuseCommits(err)
}

// flush passes on the batches that need not wait.
func (p *proposer) flush(now time.Duration) {
	p.stager.SetRole(p.HardState.GetTerm(), p.IsLeader())
	p.messages.congestionWindow.observeCommitIndex(p.HardState.GetCommit(), now)
	p.flushProposals()
	p.flushStaged(now)
	p.continueExpiry()
	if len(p.queue) > 0 {
		p.queueStartTime = min(cmp.Or(p.queueStartTime, now), now)
	} else if p.queueStartTime != 0 {
		p.Counters.StageDurations.Queue.Observe(now - p.queueStartTime)
		p.queueStartTime = 0
	}
}

// flushProposals proposes or forwards the queue, in groups of about MaxEntryBytes.
func (p *proposer) flushProposals() {
	p.queue = slices.DeleteFunc(p.queue, func(proposed proposal.Batch) bool {
		isStale := proposed.Term != 0 && (!p.IsLeader() || proposed.Term != p.HardState.GetTerm())
		if isStale {
			proposed.Refused(base.ErrNoLeader)
		}
		return isStale || p.stager.Stage(proposed)
	})
	if p.shouldHoldProposals() {
		return
	}
	queue := p.queue
	p.queue = nil
	for len(queue) > 0 {
		count, byteCount := 1, len(queue[0].Data)
		for ; count < len(queue) && byteCount+len(queue[count].Data) <= base.MaxEntryBytes; count++ {
			byteCount += len(queue[count].Data)
		}
		group, submit := queue[:count], p.forwardGroup
		queue = queue[count:]
		if p.IsLeader() {
			submit = p.proposeGroup
		}
		if err := submit(group); err != nil {
			proposal.RefuseAll(group, err)
		} else if p.IsLeader() {
			p.stager.LastSmallIndex = p.unapplied.GetLastIndex()
			p.messages.congestionWindow.startSample(p.stager.LastSmallIndex, p.clock.stampTime)
		}
		for index := range group {
			group[index].Release()
		}
	}
}

// isAwaitingSync reports whether the leader has uncommitted entries, and a log write that started in this tick.
// A flush follows whatever ends that.
func (p *proposer) isAwaitingSync() bool {
	return p.IsLeader() && p.hasRecentWrite() && p.unapplied.HasUncommitted(p.HardState.GetCommit())
}

// isAwaitingExpiry reports whether a mass expiry is in progress below LevelCapacity, and the leader has an unapplied entry. Each entry
// then ends many keys, so entries at the usual rate would queue commits behind all of them (journal/slow-corners.md).
func (p *proposer) isAwaitingExpiry() bool {
	applied, commitIndex := p.applied, p.HardState.GetCommit()
	return applied.ExpiredCount >= MinMassExpiryCount && applied.Snapshot.Level < statemachine.LevelCapacity && p.IsLeader() &&
		p.contacts.hasRecentQuorum() && (commitIndex > applied.Snapshot.Index || p.unapplied.HasUncommitted(commitIndex))
}

// shouldHoldProposals is the only rule that delays a small commit to batch it.
func (p *proposer) shouldHoldProposals() bool {
	if p.isAwaitingExpiry() {
		return proposal.MeasureBatches(p.queue) < base.MaxEntryBytes
	}
	return p.isAwaitingSync() && proposal.MeasureBatches(p.queue) < maxHeldBytes
}

func (p *proposer) flushStaged(now time.Duration) {
	p.flushWithdrawals()
	if p.stager.ByteCount > 0 {
		p.stagingTime = now
	}
	if p.IsLeader() {
		p.stager.ProposeFragments(p, p.HardState.GetCommit(), p.applied.Snapshot.Index, now)
	}
	for !p.IsLeader() && p.stager.ByteCount > 0 && p.forwarder.ByteCount < flow.MaxWindowBytes {
		if !p.forwardFragment() {
			break
		}
	}
	p.stager.SendDueRefusals(now)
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
func (p *proposer) proposeGroup(group []proposal.Batch) error {
	clock := &p.clock
	clock.hasRefused = true
	if !p.contacts.hasRecentQuorum() {
		return base.ErrNoQuorum
	} else if p.mustPause() {
		return errChangingVoters
	}
	now := clock.readTime()
	header := p.timeline.appendStart(statemachine.EncodeEntry(now-clock.stampTime, nil), p.raftState)
	if lastIndex, applied := p.unapplied.GetLastIndex(), &p.applied.Snapshot; applied.Level >= statemachine.LevelIntegrity && lastIndex > applied.Index {
		header = statemachine.AppendBacklog(header, lastIndex-applied.Index)
	}
	reportsPause := clock.omittedTime >= minReportedPause
	if reportsPause {
		header = statemachine.AppendPause(header, clock.omittedTime)
	}
	// Raft clones the entry, which is the only copy that the leader allocates.
	if p.node.Propose(p.joinBatches(header, group)) != nil {
		if p.node.BasicStatus().LeadTransferee != raft.None {
			return errHandingOver
		}
		return base.ErrBacklog
	}
	p.timeline.confirmStart()
	p.messages.observeLogGrowth(group)
	clock.stampTime, clock.hasRefused = now, false
	if reportsPause {
		clock.omittedTime = 0
	}
	p.Counters.ProposedEntries.Add(1)
	for _, proposed := range group {
		if proposed.Accepted != nil {
			proposed.Accepted()
		}
	}
	p.drainReady()
	return nil
}

// ProposeFragment implements proposal.Log.
func (p *proposer) ProposeFragment(batch proposal.Batch) (uint64, error) {
	err := p.proposeGroup([]proposal.Batch{batch})
	if err != nil {
		p.nextFragmentTick = p.TickCount + 1
	}
	for _, peer := range p.network.Peers {
		if err == nil && p.hasSentLog(peer) {
			peer.Bulk.RecordFragment(len(batch.Data))
		}
	}
	return p.unapplied.GetLastIndex(), err
}

func (p *proposer) hasSentLog(peer *peernet.Peer) bool {
	return p.messages.getStream(peer).sentIndex >= p.unapplied.GetLastIndex()
}

// GetFragmentBytes implements proposal.Log. It keeps at most two full entries uncommitted, which bounds the time of a flush and of a sync.
func (p *proposer) GetFragmentBytes() int {
	uncommittedBytes := p.unapplied.MeasureUncommitted(p.HardState.GetCommit())
	if uncommittedBytes >= 2*base.MaxEntryBytes || p.TickCount < p.nextFragmentTick {
		return 0
	}
	byteCount := p.findQuorumValue(func(voter *peernet.Peer) int {
		// A lagging voter's append would be held, and so not count against its link's window.
		if !p.hasSentLog(voter) || p.messages.getStream(voter).lacksIndex(p.messages.congestionWindow.lagIndex) {
			return 0
		}
		return voter.Bulk.GetFragmentBytes()
	})
	if uncommittedBytes == 0 {
		// Only an entry that does not commit shows that the links have failed.
		byteCount = max(byteCount, flow.MinFragmentBytes)
	}
	return min(byteCount, base.MaxEntryBytes)
}

// findForwardTarget returns the leader, or the error that refuses a forward.
func (p *proposer) findForwardTarget() (*peernet.Peer, error) {
	leader := p.findLeader()
	switch {
	case leader == nil:
		return nil, base.ErrNoLeader
	case p.isCatchingUp(leader):
		// The checkpoint could skip the entry, and so turn a known outcome into an unknown one.
		return nil, ErrCatchingUp
	case leader.Bulk.Conn == nil, !leader.Inbound[peernet.ChannelBulk].IsReceiving(), !p.IsRecent(p.network.QuorumTime, 2*p.Config.GetElectionTimeout()):
		return nil, base.ErrNoQuorum
	}
	return leader, nil
}

func (p *proposer) forwardGroup(group []proposal.Batch) error {
	leader, err := p.findForwardTarget()
	if err != nil {
		return err
	} else if leader.Bulk.IsBacklogged() {
		// The retries of the commits that time out would lengthen the queue without bound.
		return errLinkBacklogged
	}
	data := group[0].Data
	if len(group) > 1 {
		data = p.joinBatches(nil, group)
	}
	return p.forwarder.Send(leader, p.HardState.GetTerm(), group, data)
}

// forwardFragment reports whether it has taken a fragment from the stager.
func (p *proposer) forwardFragment() bool {
	leader, err := p.findForwardTarget()
	if err == nil && leader.HasFailedProbe() {
		err = errLargePacketsLost
	}
	if err != nil {
		p.stager.RefuseCommits(err)
		return false
	} else if leader.IsProbing() {
		return false // A lost fragment would stall the renewals behind it.
	}
	maxBytes := proposal.MaxBatchBytes
	if p.applied.Snapshot.Level >= statemachine.LevelCapacity {
		maxBytes = leader.Bulk.GetFragmentBytes()
	}
	return p.stager.ForwardFragment(maxBytes, func(batch proposal.Batch, start, end int) error {
		return p.forwarder.SendFragment(leader, p.HardState.GetTerm(), batch, start, end)
	})
}

func (p *proposer) handleForward(follower *peernet.Peer, body []byte) error {
	proposed, err := p.forwarder.DecodeBatch(follower, body)
	if err == nil {
		p.addForwardedBatch(follower, proposed)
	}
	return err
}

func (p *proposer) handleForwardFragment(follower *peernet.Peer, body []byte) error {
	proposed, isComplete, err := p.forwarder.AssembleBatch(follower, body)
	if isComplete {
		p.addForwardedBatch(follower, proposed)
	}
	return err
}

func (p *proposer) addForwardedBatch(follower *peernet.Peer, proposed proposal.Batch) {
	if p.getTransfer(follower).IsActive() {
		// The follower had not seen the transfer yet. Installing it would make the outcome unknown.
		proposed.Refused(ErrCatchingUp)
	} else {
		p.addBatches(p.Loop.Now(), proposed)
	}
}

// withdrawMessage follows the forwardMessage of a large commit on the bulk link. It has no reply of its own.
type withdrawMessage struct{ tag uint64 }

// Code implements wire.Layout.
func (m *withdrawMessage) Code(c *wire.Codec) { c.Uint64(&m.tag) }

func (p *proposer) handleWithdraw(_ *peernet.Inbound, message *withdrawMessage) {
	if p.IsLeader() {
		p.withdrawCommit(message.tag)
	}
}

func (p *proposer) withdrawCommit(tag uint64) {
	p.withdrawnTags = append(p.withdrawnTags, tag)
	p.ScheduleFlush()
}

// flushWithdrawals runs once the large commits of the proposer's queue are staged.
func (p *proposer) flushWithdrawals() {
	for _, tag := range p.withdrawnTags {
		leader := p.findLeader()
		if p.stager.WithdrawCommit(tag) {
			p.Counters.WithdrawnCommits.Add(1)
		} else if leader != nil {
			leader.Bulk.SendMessage(peernet.FrameWithdraw, &withdrawMessage{tag})
		}
	}
	p.withdrawnTags = nil
}

func (p *proposer) tick() {
	p.forwarder.Tick()
	applied, hasUncommitted := p.applied, p.unapplied.HasUncommitted(p.HardState.GetCommit())
	elapsed := p.clock.tick(hasUncommitted)
	// Log time advances only with entries, so an idle store needs an empty one to expire a barrier or a lease.
	isDue := p.IsLeader() && !p.hasExpiryBacklog() && applied.HasDeadline && elapsed >= applied.NextDeadline
	// Only an accepted entry restarts a clock that a refusal has stopped.
	if isDue || p.clock.areCommitsStalled() && !hasUncommitted {
		p.addEmptyBatch()
	}
}
