package apply

import (
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/member/treefiles"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// replayQueueLength is the number of reads by which a replay runs ahead.
	replayQueueLength = 4
	// replayBatchBytes is the memory of the entries that a replay applies to the tree at
	// once. A larger batch shares more of its paths, and needs more memory.
	replayBatchBytes = 128 << 20
	// replayHeapDivisor bounds a batch by the Go runtime's memory limit too. Several batches are in memory, beside their garbage.
	replayHeapDivisor = 24
)

func newEmptyMachine() *statemachine.Machine {
	return statemachine.New(0, 0, statemachine.DefaultLimits())
}

// Clear replaces the state by that of an empty log, which is never served.
func (a *Applier) Clear() {
	a.Replace(Replicated{Machine: newEmptyMachine()})
	a.update = a.Machine.Publish()
}

// matchesLog reports whether the log extends the applied state, or lacks only entries that were
// applied ahead of their sync. A forced recovery, which changes the store ID, abandons such entries.
func (a *Applier) matchesLog(store *storage.Store) bool {
	index := min(a.Index, store.LastIndex())
	if term, err := store.Term(index); err != nil || term != a.Term {
		return false
	}
	return index == a.Index || index >= a.Members.Position.Index && store.Identity().Store == a.Machine.State().Store
}

// ReplayLog brings the state machine to the store's commit index, without telling
// the observers. It keeps a machine that matches the log, as after a disk failure.
func (a *Applier) ReplayLog(store *storage.Store) (State, error) {
	if !a.matchesLog(store) {
		a.Clear()
		if store.Checkpoint().Metadata.GetIndex() > 0 {
			if err := a.loadCheckpoint(store); err != nil {
				return State{}, err
			}
		}
	}
	if storeID := store.Identity().Store; storeID != a.Machine.State().Store {
		a.Machine.SetStoreID(storeID)
		a.samples = nil // Digests cover the store ID.
	}
	if err := a.replayEntries(store); err != nil {
		return State{}, err
	}
	a.update = a.Machine.Publish()
	applied := a.DescribeState()
	return applied, applied.err
}

// replayEntries applies and publishes the committed entries after a.index. Reading the log,
// executing commands and building the tree overlap. All I/O is on the calling goroutine.
func (a *Applier) replayEntries(store *storage.Store) error {
	nextIndex, commitIndex := a.Index+1, store.HardState().GetCommit()
	if nextIndex <= commitIndex {
		a.logger.Info("replaying the log", "first_index", nextIndex, "last_index", commitIndex)
	}
	runs := make(chan []*raftpb.Entry, replayQueueLength)
	var executor sync.WaitGroup
	defer executor.Wait()
	defer close(runs)
	executor.Go(func() { a.executeRuns(runs) })
	for nextIndex <= commitIndex {
		entries, err := store.Entries(nextIndex, commitIndex+1, base.LogReadBytes)
		if err != nil {
			return fmt.Errorf("read log at index %d: %w", nextIndex, err)
		}
		nextIndex += uint64(len(entries))
		runs <- entries
	}
	return nil
}

// executeRuns returns once runs is closed and all its entries are published.
func (a *Applier) executeRuns(runs <-chan []*raftpb.Entry) {
	for entries := range runs {
		a.replayRun(entries)
	}
	a.Machine.Publish()
}

// replayRun applies entries, and starts the build of each full batch.
func (a *Applier) replayRun(entries []*raftpb.Entry) {
	maxBatchBytes := int(min(replayBatchBytes, debug.SetMemoryLimit(-1)/replayHeapDivisor))
	for _, entry := range entries {
		if a.applyEntry(entry); a.Machine.IsBatchFull(maxBatchBytes) {
			a.Machine.SkipPublish()
		}
	}
}

// ReadLog returns all entries from firstIndex on.
func ReadLog(store *storage.Store, firstIndex uint64) ([]*raftpb.Entry, error) {
	if firstIndex > store.LastIndex() {
		return nil, nil
	}
	return store.Entries(firstIndex, store.LastIndex()+1, math.MaxUint64)
}

// ReplayWholeLog is ReplayLog that also applies the entries above the store's commit index.
func (a *Applier) ReplayWholeLog(store *storage.Store) (*statemachine.State, error) {
	if _, err := a.ReplayLog(store); err != nil {
		return nil, err
	}
	uncommitted, err := ReadLog(store, a.Index+1)
	if err != nil {
		return nil, err
	}
	a.update = newEmptyMachine().Publish() // The last update would retain every node that the replay replaces.
	a.replayRun(uncommitted)
	a.update = a.Machine.Publish()
	if a.Index == 0 {
		return nil, errors.New("the member has no log: it had not caught up from its peers")
	}
	return a.Machine.State(), a.DescribeState().err
}

func (a *Applier) loadCheckpoint(store *storage.Store) (err error) {
	a.logger.Info("loading the checkpoint", "bytes", store.CheckpointBytes())
	reader, err := store.OpenCheckpoint()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	members, err := membership.Decode(reader.Info.Extra)
	if err != nil {
		return fmt.Errorf("import checkpoint: %w", err)
	}
	machine, layout, err := treefiles.Load(reader)
	if err != nil {
		return err
	}
	a.Replace(Replicated{Machine: machine, Index: reader.Info.Metadata.GetIndex(), Term: reader.Info.Metadata.GetTerm(), Members: members})
	a.Layout.Store(layout)
	return nil
}
