package member

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/mutation"
	"holloway.example/rootcast/internal/rejoin"
	"holloway.example/rootcast/internal/storage"
)

const (
	// commitSyncTicks is how long the disk must be idle before a new commit index gets a sync of its own.
	commitSyncTicks = 2
	// stalledDiskTicks is how long one write may take before the leader hands over to a faster member.
	stalledDiskTicks = 20
)

// appender is the state of log writes. One write runs at a time, and all that
// Raft queues meanwhile shares the next one. A response is delivered only after
// every write that was queued before it is durable.
type appender struct {
	queue     []*raftpb.Message // MsgStorageAppend
	isWriting bool
	// ticks counts from the start or the end of the last write.
	ticks int
	// hardState is that of the last message taken from queue, and written that of the last write.
	hardState, written *raftpb.HardState
	isPreparingSegment bool
}

// startAppend writes the queued messages with one sync, or just answers them if
// they change nothing but the commit index.
func (c *consensus) startAppend() {
	a := &c.appender
	if a.isWriting || len(a.queue) == 0 {
		return
	}
	messages := a.queue
	a.queue = nil
	var entries []*raftpb.Entry
	var received *reception
	for _, message := range messages {
		if message.Term != nil {
			a.hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
		}
		if message.GetSnapshot() != nil {
			entries, received = nil, c.reception
		}
		entries = base.MergeEntries(entries, message.GetEntries())
	}
	hardState := a.hardState
	switch {
	case received != nil:
		c.writeLog(func() error {
			return c.Store.Install(storage.Installation{Checkpoint: received.writer, HardState: hardState, Entries: entries})
		}, func() {
			c.adoptReception(received)
			c.finishAppend(entries, messages)
		})
	case len(entries) > 0 || hardState.GetTerm() != a.written.GetTerm() || hardState.GetVote() != a.written.GetVote():
		finish := func() { c.finishAppend(entries, messages) }
		if mutation.Enabled(mutation.AcknowledgeBeforeSync) {
			finish()
			finish = func() {}
		}
		c.writeLog(func() error { return c.Store.Append(hardState, entries) }, finish)
	default:
		c.deliverResponses(messages)
	}
}

// writeLog runs write, which must store appender.hardState, on the disk worker.
func (c *consensus) writeLog(write func() error, done func()) {
	a := &c.appender
	a.isWriting, a.ticks, a.written = true, 0, a.hardState
	startTime := c.Loop.Now()
	var disk rejoin.Disk
	var err error
	c.replica.env.DiskWorker.Do(func() {
		if err = write(); err == nil {
			disk, err = datadir.Describe(c.Store)
		}
	}, func() {
		if c.IsStopped {
			return
		}
		if err != nil {
			c.replica.suspend(fmt.Errorf("write log: %w", err))
			return
		}
		c.replica.disk.Durable = disk
		c.replica.env.Counters.LogSyncs.Add(1)
		c.replica.env.Counters.LogSyncDurations.Observe(c.Loop.Now() - startTime)
		a.isWriting, a.ticks = false, 0
		done()
		c.prepareSegment()
		c.ScheduleFlush()
	})
}

func (c *consensus) finishAppend(entries []*raftpb.Entry, messages []*raftpb.Message) {
	c.log.append(entries)
	c.deliverResponses(messages)
}

func (c *consensus) prepareSegment() {
	a := &c.appender
	if a.isPreparingSegment || !c.Store.NeedsSegment() {
		return
	}
	a.isPreparingSegment = true
	c.RunBackground(func() {
		// Appends still work without a prepared file, and report a full disk themselves.
		if err := c.Store.PrepareSegment(); err != nil {
			c.Logger.Debug("preparing a log file failed", "error", err)
		}
	}, func() { a.isPreparingSegment = false })
}

func (c *consensus) tickAppender() {
	a := &c.appender
	a.ticks++
	if a.isWriting {
		// If every disk is slow, a handover would only add an election.
		isOutpaced := c.hardState.GetCommit() > c.log.lastIndex
		if a.ticks%stalledDiskTicks == 0 && isOutpaced {
			c.Logger.Warn("log write is stalled", "duration", time.Duration(a.ticks)*c.Config.TickInterval)
			c.transferLeadership(reasonStalledDisk)
		}
		return
	}
	// Raft does not need a durable commit index. It lets a restarted member serve what it served before.
	if hardState := a.hardState; a.ticks >= commitSyncTicks && hardState.GetCommit() > a.written.GetCommit() {
		c.writeLog(func() error {
			if err := c.Store.Append(hardState, nil); err != nil {
				return err
			}
			return c.Store.Sync()
		}, func() {})
	}
}

// acknowledgment is a successful MsgAppResp, and the tick in which it was sent.
type acknowledgment struct {
	term, index uint64
	tick        int
}

// admitAcknowledgment drops a repetition within one tick. Raft answers each new commit index with
// one, which would cost the leader a wakeup. If the first was lost, a later heartbeat causes another.
func (c *consensus) admitAcknowledgment(peer *peernet.Peer, message *raftpb.Message) bool {
	last := &c.remotes[peer].lastAcknowledgment
	if message.GetReject() {
		*last = acknowledgment{}
		return true
	}
	previous := *last
	*last = acknowledgment{term: message.GetTerm(), index: message.GetIndex(), tick: c.replica.env.TickCount}
	return *last != previous
}
