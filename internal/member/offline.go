package member

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/state/statemachine"
)

// StoredState is the content of a data directory.
type StoredState struct {
	*statemachine.State
	Generation uint64
	MemberName string
	// CompareWitness is storage.Store.CompareWitness.
	CompareWitness func(fs vfs.FS, directory string) (isPresent, isMatching bool, err error)
}

// IncompleteBackupAdvice ends each warning about a data directory that may lack commits.
const IncompleteBackupAdvice = "so the backup may lack commits that this member acknowledged; restore that of the member with the highest term, and then index"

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
	switch {
	case store.HasDroppedFrame() || disk.HasDroppedFrame:
		logger.Warn("the last write of the log is torn or damaged, "+IncompleteBackupAdvice, "term", disk.Last.Term, "index", disk.Last.Index)
	case disk.IsDamaged:
		logger.Warn("the member had not recovered from a lost or rolled-back disk, or its store was replaced, "+IncompleteBackupAdvice,
			"term", disk.Last.Term, "index", disk.Last.Index)
	case disk.HaltVersion != 0 || disk.Committed.Compare(disk.Last) > 0:
		logger.Warn("the store has lost a confirmed commit, which this directory may lack too; the members' logs name a member that holds it, if there is one",
			"term", disk.Last.Term, "index", disk.Last.Index)
	}
	state, err := apply.NewApplier(logger).ReplayWholeLog(store)
	return StoredState{state, disk.Generation, store.Identity().Name, store.CompareWitness}, err
}
