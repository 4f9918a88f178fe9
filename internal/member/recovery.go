package member

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/rejoin"
	"holloway.example/rootcast/internal/storage"
)

// awaitedLogTicks separates the log messages of a recovery that cannot proceed.
const awaitedLogTicks = 200

// This file drives rejoin.Machine, which decides when Raft may run on the disk that
// was opened. Replica.recovery exists from each opening of the data directory until
// it is released, and is not called while isDiskBusy. Its writes share the disk
// worker with Raft's, and Replica.durable is refreshed after each of either.

func (r *Replica) startRecovery(opened openedStore) {
	r.store, r.durable, r.applied = opened.store, opened.disk, opened.applied
	r.updateIdentity()
	if !r.durable.IsProvisional() {
		r.learnMembership(r.applied.members)
	} else if !r.known.isConfirmed {
		// A second bootstrap may have listed other members than the first, so these only say whom to ask.
		r.known.membership = r.applied.members
		r.updateIdentity()
	}
	r.recovery = rejoin.New(rejoin.Config{
		ID: r.identity.raftID, Voters: r.known.listVoters(), Learners: r.known.listLearners(),
		Verdict: opened.verdict, Nonce: r.config.Random.Uint64(),
	}, r.durable)
	r.leaderTick = r.tickCount
	r.soleVoter.isAhead, r.soleVoter.isForced = map[string]bool{}, false
	if r.durable.IsProvisional() {
		r.logger.Info("the member neither votes nor serves until every member has confirmed that the store is new")
	} else if !r.recovery.IsRecovered() {
		r.isCatchingUp = true
		r.counters.Recoveries.Add(1)
		r.logger.Warn("the member neither votes nor serves until it has recovered from its peers", "reason", opened.recoveryReason)
	}
	r.tickRecovery()
}

func (r *Replica) canCallRecovery() bool { return r.recovery != nil && !r.isDiskBusy && !r.isRemoved() }

func (r *Replica) tickRecovery() {
	if !r.canCallRecovery() {
		return
	}
	r.reserveKnownEpoch()
	hasLeader := r.consensus != nil && r.consensus.leaderID != 0
	if hasLeader {
		r.leaderTick = r.tickCount
	} else if (r.tickCount-r.leaderTick)%awaitedLogTicks == awaitedLogTicks-1 {
		r.logger.Warn("the commit group has no leader", "awaited_members", r.listAwaited())
	}
	if len(r.listSoleVoterBlockers()) == 0 {
		r.performOutput(r.recovery.Tick(r.durable, hasLeader), nil)
	}
}

// listAwaited names the members without which no leader can be elected.
func (r *Replica) listAwaited() []string {
	if r.recovery == nil {
		return nil
	} else if names := r.listSoleVoterBlockers(); len(names) > 0 {
		return names
	}
	return r.known.listNames(r.recovery.ListAwaited())
}

func (r *Replica) handleRecovery(peer *peerState, body []byte) error {
	var message rejoin.Message
	if err := r.codec.Parse(body, &message); err != nil {
		return err
	}
	if r.canCallRecovery() {
		r.performOutput(r.recovery.Receive(r.durable, peer.raftID, message), nil)
	}
	return nil
}

// performOutput does what the recovery asked for. done may be nil; otherwise
// output must have a write, and done receives its result.
func (r *Replica) performOutput(output rejoin.Output, done func(error)) {
	if output.Save != nil && output.Save.Store == r.identity.store {
		r.learnEpoch(output.Save.Epoch)
	}
	for _, envelope := range output.Messages {
		if peer := r.findPeerByID(envelope.To); peer != nil {
			peer.control.send(r.encodeAnnouncement(framePing))
			peer.control.send(r.codec.encode(frameRecovery, &envelope.Message))
		}
	}
	if output.StopRaft {
		r.isCatchingUp = true
		r.stopConsensus()
	}
	if c := r.consensus; c != nil && output.Term != 0 {
		// The next flush queues the term behind the write below.
		c.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(output.Term)})
		output.Term = 0
	}
	if output.StopRaft || output.StartRaft {
		r.isDiskBusy = true
		r.drainWorkers(func() { r.writeOutput(output, done) })
	} else if output.Save != nil || output.Term != 0 || output.CreateWitness {
		r.writeOutput(output, done)
	}
}

func (r *Replica) writeOutput(output rejoin.Output, done func(error)) {
	recovery, store, raftID := r.recovery, r.store, r.identity.raftID
	var disk rejoin.Disk
	var err error
	r.diskWorker.Do(func() {
		if recovery == nil {
			err = errStopped
		} else if store, err = r.config.persistOutput(store, output, raftID); err == nil && store != nil {
			disk, err = describeDisk(store)
		}
	}, func() {
		if done != nil {
			done(err)
		}
		isExclusive := output.StopRaft || output.StartRaft
		if isExclusive {
			r.store, r.isDiskBusy = store, false
		}
		switch {
		case r.recovery != recovery || recovery == nil:
			if isExclusive {
				r.releaseStore()
			}
		case err != nil:
			r.suspend(fmt.Errorf("write recovery state: %w", err))
		default:
			r.finishOutput(output, disk)
		}
	})
}

// persistOutput performs the writes of output. It returns the open store, which
// is a new one after DiscardLog. store may be nil if output has no other write.
func (c *ReplicaConfig) persistOutput(store *storage.Store, output rejoin.Output, raftID uint64) (_ *storage.Store, err error) {
	if output.DiscardLog {
		if store != nil {
			// Whatever Close cannot write is about to be discarded.
			_ = store.Close()
		}
		if err = storage.Wipe(c.buildStorageOptions()); err != nil {
			return nil, err
		}
		store, err = storage.Create(c.buildStorageOptions(), storage.Seed{Identity: c.buildIdentity(*output.Save, raftID)})
	} else if output.Save != nil {
		// A witness vouches for the member's votes in one store only.
		if store.Identity().Store != output.Save.Store {
			err = store.RemoveWitness()
		}
		if err == nil {
			err = store.SetIdentity(c.buildIdentity(*output.Save, raftID), nil)
		}
	}
	if err == nil && output.Term != 0 {
		if stored := store.HardState(); output.Term > stored.GetTerm() {
			err = store.Append(&raftpb.HardState{Term: &output.Term, Commit: stored.Commit}, nil)
		}
	}
	if err == nil && output.CreateWitness {
		err = store.CreateWitness()
	}
	return store, err
}

func (r *Replica) finishOutput(output rejoin.Output, disk rejoin.Disk) {
	if disk.Store != r.durable.Store {
		r.logger.Warn("the member joined a store", "store", disk.Store, "previous_store", r.durable.Store, "kept_log", !output.DiscardLog)
	}
	if r.durable.IsProvisional() && output.DiscardLog {
		r.counters.Recoveries.Add(1)
		r.logger.Warn("the store already has a history, so the member discarded its bootstrap and recovers from its peers")
	}
	if output.CreateWitness && !r.durable.IsProvisional() {
		r.logger.Info("the member has recovered", "term", disk.Last.Term, "index", disk.Last.Index)
	}
	r.durable = disk
	r.updateIdentity()
	if !output.DiscardLog && output.StopRaft {
		r.learnMembership(r.applied.members) // A forced recovery keeps only the changes in its log.
	}
	if output.StartRaft {
		r.loadConsensus()
	}
}

// loadConsensus starts Raft from what the store holds.
func (r *Replica) loadConsensus() {
	store := r.store
	var applied appliedState
	var unapplied []*raftpb.Entry
	var err error
	r.isDiskBusy = true
	r.applyWorker.Do(func() {
		if applied, err = r.applier.replayLog(store); err == nil {
			unapplied, err = readLog(store, applied.snapshot.Index+1)
		}
	}, func() {
		r.isDiskBusy = false
		switch {
		case r.recovery == nil:
			r.releaseStore()
		case err != nil:
			r.suspend(err)
		default:
			r.applied = applied
			r.learnMembership(applied.members)
			r.reserveKnownEpoch()
			r.startConsensus(unapplied)
		}
	})
}

// isAdmitted reports whether the state of the recovery lets Raft see message.
func (c *consensus) isAdmitted(message *raftpb.Message) bool {
	recovery := c.replica.recovery
	if slices.Contains([]raftpb.MessageType{raftpb.MsgVote, raftpb.MsgPreVote}, message.GetType()) {
		return recovery.AllowsVote(rejoin.Position{Term: message.GetLogTerm(), Index: message.GetIndex()})
	}
	return message.GetType() != raftpb.MsgTimeoutNow || recovery.IsRecovered()
}

// updateServing lets the member serve once the observers have its state. After a
// recovery, that state must also include every commit from before it, as it does
// when it includes an entry of the current term. Waiting for the witness too means
// that a member that serves can restart without another recovery.
func (c *consensus) updateServing() {
	r := c.replica
	if !c.hasPublished || !r.recovery.IsRecovered() {
		return
	}
	if r.isCatchingUp && r.applied.term == c.hardState.GetTerm() && c.store.HasWitness() {
		r.isCatchingUp = false
	}
	c.isServing = !r.isCatchingUp
}
