package member

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
)

// raftLog is the raft.Storage of the loop. It never blocks: it serves the durable
// log's tail from memory, and reads older entries in the background.
//
// The tail holds every unapplied entry, and one to two times tailBytes of applied
// ones. So only replication to a lagging follower reaches below it, and only for
// committed entries, which never change.
type raftLog struct {
	consensus *consensus
	tail      *raft.MemoryStorage
	// tailStart and lastIndex are the first and last index of tail.
	tailStart, lastIndex uint64
	// firstIndex is the first index on disk or in tail, as of the last tick.
	firstIndex uint64

	unappliedBytes int // an upper bound: it includes overwritten entries
	// compactIndex is where the tail is cut once appliedBytes, counted from there, reaches tailBytes.
	compactIndex uint64
	appliedBytes int

	runs      [][]*raftpb.Entry // oldest first
	isReading bool
	readTick  int
}

// reset empties the tail, which then follows the entry (index, term).
func (l *raftLog) reset(index, term uint64) {
	l.tail = raft.NewMemoryStorage()
	base.MustSucceed(l.tail.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}))
	l.tailStart, l.lastIndex, l.compactIndex = index+1, index, index
	l.firstIndex = l.consensus.Store.FirstIndex()
	l.unappliedBytes, l.appliedBytes, l.runs = 0, 0, nil
}

// append adds consecutive durable entries, replacing any that conflict.
func (l *raftLog) append(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		base.MustSucceed(l.tail.Append(entries))
		l.lastIndex = entries[len(entries)-1].GetIndex()
		l.unappliedBytes += base.MeasureEntries(entries)
	}
}

func (l *raftLog) releaseApplied(entries []*raftpb.Entry) {
	appliedIndex, byteCount := entries[len(entries)-1].GetIndex(), base.MeasureEntries(entries)
	if appliedIndex < l.tailStart {
		return // A checkpoint has replaced these entries.
	}
	l.consensus.leaderMonitor.appliedBytes += byteCount
	if l.unappliedBytes -= byteCount; appliedIndex == l.lastIndex {
		l.unappliedBytes = 0
	}
	if l.appliedBytes += byteCount; l.appliedBytes < l.consensus.Config.GetTailBytes() {
		return
	}
	if l.compactIndex >= l.tailStart {
		base.MustSucceed(l.tail.Compact(l.compactIndex))
		l.tailStart = l.compactIndex + 1
	}
	l.compactIndex, l.appliedBytes = appliedIndex, 0
}

func (l *raftLog) tick() {
	l.firstIndex = min(l.consensus.Store.FirstIndex(), l.tailStart)
	if l.consensus.replica.env.TickCount-l.readTick > base.RetryTicks {
		l.runs = nil
	}
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.consensus.hardState, l.consensus.members.BuildConfState(), nil
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.firstIndex, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.lastIndex, nil }

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	if index+1 < l.tailStart {
		return l.consensus.Store.Term(index)
	}
	return l.tail.Term(index)
}

// Entries implements raft.Storage. For entries that must first be read from disk,
// it returns none. The leader asks again with its next append or heartbeat.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low >= l.tailStart {
		return l.tail.Entries(low, high, maxBytes)
	}
	c := l.consensus
	l.readTick = c.replica.env.TickCount
	run := l.findRun(low)
	if run == nil {
		l.startRead(low)
		return nil, nil
	}
	if next := low + uint64(len(run)); next < l.tailStart && l.findRun(next) == nil {
		l.startRead(next)
	}
	count, byteCount := 1, base.MeasureEntries(run[:1])
	for ; count < len(run) && run[count].GetIndex() < high; count++ {
		if byteCount += base.MeasureEntries(run[count : count+1]); uint64(byteCount) > maxBytes {
			break
		}
	}
	return slices.Clip(run[:count]), nil
}

// findRun returns the cached entries from index on, or nil.
func (l *raftLog) findRun(index uint64) []*raftpb.Entry {
	for _, run := range l.runs {
		if offset := index - run[0].GetIndex(); offset < uint64(len(run)) {
			return run[offset:]
		}
	}
	return nil
}

func (l *raftLog) startRead(low uint64) {
	if l.isReading {
		return
	}
	l.isReading = true
	c, high := l.consensus, l.tailStart
	var run []*raftpb.Entry
	var err error
	c.RunBackground(func() { run, err = c.Store.Entries(low, high, base.LogReadBytes) }, func() {
		l.isReading = false
		if err == nil {
			l.runs = append(slices.Delete(l.runs, 0, len(l.runs)/maxCachedRuns), run)
		} else if !errors.Is(err, raft.ErrCompacted) {
			c.replica.suspend(fmt.Errorf("read log at index %d: %w", low, err))
		}
	})
}

// Snapshot implements raft.Storage. It returns only a lower bound of the index:
// the transfer captures the state, and fills in the message.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.consensus.replica.applied.Snapshot.Index)}}, nil
}
