package member

import (
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/pinshare"
	"holloway.example/rootcast/internal/member/raftnode"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/histogram"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/statemachine"
)

type (
	// ReplicaConfig configures a Replica.
	ReplicaConfig = base.Config
	// Memory is the memory of the member's process.
	Memory = base.Memory
	// Peer is a member in the cluster file.
	Peer = base.Peer
	// LeaderChangeReason indexes Stats.LeaderChanges.
	LeaderChangeReason = base.LeaderChangeReason
)

// Defaults of ReplicaConfig.
const (
	DefaultTickInterval = base.DefaultTickInterval
	DefaultSpareDelay   = base.DefaultSpareDelay
)

// SetFetchAnswerer sets how the member answers its peers' ForwardFetch. It must be called before Start.
func (r *Replica) SetFetchAnswerer(answer pinshare.AnswerFunc) { r.pins.Answer = answer }

// AcceptPeer is the event.Acceptor for event.ServicePeer.
func (r *Replica) AcceptPeer(conn event.Conn, peer event.Peer) event.Handler {
	return r.network.Accept(conn, peer)
}

// ForwardFetch is pinshare.Sharer.ForwardFetch. It is safe from any goroutine.
func (r *Replica) ForwardFetch(message *wire.Fetch, cause error, done func(*pinshare.Reply, error)) {
	r.pins.ForwardFetch(message, cause, done)
}

// Propose submits batch, a concatenation of state machine commands. It copies a batch of
// up to base.MaxCopiedBatchBytes, and takes ownership of a larger one. The batch enters a log at
// most once, and its results arrive as events of an Update. refused is called, on the
// Replica's loop, only if it is certain that the batch is in no log. If Health.LossCount changes
// before either happens, the outcome is unknown. Propose is safe from any goroutine.
func (r *Replica) Propose(batch []byte, refused func(error)) { r.inbox.Propose(batch, refused) }

// ReadIndex calls done, on the Replica's loop, with a log index that covers every
// commit acknowledged before the call, or with a retryable error after at most two
// election timeouts. ReadIndex is safe from any goroutine.
func (r *Replica) ReadIndex(done func(index uint64, err error)) { r.inbox.ReadIndex(done) }

// Withdraw refuses the proposed batch that consists of the large commit with tag, unless a part of it is in a log.
// It is safe from any goroutine.
func (r *Replica) Withdraw(tag uint64) {
	r.env.Loop.Post(func() {
		r.drainInbox()
		if r.supervisor.Node != nil {
			r.supervisor.Node.WithdrawCommit(tag)
		}
	})
}

// History returns the recent snapshots. It is safe from any goroutine.
func (r *Replica) History() *history.History { return r.applier.History }

// GetState returns the state as of the last update or later. It is safe from any goroutine.
func (r *Replica) GetState() *statemachine.State { return r.applier.GetMachine().State() }

// DescribeBarrier returns a barrier's round, and its missing ranks if listMissing
// is set, as of the last update or later. It is safe from any goroutine.
func (r *Replica) DescribeBarrier(name string, listMissing bool) (uint64, wire.Missing) {
	return r.applier.GetMachine().DescribeBarrier(name, listMissing)
}

// ResumeBarrier is statemachine.Machine.ResumeBarrier, as of the last update or later. It is safe from any goroutine.
func (r *Replica) ResumeBarrier(name string, call wire.Resumption) (uint64, wire.BarrierOutcome) {
	return r.applier.GetMachine().ResumeBarrier(name, call)
}

// SetStoreGeneration follows a reload of the cluster file. It is safe from any goroutine.
func (r *Replica) SetStoreGeneration(generation uint64) {
	r.env.Loop.Post(func() { r.supervisor.SetStoreGeneration(generation) })
}

// Counters returns the member's counters. It is safe from any goroutine.
func (r *Replica) Counters() *base.Counters { return &r.env.Counters }

// AcceptAdmin is the event.Acceptor for event.ServiceAdmin.
func (r *Replica) AcceptAdmin(conn event.Conn, peer event.Peer) event.Handler {
	return r.admin.Accept(conn, peer)
}

// CollectStatus is statusquery.Collector.CollectStatus. It is safe from any goroutine.
func (r *Replica) CollectStatus(done func(kv.Status)) { r.status.CollectStatus(done) }

// Stats is a copy of a Replica's counters and current state.
type Stats struct {
	Health Health
	// Counters has the names of kv.MemberStatus.Counters.
	Counters         map[string]uint64
	LogSyncDurations histogram.Histogram
	StageDurations   base.StageDurations
	// LeaderChanges is indexed by LeaderChangeReason.
	LeaderChanges [base.LeaderChangeReasonCount]uint64

	KeyCount, DataBytes, QuotaBytes uint64
	Memory                          kv.MemoryUsage
	// MemoryLimit is this member's own.
	MemoryLimit                   kv.MemoryLimit
	PeerCount, ConnectedPeerCount int
	// SpareCount and ConnectedSpareCount include this member.
	SpareCount, ConnectedSpareCount int
	raftnode.Stats                  // zero while Raft is stopped
}

// GetStats runs on the Replica's loop.
func (r *Replica) GetStats() Stats {
	snapshot := r.pipeline.Applied.Snapshot
	stats := Stats{
		Health: r.health, Counters: r.env.Counters.Collect(), LogSyncDurations: r.env.Counters.LogSyncDurations,
		KeyCount: snapshot.Tree.KeyCount(), DataBytes: snapshot.Tree.DataBytes(), QuotaBytes: r.applier.GetMachine().State().Limits.QuotaBytes,
		Memory: r.applier.GetMachine().State().GetMemoryUsage(), MemoryLimit: r.env.Config.Memory.GetLimit(),
		PeerCount: len(r.network.Peers), StageDurations: r.env.Counters.StageDurations, LeaderChanges: r.env.Counters.LeaderChanges,
	}
	for _, peer := range r.network.Peers {
		if peer.IsReachable() {
			stats.ConnectedPeerCount++
		}
	}
	for _, raftID := range r.network.Known.ListSpares() {
		stats.SpareCount++
		if peer := r.network.FindID(raftID); peer == nil || peer.IsReachable() {
			stats.ConnectedSpareCount++
		}
	}
	if r.supervisor.Node != nil {
		stats.Stats = r.supervisor.Node.GetStats()
	}
	return stats
}
