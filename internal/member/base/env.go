// Package base holds what all parts of a member share: configuration, clock, workers, counters and limits.
// It has no state of any protocol, so a test can build an Env for a single part.
package base

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// MaxEntryBytes bounds an entry made of several batches.
	MaxEntryBytes = 1 << 20
	// MaxBacklogBytes bounds each queue of batches or entries. It admits the largest commit beside normal load.
	MaxBacklogBytes = 56 << 20
	// MaxCopiedBatchBytes is the size above which a batch or an entry is shared and not copied.
	MaxCopiedBatchBytes = 64 << 10
	// LogReadBytes is the size of one read from the log files.
	LogReadBytes = 8 << 20
	// EntryOverheadBytes approximates the memory of an entry apart from its data.
	EntryOverheadBytes = 128
)

// Retryable refusals.
var (
	ErrStopped  = kv.Errorf(kv.CodeUnavailable, "the member is stopped or recovering")
	ErrNoLeader = kv.Errorf(kv.CodeUnavailable, "the commit group has no leader")
	ErrNoQuorum = kv.Errorf(kv.CodeUnavailable, "the member has no contact with a majority of the commit group")
	ErrBacklog  = kv.Errorf(kv.CodeOverloaded, "the commit backlog has reached its limit of %d bytes", MaxBacklogBytes)
)

// Phase is a stage of the member's lifecycle. It only increases.
type Phase uint8

// The phases.
const (
	PhaseOpened      Phase = iota
	PhaseRunning           // after Start
	PhaseHandingOver       // after Stop, while leadership moves to a peer
	PhaseClosing           // the workers are draining
	PhaseClosed
)

// Env lives as long as the process. Its mutable fields belong to Loop.
type Env struct {
	Config           Config
	Loop             event.Loop
	Logger           *slog.Logger
	Phase            Phase
	TickCount        int
	DiskWorker       event.Worker // log appends
	BackgroundWorker event.Worker // checkpoints, transfers and log reads
	// Suspend reports a disk error, after which Raft restarts. Halt reports an error that stops the member permanently.
	Suspend, Halt func(error)
	Counters      Counters
}

// IsRecent reports whether contactTime is at most maxAge old.
func (e *Env) IsRecent(contactTime, maxAge time.Duration) bool {
	return e.Loop.Now()-contactTime <= maxAge
}

// Instance is the Env of one Raft instance over one open store. Once IsStopped
// is set, no completion of a worker touches Raft, the store or the peers.
type Instance struct {
	*Env
	Store     *storage.Store
	IsStopped bool
	// ScheduleFlush makes Raft process its queues once, after the current batch of events.
	ScheduleFlush func()
}

// RunBackground runs work on the background worker, and then done on the loop unless Raft has stopped.
func (i *Instance) RunBackground(work, done func()) {
	i.BackgroundWorker.Do(work, func() {
		if !i.IsStopped {
			done()
		}
	})
}

// MeasureEntries approximates the memory of entries.
func MeasureEntries(entries []*raftpb.Entry) int {
	byteCount := 0
	for _, entry := range entries {
		byteCount += len(entry.GetData()) + EntryOverheadBytes
	}
	return byteCount
}

// MergeEntries appends next to entries, and drops those that it overwrites.
func MergeEntries(entries, next []*raftpb.Entry) []*raftpb.Entry {
	for len(next) > 0 && len(entries) > 0 && entries[len(entries)-1].GetIndex() >= next[0].GetIndex() {
		entries = entries[:len(entries)-1]
	}
	return append(entries, next...)
}

// MustSucceed panics on an error that only a broken invariant can cause.
func MustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}
