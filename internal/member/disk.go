package member

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/rejoin"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
	"holloway.example/rootcast/internal/wire"
)

// Bootstrap creates the data directory of a new store, and refuses one that is
// not empty. Every member must be given the same store, limits and member list.
// The directory is provisional: package rejoin discards it if the store already has a history.
func Bootstrap(config ReplicaConfig, store kv.StoreID, limits statemachine.Limits) error {
	if err := config.resolve(); err != nil {
		return err
	}
	if store == 0 {
		return errors.New("store ID is 0, expected a nonzero value")
	}
	// The first checkpoint stands for one committed entry, so a member with an empty log always gets a transfer.
	machine := statemachine.New(store, uint64(store), limits)
	machine.Apply(1, statemachine.EncodeEntry(0, statemachine.AppendLevel(nil, statemachine.NewestLevel)))
	machine.Publish()
	_, err := config.createStore(machine, true)
	return err
}

// createStore writes machine as the first checkpoint of a store. Unless isProvisional,
// it creates the witness, so the store ID must be one under which no member has voted.
func (c *ReplicaConfig) createStore(machine *statemachine.Machine, isProvisional bool) (replicatedState, error) {
	state := machine.State()
	initial := capturedState{state: state, index: state.Index, term: rejoin.InitialTerm, members: newMembership(c.Members)}
	hardState := &raftpb.HardState{Commit: new(initial.index)}
	if !isProvisional {
		hardState.Term = new(initial.term)
	}
	created, err := storage.Create(c.buildStorageOptions(), storage.Seed{
		Identity:   c.buildIdentity(rejoin.State{Store: state.Store}, initial.members.findName(c.Name).raftID),
		HardState:  hardState,
		Checkpoint: initial.describeCheckpoint(),
		Export:     state.Export,
	})
	if err != nil {
		return replicatedState{}, err
	}
	restored := replicatedState{machine: machine, index: initial.index, term: initial.term, members: initial.members}
	if !isProvisional {
		err = created.CreateWitness()
	}
	return restored, errors.Join(err, created.Close())
}

func (c *ReplicaConfig) buildIdentity(state rejoin.State, raftID uint64) storage.Identity {
	return storage.Identity{
		Name: c.Name, Store: state.Store, RaftID: raftID, Epoch: state.Epoch,
		Extra: new(wire.Codec).Append(nil, &state),
	}
}

// describeDisk summarizes what is durable. No write may be running.
func describeDisk(store *storage.Store) (rejoin.Disk, error) {
	stored, lastIndex := store.Identity(), store.LastIndex()
	disk := rejoin.Disk{State: rejoin.State{Store: stored.Store}, Term: store.HardState().GetTerm()}
	if len(stored.Extra) > 0 {
		if err := new(wire.Codec).Parse(stored.Extra, &disk.State); err != nil {
			return disk, fmt.Errorf("%w: recovery state: %w", storage.ErrCorrupt, err)
		}
	}
	lastTerm, err := store.Term(lastIndex)
	disk.Last = rejoin.Position{Term: lastTerm, Index: lastIndex}
	return disk, err
}

// recordRollback moves the evidence of a rollback from the witness to the disk. It precedes
// the long load of the checkpoint, so that neither a crash nor a reboot during it loses the evidence.
func (c *ReplicaConfig) recordRollback(store *storage.Store) error {
	disk, err := describeDisk(store)
	if err != nil {
		return err
	}
	disk.IsDamaged = true
	if err := store.SetIdentity(c.buildIdentity(disk.State, store.Identity().RaftID), nil); err != nil {
		return err
	}
	return store.RemoveWitness()
}

// suspend stops Raft after a disk error, so the member acknowledges nothing and
// gives up leadership. Ticks then reopen the directory until that succeeds.
func (r *Replica) suspend(err error) {
	r.logger.Error("disk failed; the member is out of service until it recovers", "error", err)
	r.counters.DiskFailures.Add(1)
	r.releaseStore()
}

// releaseStore stops Raft and recovery, and closes the store. If the disk is
// busy, the operation that is running does that when it ends.
func (r *Replica) releaseStore() {
	r.recovery = nil
	r.stopConsensus()
	if r.isDiskBusy {
		return
	}
	store := r.store
	r.store, r.isDiskBusy = nil, true
	closeFiles := func() {
		if store == nil {
			return
		}
		if err := store.Close(); err != nil {
			r.logger.Warn("closing the data directory failed", "error", err)
		}
	}
	r.drainWorkers(func() {
		r.diskWorker.Do(closeFiles, func() {
			r.isDiskBusy, r.reopenTick = false, r.tickCount+retryTicks
			if r.phase == phaseClosing {
				r.finishShutdown()
			}
		})
	})
}

// drainWorkers calls done when the work of a stopped Raft instance has ended.
// The completions of one worker may queue cleanup on a later one.
func (r *Replica) drainWorkers(done func()) {
	r.diskWorker.Do(func() {}, func() {
		r.applyWorker.Do(func() {}, func() {
			r.backgroundWorker.Do(func() {}, done)
		})
	})
}

func (r *Replica) reopenStore() {
	var opened openedStore
	var err error
	r.isDiskBusy = true
	r.applyWorker.Do(func() { opened, err = r.applier.openStore() }, func() {
		r.isDiskBusy, r.reopenTick, r.store = false, r.tickCount+retryTicks, opened.store
		switch {
		case r.phase == phaseClosing:
			r.releaseStore()
		case errors.Is(err, statemachine.ErrNewerFormat):
			r.halt(err)
		case err != nil:
			r.logger.Warn("reopening the data directory failed", "error", err)
		default:
			r.logger.Info("reopened the data directory")
			r.startRecovery(opened)
		}
	})
}
