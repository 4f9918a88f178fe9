package member

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/rejoin"
)

// awaitedLogTicks separates the log messages of a recovery that cannot proceed.
const awaitedLogTicks = 200

// This file drives rejoin.Machine, which decides when Raft may run on the disk that
// was opened. Replica.recovery exists from each opening of the data directory until
// it is released, and is not called while IsBusy. Its writes share the disk
// worker with Raft's, and Replica.durable is refreshed after each of either.

func (r *Replica) startRecovery(opened datadir.Opened) {
	r.disk.Store, r.disk.Durable, r.pipeline.Applied = opened.Store, opened.Disk, opened.Applied
	r.updateIdentity()
	if !r.disk.Durable.IsProvisional() {
		r.learnMembership(r.applied.Members)
	} else if !r.known.IsConfirmed {
		// A second bootstrap may have listed other members than the first, so these only say whom to ask.
		r.known.Set = r.applied.Members
		r.updateIdentity()
	}
	r.recovery = rejoin.New(rejoin.Config{
		ID: r.known.Self.RaftID, Voters: r.known.ListVoters(), Learners: r.known.ListLearners(),
		Verdict: opened.Verdict, Nonce: r.env.Config.Random.Uint64(),
	}, r.disk.Durable)
	r.leaderTick = r.env.TickCount
	r.soleVoter.isAhead, r.soleVoter.isForced = map[string]bool{}, false
	if r.disk.Durable.IsProvisional() {
		r.env.Logger.Info("the member neither votes nor serves until every member has confirmed that the store is new")
	} else if !r.recovery.IsRecovered() {
		r.isCatchingUp = true
		r.env.Counters.Recoveries.Add(1)
		r.env.Logger.Warn("the member neither votes nor serves until it has recovered from its peers", "reason", opened.RecoveryReason)
	}
	r.tickRecovery()
}

func (r *Replica) canCallRecovery() bool {
	return r.recovery != nil && !r.disk.IsBusy && !r.known.IsRemoved()
}

func (r *Replica) tickRecovery() {
	if !r.canCallRecovery() {
		return
	}
	r.reserveKnownEpoch()
	hasLeader := r.consensus != nil && r.consensus.LeaderID != 0
	if hasLeader {
		r.leaderTick = r.env.TickCount
	} else if (r.env.TickCount-r.leaderTick)%awaitedLogTicks == awaitedLogTicks-1 {
		r.env.Logger.Warn("the commit group has no leader", "awaited_members", r.listAwaited())
	}
	if len(r.listSoleVoterBlockers()) == 0 {
		r.performOutput(r.recovery.Tick(r.disk.Durable, hasLeader), nil)
	}
}

// listAwaited names the members without which no leader can be elected.
func (r *Replica) listAwaited() []string {
	if r.recovery == nil {
		return nil
	} else if names := r.listSoleVoterBlockers(); len(names) > 0 {
		return names
	}
	return r.known.ListNames(r.recovery.ListAwaited())
}

func (r *Replica) handleRecovery(inbound *peernet.Inbound, message *rejoin.Message) {
	if r.canCallRecovery() {
		r.performOutput(r.recovery.Receive(r.disk.Durable, inbound.Peer.RaftID, *message), nil)
	}
}

// performOutput does what the recovery asked for. done may be nil; otherwise
// output must have a write, and done receives its result.
func (r *Replica) performOutput(output rejoin.Output, done func(error)) {
	if output.Save != nil && output.Save.Store == r.known.Self.Store {
		r.learnEpoch(output.Save.Epoch)
	}
	for _, envelope := range output.Messages {
		if peer := r.network.FindID(envelope.To); peer != nil {
			peer.Control.SendMessage(peernet.FramePing, r.buildAnnouncement())
			peer.Control.SendMessage(peernet.FrameRecovery, &envelope.Message)
		}
	}
	if output.StopRaft {
		r.isCatchingUp = true
		r.stopConsensus()
	}
	if c := r.consensus; c != nil && output.Term != 0 {
		// The next flush queues the term behind the write below.
		c.RaiseTerm(output.Term)
		output.Term = 0
	}
	if output.StopRaft || output.StartRaft {
		r.disk.Acquire(func() { r.writeOutput(output, done) })
	} else if output.Save != nil || output.Term != 0 || output.CreateWitness {
		r.writeOutput(output, done)
	}
}

func (r *Replica) writeOutput(output rejoin.Output, done func(error)) {
	recovery := r.recovery
	r.disk.Write(output, r.known.Self.RaftID, recovery == nil, func(disk rejoin.Disk, err error) {
		if done != nil {
			done(err)
		}
		switch {
		case r.recovery != recovery || recovery == nil:
			if output.StopRaft || output.StartRaft {
				r.releaseStore()
			}
		case err != nil:
			r.suspend(fmt.Errorf("write recovery state: %w", err))
		default:
			r.finishOutput(output, disk)
		}
	})
}

func (r *Replica) finishOutput(output rejoin.Output, disk rejoin.Disk) {
	if disk.Store != r.disk.Durable.Store {
		r.env.Logger.Warn("the member joined a store", "store", disk.Store, "previous_store", r.disk.Durable.Store, "kept_log", !output.DiscardLog)
	}
	if r.disk.Durable.IsProvisional() && output.DiscardLog {
		r.env.Counters.Recoveries.Add(1)
		r.env.Logger.Warn("the store already has a history, so the member discarded its bootstrap and recovers from its peers")
	}
	if output.CreateWitness && !r.disk.Durable.IsProvisional() {
		r.env.Logger.Info("the member has recovered", "term", disk.Last.Term, "index", disk.Last.Index)
	}
	r.disk.Durable = disk
	r.updateIdentity()
	if !output.DiscardLog && output.StopRaft {
		r.learnMembership(r.applied.Members) // A forced recovery keeps only the changes in its log.
	}
	if output.StartRaft {
		r.loadConsensus()
	}
}

// loadConsensus starts Raft from what the store holds.
func (r *Replica) loadConsensus() {
	r.disk.Load(func(applied apply.State, unapplied []*raftpb.Entry, err error) {
		switch {
		case r.recovery == nil:
			r.releaseStore()
		case err != nil:
			r.suspend(err)
		default:
			r.pipeline.Applied = applied
			r.learnMembership(applied.Members)
			r.reserveKnownEpoch()
			r.startConsensus(unapplied)
		}
	})
}
