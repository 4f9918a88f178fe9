package apply

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
)

// Queue passes the committed entries of one Raft instance to the Pipeline, each once and in order. It belongs to the loop.
type Queue struct {
	*base.Instance
	Unapplied UnappliedLog
	JobCount  int // in the pipeline
	pipeline  *Pipeline
	onApplied func(entries []*raftpb.Entry, messages []*raftpb.Message)
	messages  []*raftpb.Message // MsgStorageApply
	lag       lagSamples
}

// NewQueue returns a Queue that continues from pipeline.Applied. It calls onApplied once the entries of messages are published.
func NewQueue(instance *base.Instance, pipeline *Pipeline, onApplied func(entries []*raftpb.Entry, messages []*raftpb.Message)) *Queue {
	return &Queue{Instance: instance, pipeline: pipeline, onApplied: onApplied, Unapplied: UnappliedLog{takenIndex: pipeline.Applied.Snapshot.Index}}
}

// Push queues a MsgStorageApply until the next StartJob.
func (q *Queue) Push(message *raftpb.Message) { q.messages = append(q.messages, message) }

// StartJob gives the pipeline the entries up to commitIndex that it lacks.
func (q *Queue) StartJob(commitIndex uint64) {
	UpgradeFormat(q.Store, &q.pipeline.Applied.Snapshot)
	messages := q.messages
	q.messages = nil
	var durable []*raftpb.Entry
	for _, message := range messages {
		durable = append(durable, message.GetEntries()...)
	}
	entries := q.Unapplied.takeEntries(durable, commitIndex, q.pipeline.Applied.Term)
	if len(entries)+len(durable) > 0 {
		q.pipeline.applyEntries(entries, q.trackJob(func() {
			if len(durable) > 0 {
				q.onApplied(durable, messages)
			}
		}))
	}
}

// ScaleToLogBytes returns the size of the next entries that probably take as long to apply as ordinary ones of workBytes.
func (q *Queue) ScaleToLogBytes(workBytes int) int {
	return q.pipeline.Applied.Work.ScaleToLogBytes(workBytes)
}

// HasExecuted reports whether the entry at index is known to be executed. Its tree may not be built yet.
func (q *Queue) HasExecuted(index uint64) bool {
	return index <= q.pipeline.Applied.Snapshot.Index || index <= q.Unapplied.takenIndex && q.pipeline.CanExecute()
}

// trackJob counts a job until its result is called, which then calls done unless Raft has stopped.
func (q *Queue) trackJob(done func()) (finishJob func()) {
	q.JobCount++
	return func() {
		if !q.IsStopped {
			q.JobCount--
			done()
			q.ScheduleFlush()
		}
	}
}

// runExclusively runs work once all earlier entries are published, and then done on the loop unless Raft has stopped.
func (q *Queue) runExclusively(work func(a *Applier), done func()) {
	p, finishJob := q.pipeline, q.trackJob(done)
	var applied State
	p.Do(func() {
		work(p.Applier)
		applied = p.Applier.DescribeState()
	}, func() {
		p.setApplied(applied)
		finishJob()
	})
}

// PublishReset gives the observers the whole state, after replacing it by replacement unless that is nil.
// A replacement without a Machine stands for the store's checkpoint.
func (q *Queue) PublishReset(replacement *Replicated, done func()) {
	if replacement != nil {
		q.Unapplied.takenIndex = replacement.Index
		if replacement.Machine == nil {
			q.reloadState(done)
			return
		}
	}
	now := q.Loop.Now()
	q.runExclusively(func(a *Applier) {
		if replacement != nil {
			a.Replace(*replacement)
		}
		a.publishReset(now)
	}, done)
}

// reloadState replaces the state by that of the store's checkpoint, without holding both. Raft continues, but nothing is served meanwhile.
// No entry may be queued behind it, because a failure leaves the state of an empty log.
func (q *Queue) reloadState(done func()) {
	p, now := q.pipeline, q.Loop.Now()
	p.Do(func() { p.Applier.releaseState(now) }, func() { p.releaseTree(p.Applier.update.Tree) })
	var err error
	q.runExclusively(func(a *Applier) {
		if err = a.loadCheckpoint(q.Store); err == nil {
			a.publishReset(now)
		}
	}, func() {
		if err != nil {
			q.Suspend(fmt.Errorf("load the installed checkpoint: %w", err))
			return
		}
		done()
	})
}

// CaptureState passes the current replicated state to done, unless Raft stops first.
func (q *Queue) CaptureState(done func(Captured)) {
	var captured Captured
	q.runExclusively(func(a *Applier) {
		captured = Captured{State: a.Machine.State(), Index: a.Index, Term: a.Term, Members: a.Members}
	}, func() { done(captured) })
}

// maxLagSamples bounds lagSamples, which takes at most one sample a tick.
const maxLagSamples = 1024

// lagSamples holds the indexes that are known to be committed and were not yet applied, in increasing order.
type lagSamples []lagSample

type lagSample struct {
	index        uint64
	observedTime time.Duration
}

// dropApplied returns the samples above appliedIndex.
func (p lagSamples) dropApplied(appliedIndex uint64) lagSamples {
	for len(p) > 0 && p[0].index <= appliedIndex {
		p = p[1:]
	}
	return p
}

// ObserveCommit keeps sampling while earlier samples are pending, so that a member which is far behind reports that after a small advance too.
func (q *Queue) ObserveCommit(commitIndex uint64) {
	samples, now := q.lag.dropApplied(q.pipeline.Applied.Snapshot.Index), q.Loop.Now()
	last := len(samples) - 1
	if last < 0 || len(samples) < maxLagSamples && commitIndex > samples[last].index && now-samples[last].observedTime >= q.Config.TickInterval {
		samples = append(samples, lagSample{index: commitIndex, observedTime: now})
	}
	q.lag = samples
}

// MeasureLag returns a lower bound of the age of the oldest committed entry that is not applied.
func (q *Queue) MeasureLag() time.Duration {
	samples := q.lag.dropApplied(q.pipeline.Applied.Snapshot.Index)
	if len(samples) == 0 {
		return 0
	}
	return q.Loop.Now() - samples[0].observedTime
}
