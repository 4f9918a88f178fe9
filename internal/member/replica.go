package member

import (
	"log/slog"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/rejoin"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
	"holloway.example/rootcast/internal/wire"
)

// Observer follows a Replica. Its methods are called from the apply worker or
// the Replica's loop, and must not block.
type Observer interface {
	// Applied receives every update, in order, after it was added to the History.
	Applied(update *statemachine.Update)
	// HealthChanged is called on each change, and on every tick.
	HealthChanged(health Health)
}

// ResultObserver is an Observer that answers commits while the apply worker builds their tree.
//
// A reply can therefore name a version that this member does not serve yet. A read
// with that version waits for it, as it does on any other member that is behind.
type ResultObserver interface {
	Observer
	// ReportResults receives Commits of later Updates, in order. It may run concurrently with Applied.
	ReportResults(commits []statemachine.CommitEvent)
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

type phase uint8

const (
	phaseOpened      phase = iota
	phaseRunning           // after Start
	phaseHandingOver       // after Stop, while leadership moves to a peer
	phaseClosing           // the workers are draining
	phaseClosed
)

// Replica is one member's copy of the store. It lives as long as the process,
// and owns the peer connections and the state machine. The Raft instance
// (consensus) is shorter-lived: it is discarded when the disk fails, and rebuilt
// from what the disk then holds.
//
// Unless a method says otherwise, it must be called on the Replica's loop.
type Replica struct {
	// Immutable after Start, or safe for concurrent use.
	config        ReplicaConfig
	loop          event.Loop
	logger        *slog.Logger
	observers     []Observer
	history       *statemachine.History
	counters      Counters
	inbox         inbox
	adminCommands adminCommands
	machine       atomic.Pointer[statemachine.Machine] // for DescribeBarrier

	// Owned by applyWorker.
	applier applier

	// Owned by the loop.
	phase            phase
	diskWorker       event.Worker // log appends
	applyWorker      *applyPipeline
	backgroundWorker event.Worker // checkpoints, transfers and log reads
	ticker           event.Timer
	tickCount        int
	codec            frameCodec
	peers            []*peerState // in name order
	identity         identity
	known            knownMembership
	soleVoter        soleVoterCheck
	store            *storage.Store  // nil while closed, empty or corrupt
	durable          rejoin.Disk     // what store held after its last write
	recovery         *rejoin.Machine // nil while the data directory is closed
	consensus        *consensus      // nil while Raft is stopped; implies recovery
	isDiskBusy       bool            // one operation that opens, closes, replaces or loads the store is running
	isCatchingUp     bool            // from the start of a recovery until the member may serve again
	isSendingBackup  bool
	reopenTick       int
	leaderTick       int         // the last tick with a leader, or that at which recovery started
	opened           openedStore // from OpenReplica until Start
	applied          appliedState
	health           Health
	lossCount        uint64        // Health.LossCount
	quorumTime       time.Duration // of the last contact with a majority
	statusQueries    []*statusQuery
	handOverTick     int
	onStopped        []func()
}

// OpenReplica locks the data directory, loads the checkpoint and replays the
// committed log. A member whose directory is empty, corrupt or outdated recovers
// from its peers after Start. OpenReplica blocks, and must be called off the loop.
func OpenReplica(loop event.Loop, config ReplicaConfig) (*Replica, error) {
	if err := config.resolve(); err != nil {
		return nil, err
	}
	if err := config.checkDivergenceMarker(); err != nil {
		return nil, err
	}
	r := &Replica{
		config: config, loop: loop, logger: config.Logger,
		history: statemachine.NewHistory(statemachine.HistoryLimits{}),
	}
	r.known.membership = newMembership(config.Members)
	r.soleVoter = soleVoterCheck{links: map[string]*link{}}
	r.adminCommands.init(r)
	r.applier.replica = r
	r.applier.clear()
	opened, err := r.applier.openStore()
	if err != nil {
		return nil, err
	}
	r.opened, r.store, r.applied = opened, opened.store, opened.applied
	return r, nil
}

// Subscribe adds an observer. It must be called before Start, and may be called off the loop.
func (r *Replica) Subscribe(observer Observer) { r.observers = append(r.observers, observer) }

// History returns the recent snapshots. It is safe from any goroutine.
func (r *Replica) History() *statemachine.History { return r.history }

// DescribeBarrier returns a barrier's round, and its missing ranks if listMissing
// is set, as of the last update or later. It is safe from any goroutine.
func (r *Replica) DescribeBarrier(name string, listMissing bool) (uint64, wire.Missing) {
	return r.machine.Load().DescribeBarrier(name, listMissing)
}

// Start connects to the peers, and starts Raft as soon as the disk can be trusted.
func (r *Replica) Start() {
	r.createWorkers()
	r.phase = phaseRunning
	r.quorumTime = r.loop.Now() - initialQuorumAge
	r.ticker = r.loop.NewTimer(r.tick)
	r.ticker.Reset(r.config.TickInterval)
	r.startRecovery(r.opened)
	r.opened = openedStore{}
}

func (r *Replica) createWorkers() {
	r.diskWorker, r.applyWorker, r.backgroundWorker = r.loop.NewWorker(), newApplyPipeline(r), r.loop.NewWorker()
}

// Stop hands over leadership, closes the connections and the data directory, and
// then calls done on the loop.
func (r *Replica) Stop(done func()) {
	r.onStopped = append(r.onStopped, done)
	switch r.phase {
	case phaseOpened:
		r.createWorkers()
		r.shutDown()
	case phaseRunning:
		if r.consensus != nil && r.consensus.transferLeadership(reasonShutdown) {
			r.phase, r.handOverTick = phaseHandingOver, r.tickCount+electionTicks
		} else {
			r.shutDown()
		}
	case phaseClosed:
		r.loop.Post(r.finishShutdown)
	case phaseHandingOver, phaseClosing:
	}
}

func (r *Replica) shutDown() {
	r.phase = phaseClosing
	if r.ticker != nil {
		r.ticker.Stop()
	}
	r.releaseStore()
	for _, peer := range r.peers {
		peer.close()
	}
	r.tickSoleVoterCheck() // Without a recovery, it closes its links.
	for len(r.statusQueries) > 0 {
		r.finishStatus(r.statusQueries[0])
	}
}

func (r *Replica) finishShutdown() {
	r.phase = phaseClosed
	callbacks := r.onStopped
	r.onStopped = nil
	for _, done := range callbacks {
		done()
	}
}

// halt stops the Replica because it can no longer be trusted.
func (r *Replica) halt(err error) {
	if r.phase >= phaseClosing {
		return
	}
	r.logger.Error("member stopped", "error", err)
	r.shutDown()
	if r.config.OnFatal != nil {
		r.config.OnFatal(err)
	}
}

func (r *Replica) tick() {
	r.ticker.Reset(r.config.TickInterval)
	r.tickCount++
	if r.phase == phaseHandingOver && (r.tickCount >= r.handOverTick || r.health.HasLeader && !r.health.IsLeader) {
		r.shutDown()
		return
	}
	for _, peer := range r.peers {
		peer.control.tick()
		peer.bulk.tick()
	}
	r.codec.releaseLargeBuffer()
	r.expireStatusQueries()
	r.history.Expire(r.loop.Now())
	r.tickMembership()
	r.tickSoleVoterCheck()
	r.tickRecovery()
	if r.consensus != nil {
		r.consensus.tick()
	} else if r.recovery == nil && !r.isDiskBusy && r.tickCount >= r.reopenTick && !r.isRemoved() {
		r.reopenStore()
	}
	r.publishHealth(r.computeHealth())
}

func (r *Replica) computeHealth() Health {
	health := Health{LossCount: r.lossCount, QuorumAge: r.loop.Now() - r.quorumTime}
	if c := r.consensus; c != nil {
		health.IsServing, health.IsLeader, health.HasLeader = c.isServing, c.isLeader(), c.leaderID != 0
		if !c.isHandingOver() {
			health.LeaderName = r.known.findID(c.leaderID).name
		}
		health.QuorumAge = max(health.QuorumAge, c.measureApplyLag())
	}
	return health
}

// updateHealth tells the observers about a change, other than the normal drift of QuorumAge.
func (r *Replica) updateHealth() {
	health, previous := r.computeHealth(), r.health
	if previous.QuorumAge-health.QuorumAge < r.config.getElectionTimeout() {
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
