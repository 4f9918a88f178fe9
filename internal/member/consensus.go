package member

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/checkpoint"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/raftlog"
)

// consensus is one Raft instance over one open store. It belongs to the loop.
//
// Events only step the node or fill queues. One flush at the end of each batch of
// events then proposes, sends and starts the workers, which is where batching
// comes from. Once IsStopped is set, no completion of a worker touches Raft, the
// store or the peers.
type consensus struct {
	replica *Replica
	*base.Instance
	raftID  uint64
	members membership.Set // as the node has it
	node    *raft.RawNode
	log     *raftlog.Log

	hasPublished     bool // the observers have the state that Raft started from
	isServing        bool
	isFlushScheduled bool
	flushCallback    func()

	// These mirror the node as of its last Ready.
	hardState *raftpb.HardState
	state     raft.StateType
	leaderID  uint64

	remotes       map[*peernet.Peer]*remote
	election      election
	appender      *raftlog.Appender
	applies       *apply.Queue
	proposer      proposer
	stager        proposal.Stager
	changer       changer
	confirmer     confirmer
	checkpointer  checkpoint.Writer
	credit        creditMeter
	leaderMonitor leaderMonitor
	leaderChange  leaderChange
	stageTimers   stageTimers
	deferred      deferredAppends
	receiver      checkpoint.Receiver
	sender        checkpoint.Sender
	forwarder     proposal.Forwarder
}

// remote is what a Raft instance knows about a peer.
type remote struct {
	// contactTime is when the peer last answered this member as its leader.
	contactTime time.Duration
	// lastAppend identifies the last append with entries on the bulk link.
	lastAppend struct{ term, index uint64 }
	// emptyAppendTick is the tick of the last empty append below the log's tail.
	emptyAppendTick int
	// lastAcknowledgment identifies the last successful MsgAppResp to the peer.
	lastAcknowledgment acknowledgment
	comparison         comparison
	appends            appendStream
	echo               echoState
	timer              followerTimer
	// checkpointTick is the tick until which the peer is taken to be writing a checkpoint.
	checkpointTick int
	// appliedIndex is the highest that the peer has reported, or was sent in a checkpoint.
	appliedIndex uint64
	reportTick   int // of the last report
}

// startConsensus starts Raft from the applied state and the rest of the log.
func (r *Replica) startConsensus(unapplied []*raftpb.Entry) {
	hardState, appliedIndex := r.disk.Store.HardState(), min(r.applied.Snapshot.Index, r.disk.Store.LastIndex())
	c := &consensus{
		replica: r, Instance: &base.Instance{Env: r.env, Store: r.disk.Store}, raftID: r.known.Self.RaftID,
		members: r.applied.Members, remotes: map[*peernet.Peer]*remote{},
		hardState: &raftpb.HardState{Term: hardState.Term, Vote: hardState.Vote, Commit: &appliedIndex},
	}
	for _, peer := range r.network.Peers {
		c.remotes[peer] = &remote{contactTime: r.network.QuorumTime}
	}
	c.flushCallback, c.ScheduleFlush = c.flush, c.scheduleFlush
	c.proposer.paceTimer = r.env.Loop.NewTimer(c.finishPacing)
	c.leaderMonitor.echoTimer = c.Loop.NewTimer(c.sendEchoes)
	c.forwarder = proposal.Forwarder{Env: r.env, Codec: &r.network.Codec, LastID: r.env.Config.Random.Uint64() >> 1}
	c.confirmer.nextID = r.env.Config.Random.Uint64() >> 1
	c.confirmer.answeredID = c.confirmer.nextID
	c.applies = apply.NewQueue(c.Instance, r.pipeline, c.finishApply)
	c.log = raftlog.New(c.Instance, c.hardState, r.applied, unapplied)
	c.appender = raftlog.NewAppender(c.log, &r.disk.Durable, raftlog.Callbacks{Deliver: c.deliverResponses, GetCheckpoint: c.receiver.GetCheckpoint, OnInstalled: c.adoptCheckpoint})
	c.receiver = checkpoint.Receiver{Instance: c.Instance, Codec: &r.network.Codec, Offer: c.offerCheckpoint}
	c.sender = checkpoint.Sender{Instance: c.Instance, Network: r.network, Credit: &c.credit.Credit, Capture: c.applies.CaptureState, Report: c.reportTransfer}
	c.checkpointer = checkpoint.Writer{Instance: c.Instance, Applied: &r.applied.Snapshot, Capture: c.applies.CaptureState, FindTruncateIndex: c.findTruncateIndex}
	c.stager = proposal.Stager{Loop: c.Loop, Credit: &c.credit.Credit}
	var err error
	c.node, err = raft.NewRawNode(&raft.Config{
		ID: c.raftID, Storage: c.log, Applied: appliedIndex, Logger: raftLogger{r.env.Logger},
		ElectionTick: base.ElectionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: base.MaxBacklogBytes, MaxUncommittedEntriesSize: base.MaxBacklogBytes,
	})
	base.MustSucceed(err)
	r.consensus, r.network.Consensus = c, c
	c.scheduleCampaign(raft.None, 0)
	c.applies.PublishReset(nil, func() { c.hasPublished = true })
}

// stopConsensus discards the Raft instance, if there is one. The store stays open.
func (r *Replica) stopConsensus() {
	c := r.consensus
	if c == nil {
		return
	}
	r.consensus, r.network.Consensus, c.IsStopped = nil, nil, true
	r.env.Counters.LossCount++
	r.inbox.SetPolled(false)
	c.leaderMonitor.echoTimer.Stop()
	c.refuseProposals(base.ErrStopped)
	c.stager.RefuseCommits(base.ErrStopped)
	c.failConfirmations(len(c.confirmer.waiters), base.ErrStopped)
	c.checkpointer.Abort()
	c.sender.AbortTransfers()
	c.receiver.Close()
	r.updateHealth()
}

func (c *consensus) isLeader() bool { return c.state == raft.StateLeader }

func (c *consensus) tick() {
	c.ScheduleFlush()
	c.tickElection()
	if c.appender.Tick(c.hardState.GetCommit()) {
		c.transferLeadership(reasonStalledDisk)
	}
	c.tickProposer()
	c.tickConfirmer()
	// A checkpoint follows each new feature level, so that a program that lacks the level refuses the data directory.
	if c.checkpointer.StartIfDue(c.isPeerCheckpointing(), c.replica.applier.GetMachine().State().LevelIndex) {
		c.sendReports()
	}
	c.tickAppendStreams()
	c.tickLeaderMonitor()
	c.sender.Tick()
	c.tickLevel()
	c.tickChanger()
	c.log.Tick()
	if c.replica.env.TickCount%reportTicks == 0 {
		c.sendReports()
	}
}

func (c *consensus) flush() {
	if c.IsStopped {
		return
	}
	c.resumeAppends()
	c.drainReady() // Proposals must see the current leader.
	c.drainInbox()
	c.stager.SetRole(c.hardState.GetTerm(), c.isLeader())
	now := c.Loop.Now()
	c.credit.observeCommitIndex(c.hardState.GetCommit(), now)
	c.flushProposals()
	c.flushStaged(now)
	c.timeStages(now)
	c.flushConfirmations()
	for isFirst := true; isFirst || c.node.HasReady(); isFirst = false {
		c.drainReady()
		c.appender.StartWrite()
		if c.replica.pipeline.CanExecute() {
			c.applies.StartJob(c.hardState.GetCommit())
		}
	}
	c.releaseAppends()
	c.isFlushScheduled = false
	c.replica.inbox.SetPolled(c.isBatching())
	c.updateServing()
	c.replica.updateHealth()
}

// drainReady sends the node's messages, and queues its work for the disk and the state machine.
func (c *consensus) drainReady() {
	for c.node.HasReady() {
		ready := c.node.Ready()
		c.observeState(ready.SoftState, ready.HardState)
		c.applies.Unapplied.ObserveReady(&ready)
		var voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			switch {
			case message.GetTo() == raft.LocalAppendThread:
				c.appender.Push(message)
			case message.GetTo() == raft.LocalApplyThread:
				c.applies.Push(message)
			case message.GetType() == raftpb.MsgVote:
				voteRequests = append(voteRequests, message)
			default:
				c.send(message)
			}
		}
		// Raft would ask for votes before the new term is durable, and can win without its own vote.
		// After a crash it could then lead that term a second time. See journal/simulation.md.
		if len(voteRequests) > 0 {
			c.appender.Push(&raftpb.Message{Responses: voteRequests})
		}
		for _, state := range ready.ReadStates {
			c.finishConfirmations(state)
		}
	}
}

// deliverResponses delivers what Raft attached to storage messages that have completed.
func (c *consensus) deliverResponses(messages []*raftpb.Message) {
	for _, message := range messages {
		for _, response := range message.GetResponses() {
			if response.GetTo() == c.raftID {
				c.step(response)
			} else {
				c.send(response)
			}
		}
	}
}

func (c *consensus) step(message *raftpb.Message) {
	if err := c.node.Step(message); err != nil {
		c.Logger.Debug("Raft ignored a message", "type", message.GetType(), "from", message.GetFrom(), "error", err)
	}
	c.ScheduleFlush()
}

// send may drop message, as the network may.
func (c *consensus) send(message *raftpb.Message) {
	peer := c.replica.network.FindID(message.GetTo())
	if peer != nil && (message.GetType() != raftpb.MsgApp || !c.remotes[peer].appends.holdAppend(message, c.credit.lagIndex)) {
		c.transmit(peer, message)
	}
}

// transmit is send without the credit.
func (c *consensus) transmit(peer *peernet.Peer, message *raftpb.Message) {
	outbound := &peer.Control
	switch kind := message.GetType(); {
	case kind == raftpb.MsgSnap:
		c.sender.StartTransfer(peer, message)
		return
	case kind == raftpb.MsgApp:
		if outbound = &peer.Bulk; !c.admitAppend(peer, message) {
			return
		}
		c.remotes[peer].appends.recordSent(message)
	case kind == raftpb.MsgAppResp && !c.admitAcknowledgment(peer, message):
		return
	}
	if outbound.Conn != nil {
		sender := peernet.Freshness{QuorumAge: c.Loop.Now() - c.replica.network.QuorumTime, CommitIndex: c.hardState.GetCommit()}
		outbound.SendRaft(message, sender)
	}
}

// admitAppend reports whether the bulk link has room for message.
func (c *consensus) admitAppend(peer *peernet.Peer, message *raftpb.Message) bool {
	if peer.Bulk.Conn == nil {
		c.node.ReportUnreachable(message.GetTo())
		return false
	}
	if len(message.GetEntries()) == 0 {
		// Each commit causes an empty append to a follower whose entries are being read or paced. One in a tick suffices.
		if receiver := c.remotes[peer]; message.GetIndex()+1 < c.log.TailStart {
			previousTick := receiver.emptyAppendTick
			receiver.emptyAppendTick = c.replica.env.TickCount
			return previousTick != receiver.emptyAppendTick
		}
		return true
	}
	// While it probes, Raft repeats an append after every heartbeat, however large it is.
	queuedBytes, last := peer.Bulk.Conn.QueuedBytes(), &c.remotes[peer].lastAppend
	if queuedBytes > 0 && last.term == message.GetTerm() && last.index == message.GetIndex() {
		return false
	}
	if queuedBytes+base.MeasureEntries(message.GetEntries()) > base.MaxBacklogBytes {
		c.node.ReportUnreachable(message.GetTo())
		return false
	}
	last.term, last.index = message.GetTerm(), message.GetIndex()
	return true
}

// HandleFrame handles a frame from a peer of the same store.
func (c *consensus) HandleFrame(inbound *peernet.Inbound, kind peernet.FrameType, body []byte) error {
	switch kind {
	case peernet.FrameRaft:
		return c.handleRaft(inbound, body)
	case peernet.FrameForward:
		return c.handleForward(inbound.Peer, body)
	case peernet.FrameForwardReply:
		return c.forwarder.HandleReply(body)
	case peernet.FrameWithdraw:
		return c.handleWithdraw(body)
	case peernet.FrameElectionDelay:
		return nil
	case peernet.FrameEcho:
		return c.handleEcho(inbound.Peer, body)
	case peernet.FrameEchoReply:
		return c.handleEchoReply(inbound.Peer, body)
	case peernet.FrameReport:
		return c.handleReport(inbound, body)
	case peernet.FrameTransferStart:
		return c.receiver.Start(inbound, body, c.raftID, c.hardState.GetTerm())
	case peernet.FrameChunk:
		return c.receiver.HandleChunk(inbound, body)
	default:
		return peernet.NewFrameError(kind)
	}
}

func (c *consensus) handleRaft(inbound *peernet.Inbound, body []byte) error {
	message, sender, err := c.replica.network.Codec.DecodeRaft(body)
	if err != nil {
		return err
	}
	kind := message.GetType()
	if message.GetFrom() != inbound.Hello.Identity.RaftID || raft.IsLocalMsg(kind) || kind == raftpb.MsgProp || kind == raftpb.MsgSnap {
		return fmt.Errorf("unexpected %s from Raft ID %d on the connection of Raft ID %d",
			kind, message.GetFrom(), inbound.Hello.Identity.RaftID)
	}
	if message.GetTo() != c.raftID || c.appender.IsFull() || !c.isAdmitted(message) {
		return nil
	}
	// A follower would forward the request under its sender's ID, which the leader refuses. The sender retries.
	if kind == raftpb.MsgReadIndex && (c.node.BasicStatus().RaftState != raft.StateLeader || !c.canReadIndex()) {
		return nil
	}
	c.checkAppliedEntry(inbound.Peer, message)
	if c.isReplyToEarlierTerm(message) || c.deferAppend(message) {
		return nil
	}
	message.Entries = c.dropOwnRemoval(message.Entries)
	c.detectHandover(message)
	c.step(message)
	c.observeContact(inbound.Peer, message, sender)
	return nil
}

// HandleBulkLoss is called when batches or entries that were sent to peer may have been lost.
func (c *consensus) HandleBulkLoss(peer *peernet.Peer) {
	if c.replica.network.FindID(c.leaderID) == peer {
		c.replica.env.Counters.LossCount++
	}
	c.remotes[peer].appends = appendStream{}
	c.forwarder.HandleBulkLoss(peer)
	c.ScheduleFlush()
}

// RemovePeer is called while peer is still among the Replica's peers.
func (c *consensus) RemovePeer(peer *peernet.Peer) {
	c.sender.EndTransfer(peer)
	c.HandleBulkLoss(peer)
	if inbound := peer.Inbound[peernet.ChannelTransfer]; inbound != nil {
		c.receiver.Abort(inbound)
	}
	if c.leaderID == peer.RaftID {
		c.suspectLeader()
	}
	delete(c.remotes, peer)
}

func (c *consensus) HandleInboundLoss(inbound *peernet.Inbound) {
	c.drainReady()
	// Either connection may close last, and a message on it restores the leader's lease.
	if c.replica.network.FindID(c.leaderID) == inbound.Peer && !inbound.Peer.IsConnected() {
		c.suspectLeader()
	}
	switch inbound.Hello.Channel {
	case peernet.ChannelControl:
		c.remotes[inbound.Peer].comparison = comparison{}
	case peernet.ChannelBulk:
		c.HandleBulkLoss(inbound.Peer) // It carried the refusals.
	default:
		c.receiver.Abort(inbound)
	}
}

const (
	// maxAppendBytes bounds an append made of several entries, which is the unit of a lagging follower's credit.
	maxAppendBytes = 16 << 10
	// maxInflightBytes and maxInflightAppends bound what a follower has not acknowledged.
	maxInflightBytes   = 16 << 20
	maxInflightAppends = 1024
)

func (c *consensus) scheduleFlush() {
	if !c.isFlushScheduled {
		c.isFlushScheduled = true
		c.Loop.Defer(c.flushCallback)
	}
}

// finishApply tells Raft that entries, which are those of messages, are published.
func (c *consensus) finishApply(entries []*raftpb.Entry, messages []*raftpb.Message) {
	c.applyConfChanges(entries)
	c.deliverResponses(messages)
	c.leaderMonitor.appliedBytes += c.log.ReleaseApplied(entries)
}

// AddPeer implements peernet.Consensus.
func (c *consensus) AddPeer(peer *peernet.Peer) {
	c.remotes[peer] = &remote{contactTime: c.replica.network.QuorumTime}
}

// offerCheckpoint steps a MsgSnap. Raft either queues an installation, or has no use for it.
func (c *consensus) offerCheckpoint(message *raftpb.Message, members membership.Set) bool {
	c.step(message)
	c.drainReady()
	if !c.appender.HasQueuedSnapshot() {
		return false
	}
	c.members = members
	return true
}

// adoptCheckpoint replaces the log's tail and the state machine, once the store has installed the received checkpoint.
func (c *consensus) adoptCheckpoint() {
	imported, acknowledge := c.receiver.Finish()
	c.log.Reset(imported.Index, imported.Term)
	c.applies.StartJob(c.hardState.GetCommit()) // Older entries must reach the worker first.
	c.applies.PublishReset(imported, acknowledge)
	c.Counters.LossCount++ // The results of proposals in the skipped entries are never published.
}

func (c *consensus) reportTransfer(peer *peernet.Peer, index uint64, status raft.SnapshotStatus) {
	if status == raft.SnapshotFinish {
		c.remotes[peer].appliedIndex = index
	}
	c.node.ReportSnapshot(peer.RaftID, status)
}

func (c *consensus) isPeerCheckpointing() bool {
	return slices.ContainsFunc(c.replica.network.Peers, func(peer *peernet.Peer) bool { return c.remotes[peer].checkpointTick > c.TickCount })
}
