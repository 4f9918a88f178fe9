package member

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

// ReadDataDirectory returns the state at the end of the log of a stopped member. As in a forced recovery, that
// includes the entries that the member did not know to be committed, because clients may have had replies to them.
// The member's witness stays valid.
func ReadDataDirectory(fs vfs.FS, directory string, logger *slog.Logger) (_ *statemachine.State, err error) {
	options := storage.Options{FS: fs, Directory: directory, WitnessFS: vfs.NewMem()}
	// A lock file of another user would keep a member from using an empty directory.
	if err := storage.CheckHasData(options); err != nil {
		return nil, err
	}
	store, err := storage.Open(options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	return apply.NewApplier(logger).ReplayWholeLog(store)
}
