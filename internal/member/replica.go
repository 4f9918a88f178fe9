// Package member runs one member of the commit group. Package frontend serves the applied state.
package member

import (
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/pinshare"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/raftnode"
	"holloway.example/rootcast/internal/rejoin"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

// Observer follows a Replica. Its methods are called from the apply worker or
// the Replica's loop, and must not block.
type Observer interface {
	apply.Observer
	// HealthChanged is called on each change, and on every tick.
	HealthChanged(health Health)
}

// Health is what a Replica can currently do.
type Health struct {
	// IsServing means that the Replica has replayed its log, and is not recovering, failed or diverged.
	IsServing bool
	IsLeader  bool
	HasLeader bool
	// LeaderName is empty unless HasLeader, and on a leader that is handing over, so that relays hold their commits.
	LeaderName string
	// LossCount increases whenever a proposal may have been lost without being refused.
	// It is local to the process.
	LossCount uint64
	// QuorumAge is the time since the last contact with a majority, directly or through the leader,
	// or the time that a committed entry has been waiting to be applied, whichever is longer.
	QuorumAge time.Duration
}

// initialQuorumAge is the QuorumAge of a member that has had no contact since it started.
const initialQuorumAge = time.Hour

// Replica is one member's copy of the store. It lives as long as the process,
// and owns the peer connections and the state machine. The Raft instance
// (consensus) is shorter-lived: it is discarded when the disk fails, and rebuilt
// from what the disk then holds.
//
// Unless a method says otherwise, it must be called on the Replica's loop.
type Replica struct {
	env             *base.Env
	observers       []Observer
	inbox           proposal.Inbox
	adminCommands   adminCommands
	applier         *apply.Applier
	pipeline        *apply.Pipeline
	applied         *apply.State
	network         *peernet.Network
	disk            *datadir.Directory
	pins            *pinshare.Sharer
	ticker          event.Timer
	known           knownMembership
	soleVoter       soleVoterCheck
	recovery        *rejoin.Machine // nil while the data directory is closed
	consensus       *raftnode.Node  // nil while Raft is stopped; implies recovery
	isCatchingUp    bool            // from the start of a recovery until the member may serve again
	isSendingBackup bool
	leaderTick      int            // the last tick with a leader, or that at which recovery started
	opened          datadir.Opened // from OpenReplica until Start
	health          Health
	isServing       bool
	statusQueries   []*statusQuery
	handOverTick    int
	onStopped       []func()
}

func newReplica(loop event.Loop, config ReplicaConfig) *Replica {
	r := &Replica{applier: apply.NewApplier(config.Logger)}
	r.env = &base.Env{Config: config, Loop: loop, Logger: config.Logger, Suspend: r.suspend, Halt: r.halt}
	r.pipeline = &apply.Pipeline{Env: r.env, Applier: r.applier, OnExecuted: func() {
		if r.consensus != nil {
			r.consensus.ScheduleFlush()
		}
	}}
	r.applied = &r.pipeline.Applied
	r.inbox = proposal.Inbox{Loop: loop, Drain: r.drainInbox}
	r.disk = &datadir.Directory{Env: r.env, Pipeline: r.pipeline}
	r.known.View = peernet.View{Set: membership.New(config.Members), Name: config.Name}
	r.network = &peernet.Network{Env: r.env, Known: &r.known.View, BuildAnnouncement: r.buildAnnouncement, HandleAnnouncement: r.handleAnnouncement, OnPong: r.observePong}
	r.network.Handlers[peernet.FrameStatus], r.network.Handlers[peernet.FrameStatusReply] = r.answerStatus, r.handleStatusReply
	r.network.Handlers[peernet.FrameRecovery] = peernet.NewHandler(r.handleRecovery)
	r.pins = &pinshare.Sharer{Env: r.env, Network: r.network, History: r.applier.History, Applied: &r.applied.Snapshot, IsServing: func() bool { return r.health.IsServing }}
	r.pins.RegisterHandlers()
	r.soleVoter = soleVoterCheck{links: map[string]*peernet.Link{}}
	r.adminCommands.init(r)
	return r
}

// OpenReplica locks the data directory, loads the checkpoint and replays the
// committed log. A member whose directory is empty, corrupt or outdated recovers
// from its peers after Start. OpenReplica blocks, and must be called off the loop.
func OpenReplica(loop event.Loop, config ReplicaConfig) (*Replica, error) {
	if err := config.Resolve(); err != nil {
		return nil, err
	}
	if err := datadir.CheckDivergenceMarker(&config); err != nil {
		return nil, err
	}
	r := newReplica(loop, config)
	opened, err := r.disk.Open()
	if err != nil {
		return nil, err
	}
	r.opened, r.disk.Store, r.pipeline.Applied = opened, opened.Store, opened.Applied
	return r, nil
}

// Subscribe adds an observer. It must be called before Start, and may be called off the loop.
func (r *Replica) Subscribe(observer Observer) {
	r.observers = append(r.observers, observer)
	r.applier.Subscribe(observer)
}

// History returns the recent snapshots. It is safe from any goroutine.
func (r *Replica) History() *statemachine.History { return r.applier.History }

// DescribeBarrier returns a barrier's round, and its missing ranks if listMissing
// is set, as of the last update or later. It is safe from any goroutine.
func (r *Replica) DescribeBarrier(name string, listMissing bool) (uint64, wire.Missing) {
	return r.applier.GetMachine().DescribeBarrier(name, listMissing)
}

// Start connects to the peers, and starts Raft as soon as the disk can be trusted.
func (r *Replica) Start() {
	r.createWorkers()
	r.env.Phase = base.PhaseRunning
	r.network.QuorumTime = r.env.Loop.Now() - initialQuorumAge
	r.ticker = r.env.Loop.NewTimer(r.tick)
	r.ticker.Reset(r.env.Config.TickInterval)
	r.startRecovery(r.opened)
	r.opened = datadir.Opened{}
}

func (r *Replica) createWorkers() {
	r.env.DiskWorker, r.env.BackgroundWorker = r.env.Loop.NewWorker(), r.env.Loop.NewWorker()
	r.pipeline.CreateWorkers()
}

// Stop hands over leadership, closes the connections and the data directory, and
// then calls done on the loop.
func (r *Replica) Stop(done func()) {
	r.onStopped = append(r.onStopped, done)
	switch r.env.Phase {
	case base.PhaseOpened:
		r.createWorkers()
		r.shutDown()
	case base.PhaseRunning:
		if r.consensus != nil && r.consensus.HandOver(base.ReasonShutdown) {
			r.env.Phase, r.handOverTick = base.PhaseHandingOver, r.env.TickCount+base.ElectionTicks
		} else {
			r.shutDown()
		}
	case base.PhaseClosed:
		r.env.Loop.Post(r.finishShutdown)
	case base.PhaseHandingOver, base.PhaseClosing:
	}
}

func (r *Replica) shutDown() {
	r.env.Phase = base.PhaseClosing
	if r.ticker != nil {
		r.ticker.Stop()
	}
	r.releaseStore()
	r.network.CloseConnections()
	r.tickSoleVoterCheck() // Without a recovery, it closes its links.
	for len(r.statusQueries) > 0 {
		r.finishStatus(r.statusQueries[0])
	}
}

func (r *Replica) finishShutdown() {
	r.env.Phase = base.PhaseClosed
	callbacks := r.onStopped
	r.onStopped = nil
	for _, done := range callbacks {
		done()
	}
}

// halt stops the Replica because it can no longer be trusted.
func (r *Replica) halt(err error) {
	if r.env.Phase >= base.PhaseClosing {
		return
	}
	r.env.Logger.Error("member stopped", "error", err)
	r.shutDown()
	if r.env.Config.OnFatal != nil {
		r.env.Config.OnFatal(err)
	}
}

func (r *Replica) tick() {
	r.ticker.Reset(r.env.Config.TickInterval)
	r.env.TickCount++
	if r.env.Phase == base.PhaseHandingOver && (r.env.TickCount >= r.handOverTick || r.health.HasLeader && !r.health.IsLeader) {
		r.shutDown()
		return
	}
	r.network.Tick()
	r.expireStatusQueries()
	r.applier.History.Expire(r.env.Loop.Now())
	r.tickMembership()
	r.tickSoleVoterCheck()
	r.tickRecovery()
	if r.consensus != nil {
		r.consensus.Tick()
		r.tickLevel()
	} else if r.recovery == nil && r.disk.IsReopenDue() && !r.known.IsRemoved() {
		r.reopenStore()
	}
	r.publishHealth(r.computeHealth())
}

func (r *Replica) computeHealth() Health {
	health := Health{LossCount: r.env.Counters.LossCount, QuorumAge: r.env.Loop.Now() - r.network.QuorumTime}
	if c := r.consensus; c != nil {
		health.IsServing, health.IsLeader, health.HasLeader = r.isServing, c.IsLeader(), c.LeaderID != 0
		if !c.IsHandingOver() {
			health.LeaderName = r.known.FindID(c.LeaderID).Name
		}
		health.QuorumAge = max(health.QuorumAge, c.Applies.MeasureLag())
	}
	return health
}

// updateHealth tells the observers about a change, other than the normal drift of QuorumAge.
func (r *Replica) updateHealth() {
	health, previous := r.computeHealth(), r.health
	if previous.QuorumAge-health.QuorumAge < r.env.Config.GetElectionTimeout() {
		previous.QuorumAge = health.QuorumAge
	}
	if health != previous {
		r.publishHealth(health)
	}
}

func (r *Replica) publishHealth(health Health) {
	r.health = health
	for _, observer := range r.observers {
		observer.HealthChanged(health)
	}
}
