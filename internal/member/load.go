package member

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

// readBytes is the size of one read from the log files.
const readBytes = 8 << 20

// loadedState is what a Raft instance starts from.
type loadedState struct {
	store   *storage.Store
	applied appliedState
	// unapplied holds the rest of the log.
	unapplied []*raftpb.Entry
}

// openStore opens the data directory and applies all that it knows to be committed.
func (a *applier) openStore() (*loadedState, error) {
	config := &a.replica.config
	store, err := storage.Open(config.storageOptions())
	if err != nil {
		return nil, err
	}
	var loaded *loadedState
	if stored := store.Identity(); stored.Name != config.Name {
		err = fmt.Errorf("it belongs to member %q, expected %q", stored.Name, config.Name)
	} else if err = store.SetIdentity(stored, nil); err == nil { // proves that the disk accepts writes
		loaded, err = a.load(store)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return loaded, nil
}

// load brings the state machine to the store's commit index, without telling the
// observers. It keeps a machine that the log extends, as after a disk failure.
func (a *applier) load(store *storage.Store) (*loadedState, error) {
	if term, err := store.Term(a.index); a.machine == nil || err != nil || term != a.term {
		if err := a.loadCheckpoint(store); err != nil {
			return nil, err
		}
	}
	for commitIndex := store.HardState().GetCommit(); a.index < commitIndex; {
		entries, err := store.Entries(a.index+1, commitIndex+1, readBytes)
		if err != nil {
			return nil, fmt.Errorf("read log at index %d: %w", a.index+1, err)
		}
		for _, entry := range entries {
			a.applyEntry(entry)
		}
		a.machine.Publish()
	}
	a.update = a.machine.Publish()
	loaded := &loadedState{store: store, applied: a.describeState()}
	for next := a.index + 1; next <= store.LastIndex(); next = a.index + 1 + uint64(len(loaded.unapplied)) {
		entries, err := store.Entries(next, store.LastIndex()+1, readBytes)
		if err != nil {
			return nil, fmt.Errorf("read log at index %d: %w", next, err)
		}
		loaded.unapplied = append(loaded.unapplied, entries...)
	}
	return loaded, nil
}

func (a *applier) loadCheckpoint(store *storage.Store) (err error) {
	reader, err := store.OpenCheckpoint()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	importer := statemachine.NewImporter()
	for {
		record, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("read checkpoint: %w", err)
		}
		if err := importer.Add(record); err != nil {
			return fmt.Errorf("import checkpoint: %w: %w", storage.ErrCorrupt, err)
		}
	}
	imported, err := finishImport(importer, reader.Info)
	if err != nil {
		return fmt.Errorf("import checkpoint: %w: %w", storage.ErrCorrupt, err)
	}
	a.replace(imported)
	return nil
}

func finishImport(importer *statemachine.Importer, info storage.CheckpointInfo) (replicatedState, error) {
	members, err := decodeMembership(info.Extra)
	if err != nil {
		return replicatedState{}, err
	}
	machine, err := importer.Finish()
	return replicatedState{
		machine: machine, index: info.Metadata.GetIndex(), term: info.Metadata.GetTerm(), members: members,
	}, err
}
