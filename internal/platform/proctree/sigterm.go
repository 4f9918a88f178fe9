package proctree

import (
	"context"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// sigtermSender sends one SIGTERM to each process of a tree that keeps running and forking, and none to a *step*:
// a process that is created in response to the signal, such as to write a checkpoint.
//
// Each process gets an origin mark just before its signal, which its later descendants inherit. They are steps
// unless that process dies of the signal without having handled it. No rule depends on how soon a process is found.
// See journal/sigterm-without-stopping.md.
type sigtermSender struct {
	tree *Tree
	// recipients has the processes that have had their SIGTERM, by ID.
	recipients map[int]*recipient
	// earlyPIDs has the children that the recipients without a mark had just before their signals.
	earlyPIDs map[int]bool
	// mayHaveUnmarkedStep is set while a recipient without a mark may respond.
	mayHaveUnmarkedStep bool
}

type recipient struct {
	// isSettled is set once the process has received the signal or has exited. Until then it may be forking a worker.
	isSettled bool
	// isResponding is set once the process is known to handle, ignore or wait for SIGTERM.
	isResponding bool
	// nestedTree is set if the process has a Tree, to which it forwards the signal.
	nestedTree *limitMarker
	// isUnmarked is set if the caller could not change the process's limit.
	isUnmarked bool
}

// HasSentSIGTERM changes to true before Terminate sends its first signal, and so before any step exists.
func (t *Tree) HasSentSIGTERM() bool { return t.hasSentSIGTERM.Load() }

// signalAllWorkers walks the tree until it finds no new worker. It reports whether a later call can find one.
func (s *sigtermSender) signalAllWorkers(ctx context.Context) (isIncomplete bool) {
	for previousCount := -1; previousCount < len(s.recipients); {
		previousCount, isIncomplete, s.mayHaveUnmarkedStep = len(s.recipients), false, false
		for pid, recipient := range s.recipients {
			if !recipient.isSettled {
				s.updateRecipient(pid, recipient)
			}
			isIncomplete = isIncomplete || !recipient.isSettled
			s.mayHaveUnmarkedStep = s.mayHaveUnmarkedStep || recipient.isUnmarked && recipient.mayRespond()
		}
		s.signalWorkers(ctx)
	}
	return isIncomplete
}

// worker is a process of one walk that is no step.
type worker struct {
	pid int
	// added is nil if the process has had its SIGTERM.
	added    *recipient
	children []*worker
	isMarked bool
}

// signalWorkers signals every process that one walk finds and that is no step. It lists them all first, so that the signals follow each other closely.
func (s *sigtermSender) signalWorkers(ctx context.Context) {
	root, stoppedPIDs := s.listWorkers(ctx)
	for _, next := range root.orderSignals() {
		s.markSubtree(next)
		next.added.isSettled = syscall.Kill(next.pid, syscall.SIGTERM) != nil
	}
	// The job may be suspended. Children come first, so that no parent orphans a stopped group by its exit.
	for _, pid := range slices.Backward(stoppedPIDs) {
		_ = syscall.Kill(pid, syscall.SIGCONT)
	}
}

// listWorkers adds the new workers to recipients. It also returns the IDs of those that may be stopped, parents first.
func (s *sigtermSender) listWorkers(ctx context.Context) (root *worker, stoppedPIDs []int) {
	root = new(worker)
	workers := map[int]*worker{os.Getpid(): root}
	s.tree.walk(func(level []process) []process {
		if ctx.Err() != nil {
			return nil
		}
		level = slices.DeleteFunc(level, s.isExempt)
		for _, found := range level {
			next, parent := &worker{pid: found.pid}, workers[found.parentPID]
			workers[found.pid], parent.children = next, append(parent.children, next)
			if s.recipients[found.pid] != nil {
				continue
			}
			state, isVisible := readSignalState(found.pid)
			next.added = &recipient{isResponding: state.isCaught || state.isLeftToThread || isWaitingForSignal(found.pid)}
			if s.recipients[found.pid] = next.added; state.isCaught {
				next.added.nestedTree = findNestedTree(found.pid)
			}
			if state.isStopped || !isVisible {
				stoppedPIDs = append(stoppedPIDs, found.pid)
			}
		}
		return level
	})
	return root, stoppedPIDs
}

// orderSignals returns the new workers below w. None must act on the end of another before it has its own signal. So a parent precedes its
// children, and the newest sibling is first, because that is a pipeline's consumer. Among the children of w, which are the ranks, those that respond are first.
func (w *worker) orderSignals() []*worker {
	var first, last []*worker
	for _, child := range slices.Backward(w.children) {
		subtree := slices.DeleteFunc(child.appendDescendants([]*worker{child}), func(next *worker) bool { return next.added == nil })
		if slices.ContainsFunc(subtree, func(next *worker) bool { return next.added.isResponding }) {
			first = append(first, subtree...)
		} else {
			last = append(last, subtree...)
		}
	}
	return append(first, last...)
}

func (w *worker) appendDescendants(ordered []*worker) []*worker {
	for _, child := range slices.Backward(w.children) {
		ordered = child.appendDescendants(append(ordered, child))
	}
	return ordered
}

// markSubtree precedes the signal of w. A process that responds may forward the signal to its descendants before they get their own.
func (s *sigtermSender) markSubtree(w *worker) {
	if w.added != nil && w.added.isResponding && !w.isMarked {
		for _, descendant := range w.appendDescendants(nil) {
			s.setMark(descendant)
		}
	}
	s.setMark(w)
}

func (s *sigtermSender) setMark(w *worker) {
	if w.added != nil && !w.isMarked && setOriginMark(w.pid) != nil {
		w.added.isUnmarked = true
		for _, child := range new(childLister).listChildren(w.pid) {
			s.earlyPIDs[child.pid] = true
		}
	}
	w.isMarked = true
}

// isExempt reports whether a process and its descendants are steps, may turn out to be, or belong to a nested Tree.
func (s *sigtermSender) isExempt(child process) bool {
	if s.recipients[child.pid] != nil {
		return false
	}
	parent, origin := s.recipients[child.parentPID], s.recipients[readOriginMark(child.pid)]
	if parent != nil && parent.nestedTree != nil && !parent.nestedTree.isAbsentFrom(child.pid) {
		return true
	}
	if parent != nil && parent.isUnmarked && !s.earlyPIDs[child.pid] {
		origin = parent
	}
	if origin == nil && child.parentPID == os.Getpid() {
		// Any new orphan may be the step of a process without a mark.
		return s.mayHaveUnmarkedStep && !s.earlyPIDs[child.pid]
	}
	return origin != nil && origin.mayRespond()
}

func (r *recipient) mayRespond() bool { return r.isResponding || !r.isSettled }

// updateRecipient settles a recipient that has exited, or that lives although the signal is no longer pending.
func (s *sigtermSender) updateRecipient(pid int, recipient *recipient) {
	// The caller's own child is settled once it is reaped, which gives its wait status.
	isOwnChild := matchesChild(unix.P_PID, pid)
	state, isVisible := readSignalState(pid)
	switch {
	case isReaped(pid), state.isZombie && !isOwnChild:
		recipient.isSettled = true
		recipient.isResponding = recipient.isResponding || s.tree.hasOutlivedSIGTERM(pid)
	case isVisible && !state.isPending && !isExiting(pid):
		recipient.isSettled, recipient.isResponding = true, true
	}
}

// originMarkBase plus a process ID is the origin mark of that process.
//
// The mark is the soft value of a limit, which fork and exec preserve. It has no effect: RLIMIT_RTTIME applies only to
// real-time tasks, and the value is over 35 years of CPU time. Linux does not enforce RLIMIT_RSS.
const originMarkBase uint64 = 1 << 50

// originMarkResources are the limits that can hold a mark. A process uses the first for which it has no real value, or else the last.
var originMarkResources = []int{unix.RLIMIT_RTTIME, unix.RLIMIT_RSS}

// A process with real values of both limits has its mark in the low bits of RLIMIT_RSS: its ID, and then a set bit.
// ulimit and Slurm set multiples of 1 KiB, which differ from a mark. It lowers the value by less than twice lowMarkModulus.
const lowMarkModulus = 2 * pidLimit

// pidLimit is the kernel's upper bound on pid_max.
const pidLimit = 1 << 22

func setOriginMark(pid int) error {
	var limit unix.Rlimit
	for _, resource := range originMarkResources {
		if err := unix.Prlimit(pid, resource, nil, &limit); err != nil {
			return err
		}
		if limit.Cur >= originMarkBase {
			limit.Cur = originMarkBase + uint64(pid)
			return unix.Prlimit(pid, resource, &limit, nil)
		}
	}
	if limit.Cur < 2*lowMarkModulus {
		return os.ErrExist // The process has real limits, and they cannot hold a mark.
	}
	limit.Cur = limit.Cur - limit.Cur%lowMarkModulus - lowMarkModulus + 2*uint64(pid) + 1
	return unix.Prlimit(pid, unix.RLIMIT_RSS, &limit, nil)
}

// readOriginMark returns the ID of the process whose mark pid has, or 0.
func readOriginMark(pid int) (originPID int) {
	var value uint64
	for _, resource := range originMarkResources {
		if value = readLimit(pid, resource); value-originMarkBase <= pidLimit {
			return int(value - originMarkBase)
		}
	}
	if value < originMarkBase && value%2 == 1 {
		return int(value % lowMarkModulus / 2)
	}
	return 0
}
