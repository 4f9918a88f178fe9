// Package member runs one member of the commit group. Package frontend serves the applied state.
package member

import (
	"time"

	"holloway.example/rootcast/internal/member/adminserver"
	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/pinshare"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/recovery"
	"holloway.example/rootcast/internal/member/statusquery"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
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
	// Succession and Roster are sent to brokers.
	Succession wire.Succession
	Roster     *wire.Roster
}

// initialQuorumAge is the QuorumAge of a member that has had no contact since it started.
const initialQuorumAge = time.Hour

// Replica is one member's copy of the store. It lives as long as the process, and creates, connects, ticks and stops its parts.
//
// Unless a method says otherwise, it must be called on the Replica's loop.
type Replica struct {
	env        *base.Env
	inbox      *proposal.Inbox
	applier    *apply.Applier
	pipeline   *apply.Pipeline
	network    *peernet.Network
	disk       *datadir.Directory
	lock       *datadir.LockRetainer
	supervisor *recovery.Supervisor
	status     *statusquery.Collector
	pins       *pinshare.Sharer
	admin      *adminserver.Server

	observers    []Observer
	ticker       event.Timer
	opened       datadir.Opened // from OpenReplica until Start
	health       Health
	roster       *wire.Roster // nil until GetRoster builds it from rosterInputs
	rosterInputs rosterInputs
	handOverTick int
	onStopped    []func()
}

func newReplica(loop event.Loop, config ReplicaConfig) *Replica {
	lock := &datadir.LockRetainer{FS: config.FS}
	config.FS = lock
	env := &base.Env{Config: config, Loop: loop, Logger: config.Logger}
	r := &Replica{env: env, lock: lock, applier: apply.NewApplier(env.Logger), network: &peernet.Network{Env: env}}
	r.inbox = &proposal.Inbox{Loop: loop, Drain: r.drainInbox}
	r.pipeline = &apply.Pipeline{Env: env, Applier: r.applier, OnExecuted: func() {
		if node := r.supervisor.Node; node != nil {
			node.ScheduleFlush()
		}
	}}
	r.disk = &datadir.Directory{Env: env, Pipeline: r.pipeline}
	r.supervisor = recovery.NewSupervisor(env, r.network, r.disk, r.inbox)
	r.supervisor.OnChange, r.supervisor.OnClosed = r.updateHealth, r.finishShutdown
	env.Suspend, env.Halt = r.supervisor.HandleDiskFailure, r.halt
	r.status = statusquery.NewCollector(env, r.network, r.disk, r.supervisor)
	r.pins = &pinshare.Sharer{
		Env: env, Network: r.network, History: r.applier.History, Applied: &r.pipeline.Applied.Snapshot,
		IsServing: func() bool { return r.health.IsServing },
	}
	r.pins.RegisterHandlers()
	r.admin = &adminserver.Server{
		Env: env, Network: r.network, Disk: r.disk, Pipeline: r.pipeline, Inbox: r.inbox,
		Supervisor: r.supervisor, CollectStatus: r.status.CollectStatus, GetRoster: r.GetRoster,
	}
	r.applier.Subscribe(r.admin)
	return r
}

// OpenReplica locks the data directory, loads the checkpoint and replays the
// committed log. A member whose directory is empty, corrupt or outdated recovers
// from its peers after Start. OpenReplica blocks, and must be called off the loop.
func OpenReplica(loop event.Loop, config ReplicaConfig) (*Replica, error) {
	if err := config.Resolve(); err != nil {
		return nil, err
	}
	r := newReplica(loop, config)
	opened, err := r.disk.Open()
	if err != nil {
		r.lock.ReleaseLock()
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

// Start connects to the peers, and starts Raft as soon as the disk can be trusted.
func (r *Replica) Start() {
	r.createWorkers()
	r.env.Phase = base.PhaseRunning
	r.network.QuorumTime = r.env.Loop.Now() - initialQuorumAge
	r.pins.StartTime = r.env.Loop.Now()
	r.ticker = r.env.Loop.NewTimer(r.tick)
	r.ticker.Reset(r.env.Config.TickInterval)
	r.supervisor.Start(r.opened)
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
		if r.supervisor.Node != nil && r.supervisor.Node.HandOver(base.ReasonShutdown) {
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
	r.supervisor.Close()
	r.status.ExpireQueries()
}

// finishShutdown is called whenever the store has closed.
func (r *Replica) finishShutdown() {
	if r.env.Phase < base.PhaseClosing {
		return
	}
	r.env.Phase = base.PhaseClosed
	r.lock.ReleaseLock()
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
	r.status.ExpireQueries()
	r.applier.History.Expire(r.env.Loop.Now())
	r.supervisor.Tick()
	r.admin.TickFeatureLevel()
	r.admin.TickMemoryLimit()
	r.admin.TickSpares()
	r.admin.TickWallClock()
	r.publishHealth(r.computeHealth())
}

func (r *Replica) computeHealth() Health {
	health := Health{LossCount: r.env.Counters.LossCount, QuorumAge: r.env.Loop.Now() - r.network.QuorumTime, Roster: r.GetRoster()}
	if generation := r.disk.Durable.Generation; generation > 0 {
		health.Succession = wire.Succession{Generation: generation, Members: r.supervisor.GetMemberNames()}
	}
	if node := r.supervisor.Node; node != nil {
		health.IsServing, health.IsLeader, health.HasLeader = r.supervisor.IsServing, node.IsLeader(), node.LeaderID != 0
		if !node.IsHandingOver() {
			health.LeaderName = r.network.Known.FindID(node.LeaderID).Name
		}
		health.QuorumAge = max(health.QuorumAge, node.Applies.MeasureLag())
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
	r.admin.ObserveHealth(health.LeaderName)
	for _, observer := range r.observers {
		observer.HealthChanged(health)
	}
}

func (r *Replica) drainInbox() {
	if r.supervisor.Node == nil {
		r.inbox.RefuseRequests(base.ErrStopped)
	} else {
		r.supervisor.Node.DrainInbox()
	}
}
