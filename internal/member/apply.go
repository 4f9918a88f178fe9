package member

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

// replicatedState is the result of applying the log up to the entry (index, term).
type replicatedState struct {
	machine     *statemachine.Machine
	index, term uint64
	members     membership
	// membersErr is set if the log holds a membership that this build cannot read.
	membersErr error
}

// applier runs the state machine for an applyPipeline, and gives the loop only immutable values.
type applier struct {
	replica *Replica
	// These belong to the execution.
	replicatedState
	reportedCount int // of the machine's pending commits
	// These belong to the build.
	update  *statemachine.Update // the newest
	samples digestSamples
}

// appliedState is the loop's copy of the applier's progress.
type appliedState struct {
	snapshot     statemachine.Snapshot
	term         uint64
	members      membership
	samples      digestSamples
	nextDeadline time.Duration
	hasDeadline  bool
	expiredCount int // of the newest update
	// err is set if the log needs a later build.
	err error
}

// capturedState is all replicated state at one index, for a checkpoint or a transfer. It is immutable.
type capturedState struct {
	state       *statemachine.State
	index, term uint64
	members     membership
}

func (s capturedState) describeCheckpoint() storage.CheckpointInfo {
	return storage.CheckpointInfo{
		Metadata: &raftpb.SnapshotMetadata{Index: new(s.index), Term: new(s.term), ConfState: s.members.buildConfState()},
		Extra:    s.members.encode(),
	}
}

func (a *applier) replace(state replicatedState) {
	a.replicatedState, a.samples = state, nil
	a.replica.machine.Store(state.machine)
}

func (a *applier) capture() capturedState {
	return capturedState{state: a.machine.State(), index: a.index, term: a.term, members: a.members}
}

func (a *applier) describeState() appliedState { return a.describeBuild(a.describeExecution()) }

func (a *applier) describeExecution() appliedState {
	return appliedState{term: a.term, members: a.members, err: cmp.Or(a.membersErr, a.machine.Err())}
}

// describeBuild completes a result of describeExecution.
func (a *applier) describeBuild(state appliedState) appliedState {
	state.snapshot, state.samples = a.update.Snapshot, a.samples
	state.nextDeadline, state.hasDeadline, state.expiredCount = a.update.NextDeadline, a.update.HasDeadline, a.update.ExpiredCount
	return state
}

func (a *applier) applyEntry(entry *raftpb.Entry) {
	a.index, a.term = entry.GetIndex(), entry.GetTerm()
	if !isConfChange(entry) {
		a.machine.Apply(a.index, entry.GetData())
		return
	}
	if _, next, err := decodeConfChange(entry); err != nil {
		a.membersErr = err
	} else {
		a.members = next
	}
	a.machine.Apply(a.index, statemachine.EncodeEntry(0, nil)) // No data would stand for a new leader.
}

// minEarlyResultCount results pay for their own wakeups, so they do not wait for the execution of further entries.
const minEarlyResultCount = 128

// executeEntries decides the commands of entries, and reports the results of their commits.
func (a *applier) executeEntries(entries []*raftpb.Entry) {
	for position, entry := range entries {
		a.applyEntry(entry)
		if position == len(entries)-1 || len(a.machine.GetPendingCommits())-a.reportedCount >= minEarlyResultCount {
			a.reportResults()
		}
	}
}

func (a *applier) reportResults() {
	commits := a.machine.GetPendingCommits()[a.reportedCount:]
	a.reportedCount += len(commits)
	for _, observer := range a.replica.observers {
		if receiver, isReceiver := observer.(ResultObserver); isReceiver {
			receiver.ReportResults(commits)
		}
	}
}

// startBuild takes constant time. build publishes the entries that were executed before it, and may overlap executeEntries.
func (a *applier) startBuild(now time.Duration) (build func() appliedState) {
	executed, finishPublish := a.describeExecution(), a.machine.StartPublish()
	a.reportedCount = 0
	return func() appliedState {
		update := finishPublish()
		a.publish(update, now)
		if isDigestSampled(update.Index) {
			a.samples = a.samples.add(indexedDigest{index: update.Index, digest: update.Digest})
		}
		return a.describeBuild(executed)
	}
}

func isDigestSampled(index uint64) bool { return index%digestSampleInterval == 0 }

// publishReset tells the observers about state whose updates they have not seen.
func (a *applier) publishReset(now time.Duration) {
	update := *a.machine.Publish()
	update.IsReset = true
	a.publish(&update, now)
}

func (a *applier) publish(update *statemachine.Update, now time.Duration) {
	a.update = update
	a.replica.history.Add(update, now)
	for _, observer := range a.replica.observers {
		observer.Applied(update)
	}
}

// maxLagSamples bounds a lagProbe, which takes at most one sample a tick.
const maxLagSamples = 1024

// lagProbe holds the indexes that are known to be committed and were not yet applied, in increasing order.
type lagProbe []lagSample

type lagSample struct {
	index        uint64
	observedTime time.Duration
}

// dropApplied returns the samples above appliedIndex.
func (p lagProbe) dropApplied(appliedIndex uint64) lagProbe {
	for len(p) > 0 && p[0].index <= appliedIndex {
		p = p[1:]
	}
	return p
}

// observeCommit keeps sampling while earlier samples are pending, so that a member which is far behind reports that after a small advance too.
func (c *consensus) observeCommit(commitIndex uint64) {
	samples, now := c.lagProbe.dropApplied(c.replica.applied.snapshot.Index), c.loop.Now()
	last := len(samples) - 1
	if last < 0 || len(samples) < maxLagSamples && commitIndex > samples[last].index && now-samples[last].observedTime >= c.replica.config.TickInterval {
		samples = append(samples, lagSample{index: commitIndex, observedTime: now})
	}
	c.lagProbe = samples
}

// measureApplyLag returns a lower bound of the age of the oldest committed entry that is not applied.
func (c *consensus) measureApplyLag() time.Duration {
	samples := c.lagProbe.dropApplied(c.replica.applied.snapshot.Index)
	if len(samples) == 0 {
		return 0
	}
	return c.loop.Now() - samples[0].observedTime
}

// adoptApplied takes the result of a job of the applyPipeline.
func (r *Replica) adoptApplied(applied appliedState) {
	if r.applied = applied; applied.err != nil {
		r.halt(applied.err)
	}
}

// trackApplyJob counts a job until its result is called, which then calls done unless Raft has stopped.
func (c *consensus) trackApplyJob(done func()) (finishJob func()) {
	c.applyJobCount++
	return func() {
		if !c.isStopped {
			c.applyJobCount--
			done()
			c.scheduleFlush()
		}
	}
}

// runApplier runs work once all earlier entries are published, and then done on the loop unless Raft has stopped.
func (c *consensus) runApplier(work func(a *applier, now time.Duration), done func()) {
	r, now, finishJob := c.replica, c.loop.Now(), c.trackApplyJob(done)
	var applied appliedState
	r.applyWorker.Do(func() {
		work(&r.applier, now)
		applied = r.applier.describeState()
	}, func() {
		r.adoptApplied(applied)
		finishJob()
	})
}

// captureState passes the current replicated state to done, unless Raft stops first.
func (c *consensus) captureState(done func(capturedState)) {
	var captured capturedState
	c.runApplier(func(a *applier, _ time.Duration) { captured = a.capture() }, func() { done(captured) })
}

// startApply hands all committed entries that the applyPipeline lacks to it.
func (c *consensus) startApply() {
	messages := c.applyQueue
	c.applyQueue = nil
	var durable []*raftpb.Entry
	for _, message := range messages {
		durable = append(durable, message.GetEntries()...)
	}
	finish := func() {
		if len(durable) > 0 {
			c.applyConfChanges(durable)
			c.deliverResponses(messages)
			c.log.releaseApplied(durable)
		}
	}
	entries := c.unapplied.takeEntries(durable, c.hardState.GetCommit(), c.replica.applied.term)
	if len(entries)+len(durable) > 0 {
		c.replica.applyWorker.applyEntries(entries, c.trackApplyJob(finish))
	}
}
