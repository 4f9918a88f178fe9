// Package raftnode runs one Raft instance. Node orders the effects, and its parts each own the state of one
// concern: elections, outgoing messages, proposals, confirmations, membership changes, reports, and the leader's speed and progress.
package raftnode

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/checkpoint"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/raftlog"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

const (
	// MaxAppendBytes bounds an append made of several entries, which is the unit of a lagging follower's congestion window.
	MaxAppendBytes = 16 << 10
	// maxInflightBytes and maxInflightAppends bound what a follower has not acknowledged.
	maxInflightBytes   = 16 << 20
	maxInflightAppends = 1024
)

// Options holds what outlives a Node.
type Options struct {
	Network  *peernet.Network
	Disk     *datadir.Directory // open, and loaded
	Inbox    *proposal.Inbox
	Recovery *rejoin.Machine
	// OnMembership receives committed memberships, possibly repeatedly.
	OnMembership func(membership.Set)
	// OnDivergence means that the applied state differs from that of other members.
	OnDivergence func(error)
	// OnLostCommit receives the proof that a leader lacks an entry which this member has applied.
	OnLostCommit func(evidence string)
	OnFlushed    func()
}

// Node is one Raft instance over one open store. It belongs to the loop.
//
// Events only step the node or fill queues. One flush at the end of each batch of
// events then proposes, sends and starts the workers, which is where batching comes from.
type Node struct {
	*raftState
	options          Options
	HasPublished     bool // the observers have the state that Raft started from
	isFlushScheduled bool
	flushCallback    func()
	// ElectionTime is when the member last became the leader.
	ElectionTime time.Duration

	Log          *raftlog.Log
	appender     *raftlog.Appender
	Applies      *apply.Queue
	Deferred     apply.DeferredAppends
	Checkpointer checkpoint.Writer
	Sender       checkpoint.Sender
	Receiver     checkpoint.Receiver
	Forwarder    proposal.Forwarder
	Changer      Changer
	contacts     contactTracker
	election     election
	messages     messageSender
	proposer     proposer
	confirmer    confirmer
	monitor      leaderMonitor
	progress     progressMonitor
	stall        stallMonitor
	reporter     reporter
	timers       stageTimers
}

// Start starts Raft from the applied state and the rest of the log, which is unapplied.
func Start(env *base.Env, options Options, unapplied []*raftpb.Entry) *Node {
	store, applied := options.Disk.Store, &options.Disk.Pipeline.Applied
	stored, appliedIndex := store.HardState(), min(applied.Snapshot.Index, store.LastIndex())
	n := &Node{options: options}
	n.flushCallback = n.flush
	n.raftState = &raftState{
		Instance: &base.Instance{Env: env, Store: store, ScheduleFlush: n.scheduleFlush},
		network:  options.Network, applied: applied, RaftID: options.Network.Known.Self.RaftID, Members: applied.Members,
		HardState: &raftpb.HardState{Term: stored.Term, Vote: stored.Vote, Commit: &appliedIndex},
	}
	n.Log = raftlog.New(n.Instance, n.HardState, applied, unapplied)
	n.createParts()
	for _, peer := range n.network.Peers {
		n.AddPeer(peer)
	}
	var err error
	n.node, err = raft.NewRawNode(&raft.Config{
		ID: n.RaftID, Storage: n.Log, Applied: appliedIndex, Logger: raftLogger{n.Logger},
		ElectionTick: base.ElectionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: MaxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: base.MaxBacklogBytes, MaxUncommittedEntriesSize: base.MaxBacklogBytes,
	})
	base.MustSucceed(err)
	n.network.Consensus = n
	n.election.scheduleCampaign(raft.None, 0)
	n.Applies.PublishReset(nil, func() { n.HasPublished = true })
	return n
}

// createParts gives each part its dependencies.
func (n *Node) createParts() {
	state, contacts, congestionWindow := n.raftState, &n.contacts, &n.messages.congestionWindow.CongestionWindow
	n.appender = raftlog.NewAppender(n.Log, &n.options.Disk.Durable,
		raftlog.Callbacks{Deliver: n.deliverResponses, GetCheckpoint: n.Receiver.GetCheckpoint, OnInstalled: n.adoptCheckpoint})
	n.Applies = apply.NewQueue(n.Instance, n.options.Disk.Pipeline, n.finishApply)
	n.Checkpointer = checkpoint.Writer{
		Instance: n.Instance, Applied: &n.applied.Snapshot, Capture: n.Applies.CaptureState, FindTruncateIndex: n.reporter.findTruncateIndex,
		Work: &n.applied.Work, Layout: &n.options.Disk.Pipeline.Applier.Layout,
	}
	n.Sender = checkpoint.Sender{
		Instance: n.Instance, Network: n.network, CongestionWindow: congestionWindow, Capture: n.Applies.CaptureState,
		Report: n.reporter.reportTransfer, OnDelivery: n.progress.observeDelivery,
	}
	n.Receiver = checkpoint.Receiver{Instance: n.Instance, Codec: &n.network.Codec, Offer: n.offerCheckpoint}
	n.Forwarder = proposal.Forwarder{Env: n.Env, Codec: &n.network.Codec, LastID: n.Config.Random.Uint64() >> 1}
	n.Changer = Changer{raftState: state, contacts: contacts, log: n.Log, learnMembership: n.options.OnMembership}
	n.contacts = contactTracker{raftState: state, times: map[*peernet.Peer]time.Duration{}}
	n.election = election{raftState: state, contacts: contacts}
	n.messages = messageSender{raftState: state, contacts: contacts, log: n.Log, startTransfer: n.Sender.StartTransfer}
	n.proposer = proposer{
		raftState: state, contacts: contacts, messages: &n.messages, unapplied: &n.Applies.Unapplied, forwarder: &n.Forwarder,
		hasRecentWrite: n.appender.HasRecentWrite, mustPause: n.Changer.mustPauseProposals, drainReady: n.drainReady,
		isCatchingUp: n.Receiver.IsCatchingUp, getTransfer: n.Sender.GetTransfer, hasExecuted: n.Applies.HasExecuted,
		stager: proposal.Stager{Loop: n.Loop, CongestionWindow: congestionWindow}, clock: logClock{raftState: state},
	}
	firstID := n.Config.Random.Uint64() >> 1
	n.confirmer = confirmer{raftState: state, answeredID: firstID, nextID: firstID}
	n.monitor = leaderMonitor{
		raftState: state, election: &n.election, contacts: contacts, getStream: n.messages.getStream, getTransfer: n.Sender.GetTransfer,
		congestionWindow: &n.messages.congestionWindow, echoTimer: n.Loop.NewTimer(n.monitor.sendEchoes), rates: rateComparison{raftState: state},
	}
	n.progress = progressMonitor{
		raftState: state, election: &n.election, contacts: contacts, log: n.Log, appender: n.appender, requestPreVotes: n.stall.requestPreVotes,
		failedPeers: map[*peernet.Peer]bool{}, bulkDownTicks: map[*peernet.Peer]int{},
	}
	n.stall = stallMonitor{raftState: state, election: &n.election, messages: &n.messages, preVoteExpiryTicks: map[*peernet.Peer]int{}}
	n.reporter = reporter{raftState: state, getTransfer: n.Sender.GetTransfer, onDivergence: n.options.OnDivergence}
	n.timers = stageTimers{raftState: state}
}

// Stop refuses all waiting requests, and aborts the work in progress. The store stays open.
func (n *Node) Stop() {
	n.network.Consensus, n.IsStopped = nil, true
	n.Counters.LossCount++
	n.monitor.echoTimer.Stop()
	n.proposer.refuseProposals(base.ErrStopped)
	n.confirmer.failConfirmations(len(n.confirmer.waiters), base.ErrStopped)
	n.Checkpointer.Abort()
	n.Sender.AbortTransfers()
	n.Receiver.Close()
}

// Tick advances every timeout by one tick.
func (n *Node) Tick() {
	n.scheduleFlush()
	n.election.tick(n.appender.IsWriting, n.options.Recovery.IsRecovered())
	if n.IsLeader() {
		n.Applies.ObserveCommit(n.HardState.GetCommit())
	}
	if isStalled := n.appender.Tick(n.HardState.GetCommit()); isStalled {
		n.election.transferLeadership(base.ReasonStalledDisk)
	}
	// Such a member must be able to win, since it may have the longest log. But it can neither serve nor expire a lease.
	if n.Receiver.IsLoading && n.TickCount%base.RetryTicks == 0 {
		n.election.transferLeadership(base.ReasonSlow)
	}
	n.progress.tick(n.Applies.Unapplied.GetLastIndex())
	isBusy := n.appender.GetWriteTicks() >= base.ElectionTicks || n.Receiver.IsWriting() || n.isApplyBehind()
	n.stall.tick(n.Log.EndIndex, n.options.Recovery.IsRecovered() && !isBusy)
	n.proposer.tick()
	n.confirmer.tick()
	// A checkpoint follows each new feature level, so that a program that lacks the level refuses the data directory.
	if n.Checkpointer.StartIfDue(n.reporter.isPeerCheckpointing(), n.options.Disk.Pipeline.Applier.GetMachine().State().LevelIndex) {
		n.reporter.sendReports(true)
	}
	n.messages.tick()
	n.monitor.tick(n.proposer.stagingTime, len(n.Deferred.Messages) > 0)
	n.Sender.Tick()
	n.Changer.tick()
	n.Log.Tick()
	if n.TickCount%reportTicks == 0 {
		n.reporter.sendReports(n.Checkpointer.IsWriting())
	}
}

func (n *Node) scheduleFlush() {
	if !n.isFlushScheduled {
		n.isFlushScheduled = true
		n.Loop.Defer(n.flushCallback)
	}
}

func (n *Node) flush() {
	if n.IsStopped {
		return
	}
	// UnappliedBytes omits the entries that are being written.
	if len(n.Deferred.Messages) > 0 && !n.isApplyBehind() && !n.appender.IsWriting {
		for _, message := range n.Deferred.TakeMessages(max(n.getFreeApplyBytes(), n.Applies.ScaleToLogBytes(base.MaxEntryBytes))) {
			n.stepPeerMessage(message) // To Raft, the network has delayed it.
		}
	}
	n.drainReady() // Proposals must see the current leader.
	n.DrainInbox()
	now := n.Loop.Now()
	n.proposer.flush(now)
	n.timers.timeStages(n.Applies.Unapplied.GetLastIndex(), now)
	n.confirmer.flush()
	for isFirst := true; isFirst || n.node.HasReady(); isFirst = false {
		n.drainReady()
		n.appender.StartWrite()
		if n.options.Disk.Pipeline.CanExecute() {
			n.Applies.StartJob(n.HardState.GetCommit())
		}
	}
	n.messages.releaseAppends()
	n.isFlushScheduled = false
	n.options.OnFlushed()
}

// drainReady sends the node's messages, and queues its work for the disk and the state machine.
func (n *Node) drainReady() {
	for n.node.HasReady() {
		ready := n.node.Ready()
		n.observeState(ready.SoftState, ready.HardState)
		n.Applies.Unapplied.ObserveReady(&ready)
		var voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			switch {
			case message.GetTo() == raft.LocalAppendThread:
				n.appender.Push(message)
			case message.GetTo() == raft.LocalApplyThread:
				n.Applies.Push(message)
			case message.GetType() == raftpb.MsgVote:
				voteRequests = append(voteRequests, message)
			default:
				n.messages.send(message)
			}
		}
		// Raft would ask for votes before the new term is durable, and can win without its own vote.
		// After a crash it could then lead that term a second time. See journal/simulation.md.
		if len(voteRequests) > 0 {
			n.appender.Push(&raftpb.Message{Responses: voteRequests})
		}
		for _, state := range ready.ReadStates {
			n.confirmer.finishConfirmations(state)
		}
	}
}

// observeState mirrors the changes in a Ready. Either argument may be nil.
func (n *Node) observeState(soft *raft.SoftState, hard *raftpb.HardState) {
	previous, previousLeaderID, wasLeader := n.HardState, n.LeaderID, n.IsLeader()
	if !raft.IsEmptyHardState(hard) {
		n.HardState = hard
		if hard.GetTerm() != previous.GetTerm() {
			n.Counters.LossCount++
			n.Forwarder.HandleNewTerm()
			n.election.termCount++
			n.Sender.AbortTransfers()
		}
		if hard.GetTerm() != previous.GetTerm() || hard.GetVote() != previous.GetVote() {
			n.election.resetTimer()
		}
	}
	if soft != nil {
		n.State, n.LeaderID = soft.RaftState, soft.Lead
	}
	if n.LeaderID != previousLeaderID {
		n.observeLeaderChange(previousLeaderID, wasLeader)
	}
	n.election.observeReady(previous.GetTerm(), previousLeaderID)
}

func (n *Node) observeLeaderChange(previousID uint64, wasLeader bool) {
	n.election.recordLeaderChange(previousID)
	n.confirmer.isRetryDue = true
	for _, state := range n.messages.peers {
		state.appends = appendStream{}
	}
	n.monitor.observeLeaderChange()
	n.stall.resetWait()
	if wasLeader {
		n.Sender.AbortTransfers()
		n.election.resetTimer()
		n.closeBackloggedLinks()
	}
	if n.IsLeader() {
		n.Counters.Elections.Add(1)
		n.ElectionTime = n.Loop.Now()
		n.proposer.clock.startTerm(n.ElectionTime)
		n.contacts.updateQuorumTime()
	}
}

// closeBackloggedLinks discards the appends of an ended term, behind which forwards would wait.
func (n *Node) closeBackloggedLinks() {
	for _, peer := range n.network.Peers {
		if peer.Bulk.IsBacklogged() || peer.Bulk.IsOverfilled() {
			peer.Bulk.HandleClose(base.ErrNoLeader)
		}
	}
}

// deliverResponses delivers what Raft attached to storage messages that have completed.
func (n *Node) deliverResponses(messages []*raftpb.Message) {
	for _, message := range messages {
		for _, response := range message.GetResponses() {
			if response.GetTo() == n.RaftID {
				n.step(response)
			} else {
				n.messages.send(response)
			}
		}
	}
}

// finishApply tells Raft that entries, which are those of messages, are published.
func (n *Node) finishApply(entries []*raftpb.Entry, messages []*raftpb.Message) {
	n.Changer.applyConfChanges(entries)
	n.deliverResponses(messages)
	n.monitor.appliedBytes += n.Log.ReleaseApplied(entries)
}

// offerCheckpoint steps a MsgSnap. Raft either queues an installation, or has no use for it.
func (n *Node) offerCheckpoint(message *raftpb.Message, members membership.Set) bool {
	if n.detectLostCommit(message) || n.detectOtherHistory(message) {
		return false
	}
	n.step(message)
	n.drainReady()
	if !n.appender.HasQueuedSnapshot() {
		return false
	}
	n.Members = members
	return true
}

// adoptCheckpoint replaces the log's tail and the state machine, once the store has installed the received checkpoint.
func (n *Node) adoptCheckpoint() {
	imported, acknowledge := n.Receiver.Finish()
	n.Log.Reset(imported.Index, imported.Term)
	n.Applies.StartJob(n.HardState.GetCommit()) // Older entries must reach the worker first.
	n.Applies.PublishReset(imported, acknowledge)
	n.Counters.LossCount++ // The results of proposals in the skipped entries are never published.
}
