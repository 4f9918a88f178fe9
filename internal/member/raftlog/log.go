// Package raftlog is the durable log of one Raft instance. Log reads it and Appender writes it, and neither blocks the loop.
package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
)

// maxCachedRuns bounds the runs of old entries that are held for lagging followers.
const maxCachedRuns = 8

// Log is the raft.Storage of the loop. It never blocks: it serves the durable
// log's tail from memory, and reads older entries in the background.
//
// The tail holds every unapplied entry, and one to two times GetTailBytes of applied
// ones, in size or in work. So only replication to a lagging follower reaches below it, and only for
// committed entries, which never change.
type Log struct {
	*base.Instance
	initialState *raftpb.HardState
	applied      *apply.State // read-only
	tail         *raft.MemoryStorage
	// TailStart and EndIndex are the first and last index of tail.
	TailStart, EndIndex uint64
	// firstIndex is the first index on disk or in tail, as of the last tick.
	firstIndex uint64

	UnappliedBytes int // an upper bound: it includes overwritten entries
	// compactIndex is where the tail is cut once appliedBytes, counted from there, reaches GetTailBytes.
	compactIndex uint64
	appliedBytes int

	runs      [][]*raftpb.Entry // oldest first
	isReading bool
	readTick  int
}

// New returns a Log from which Raft starts with hardState. unapplied holds the entries above its commit index.
func New(instance *base.Instance, hardState *raftpb.HardState, applied *apply.State, unapplied []*raftpb.Entry) *Log {
	l := &Log{Instance: instance, initialState: hardState, applied: applied}
	l.Reset(hardState.GetCommit(), applied.Term)
	l.append(unapplied)
	return l
}

// Reset empties the tail, which then follows the entry (index, term).
func (l *Log) Reset(index, term uint64) {
	l.tail = raft.NewMemoryStorage()
	base.MustSucceed(l.tail.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}))
	l.TailStart, l.EndIndex, l.compactIndex = index+1, index, index
	l.firstIndex = l.Store.FirstIndex()
	l.UnappliedBytes, l.appliedBytes, l.runs = 0, 0, nil
}

// append adds consecutive durable entries, replacing any that conflict.
func (l *Log) append(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		base.MustSucceed(l.tail.Append(entries))
		l.EndIndex = entries[len(entries)-1].GetIndex()
		l.UnappliedBytes += base.MeasureEntries(entries)
	}
}

// ReleaseApplied lets the tail drop entries, and returns their size unless a checkpoint has replaced them.
func (l *Log) ReleaseApplied(entries []*raftpb.Entry) int {
	appliedIndex, byteCount := entries[len(entries)-1].GetIndex(), base.MeasureEntries(entries)
	if appliedIndex < l.TailStart {
		return 0
	}
	l.UnappliedBytes -= byteCount
	if appliedIndex == l.EndIndex {
		l.UnappliedBytes = 0
	}
	l.appliedBytes += byteCount
	if l.appliedBytes < l.applied.Work.ScaleToLogBytes(l.Config.GetTailBytes()) {
		return byteCount
	}
	if l.compactIndex >= l.TailStart {
		base.MustSucceed(l.tail.Compact(l.compactIndex))
		l.TailStart = l.compactIndex + 1
	}
	l.compactIndex, l.appliedBytes = appliedIndex, 0
	return byteCount
}

// Tick follows truncations of the store, and drops unused cached runs.
func (l *Log) Tick() {
	l.firstIndex = min(l.Store.FirstIndex(), l.TailStart)
	if l.TickCount-l.readTick > base.RetryTicks {
		l.runs = nil
	}
}

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.initialState, l.applied.Members.BuildConfState(), nil
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.firstIndex, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.EndIndex, nil }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	if index+1 < l.TailStart {
		return l.Store.Term(index)
	}
	return l.tail.Term(index)
}

// Entries implements raft.Storage. For entries that must first be read from disk,
// it returns none. The leader asks again with its next append or heartbeat.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low >= l.TailStart {
		return l.tail.Entries(low, high, maxBytes)
	}
	l.readTick = l.TickCount
	run := l.findRun(low)
	if run == nil {
		l.startRead(low)
		return nil, nil
	}
	if next := low + uint64(len(run)); next < l.TailStart && l.findRun(next) == nil {
		l.startRead(next)
	}
	count, byteCount := 1, base.MeasureEntries(run[:1])
	for ; count < len(run) && run[count].GetIndex() < high; count++ {
		byteCount += base.MeasureEntries(run[count : count+1])
		if uint64(byteCount) > maxBytes {
			break
		}
	}
	return slices.Clip(run[:count]), nil
}

// findRun returns the cached entries from index on, or nil.
func (l *Log) findRun(index uint64) []*raftpb.Entry {
	for _, run := range l.runs {
		if offset := index - run[0].GetIndex(); offset < uint64(len(run)) {
			return run[offset:]
		}
	}
	return nil
}

func (l *Log) startRead(low uint64) {
	if l.isReading {
		return
	}
	l.isReading = true
	high := l.TailStart
	var run []*raftpb.Entry
	var err error
	l.RunBackground(func() { run, err = l.Store.Entries(low, high, base.LogReadBytes) }, func() {
		l.isReading = false
		if err == nil {
			l.runs = append(slices.Delete(l.runs, 0, len(l.runs)/maxCachedRuns), run)
		} else if !errors.Is(err, raft.ErrCompacted) {
			l.Suspend(fmt.Errorf("read log at index %d: %w", low, err))
		}
	})
}

// Snapshot implements raft.Storage. It returns only a lower bound of the index:
// the transfer captures the state, and fills in the message.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.applied.Snapshot.Index)}}, nil
}
