package target

import (
	"context"
	"iter"

	"holloway.example/rootcast/internal/model/kv"
)

// EventBytes is the size of every event of a log.
const EventBytes = 64

// SchedulerOpener is what a Session implements if its target supports the scheduler workload.
type SchedulerOpener interface {
	OpenScheduler() Scheduler
}

// Scheduler makes a job scheduler's calls on one session, with that session's freshness. It is safe for concurrent use.
type Scheduler interface {
	Count(ctx context.Context, prefix string) (int, error)
	// ListRange returns the first limit entries under prefix, in ascending or descending order of their keys.
	ListRange(ctx context.Context, prefix string, limit int, isReverse bool) ([]kv.Entry, error)
	// MoveFirst atomically moves the first key under source to destination. It returns kv.ErrNotFound if there is none.
	// No key may be added before the last one under source.
	MoveFirst(ctx context.Context, source, destination string) (Move, error)
	// MovePrefix moves exactly the keys that were written under source before the version that it returns. There must be one.
	MovePrefix(ctx context.Context, source, destination string) (uint64, error)
	// AppendEvent adds an event to the log under prefix, and returns its version. A Scheduler appends to only one log.
	AppendEvent(ctx context.Context, prefix string, event []byte) (uint64, error)
	// FollowEvents yields all events of a log that began after startVersion, in commit order, however slowly they are consumed.
	FollowEvents(ctx context.Context, prefix string, startVersion uint64) iter.Seq2[[]byte, error]
	// OpenLock returns a contender for the lock called name, with a lease of its own.
	OpenLock(ctx context.Context, name string) (Lock, error)
}

// Move is the result of Scheduler.MoveFirst.
type Move struct {
	// Name is the key without its prefix.
	Name    string
	Value   []byte
	Version uint64
	// ConflictCount is the number of commits that another caller's move made fail.
	ConflictCount int
}

// Lock is one contender for a first-come, first-served lock. It belongs to one goroutine.
type Lock interface {
	// Acquire returns a fencing token, which grows with each holder.
	Acquire(ctx context.Context) (uint64, error)
	// Release also leaves the queue after Acquire has failed.
	Release(ctx context.Context) error
	// Close revokes the lease.
	Close(ctx context.Context) error
}
