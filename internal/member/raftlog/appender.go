package raftlog

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/mutation"
)

const (
	// commitSyncTicks is how long the disk must be idle before a new commit index gets a sync of its own.
	commitSyncTicks = 2
	// stalledDiskTicks is how long one write may take before the leader hands over to a faster member.
	stalledDiskTicks  = 20
	maxQueuedMessages = 8192
)

// Callbacks receives the results of an Appender's writes.
type Callbacks struct {
	// Deliver receives the messages whose writes are durable.
	Deliver func(messages []*raftpb.Message)
	// GetCheckpoint returns the received checkpoint that a queued snapshot stands for. OnInstalled precedes its Deliver.
	GetCheckpoint func() *storage.CheckpointWriter
	OnInstalled   func()
}

// Appender writes the log. One write runs at a time, and all that
// Raft queues meanwhile shares the next one. A response is delivered only after
// every write that was queued before it is durable.
type Appender struct {
	*base.Instance
	log       *Log
	durable   *rejoin.Disk
	callbacks Callbacks

	queue     []*raftpb.Message // MsgStorageAppend
	IsWriting bool
	// ticks counts from the start or the end of the last write.
	ticks int
	// hardState is that of the last message taken from queue, and written that of the last write.
	hardState, written *raftpb.HardState
	isPreparingSegment bool
}

// NewAppender returns an Appender that extends log, and updates durable after each write.
func NewAppender(log *Log, durable *rejoin.Disk, callbacks Callbacks) *Appender {
	return &Appender{Instance: log.Instance, log: log, durable: durable, callbacks: callbacks, hardState: log.initialState, written: log.Store.HardState()}
}

// Push queues message until the next StartWrite.
func (a *Appender) Push(message *raftpb.Message) { a.queue = append(a.queue, message) }

// IsFull reports whether a stalled disk has filled the queue, so that Raft must take no further messages.
func (a *Appender) IsFull() bool { return len(a.queue) >= maxQueuedMessages }

// HasQueuedSnapshot reports whether the next write installs a checkpoint.
func (a *Appender) HasQueuedSnapshot() bool {
	return slices.ContainsFunc(a.queue, func(message *raftpb.Message) bool { return message.GetSnapshot() != nil })
}

// HasRecentWrite reports whether a write that started in this tick is running.
func (a *Appender) HasRecentWrite() bool { return a.IsWriting && a.ticks == 0 }

// GetWriteTicks returns for how long the current write has run, or 0 if there is none.
func (a *Appender) GetWriteTicks() int {
	if !a.IsWriting {
		return 0
	}
	return a.ticks
}

// StartWrite writes the queued messages with one sync, or just answers them if
// they change nothing but the commit index.
func (a *Appender) StartWrite() {
	if a.IsWriting || len(a.queue) == 0 {
		return
	}
	messages := a.queue
	a.queue = nil
	var entries []*raftpb.Entry
	var received *storage.CheckpointWriter
	for _, message := range messages {
		if message.Term != nil {
			a.hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
		}
		if message.GetSnapshot() != nil {
			entries, received = nil, a.callbacks.GetCheckpoint()
		}
		entries = base.MergeEntries(entries, message.GetEntries())
	}
	hardState := a.hardState
	switch {
	case received != nil:
		a.writeLog(func() error {
			return a.Store.Install(storage.Installation{Checkpoint: received, HardState: hardState, Entries: entries})
		}, func() {
			a.callbacks.OnInstalled()
			a.finishAppend(entries, messages)
		})
	case len(entries) > 0 || hardState.GetTerm() != a.written.GetTerm() || hardState.GetVote() != a.written.GetVote():
		finish := func() { a.finishAppend(entries, messages) }
		if mutation.Enabled(mutation.AcknowledgeBeforeSync) {
			finish()
			finish = func() {}
		}
		task := &appendTask{PendingAppend: storage.PendingAppend{Store: a.Store, HardState: hardState, Entries: entries}}
		event.DoWrite(a.DiskWorker, task, a.trackWrite(&task.result, finish))
	default:
		a.callbacks.Deliver(messages)
	}
}

// writeLog runs write, which must store a.hardState, on the disk worker.
func (a *Appender) writeLog(write func() error, done func()) {
	var result writeResult
	a.DiskWorker.Do(func() { result.record(a.Store, write()) }, a.trackWrite(&result, done))
}

// writeResult is what the disk holds after a write.
type writeResult struct {
	disk rejoin.Disk
	err  error
}

func (r *writeResult) record(store *storage.Store, err error) {
	if r.err = err; err == nil {
		r.disk, r.err = datadir.Describe(store)
	}
}

// appendTask implements event.WriteTask.
type appendTask struct {
	storage.PendingAppend
	result writeResult
}

func (t *appendTask) FinishWrite(isDurable bool) { t.result.record(t.Store, t.Finish(isDurable)) }

// trackWrite marks the start of a write that stores a.hardState. finishWrite must follow result.record.
func (a *Appender) trackWrite(result *writeResult, done func()) (finishWrite func()) {
	a.IsWriting, a.ticks, a.written = true, 0, a.hardState
	startTime := a.Loop.Now()
	return func() {
		if a.IsStopped {
			return
		}
		if result.err != nil {
			a.Suspend(fmt.Errorf("write log: %w", result.err))
			return
		}
		*a.durable = result.disk
		a.Counters.LogSyncs.Add(1)
		a.Counters.LogSyncDurations.Observe(a.Loop.Now() - startTime)
		a.IsWriting, a.ticks = false, 0
		done()
		a.prepareSegment()
		a.ScheduleFlush()
	}
}

func (a *Appender) finishAppend(entries []*raftpb.Entry, messages []*raftpb.Message) {
	a.log.append(entries)
	a.callbacks.Deliver(messages)
}

func (a *Appender) prepareSegment() {
	if a.isPreparingSegment || !a.Store.NeedsSegment() {
		return
	}
	a.isPreparingSegment = true
	a.RunBackground(func() {
		// Appends still work without a prepared file, and report a full disk themselves.
		if err := a.Store.PrepareSegment(); err != nil {
			a.Logger.Debug("preparing a log file failed", "error", err)
		}
	}, func() { a.isPreparingSegment = false })
}

// Tick reports whether a write has stalled while the other members have reached commitIndex.
func (a *Appender) Tick(commitIndex uint64) (isStalled bool) {
	a.ticks++
	if a.IsWriting {
		// If every disk is slow, a handover would only add an election.
		isStalled = a.ticks%stalledDiskTicks == 0 && commitIndex > a.log.EndIndex
		if isStalled {
			a.Logger.Warn("log write is stalled", "duration", time.Duration(a.ticks)*a.Config.TickInterval)
		}
		return isStalled
	}
	// Raft does not need a durable commit index. It lets a restarted member serve what it served before.
	if hardState := a.hardState; a.ticks >= commitSyncTicks && hardState.GetCommit() > a.written.GetCommit() {
		a.writeLog(func() error {
			if err := a.Store.Append(hardState, nil); err != nil {
				return err
			}
			return a.Store.Sync()
		}, func() {})
	}
	return false
}
