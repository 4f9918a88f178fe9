package apply

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/event"
)

// maxInlineBytes of entries are applied on the loop's thread. More would delay replication by more than a worker's wakeups take.
const maxInlineBytes = 8 << 10

// Pipeline applies entries in two stages, which overlap: it executes the next entries, and answers their
// commits, while it builds the tree of the previous ones. See journal/dense-tail.md.
//
// It belongs to the loop. Jobs run, and their done callbacks are called, in the order of submission.
type Pipeline struct {
	*base.Env
	Applier *Applier
	// OnExecuted is called whenever CanExecute may have become true.
	OnExecuted func()
	// Applied is the result of the last job that changed the state.
	Applied State

	// A build runs on the worker that last executed, which is awake. The workers then change roles.
	executor, builder       event.Worker
	isExecuting, isBuilding bool
	jobs                    []applyJob // not started
	// executed and building hold the done callbacks of the jobs that wait for the next build and for the running one.
	executed, building []func()
	// unbuiltBytes is the size of the entries in executed, or their work if that is more.
	unbuiltBytes int
	// isBatchFull means that no further entry may join them.
	isBatchFull bool
	// releasedTree replaces the tree of a state below releasedIndex, which is zero unless Applier.releaseTrees has run since the last build.
	releasedTree  tree.Tree
	releasedIndex uint64
}

// applyJob has entries, or work, or neither.
type applyJob struct {
	entries    []*raftpb.Entry
	work, done func()
}

// CreateWorkers must run on the loop, before the first job.
func (p *Pipeline) CreateWorkers() {
	p.executor, p.builder = p.Loop.NewWorker(), p.Loop.NewWorker()
	p.Applier.onRelease = func(index uint64, empty tree.Tree) {
		p.Loop.Post(func() {
			p.releasedIndex, p.releasedTree = index, empty
			p.releaseTree(empty)
		})
	}
}

// releaseTree keeps the other fields of Applied, which Raft needs.
func (p *Pipeline) releaseTree(empty tree.Tree) {
	p.Applied.Snapshot.Tree, p.Applied.Snapshot.Version = empty, 0
}

// CanExecute reports whether no job waits for execution or is in it. Entries that are held back until then share a job.
func (p *Pipeline) CanExecute() bool { return !p.isExecuting && len(p.jobs) == 0 }

func (p *Pipeline) hasUnbuiltEntries() bool { return len(p.executed) > 0 }

// Do implements event.Worker. work owns the whole applier, and all earlier entries are published.
func (p *Pipeline) Do(work, done func()) {
	p.jobs = append(p.jobs, applyJob{work: work, done: done})
	p.startJobs()
}

// ClearState gives Applier and Applied the state of an empty log, and then calls done.
func (p *Pipeline) ClearState(done func()) {
	p.Do(p.Applier.Clear, func() {
		p.Applied = p.Applier.DescribeState()
		done()
	})
}

// applyEntries calls done once entries and all earlier ones are published, which may be before it returns.
func (p *Pipeline) applyEntries(entries []*raftpb.Entry, done func()) {
	start := 0
	for position, entry := range entries[:max(len(entries)-1, 0)] {
		if isDigestSampled(entry.GetIndex()) {
			p.jobs, start = append(p.jobs, applyJob{entries: entries[start : position+1], done: func() {}}), position+1
		}
	}
	p.jobs = append(p.jobs, applyJob{entries: entries[start:], done: done})
	p.startJobs()
}

func (p *Pipeline) startJobs() {
	for !p.isExecuting {
		if p.hasUnbuiltEntries() && !p.isBuilding {
			p.startBuild()
		}
		if len(p.jobs) == 0 || p.mustWaitForBuild(&p.jobs[0]) {
			return
		}
		job := p.jobs[0]
		p.jobs = slices.Delete(p.jobs, 0, 1)
		p.startJob(job)
	}
}

// mustWaitForBuild also ends a build at each sampled index, so that all members have a digest there.
func (p *Pipeline) mustWaitForBuild(job *applyJob) bool {
	return p.isBuilding && (job.work != nil || p.hasUnbuiltEntries() && (p.isBatchFull || isDigestSampled(p.Applier.Index)))
}

func (p *Pipeline) startJob(job applyJob) {
	switch {
	case job.work != nil:
		p.isExecuting = true
		p.executor.Do(job.work, func() {
			job.done()
			p.finishExecution()
		})
	case len(job.entries) > 0:
		p.startExecution(job)
	case p.hasUnbuiltEntries():
		p.executed = append(p.executed, job.done)
	case p.isBuilding:
		p.building = append(p.building, job.done)
	default:
		job.done()
	}
}

// startExecution returns the entries that do not fit in the batch to the head of the queue.
func (p *Pipeline) startExecution(job applyJob) {
	p.isExecuting, p.executed = true, append(p.executed, job.done)
	p.unbuiltBytes += base.MeasureEntries(job.entries)
	hasExpiryBacklog := p.Applied.HasExpiryBacklog()
	var executedCount int
	var isBatchFull bool
	p.runStage(p.executor, func() { executedCount, isBatchFull = p.Applier.executeEntries(job.entries, hasExpiryBacklog) }, func() {
		p.isBatchFull, p.unbuiltBytes = isBatchFull, max(p.unbuiltBytes, int(convertToWorkBytes(p.Applier.Machine.GetPendingCost())))
		if executedCount < len(job.entries) {
			p.executed[len(p.executed)-1] = func() {}
			p.jobs = slices.Insert(p.jobs, 0, applyJob{entries: job.entries[executedCount:], done: job.done})
		}
		p.finishExecution()
	})
}

// runStage runs the execution or the build of the unbuilt entries. An execution may wait for the running build.
func (p *Pipeline) runStage(worker event.Worker, work, done func()) {
	if p.unbuiltBytes <= maxInlineBytes && !p.isBuilding && !p.Applied.HasExpiryBacklog() {
		event.DoInline(worker, work, done)
	} else {
		worker.Do(work, done)
	}
}

func (p *Pipeline) finishExecution() {
	p.isExecuting = false
	p.startJobs()
	p.OnExecuted()
}

func (p *Pipeline) startBuild() {
	p.executor, p.builder = p.builder, p.executor
	build := p.Applier.startBuild(p.Loop.Now())
	var applied State
	p.runStage(p.builder, func() { applied = build() }, func() {
		p.setApplied(applied)
		for index := 0; index < len(p.building); index++ { //nolint:intrange // a callback may add another
			p.building[index]()
		}
		p.isBuilding, p.building = false, nil
		p.startJobs()
	})
	p.isBuilding, p.building, p.executed, p.unbuiltBytes, p.isBatchFull = true, p.executed, nil, 0, false
}

func (p *Pipeline) setApplied(applied State) {
	p.Applied = applied
	if applied.Snapshot.Index < p.releasedIndex {
		p.releaseTree(p.releasedTree)
	} else {
		p.releasedIndex = 0
	}
	if applied.err != nil {
		p.Halt(applied.err)
	}
}
