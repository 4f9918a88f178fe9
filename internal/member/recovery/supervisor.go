// Package recovery decides when a member runs Raft and serves. It drives rejoin.Machine over the
// data directory and the peers, and replaces the Raft instance after a disk failure or a recovery.
package recovery

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/raftnode"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/state/statemachine"
)

// warningTicks separates the log messages of a recovery that cannot proceed, and of a process that is not a member.
const warningTicks = 200

// Supervisor belongs to the loop. Its writes share the disk worker with Raft's, and disk.Durable is refreshed after each of either.
type Supervisor struct {
	*base.Env
	network *peernet.Network
	known   *peernet.View
	disk    *datadir.Directory
	applied *apply.State
	inbox   *proposal.Inbox
	// OnChange is called whenever Node or IsServing may have changed, and OnClosed when releaseStore has closed the store.
	OnChange, OnClosed func()

	Node         *raftnode.Node  // nil while Raft is stopped; implies machine
	IsServing    bool            // implies Node
	machine      *rejoin.Machine // nil while the data directory is closed; not called while disk.IsBusy
	interrupted  *rejoin.Machine // the recovery that a disk failure ended, until the next Start
	announcer    announcer
	soleVoter    soleVoterCheck
	bootstrap    bootstrapCheck
	isCatchingUp bool // from the start of a recovery until the member may serve again
	leaderTick   int  // the last tick with a leader, or that at which recovery started

	// halt is the newest proof of a lost commit. It outlives machine, because its write can fail.
	halt haltRequest
}

// NewSupervisor returns a Supervisor that supplies network's membership and announcements.
func NewSupervisor(env *base.Env, network *peernet.Network, disk *datadir.Directory, inbox *proposal.Inbox) *Supervisor {
	s := &Supervisor{Env: env, network: network, disk: disk, applied: &disk.Pipeline.Applied, inbox: inbox}
	s.bootstrap = bootstrapCheck{Env: env, durable: &disk.Durable}
	s.announcer = announcer{
		Env: env, network: network, disk: disk, applied: s.applied, onEpoch: s.reserveKnownEpoch, onMembers: s.updateMembers,
		onCurrentStore: s.observeCurrentStore, onListingStore: s.observeListingStore, getMinGeneration: s.getMinGeneration,
		onRunningStore: s.bootstrap.observeRunningStore, hints: storeHints{}, ownAddresses: map[string]bool{},
		known: peernet.View{Set: membership.New(env.Config.Members), Name: env.Config.Name},
	}
	s.known = &s.announcer.known
	s.soleVoter = soleVoterCheck{
		Env: env, network: network, known: s.known, durable: &disk.Durable, links: map[string]*peernet.Link{},
		isRecovering: func() bool { return s.machine != nil && !s.machine.IsRecovered() },
	}
	network.Known, network.OnPong = s.known, s.soleVoter.observePong
	network.BuildAnnouncement, network.HandleAnnouncement = s.announcer.buildAnnouncement, s.announcer.handleAnnouncement
	network.IsServingWithLeader = func() bool { return s.IsServing && s.Node.LeaderID != 0 }
	network.OnDuplicate = s.observeDuplicate
	network.Handlers[peernet.FrameRecovery] = peernet.NewHandler(s.handleRecovery)
	network.Handlers[peernet.FrameRecoveries] = s.handleRecoveries
	return s
}

// Start begins the recovery of a data directory that has just been opened.
func (s *Supervisor) Start(opened datadir.Opened) {
	s.disk.Store, s.disk.Durable, *s.applied = opened.Store, opened.Disk, opened.Applied
	s.announcer.updateIdentity()
	if !s.disk.Durable.IsProvisional() {
		s.announcer.learnMembership(s.applied.Members)
	} else if !s.known.IsConfirmed {
		// A second bootstrap may have listed other members than the first, so these only say whom to ask.
		s.known.Set = s.applied.Members
		s.announcer.updateIdentity()
	}
	s.machine = rejoin.New(rejoin.Config{
		ID: s.known.Self.RaftID, Voters: s.known.ListVoters(), Learners: s.known.ListLearners(),
		DiskStatus: opened.DiskStatus, Nonce: s.Config.Random.Uint64(), MinGeneration: s.Config.StoreGeneration, Remnant: opened.Remnant,
	}, s.disk.Durable)
	if s.interrupted != nil && opened.HasClosedState {
		s.machine.ResumeRecovery(s.interrupted, s.disk.Durable)
	}
	s.interrupted = nil
	s.leaderTick = s.TickCount
	s.bootstrap.start(s.known.CountVoters())
	s.soleVoter.isAhead, s.soleVoter.isForced = map[string]bool{}, false
	if s.disk.Durable.IsProvisional() {
		s.Logger.Info("the member neither votes nor serves until every member has confirmed that the store is new")
	} else if !s.machine.IsRecovered() {
		s.isCatchingUp = true
		s.Counters.Recoveries.Add(1)
		s.Logger.Warn("the member neither votes nor serves until it has recovered from its peers", "reason", opened.RecoveryReason)
	}
	s.tickRecovery()
}

// Tick advances the recovery and Raft, or reopens the data directory.
func (s *Supervisor) Tick() {
	s.tickMembership()
	s.soleVoter.tick()
	s.tickRecovery()
	s.disk.PollOpenStore()
	switch {
	case s.Node != nil:
		s.proposeStart()
		s.Node.Tick()
	case s.machine == nil && s.disk.IsReopenDue() && !s.known.IsRemoved():
		s.ReopenStore()
	case s.IsReady():
		s.disk.PollFiles(s.releaseStore)
	}
}

// Close releases the store and closes all connections.
func (s *Supervisor) Close() {
	s.releaseStore()
	s.network.CloseConnections()
	s.soleVoter.tick() // Without a recovery, it closes its links.
}

// IsReady reports whether the recovery may take a step: the disk is open and idle, and the member was not removed.
func (s *Supervisor) IsReady() bool {
	return s.machine != nil && !s.disk.IsBusy && !s.known.IsRemoved()
}

// tickMembership takes a removed member out of service. It still answers pings, because a
// remaining member may have to learn from it that the removal was committed.
func (s *Supervisor) tickMembership() {
	if s.known.IsMember() {
		return
	}
	shouldLog := s.TickCount%warningTicks == base.RetryTicks
	if s.known.IsRemoved() && s.machine != nil {
		shouldLog = true
		s.releaseStore()
	}
	switch self := s.known.FindName(s.Config.Name); {
	case !shouldLog:
	case s.known.IsRemoved():
		s.Logger.Error("this member was removed, and serves nothing; stop it, and empty its data directory before it is added again")
	case self.RaftID != 0 && s.known.Self.Store == 0:
		s.Logger.Warn("the commit group has a member of this name at another address; remove that member, and add this one",
			"member_address", self.Address, "own_address", s.Config.FindPeer(s.Config.Name).Address)
	default:
		s.Logger.Warn(`this node is not a member yet; run "rootcast member add"`)
	}
}

func (s *Supervisor) tickRecovery() {
	if !s.IsReady() || s.applyHalt() {
		return
	}
	if s.isSuperseded() {
		s.Logger.Error("another process has recovered under this member's name, so this one stops voting and serving; " +
			"unless the other one is gone for good, stop this one")
		s.Counters.Recoveries.Add(1)
		s.performOutput(s.machine.ObserveRecoveries(s.known.Recoveries), nil)
		return
	}
	s.reserveKnownEpoch()
	hasLeader := s.Node != nil && s.Node.LeaderID != 0
	if hasLeader {
		s.leaderTick = s.TickCount
	}
	switch leaderlessTicks := (s.TickCount - s.leaderTick) % warningTicks; {
	case s.machine.IsReplaced():
		if leaderlessTicks == 0 {
			s.logReplacedStore()
		}
	case s.machine.IsHalted():
		if leaderlessTicks == 0 {
			s.logHalt()
		}
	case leaderlessTicks == warningTicks-1:
		s.logNoLeader()
	}
	if len(s.soleVoter.listBlockers()) == 0 || s.machine.IsHalted() {
		s.performOutput(s.machine.Tick(s.disk.Durable, hasLeader), nil)
	}
}

// ListAwaited names the members without which no leader can be elected.
func (s *Supervisor) ListAwaited() []string {
	if s.machine == nil {
		return nil
	} else if names := s.soleVoter.listBlockers(); len(names) > 0 {
		return names
	}
	return s.known.ListNames(s.machine.ListAwaited())
}

func (s *Supervisor) updateMembers() {
	if s.machine != nil {
		s.machine.SetMembers(s.known.Self.RaftID, s.known.ListVoters(), s.known.ListLearners())
	}
}

func (s *Supervisor) isSuperseded() bool {
	return s.machine != nil && s.machine.IsSuperseded(s.known.Recoveries)
}

// handleRecoveries closes the connection if this process is superseded, because only the next tick can stop Raft.
func (s *Supervisor) handleRecoveries(inbound *peernet.Inbound, body []byte) error {
	var recoveries rejoin.RecoveryEpochs
	if err := s.network.Codec.Parse(body, &recoveries); err != nil || inbound.Hello.Identity.Store != s.known.Self.Store {
		return err
	}
	s.announcer.learnRecoveries(recoveries)
	if s.isSuperseded() {
		return errors.New("another process has recovered under this member's name")
	}
	s.reserveKnownEpoch()
	return nil
}

// observeDuplicate informs a process that no peer dials. The next tick stops it if it is superseded.
func (s *Supervisor) observeDuplicate(notice peernet.DuplicateNotice) {
	if notice.Store == s.known.Self.Store {
		s.announcer.learnRecoveries(notice.Recoveries)
	}
}

// reserveKnownEpoch queues the write of the known epoch and recoveries, ahead of any later write of Raft's.
func (s *Supervisor) reserveKnownEpoch() {
	if s.known.Recoveries != s.disk.Durable.Recoveries && s.IsReady() && !s.isSuperseded() {
		s.performOutput(s.machine.ObserveRecoveries(s.known.Recoveries), nil)
	}
	if s.announcer.epoch > s.disk.Durable.Epoch && s.IsReady() {
		s.performOutput(s.machine.ObserveEpoch(s.announcer.epoch), nil)
	}
}

func (s *Supervisor) handleRecovery(inbound *peernet.Inbound, message *rejoin.Message) {
	if s.IsReady() && s.bootstrap.admitsMessage(message) {
		s.observePeerHalt(inbound.Peer.Name, message)
		s.compareCommitted(inbound.Peer.Name, message)
		s.performOutput(s.machine.Receive(s.disk.Durable, inbound.Peer.RaftID, *message), nil)
	}
}

// performOutput does what the recovery asked for. done may be nil; otherwise
// output must have a write, and done receives its result.
func (s *Supervisor) performOutput(output rejoin.Output, done func(error)) {
	if output.Save != nil && output.Save.Store == s.known.Self.Store {
		// The peers learn of Recoveries from finishOutput, once that is durable. See ObserveRecoveries.
		s.announcer.learnEpoch(output.Save.Epoch)
	}
	for _, envelope := range output.Messages {
		if peer := s.network.FindID(envelope.To); peer != nil {
			peer.Control.SendMessage(peernet.FramePing, s.announcer.buildAnnouncement())
			peer.Control.SendMessage(peernet.FrameRecovery, &envelope.Message)
		}
	}
	if output.StopRaft {
		s.isCatchingUp = true
		s.stopConsensus()
	}
	if s.Node != nil && output.Term != 0 {
		// The next flush queues the term behind the write below.
		s.Node.RaiseTerm(output.Term)
		output.Term = 0
	}
	if output.StopRaft || output.StartRaft {
		s.disk.Acquire(func() { s.writeOutput(output, done) })
	} else if output.Save != nil || output.Term != 0 || output.CreateWitness {
		s.writeOutput(output, done)
	}
}

func (s *Supervisor) writeOutput(output rejoin.Output, done func(error)) {
	machine := s.machine
	s.disk.Write(output, s.known.Self.RaftID, machine == nil, func(disk rejoin.Disk, err error) {
		if done != nil {
			done(err)
		}
		switch {
		case s.machine != machine || machine == nil:
			if output.StopRaft || output.StartRaft {
				s.releaseStore()
			}
		case err != nil:
			s.HandleDiskFailure(fmt.Errorf("write recovery state: %w", err))
		default:
			s.finishOutput(output, disk)
		}
	})
}

func (s *Supervisor) finishOutput(output rejoin.Output, disk rejoin.Disk) {
	switch {
	case s.disk.Durable.IsProvisional() && output.CreateWitness:
		s.Logger.Info("every member has confirmed that the store is new", "store", disk.Store)
	case disk.Store == 0 && output.DiscardLog:
		s.Logger.Warn("the member's store was replaced or never used, and its peers have another, so it recovers as an empty member", "store", s.disk.Durable.Store)
	case disk.Store != s.disk.Durable.Store:
		s.Logger.Warn("the member joined a store", "store", disk.Store, "previous_store", s.disk.Durable.Store, "kept_log", !output.DiscardLog)
	}
	if s.disk.Durable.IsProvisional() && output.DiscardLog {
		s.Counters.Recoveries.Add(1)
		s.Logger.Warn("the store already has a history, so the member discarded its bootstrap and recovers from its peers")
	}
	if output.CreateWitness && !s.disk.Durable.IsProvisional() {
		s.Logger.Info("the member has recovered", "term", disk.Last.Term, "index", disk.Last.Index)
	}
	previous, wasForced := *s.known, disk.Store != s.disk.Durable.Store && disk.OriginTerm > 0 && !disk.IsDamaged
	s.disk.Durable = disk
	s.announcer.updateIdentity()
	if wasForced && previous.IsConfirmed && s.holdsEntry(previous.Position) {
		s.announcer.learnMembership(previous.Set) // The log may not record that its last change is committed.
	}
	if output.StopRaft {
		s.announcer.learnMembership(s.applied.Members) // A forced recovery keeps only the changes in its log.
	}
	if output.StartRaft {
		s.loadConsensus()
	}
}

// loadConsensus starts Raft from what the store holds.
func (s *Supervisor) loadConsensus() {
	s.disk.Load(func(applied apply.State, unapplied []*raftpb.Entry, err error) {
		switch {
		case s.machine == nil:
			s.releaseStore()
		case err != nil:
			s.HandleDiskFailure(err)
		default:
			*s.applied = applied
			s.announcer.learnMembership(applied.Members)
			s.reserveKnownEpoch()
			s.Node = raftnode.Start(s.Env, raftnode.Options{
				Network: s.network, Disk: s.disk, Inbox: s.inbox, Recovery: s.machine,
				OnMembership: s.announcer.learnMembership, OnDivergence: s.haltDiverged, OnFlushed: s.updateServing,
				OnLostCommit: func(evidence string) { s.ReportLostCommit(s.known.Self.Store, evidence) },
			}, unapplied)
		}
	})
}

// updateServing lets the member serve once the observers have its state. After a
// recovery, that state must also include every commit from before it, as it does
// when it includes an entry of the current term. Waiting for the witness too means
// that a member that serves can restart without another recovery.
func (s *Supervisor) updateServing() {
	if s.Node.HasPublished && s.machine.IsRecovered() {
		if s.isCatchingUp && s.Node.HasAppliedTerm() && s.disk.Store.HasWitness() {
			s.isCatchingUp = false
		}
		s.IsServing = !s.isCatchingUp && !s.needsStart() && !s.Node.Receiver.IsLoading
		if s.IsServing && s.Node.LeaderID != 0 {
			s.announcer.servedStore = s.disk.Durable.Store
		}
	}
	s.OnChange()
}

// stopConsensus discards the Raft instance, if there is one. The store stays open.
func (s *Supervisor) stopConsensus() {
	if node := s.Node; node != nil {
		s.Node, s.IsServing = nil, false
		node.Stop()
		s.OnChange()
	}
}

// haltDiverged is Halt that first marks the data directory.
// Without the marker, each restart would serve the same state until the peers' next reports.
func (s *Supervisor) haltDiverged(err error) {
	s.releaseStore()
	s.DiskWorker.Do(func() { err = errors.Join(err, datadir.CreateDivergenceMarker(&s.Config)) }, func() { s.Halt(err) })
}

// HandleDiskFailure stops Raft after a disk error, so the member acknowledges nothing and
// loses leadership. Ticks then reopen the directory until that succeeds.
func (s *Supervisor) HandleDiskFailure(err error) {
	s.Logger.Error("disk failed; the member is out of service until it recovers", "error", err)
	s.Counters.DiskFailures.Add(1)
	if s.machine != nil && s.disk.Store != nil && !s.disk.Store.HasWitness() {
		s.interrupted = s.machine
	}
	s.releaseStore()
}

// releaseStore stops Raft and recovery, and closes the store. If the disk is
// busy, the operation that is running does that when it ends.
func (s *Supervisor) releaseStore() {
	s.machine = nil
	s.stopConsensus()
	if !s.disk.IsBusy {
		s.disk.Close(s.OnClosed)
	}
}

// AcquireEmptyDisk reserves the empty data directory, and so stops the recovery, until ReopenStore. It requires IsReady.
func (s *Supervisor) AcquireEmptyDisk() { s.machine, s.disk.IsBusy = nil, true }

// ReopenStore opens the closed data directory, and then calls Start.
func (s *Supervisor) ReopenStore() {
	s.disk.Reopen(func(opened datadir.Opened, err error) {
		switch {
		case s.Phase == base.PhaseClosing:
			s.releaseStore()
		case errors.Is(err, statemachine.ErrNewerFormat):
			s.Halt(err)
		case err != nil:
			s.Logger.Warn("reopening the data directory failed", "error", err)
		default:
			s.Logger.Info("reopened the data directory")
			s.Start(opened)
		}
	})
}
