package member

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

// Bootstrap creates the data directory of a new store, and refuses one that is
// not empty. Every member must be given the same store, limits and member list.
func Bootstrap(config ReplicaConfig, store kv.StoreID, limits statemachine.Limits) error {
	if err := config.resolve(); err != nil {
		return err
	}
	if store == 0 {
		return errors.New("store ID is 0, expected a nonzero value")
	}
	// The first checkpoint stands for one committed entry, so a member with an empty log always needs a transfer.
	machine := statemachine.New(store, uint64(store), limits)
	machine.Apply(1, nil)
	machine.Publish()
	initial := capturedState{state: machine.State(), index: 1, term: 1, members: newMembership(config.Members)}
	seed := storage.Seed{
		Identity:   storage.Identity{Name: config.Name, Store: store},
		HardState:  &raftpb.HardState{Term: new(initial.term), Commit: new(initial.index)},
		Checkpoint: initial.describeCheckpoint(),
		Export:     initial.state.Export,
	}
	for _, member := range initial.members {
		if member.name == config.Name {
			seed.Identity.RaftID = member.raftID
		}
	}
	created, err := storage.Create(config.storageOptions(), seed)
	if err != nil {
		return fmt.Errorf("create data directory %q: %w", config.DataDirectory, err)
	}
	return errors.Join(created.CreateWitness(), created.Close())
}

// suspend stops Raft after a disk error, so the member acknowledges nothing and
// gives up leadership. Ticks then reopen the directory until that succeeds.
func (r *Replica) suspend(err error) {
	r.logger.Error("disk failed; the member is out of service until it recovers", "error", err)
	r.counters.DiskFailures.Add(1)
	r.stopConsensus()
	r.closeStore()
}

// closeStore closes the store, if it is open, once the workers have finished with it. Raft must be stopped.
func (r *Replica) closeStore() {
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
	var loaded *loadedState
	var err error
	r.isDiskBusy = true
	r.applyWorker.Do(func() { loaded, err = r.applier.openStore() }, func() {
		r.isDiskBusy, r.reopenTick = false, r.tickCount+retryTicks
		if err == nil {
			r.store = loaded.store
		}
		switch {
		case r.phase == phaseClosing:
			r.closeStore()
		case errors.Is(err, storage.ErrCorrupt), errors.Is(err, storage.ErrEmpty):
			r.halt(err)
		case err != nil:
			r.logger.Warn("reopening the data directory failed", "error", err)
		default:
			r.logger.Info("disk recovered")
			r.startConsensus(loaded)
		}
	})
}
