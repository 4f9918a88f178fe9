package member

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/raftnode"
)

// stopConsensus discards the Raft instance, if there is one. The store stays open.
func (r *Replica) stopConsensus() {
	if node := r.consensus; node != nil {
		r.consensus, r.isServing = nil, false
		node.Stop()
		r.updateHealth()
	}
}

func (r *Replica) startConsensus(unapplied []*raftpb.Entry) {
	r.consensus = raftnode.Start(r.env, raftnode.Options{
		Network: r.network, Disk: r.disk, Inbox: &r.inbox, Recovery: r.recovery,
		OnMembership: r.learnMembership, OnDivergence: r.haltDiverged, OnFlushed: r.updateServing,
	}, unapplied)
}

// haltDiverged is halt that first marks the data directory.
// Without the marker, each restart would serve the same entry until the leader's next append.
func (r *Replica) haltDiverged(err error) {
	r.releaseStore()
	r.env.DiskWorker.Do(func() { err = errors.Join(err, datadir.CreateDivergenceMarker(&r.env.Config)) }, func() { r.halt(err) })
}

// updateServing lets the member serve once the observers have its state. After a
// recovery, that state must also include every commit from before it, as it does
// when it includes an entry of the current term. Waiting for the witness too means
// that a member that serves can restart without another recovery.
func (r *Replica) updateServing() {
	if r.consensus.HasPublished && r.recovery.IsRecovered() {
		if r.isCatchingUp && r.consensus.HasAppliedTerm() && r.disk.Store.HasWitness() {
			r.isCatchingUp = false
		}
		r.isServing = !r.isCatchingUp
	}
	r.updateHealth()
}
