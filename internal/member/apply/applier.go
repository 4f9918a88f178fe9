// Package apply runs a member's state machine. A Queue takes committed entries from Raft, the Pipeline
// schedules them on two workers, and the Applier executes them and publishes their snapshots.
package apply

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/member/treefiles"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/statemachine"
)

// Observer receives every update, in order, after it was added to the History. It runs on a worker, and must not block.
type Observer interface {
	Applied(update *statemachine.Update)
}

// ResultObserver is what an Observer also implements to answer commits while their tree is built.
//
// A reply can therefore name a version that this member does not serve yet. A read
// with that version waits for it, as it does on any other member that is behind.
type ResultObserver interface {
	// ReportResults receives Commits of later Updates, in order. It may run concurrently with Applied. timelines describes their versions.
	ReportResults(commits []statemachine.CommitEvent, timelines *wire.Timelines)
}

// TreeHolder is what an Observer also implements if it retains the tree of its last update.
type TreeHolder interface {
	// ReleaseTree receives a reset to the state of an empty log, which must not be served. The next update is a reset too.
	ReleaseTree(empty *statemachine.Update)
}

// Replicated is the result of applying the log up to the entry (index, term).
type Replicated struct {
	Machine     *statemachine.Machine
	Index, Term uint64
	Members     membership.Set
	// membersErr is set if the log holds a membership that this build cannot read.
	membersErr error
}

// Applier runs the state machine for an Pipeline, and gives the loop only immutable values.
type Applier struct {
	History *history.History
	// Layout is that of the last checkpoint that was loaded or written, or nil.
	Layout        atomic.Pointer[treefiles.Layout]
	logger        *slog.Logger
	observers     []Observer
	sharedMachine atomic.Pointer[statemachine.Machine]
	// These belong to the execution.
	Replicated
	reportedCount int // of the machine's pending commits
	work          WorkLog
	// lastBuild returns once the observers have the update of publishTime. It is nil while they have no tree.
	lastBuild   func() State
	publishTime time.Duration
	// onRelease is called once the observers have released their trees for the entry at index.
	onRelease func(index uint64, empty tree.Tree)
	// These belong to the build.
	update  *statemachine.Update // the newest
	samples []IndexedDigest
}

// State is the loop's copy of the applier's progress.
type State struct {
	Snapshot     statemachine.Snapshot
	Term         uint64
	Members      membership.Set
	Samples      []IndexedDigest // oldest first, and immutable
	Work         WorkLog
	NextDeadline time.Duration
	HasDeadline  bool
	ExpiredCount int // of the newest update
	// err is set if the log needs a later build.
	err error
}

// HasExpiryBacklog reports whether deadlines have passed that no entry has ended yet. A small entry may then take long.
func (s *State) HasExpiryBacklog() bool { return s.HasDeadline && s.NextDeadline <= 0 }

// GetDigest returns the digest of Snapshot.
func (s *State) GetDigest() IndexedDigest {
	return IndexedDigest{Index: s.Snapshot.Index, Digest: s.Snapshot.Digest}
}

// Captured is all replicated state at one index, for a checkpoint or a transfer. It is immutable.
type Captured struct {
	State       *statemachine.State
	Index, Term uint64
	Members     membership.Set
}

// DescribeCheckpoint returns the header of a checkpoint of s.
func (s Captured) DescribeCheckpoint() storage.CheckpointInfo {
	return storage.CheckpointInfo{
		Metadata: &raftpb.SnapshotMetadata{Index: new(s.Index), Term: new(s.Term), ConfState: s.Members.BuildConfState()},
		Extra:    s.Members.Encode(),
	}
}

const (
	// DigestSampleInterval selects the indexes at which every member publishes,
	// whatever its batching, so that busy members have digests to compare.
	DigestSampleInterval = 256
	maxDigestSamples     = 256
)

// IndexedDigest is the digest of the state after the entry at Index.
type IndexedDigest struct {
	Index  uint64
	Digest [32]byte
}

// NewApplier returns an Applier with the state of an empty log.
func NewApplier(logger *slog.Logger) *Applier {
	a := &Applier{logger: logger, History: history.New(history.Limits{})}
	a.Clear()
	return a
}

// Subscribe adds an observer. It must precede the first job.
func (a *Applier) Subscribe(observer Observer) { a.observers = append(a.observers, observer) }

// GetMachine is safe from any goroutine. Callers may use only the machine's concurrent methods.
func (a *Applier) GetMachine() *statemachine.Machine { return a.sharedMachine.Load() }

// Replace discards the current state for state, without telling the observers.
func (a *Applier) Replace(state Replicated) {
	a.Replicated, a.samples, a.work, a.lastBuild = state, nil, WorkLog{}, nil
	state.Machine.OnRelease = a.releaseTrees
	a.sharedMachine.Store(state.Machine)
	a.Layout.Store(nil)
}

// DescribeState returns the state as of the last update. No build may be running.
func (a *Applier) DescribeState() State { return a.describeBuild(a.describeExecution()) }

func (a *Applier) describeExecution() State {
	return State{Term: a.Term, Members: a.Members, Work: a.work, err: cmp.Or(a.membersErr, a.Machine.Err())}
}

// describeBuild completes a result of describeExecution.
func (a *Applier) describeBuild(state State) State {
	state.Snapshot, state.Samples = a.update.Snapshot, a.samples
	state.NextDeadline, state.HasDeadline, state.ExpiredCount = a.update.NextDeadline, a.update.HasDeadline, a.update.ExpiredCount
	return state
}

func (a *Applier) applyEntry(entry *raftpb.Entry) {
	a.Index, a.Term = entry.GetIndex(), entry.GetTerm()
	if !membership.IsChange(entry) {
		a.Machine.Apply(a.Index, entry.GetData())
		a.work.addEntry(a.Index, len(entry.GetData())+base.EntryOverheadBytes, a.Machine.GetEntryCost().Add(a.Machine.TakeFlushCost()))
		return
	}
	if _, next, err := membership.DecodeChange(entry); err != nil {
		a.membersErr = err
	} else {
		a.Members = next
	}
	a.Machine.Apply(a.Index, statemachine.EncodeEntry(0, nil)) // No data would stand for a new leader.
}

// minEarlyResultCount results pay for their own wakeups, so they do not wait for the execution of further entries.
const minEarlyResultCount = 128

// A build takes no further entry once its batch retains maxBuildBytes or has cost maxBuildTime. Renewals and fresh reads wait for it.
const (
	maxBuildBytes = 32 << 20
	maxBuildTime  = 250 * time.Millisecond
)

// executeEntries decides the commands of the first executedCount entries, and reports the results of their commits.
// It stops early only if isBatchFull, and a build must then start before the next call.
// With hasExpiryBacklog, no result waits for the next entry.
func (a *Applier) executeEntries(entries []*raftpb.Entry, hasExpiryBacklog bool) (executedCount int, isBatchFull bool) {
	for executedCount < len(entries) && !isBatchFull {
		a.applyEntry(entries[executedCount])
		executedCount++
		isBatchFull = a.Machine.IsBatchFull(maxBuildBytes) || a.Machine.GetPendingCost().EstimateTime() >= maxBuildTime
		if executedCount == len(entries) || isBatchFull || hasExpiryBacklog || len(a.Machine.GetPendingCommits())-a.reportedCount >= minEarlyResultCount {
			a.reportResults()
		}
	}
	return executedCount, isBatchFull
}

func (a *Applier) reportResults() {
	commits := a.Machine.GetPendingCommits()[a.reportedCount:]
	a.reportedCount += len(commits)
	for _, observer := range a.observers {
		if receiver, isReceiver := observer.(ResultObserver); isReceiver {
			receiver.ReportResults(commits, a.Machine.GetTimelines())
		}
	}
}

// startBuild takes constant time. build publishes the entries that were executed before it, and may overlap executeEntries.
func (a *Applier) startBuild(now time.Duration) (build func() State) {
	executed, finishPublish := a.describeExecution(), a.Machine.StartPublish()
	a.reportedCount, a.publishTime = 0, now
	a.lastBuild = sync.OnceValue(func() State {
		update := finishPublish()
		a.publish(update, now)
		if isDigestSampled(update.Index) {
			a.samples = append(slices.Clip(a.samples[len(a.samples)/maxDigestSamples:]), IndexedDigest{Index: update.Index, Digest: update.Digest})
		}
		return a.describeBuild(executed)
	})
	return a.lastBuild
}

func isDigestSampled(index uint64) bool { return index%DigestSampleInterval == 0 }

// publishReset tells the observers about state whose updates they have not seen.
func (a *Applier) publishReset(now time.Duration) {
	update := *a.Machine.Publish()
	update.IsReset = true
	a.publish(&update, now)
	a.lastBuild, a.publishTime = func() State { return State{} }, now
}

// releaseState is Clear that also makes the history and the observers release their trees.
func (a *Applier) releaseState(now time.Duration) {
	a.Clear()
	a.publishRelease(now)
}

// releaseTrees implements statemachine.Machine.OnRelease. Nothing is served until the next build.
func (a *Applier) releaseTrees() {
	waitForBuild := a.lastBuild
	if a.lastBuild = nil; waitForBuild != nil {
		waitForBuild()
	}
	a.update = newEmptyMachine().Publish()
	if waitForBuild != nil {
		a.logger.Warn("a log entry of an earlier release rewrites too much to keep the previous snapshot; nothing is served until it is applied", "index", a.Index)
		a.publishRelease(a.publishTime)
		a.onRelease(a.Index, a.update.Tree)
	}
}

// publishRelease gives the history and the observers a.update, which is of an empty log.
func (a *Applier) publishRelease(now time.Duration) {
	a.History.Add(a.update.GetHistoryUpdate(), now)
	for _, observer := range a.observers {
		if holder, isHolder := observer.(TreeHolder); isHolder {
			holder.ReleaseTree(a.update)
		}
	}
}

func (a *Applier) publish(update *statemachine.Update, now time.Duration) {
	a.update = update
	a.History.Add(update.GetHistoryUpdate(), now)
	for _, observer := range a.observers {
		observer.Applied(update)
	}
}
