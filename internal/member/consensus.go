package member

import (
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/storage"
)

const (
	// maxEntryBytes bounds an entry made of several batches.
	maxEntryBytes = 1 << 20
	// maxAppendBytes bounds an append made of several entries, which is the unit of a lagging follower's credit.
	maxAppendBytes = 16 << 10
	// maxBacklogBytes bounds each queue of batches or entries. It admits the largest commit beside normal load.
	maxBacklogBytes = 56 << 20
	// maxInflightBytes and maxInflightAppends bound what a follower has not acknowledged.
	maxInflightBytes   = 16 << 20
	maxInflightAppends = 1024
	// maxQueuedAppends bounds the messages that wait for a stalled disk.
	maxQueuedAppends = 8192
)

// consensus is one Raft instance over one open store. It belongs to the loop.
//
// Events only step the node or fill queues. One flush at the end of each batch of
// events then proposes, sends and starts the workers, which is where batching
// comes from. Once isStopped is set, no completion of a worker touches Raft, the
// store or the peers.
type consensus struct {
	replica *Replica
	config  *ReplicaConfig
	loop    event.Loop
	logger  *slog.Logger
	store   *storage.Store
	raftID  uint64
	members membership // as the node has it
	node    *raft.RawNode
	log     raftLog

	isStopped        bool
	hasPublished     bool // the observers have the state that Raft started from
	isServing        bool
	isFlushScheduled bool
	flushCallback    func()

	// These mirror the node as of its last Ready.
	hardState *raftpb.HardState
	state     raft.StateType
	leaderID  uint64

	remotes       map[*peerState]*remote
	election      election
	appender      appender
	applyQueue    []*raftpb.Message // MsgStorageApply
	unapplied     unappliedLog
	applyJobCount int
	lagProbe      lagProbe
	proposer      proposer
	stager        stager
	changer       changer
	confirmer     confirmer
	checkpointer  checkpointer
	credit        creditMeter
	leaderMonitor leaderMonitor
	leaderChange  leaderChange
	stageTimers   stageTimers
	deferred      deferredAppends
	reception     *reception // nil unless a checkpoint is arriving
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
	transfer           *transfer // nil unless a checkpoint is being sent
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
	hardState, appliedIndex := r.store.HardState(), min(r.applied.snapshot.Index, r.store.LastIndex())
	c := &consensus{
		replica: r, config: &r.config, loop: r.loop, logger: r.logger, store: r.store, raftID: r.identity.raftID,
		members: r.applied.members, remotes: map[*peerState]*remote{},
		hardState: &raftpb.HardState{Term: hardState.Term, Vote: hardState.Vote, Commit: &appliedIndex},
	}
	for _, peer := range r.peers {
		c.remotes[peer] = &remote{contactTime: r.quorumTime}
	}
	c.flushCallback = c.flush
	c.appender = appender{hardState: c.hardState, written: hardState}
	c.proposer.paceTimer = r.loop.NewTimer(c.finishPacing)
	c.leaderMonitor.echoTimer = c.loop.NewTimer(c.sendEchoes)
	c.proposer.nextForwardID = r.config.Random.Uint64() >> 1
	c.confirmer.nextID = r.config.Random.Uint64() >> 1
	c.confirmer.answeredID = c.confirmer.nextID
	c.unapplied.takenIndex = r.applied.snapshot.Index
	c.log.consensus = c
	c.log.reset(appliedIndex, r.applied.term)
	c.log.append(unapplied)
	var err error
	c.node, err = raft.NewRawNode(&raft.Config{
		ID: c.raftID, Storage: &c.log, Applied: appliedIndex, Logger: raftLogger{r.logger},
		ElectionTick: electionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxBacklogBytes, MaxUncommittedEntriesSize: maxBacklogBytes,
	})
	mustSucceed(err)
	r.consensus = c
	c.scheduleCampaign(raft.None, 0)
	c.runApplier((*applier).publishReset, func() { c.hasPublished = true })
}

// stopConsensus discards the Raft instance, if there is one. The store stays open.
func (r *Replica) stopConsensus() {
	c := r.consensus
	if c == nil {
		return
	}
	r.consensus, c.isStopped = nil, true
	r.lossCount++
	r.setInboxPolled(false)
	c.leaderMonitor.echoTimer.Stop()
	c.refuseProposals(errStopped)
	c.stager.refuseCommits(errStopped)
	c.failConfirmations(len(c.confirmer.waiters), errStopped)
	c.abortCheckpoint()
	c.abortTransfers()
	if received := c.reception; received != nil {
		received.inbound.conn.Close()
		// The disk worker may be installing the file.
		r.diskWorker.Do(func() {}, func() { r.backgroundWorker.Do(received.close, nil) })
	}
	r.updateHealth()
}

func (c *consensus) isLeader() bool { return c.state == raft.StateLeader }

// runBackground runs work on the background worker, and then done on the loop unless Raft has stopped.
func (c *consensus) runBackground(work, done func()) {
	c.replica.backgroundWorker.Do(work, func() {
		if !c.isStopped {
			done()
		}
	})
}

func (c *consensus) tick() {
	c.scheduleFlush()
	c.tickElection()
	c.tickAppender()
	c.tickProposer()
	c.tickConfirmer()
	c.tickCheckpointer()
	c.tickAppendStreams()
	c.tickLeaderMonitor()
	c.tickTransfers()
	c.tickLevel()
	c.tickChanger()
	c.log.tick()
	if c.replica.tickCount%reportTicks == 0 {
		c.sendReports()
	}
}

func (c *consensus) scheduleFlush() {
	if !c.isFlushScheduled {
		c.isFlushScheduled = true
		c.loop.Defer(c.flushCallback)
	}
}

func (c *consensus) flush() {
	if c.isStopped {
		return
	}
	c.resumeAppends()
	c.drainReady() // Proposals must see the current leader.
	c.replica.drainInbox()
	c.stager.setRole(c.hardState.GetTerm(), c.isLeader())
	now := c.loop.Now()
	c.credit.observeCommitIndex(c.hardState.GetCommit(), now)
	c.flushProposals()
	c.flushStaged(now)
	c.timeStages(now)
	c.flushConfirmations()
	for isFirst := true; isFirst || c.node.HasReady(); isFirst = false {
		c.drainReady()
		c.startAppend()
		if c.replica.applyWorker.canExecute() {
			c.startApply()
		}
	}
	c.releaseAppends()
	c.isFlushScheduled = false
	c.replica.setInboxPolled(c.isBatching())
	c.updateServing()
	c.replica.updateHealth()
}

// drainReady sends the node's messages, and queues its work for the disk and the state machine.
func (c *consensus) drainReady() {
	for c.node.HasReady() {
		ready := c.node.Ready()
		c.observeState(ready.SoftState, ready.HardState)
		c.unapplied.observeReady(&ready)
		var voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			switch {
			case message.GetTo() == raft.LocalAppendThread:
				c.appender.queue = append(c.appender.queue, message)
			case message.GetTo() == raft.LocalApplyThread:
				c.applyQueue = append(c.applyQueue, message)
			case message.GetType() == raftpb.MsgVote:
				voteRequests = append(voteRequests, message)
			default:
				c.send(message)
			}
		}
		// Raft would ask for votes before the new term is durable, and can win without its own vote.
		// After a crash it could then lead that term a second time. See journal/simulation.md.
		if len(voteRequests) > 0 {
			c.appender.queue = append(c.appender.queue, &raftpb.Message{Responses: voteRequests})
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
		c.logger.Debug("Raft ignored a message", "type", message.GetType(), "from", message.GetFrom(), "error", err)
	}
	c.scheduleFlush()
}

// send may drop message, as the network may.
func (c *consensus) send(message *raftpb.Message) {
	peer := c.replica.findPeerByID(message.GetTo())
	if peer != nil && (message.GetType() != raftpb.MsgApp || !c.remotes[peer].appends.holdAppend(message, c.credit.lagIndex)) {
		c.transmit(peer, message)
	}
}

// transmit is send without the credit.
func (c *consensus) transmit(peer *peerState, message *raftpb.Message) {
	outbound := &peer.control
	switch kind := message.GetType(); {
	case kind == raftpb.MsgSnap:
		c.startTransfer(peer, message)
		return
	case kind == raftpb.MsgApp:
		if outbound = &peer.bulk; !c.admitAppend(peer, message) {
			return
		}
		c.remotes[peer].appends.recordSent(message)
	case kind == raftpb.MsgAppResp && !c.admitAcknowledgment(peer, message):
		return
	}
	if outbound.conn != nil {
		sender := freshness{quorumAge: c.loop.Now() - c.replica.quorumTime, commitIndex: c.hardState.GetCommit()}
		outbound.sendRaft(message, sender)
	}
}

// admitAppend reports whether the bulk link has room for message.
func (c *consensus) admitAppend(peer *peerState, message *raftpb.Message) bool {
	if peer.bulk.conn == nil {
		c.node.ReportUnreachable(message.GetTo())
		return false
	}
	if len(message.GetEntries()) == 0 {
		// Each commit causes an empty append to a follower whose entries are being read or paced. One in a tick suffices.
		if receiver := c.remotes[peer]; message.GetIndex()+1 < c.log.tailStart {
			previousTick := receiver.emptyAppendTick
			receiver.emptyAppendTick = c.replica.tickCount
			return previousTick != receiver.emptyAppendTick
		}
		return true
	}
	// While it probes, Raft repeats an append after every heartbeat, however large it is.
	queuedBytes, last := peer.bulk.conn.QueuedBytes(), &c.remotes[peer].lastAppend
	if queuedBytes > 0 && last.term == message.GetTerm() && last.index == message.GetIndex() {
		return false
	}
	if queuedBytes+measureEntries(message.GetEntries()) > maxBacklogBytes {
		c.node.ReportUnreachable(message.GetTo())
		return false
	}
	last.term, last.index = message.GetTerm(), message.GetIndex()
	return true
}

// dispatch handles a frame from a peer of the same store.
func (c *consensus) dispatch(inbound *peerConn, kind frameType, body []byte) error {
	switch kind {
	case frameRaft:
		return c.handleRaft(inbound, body)
	case frameForward:
		return c.handleForward(inbound.peer, body)
	case frameForwardReply:
		return c.handleForwardReply(body)
	case frameWithdraw:
		return c.handleWithdraw(body)
	case frameGrace:
		return nil
	case frameEcho:
		return c.handleEcho(inbound.peer, body)
	case frameEchoReply:
		return c.handleEchoReply(inbound.peer, body)
	case frameReport:
		return c.handleReport(inbound, body)
	case frameTransferStart:
		return c.startReception(inbound, body)
	case frameChunk:
		return c.handleChunk(inbound, body)
	default:
		return newFrameError(kind)
	}
}

func (c *consensus) handleRaft(inbound *peerConn, body []byte) error {
	message, sender, err := c.replica.codec.decodeRaft(body)
	if err != nil {
		return err
	}
	kind := message.GetType()
	if message.GetFrom() != inbound.hello.identity.raftID || raft.IsLocalMsg(kind) || kind == raftpb.MsgProp || kind == raftpb.MsgSnap {
		return fmt.Errorf("unexpected %s from Raft ID %d on the connection of Raft ID %d",
			kind, message.GetFrom(), inbound.hello.identity.raftID)
	}
	if message.GetTo() != c.raftID || len(c.appender.queue) >= maxQueuedAppends || !c.isAdmitted(message) {
		return nil
	}
	// A follower would forward the request under its sender's ID, which the leader refuses. The sender retries.
	if kind == raftpb.MsgReadIndex && (c.node.BasicStatus().RaftState != raft.StateLeader || !c.canReadIndex()) {
		return nil
	}
	c.checkAppliedEntry(inbound.peer, message)
	if c.isReplyToEarlierTerm(message) || c.deferAppend(message) {
		return nil
	}
	message.Entries = c.dropOwnRemoval(message.Entries)
	c.detectHandover(message)
	c.step(message)
	c.observeContact(inbound.peer, message, sender)
	return nil
}

// handleBulkLoss is called when batches or entries that were sent to peer may have been lost.
func (c *consensus) handleBulkLoss(peer *peerState) {
	if c.replica.findPeerByID(c.leaderID) == peer {
		c.replica.lossCount++
	}
	c.remotes[peer].appends = appendStream{}
	c.forgetForwards(func(sent forward) bool { return sent.leader == peer })
	c.scheduleFlush()
}

// removePeer is called while peer is still among the Replica's peers.
func (c *consensus) removePeer(peer *peerState) {
	c.endTransfer(peer)
	c.handleBulkLoss(peer)
	if inbound := peer.inbound[channelTransfer]; inbound != nil {
		c.abortReception(inbound)
	}
	if c.leaderID == peer.raftID {
		c.suspectLeader()
	}
	delete(c.remotes, peer)
}

func (c *consensus) handleInboundLoss(inbound *peerConn) {
	c.drainReady()
	// Either connection may close last, and a message on it restores the leader's lease.
	if c.replica.findPeerByID(c.leaderID) == inbound.peer && !inbound.peer.isConnected() {
		c.suspectLeader()
	}
	switch inbound.hello.channel {
	case channelControl:
		c.remotes[inbound.peer].comparison = comparison{}
	case channelBulk:
		c.handleBulkLoss(inbound.peer) // It carried the refusals.
	default:
		c.abortReception(inbound)
	}
}
