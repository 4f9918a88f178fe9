package member

import (
	"errors"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/statemachine"
)

// Bootstrap creates the data directory of a new store, and refuses one that is
// not empty. Every member must be given the same store, limits and member list.
// The directory is provisional: package rejoin discards it if the store already has a history.
func Bootstrap(config ReplicaConfig, store kv.StoreID, limits statemachine.Limits) error {
	if err := config.Resolve(); err != nil {
		return err
	}
	if store == 0 {
		return errors.New("store ID is 0, expected a nonzero value")
	}
	// The first checkpoint stands for one committed entry, so a member with an empty log always gets a transfer.
	machine := statemachine.New(store, uint64(store), limits)
	machine.Apply(1, statemachine.EncodeEntry(0, statemachine.AppendLevel(nil, statemachine.NewestLevel)))
	machine.Publish()
	_, err := datadir.CreateStore(&config, machine, true)
	return err
}

// suspend stops Raft after a disk error, so the member acknowledges nothing and
// gives up leadership. Ticks then reopen the directory until that succeeds.
func (r *Replica) suspend(err error) {
	r.env.Logger.Error("disk failed; the member is out of service until it recovers", "error", err)
	r.env.Counters.DiskFailures.Add(1)
	r.releaseStore()
}

// releaseStore stops Raft and recovery, and closes the store. If the disk is
// busy, the operation that is running does that when it ends.
func (r *Replica) releaseStore() {
	r.recovery = nil
	r.stopConsensus()
	if !r.disk.IsBusy {
		r.disk.Close(func() {
			if r.env.Phase == base.PhaseClosing {
				r.finishShutdown()
			}
		})
	}
}

func (r *Replica) reopenStore() {
	r.disk.Reopen(func(opened datadir.Opened, err error) {
		switch {
		case r.env.Phase == base.PhaseClosing:
			r.releaseStore()
		case errors.Is(err, statemachine.ErrNewerFormat):
			r.halt(err)
		case err != nil:
			r.env.Logger.Warn("reopening the data directory failed", "error", err)
		default:
			r.env.Logger.Info("reopened the data directory")
			r.startRecovery(opened)
		}
	})
}
