// Package datadir creates, opens, rewrites and closes a member's data directory. Its caller decides when.
package datadir

import (
	"cmp"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/member/storage"
)

// Directory belongs to the loop. Raft is stopped whenever IsBusy is set.
type Directory struct {
	*base.Env
	Pipeline   *apply.Pipeline
	Store      *storage.Store // nil while closed, empty or corrupt
	Durable    rejoin.Disk    // what Store held after its last write
	IsBusy     bool           // one operation that opens, closes, replaces or loads Store is running
	reopenTick int
	// These belong to PollOpenStore.
	isPolling, hasLoggedDirectError bool
	// unusable describes the files that the last Open found corrupt. It changes only while IsBusy is set.
	unusable unusableFiles
	// closed is what the last Close left on the disk, until Open succeeds. It changes only while IsBusy is set.
	closed closedState
}

// closedState is all that a member has promised to its peers. The zero value is unknown.
type closedState struct {
	rejoin.Disk
	vote uint64
}

func (c *closedState) isHeldBy(disk rejoin.Disk, vote uint64) bool {
	hasVote := disk.Term > c.Term || disk.Term == c.Term && (c.vote == 0 || vote == c.vote)
	return c.Store != 0 && disk.Store == c.Store && hasVote && disk.Epoch >= c.Epoch && disk.Last.Compare(c.Last) >= 0
}

// Opened is a data directory whose committed entries are applied.
type Opened struct {
	Store      *storage.Store // nil if the directory is empty or corrupt
	Disk       rejoin.Disk
	DiskStatus rejoin.DiskStatus
	// RecoveryReason says why the disk cannot be trusted, if it cannot.
	RecoveryReason string
	Remnant        rejoin.Remnant
	Applied        apply.State
	// HasClosedState means that this process has closed the directory, which has lost nothing since.
	HasClosedState bool
}

// Open verifies the data directory and replays its log. It blocks, and leaves a corrupt one
// untouched, since that may be the last copy until the peers have answered.
func (d *Directory) Open() (Opened, error) {
	if err := cmp.Or(checkVolume(&d.Config), checkDivergenceMarker(&d.Config)); err != nil {
		return Opened{}, err
	}
	store, err := storage.Open(d.Config.BuildStorageOptions())
	var opened Opened
	if err == nil {
		if opened, err = d.inspectStore(store); err != nil {
			err = errors.Join(err, store.Close())
		}
	}
	d.unusable = unusableFiles{unreadablePath: findUnreadablePath(&d.Config, err)}
	isCorrupt := errors.Is(err, storage.ErrCorrupt) || d.unusable.unreadablePath != ""
	if isCorrupt {
		var listErr error
		if d.unusable.sizes, listErr = storage.ListFileSizes(d.Config.BuildStorageOptions()); listErr != nil {
			return Opened{}, listErr
		}
	}
	if errors.Is(err, storage.ErrEmpty) || isCorrupt {
		d.Pipeline.Applier.Clear()
		d.closed = closedState{}
		remnant := storage.FindRemnant(d.Config.BuildStorageOptions())
		return Opened{RecoveryReason: err.Error(), Remnant: convertRemnant(remnant), Applied: d.Pipeline.Applier.DescribeState()}, nil
	} else if err != nil {
		return Opened{}, err
	}
	opened.HasClosedState, d.closed = d.closed.isHeldBy(opened.Disk, store.HardState().GetVote()), closedState{}
	return opened, nil
}

func convertRemnant(remnant storage.Remnant) rejoin.Remnant {
	return rejoin.Remnant{Store: remnant.Store, Committed: rejoin.Position{Term: remnant.Term, Index: remnant.Index}}
}

func (d *Directory) inspectStore(store *storage.Store) (opened Opened, err error) {
	config, stored := &d.Config, store.Identity()
	if store.HasRepairedFrame() {
		d.Logger.Warn("repaired the last write of the log, which was torn or damaged", "index", store.LastIndex())
	}
	if store.WasRolledBack() || store.HasDroppedFrame() {
		err = recordEvidence(config, store)
	} else {
		// This write shows that a disk that was full has space again.
		err = store.SetIdentity(stored)
	}
	if err != nil {
		return opened, err
	}
	opened = Opened{Store: store, RecoveryReason: "its last recovery did not finish, or a reboot removed its witness"}
	if store.HasWitness() {
		opened.DiskStatus = rejoin.DiskIntact
	} else if store.WasRolledBack() {
		opened.DiskStatus, opened.RecoveryReason = rejoin.DiskRolledBack, "its data directory does not match its witness"
		opened.Remnant = convertRemnant(storage.ReadWitnessRemnant(config.BuildStorageOptions()))
	}
	opened.Disk, err = Describe(store)
	store.ExcludeEarlierReleases(selectFormat(&opened.Disk.State))
	if err == nil && opened.Disk.IsDamaged {
		// The witness then matches only a disk that has the mark.
		err = store.RevokeWitness()
	}
	if err == nil {
		opened.Applied, err = d.Pipeline.Applier.ReplayLog(store)
		apply.UpgradeFormat(store, &opened.Applied.Snapshot)
	}
	return opened, err
}

// IsReopenDue reports whether RetryTicks have passed since the last Close or Reopen finished.
func (d *Directory) IsReopenDue() bool { return !d.IsBusy && d.TickCount >= d.reopenTick }

// Reopen runs Open on the apply worker, and sets Store.
func (d *Directory) Reopen(done func(Opened, error)) {
	var opened Opened
	var err error
	d.IsBusy = true
	d.Pipeline.Do(func() { opened, err = d.Open() }, func() {
		d.IsBusy, d.reopenTick, d.Store = false, d.TickCount+base.RetryTicks, opened.Store
		done(opened, err)
	})
}

// Load applies the committed log, and passes the resulting state and the remaining entries to done.
func (d *Directory) Load(done func(applied apply.State, unapplied []*raftpb.Entry, err error)) {
	store := d.Store
	var applied apply.State
	var unapplied []*raftpb.Entry
	var err error
	d.IsBusy = true
	d.Pipeline.Do(func() {
		if applied, err = d.Pipeline.Applier.ReplayLog(store); err == nil {
			unapplied, err = apply.ReadLog(store, applied.Snapshot.Index+1)
		}
	}, func() {
		d.IsBusy = false
		done(applied, unapplied, err)
	})
}

// Close closes Store, if it is open, once the workers have drained.
func (d *Directory) Close(done func()) {
	store := d.Store
	d.Store = nil
	d.Acquire(func() {
		d.DiskWorker.Do(func() {
			if store == nil {
				return
			}
			if disk, err := Describe(store); err == nil {
				d.closed = closedState{disk, store.HardState().GetVote()}
			}
			if err := store.Close(); err != nil {
				d.Logger.Warn("closing the data directory failed", "error", err)
			}
		}, func() {
			d.IsBusy, d.reopenTick = false, d.TickCount+base.RetryTicks
			done()
		})
	})
}

// Acquire sets IsBusy, and calls done when the work of a stopped Raft instance has ended.
// The completions of one worker may queue cleanup on a later one.
func (d *Directory) Acquire(done func()) {
	d.IsBusy = true
	d.DiskWorker.Do(func() {}, func() {
		d.Pipeline.Do(func() {}, func() {
			d.BackgroundWorker.Do(func() {}, done)
		})
	})
}

// Write performs the writes of output, or fails with base.ErrStopped if isCanceled.
// An output that stops or starts Raft must follow Acquire, and clears IsBusy.
// One that discards the log first discards the applied state, which must never be attributed to the next store.
func (d *Directory) Write(output rejoin.Output, raftID uint64, isCanceled bool, done func(rejoin.Disk, error)) {
	if output.DiscardLog {
		d.Pipeline.ClearState(func() { d.writeFiles(output, raftID, isCanceled, done) })
	} else {
		d.writeFiles(output, raftID, isCanceled, done)
	}
}

func (d *Directory) writeFiles(output rejoin.Output, raftID uint64, isCanceled bool, done func(rejoin.Disk, error)) {
	store, unusable := d.Store, d.unusable
	var disk rejoin.Disk
	var err error
	d.DiskWorker.Do(func() {
		if isCanceled {
			err = base.ErrStopped
		} else if store == nil {
			err = checkFilesUnchanged(&d.Config, unusable) // Only files that Open has examined may be discarded.
		}
		if err != nil {
			return
		}
		if store, err = persistOutput(&d.Config, store, output, raftID); err == nil && store != nil {
			disk, err = Describe(store)
		}
	}, func() {
		if output.StopRaft || output.StartRaft {
			d.Store, d.IsBusy = store, false
		}
		done(disk, err)
	})
}
