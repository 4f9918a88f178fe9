package member

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

// StoredState is the content of a data directory.
type StoredState struct {
	*statemachine.State
	Generation uint64
}

// ReadDataDirectory returns the state at the end of the log of a stopped member. As in a forced recovery, that
// includes the entries that the member did not know to be committed, because clients may have had replies to them.
// The member's witness stays valid.
func ReadDataDirectory(fs vfs.FS, directory string, logger *slog.Logger) (_ StoredState, err error) {
	options := storage.Options{FS: fs, Directory: directory, WitnessFS: vfs.NewMem()}
	// A lock file of another user would keep a member from using an empty directory.
	if err := storage.CheckHasData(options); err != nil {
		return StoredState{}, err
	}
	store, err := storage.Open(options)
	if err != nil {
		return StoredState{}, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	disk, err := datadir.Describe(store)
	if err != nil {
		return StoredState{}, err
	}
	// Tokens do not order two logs: a deposed leader's can be the longer one.
	logger.Info("read the end of the log", "term", disk.Last.Term, "index", disk.Last.Index)
	const advice = "so the backup may lack commits that this member acknowledged; restore that of the member with the highest term, and then index"
	if store.HasDroppedFrame() {
		logger.Warn("the last write of the log is torn or damaged, "+advice, "term", disk.Last.Term, "index", disk.Last.Index)
	} else if disk.IsDamaged {
		logger.Warn("the member had not recovered from a lost or rolled-back disk, or its store was replaced, "+advice,
			"term", disk.Last.Term, "index", disk.Last.Index)
	}
	state, err := apply.NewApplier(logger).ReplayWholeLog(store)
	return StoredState{state, disk.Generation}, err
}

// BootstrapIndex is the log index of a new store's first checkpoint. Package rejoin can
// replace the store's ID until the first election, which every later entry follows.
const BootstrapIndex = 1

// Bootstrap creates the data directory of a new store, and refuses one that is
// not empty. Only members that were given the same store, tree seed, limits and member list form a store, whose ID is new.
// The directory is provisional: package rejoin discards it if the store already has a history.
func Bootstrap(config ReplicaConfig, store kv.StoreID, limits statemachine.Limits) error {
	if err := config.Resolve(); err != nil {
		return err
	}
	if store == 0 {
		return errors.New("store ID is 0, expected a nonzero value")
	}
	// The first checkpoint stands for one committed entry, so a member with an empty log always gets a transfer.
	machine := statemachine.New(store, cmp.Or(config.TreeSeed, uint64(store)), limits)
	machine.Apply(BootstrapIndex, statemachine.EncodeEntry(0, statemachine.AppendLevel(nil, statemachine.NewestLevel)))
	machine.Publish()
	config.StoreGeneration = kv.ComputeNextGeneration(config.StoreGeneration, config.ReadWallClock())
	_, err := datadir.CreateStore(&config, machine, true)
	return err
}
