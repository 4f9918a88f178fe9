package datadir

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

// CreateStore writes machine as the first checkpoint of a store of config.StoreGeneration. Unless isProvisional,
// it creates the witness, so the store ID must be one under which no member has voted.
func CreateStore(config *base.Config, machine *statemachine.Machine, isProvisional bool) (apply.Replicated, error) {
	return createStore(config, machine, isProvisional, rejoin.State{Store: machine.State().Store, Generation: config.StoreGeneration})
}

// CreateRestoredStore is CreateStore for a backup.
func CreateRestoredStore(config *base.Config, machine *statemachine.Machine, generation uint64) (apply.Replicated, error) {
	return createStore(config, machine, false, rejoin.NewRestoredState(machine.State().Store, generation))
}

func createStore(config *base.Config, machine *statemachine.Machine, isProvisional bool, recovery rejoin.State) (apply.Replicated, error) {
	if err := checkVolume(config); err != nil {
		return apply.Replicated{}, err
	}
	state := machine.State()
	initial := apply.Captured{State: state, Index: state.Index, Term: rejoin.InitialTerm, Members: membership.New(config.Members)}
	hardState := &raftpb.HardState{Commit: new(initial.Index)}
	if isProvisional {
		hash := sha256.Sum256(slices.Concat(state.Digest[:], initial.Members.Encode()))
		recovery.Store = max(1, kv.StoreID(binary.LittleEndian.Uint64(hash[:])))
		recovery.Bootstrap = rejoin.Bootstrap{Hash: recovery.Store, Nonce: config.Random.Uint64(), Generation: recovery.Generation}
	} else {
		hardState.Term = new(initial.Term)
	}
	created, err := storage.Create(config.BuildStorageOptions(), storage.Seed{
		Identity:   buildIdentity(config, recovery, initial.Members.FindName(config.Name).RaftID),
		HardState:  hardState,
		Checkpoint: initial.DescribeCheckpoint(),
		Export:     state.Export,
		MinVersion: max(selectFormat(&recovery), apply.SelectFormat(state.Level)),
	})
	if err != nil {
		return apply.Replicated{}, err
	}
	restored := apply.Replicated{Machine: machine, Index: initial.Index, Term: initial.Term, Members: initial.Members}
	if !isProvisional {
		err = created.CreateWitness()
	}
	return restored, errors.Join(err, created.Close())
}

// CreateWitness declares a closed data directory current. Only a simulation, which controls the disk, can know that.
func CreateWitness(config *base.Config) error {
	store, err := storage.Open(config.BuildStorageOptions())
	if err != nil {
		return err
	}
	return errors.Join(store.CreateWitness(), store.Close())
}

// storedState is the layout of storage.Identity.Extra.
type storedState struct{ state *rejoin.State }

// Code implements wire.Layout.
func (s storedState) Code(c *wire.Codec) {
	s.state.Code(c)
	rejoin.SkipLineage(c)
}

func buildIdentity(config *base.Config, state rejoin.State, raftID uint64) storage.Identity {
	return storage.Identity{
		Name: config.Name, Store: state.Store, RaftID: raftID, Epoch: state.Epoch,
		Extra: new(wire.Codec).Append(nil, storedState{&state}),
	}
}

// Describe summarizes what is durable. No write may be running.
func Describe(store *storage.Store) (rejoin.Disk, error) {
	stored, lastIndex := store.Identity(), store.LastIndex()
	disk := rejoin.Disk{State: rejoin.State{Store: stored.Store}, Term: store.HardState().GetTerm()}
	if len(stored.Extra) > 0 {
		if err := new(wire.Codec).Parse(stored.Extra, storedState{&disk.State}); err != nil {
			return disk, fmt.Errorf("%w: recovery state: %w", storage.ErrCorrupt, err)
		}
	}
	disk.Commit.Term, disk.Commit.Index = store.GetCommittedEntry()
	lastTerm, err := store.Term(lastIndex)
	disk.Last = rejoin.Position{Term: lastTerm, Index: lastIndex}
	return disk, err
}

// recordEvidence persists that Open has found a rollback or dropped a frame, which this write replaces. It precedes
// the long load of the checkpoint, so that neither a crash nor a reboot during it loses the evidence.
func recordEvidence(config *base.Config, store *storage.Store) error {
	disk, err := Describe(store)
	if err != nil {
		return err
	}
	if store.HasDroppedFrame() {
		config.Logger.Warn("dropped the last write of the log, which is torn or damaged", "term", disk.Last.Term, "index", disk.Last.Index)
	}
	disk.IsDamaged, disk.HasDroppedFrame = disk.IsDamaged || store.WasRolledBack(), disk.HasDroppedFrame || store.HasDroppedFrame()
	return store.SetIdentity(buildIdentity(config, disk.State, store.Identity().RaftID))
}

// discardLog closes store, unless it is nil, and empties the data directory for the store of output. It retains the files
// of a log for the operator. With RetainFiles, or after a restore or a forced recovery, it also retains those that could not be opened.
func discardLog(config *base.Config, store *storage.Store, output rejoin.Output) error {
	shouldRetain := output.RetainFiles || output.Save.OriginTerm > 0
	if store != nil {
		disk, err := Describe(store)
		shouldRetain = err != nil || disk.HasLog()
		// Whatever Close cannot write was never acknowledged.
		_ = store.Close()
	}
	if err := checkVolume(config); err != nil {
		return err
	}
	if err := storage.Wipe(config.BuildStorageOptions()); err != nil || !shouldRetain {
		return err
	}
	path, err := storage.RetainQuarantine(config.BuildStorageOptions())
	if path != "" {
		config.Logger.Warn("the discarded log stays in quarantine until an operator deletes it", "directory", path)
	}
	return err
}

// selectFormat returns the manifest's version that keeps release 0.8.0 from taking a State with a generation for corruption, or zero.
func selectFormat(state *rejoin.State) uint32 {
	if state.Generation > 0 {
		return storage.CapacityVersion
	}
	return 0
}

// persistOutput performs the writes of output. It returns the open store, which
// is a new one or nil after DiscardLog. store may be nil if output has no other write.
func persistOutput(config *base.Config, store *storage.Store, output rejoin.Output, raftID uint64) (_ *storage.Store, err error) {
	if output.DiscardLog {
		if err = discardLog(config, store, output); err != nil || output.Save.Store == 0 {
			return nil, err
		}
		store, err = storage.Create(config.BuildStorageOptions(), storage.Seed{Identity: buildIdentity(config, *output.Save, raftID), MinVersion: selectFormat(output.Save)})
	} else if output.Save != nil {
		store.ExcludeEarlierReleases(selectFormat(output.Save))
		// A witness vouches for the member's votes in one store only.
		if store.Identity().Store != output.Save.Store {
			err = store.RevokeWitness()
		}
		if err == nil {
			err = store.SetIdentity(buildIdentity(config, *output.Save, raftID))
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

// divergenceMarkerName is an empty file in a data directory whose state differs from that of other members.
const divergenceMarkerName = "DIVERGED"

// NewDivergenceError adds the operator's next steps to difference. The member cannot tell which side is
// correct: a majority that has lost its history outvotes the only member that holds it.
func NewDivergenceError(config *base.Config, difference string) error {
	return fmt.Errorf("%s; data directory %q may hold the only copy of acknowledged writes, so first save it with "+
		`"rootcast backup FILE --data-dir"; if other members have lost or rolled back their disks, restore that backup, `+
		"and otherwise start this member with an empty data directory", difference, config.DataDirectory)
}

// CreateDivergenceMarker durably makes checkDivergenceMarker fail.
func CreateDivergenceMarker(config *base.Config) error {
	marker, err := config.FS.Create(config.FS.PathJoin(config.DataDirectory, divergenceMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	directory, err := config.FS.OpenDir(config.DataDirectory)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	return errors.Join(err, marker.Close())
}

// checkDivergenceMarker returns an error if the data directory has the marker.
func checkDivergenceMarker(config *base.Config) error {
	path := config.FS.PathJoin(config.DataDirectory, divergenceMarkerName)
	if _, err := config.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return NewDivergenceError(config, fmt.Sprintf("file %q records that the state differs from that of other members", path))
}
