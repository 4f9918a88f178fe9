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
}

type recipient struct {
	// isSettled is set once the process has received the signal or has exited. Until then it may be forking a worker.
	isSettled bool
	// isResponding is set once the process is known to handle, ignore or wait for SIGTERM.
	isResponding bool
	// nestedTree is set if the process has a Tree, to which it forwards the signal.
	nestedTree *limitMarker
	// earlyChildren replaces the mark of a process whose limits the caller may not change.
	earlyChildren []process
	isUnmarked    bool
}

// HasSentSIGTERM changes to true before Terminate sends its first signal, and so before any step exists.
func (t *Tree) HasSentSIGTERM() bool { return t.hasSentSIGTERM.Load() }

// signalAllWorkers walks the tree until it finds no new worker. It reports whether a later call can find one.
func (s *sigtermSender) signalAllWorkers(ctx context.Context) (isIncomplete bool) {
	for previousCount := -1; previousCount < len(s.recipients); {
		previousCount, isIncomplete = len(s.recipients), false
		for pid, recipient := range s.recipients {
			if !recipient.isSettled {
				s.updateRecipient(pid, recipient)
			}
			isIncomplete = isIncomplete || !recipient.isSettled
		}
		s.signalWorkers(ctx)
	}
	return isIncomplete
}

// signalWorkers signals every process that one walk finds and that is no step.
func (s *sigtermSender) signalWorkers(ctx context.Context) {
	var stoppedPIDs []int
	s.tree.walk(func(level []process) []process {
		if ctx.Err() != nil {
			return nil
		}
		level = slices.DeleteFunc(level, s.isExempt)
		stoppedPIDs = append(stoppedPIDs, s.signalLevel(level)...)
		return level
	})
	// The job may be suspended. Children come first, so that no parent orphans a stopped group by its exit.
	for _, pid := range slices.Backward(stoppedPIDs) {
		_ = syscall.Kill(pid, syscall.SIGCONT)
	}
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
	if parent != nil && parent.isUnmarked && !slices.Contains(parent.earlyChildren, child) {
		origin = parent
	}
	return origin != nil && (origin.isResponding || !origin.isSettled)
}

// signalLevel returns the IDs of the new recipients that may be stopped. It reads all dispositions first, so that the signals follow each other closely.
// Those that respond come first: none must take the death of its pipeline's producer for the end of its input.
func (s *sigtermSender) signalLevel(level []process) (stoppedPIDs []int) {
	var respondingPIDs, otherPIDs []int
	for _, worker := range level {
		if s.recipients[worker.pid] != nil {
			continue
		}
		state, isVisible := readSignalState(worker.pid)
		added := &recipient{isResponding: state.isCaught || isWaitingForSignal(worker.pid)}
		if state.isCaught {
			added.nestedTree = findNestedTree(worker.pid)
		}
		if state.isStopped || !isVisible {
			stoppedPIDs = append(stoppedPIDs, worker.pid)
		}
		if s.recipients[worker.pid] = added; added.isResponding {
			respondingPIDs = append(respondingPIDs, worker.pid)
		} else {
			otherPIDs = append(otherPIDs, worker.pid)
		}
	}
	// A pipeline's consumer is newer than its producer.
	slices.Reverse(otherPIDs)
	for _, pid := range slices.Concat(respondingPIDs, otherPIDs) {
		added := s.recipients[pid]
		if setOriginMark(pid) != nil {
			added.isUnmarked, added.earlyChildren = true, new(childLister).listChildren(pid)
		}
		added.isSettled = syscall.Kill(pid, syscall.SIGTERM) != nil
	}
	return stoppedPIDs
}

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
// The mark is the soft value of RLIMIT_RTTIME, which fork and exec preserve. The limit applies only
// to real-time tasks, and the value is over 35 years of CPU time, so it has no effect.
const originMarkBase uint64 = 1 << 50

func setOriginMark(pid int) error {
	var limit unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_RTTIME, nil, &limit); err != nil {
		return err
	}
	if limit.Cur < originMarkBase {
		return os.ErrExist // The process has a real limit.
	}
	limit.Cur = originMarkBase + uint64(pid)
	return unix.Prlimit(pid, unix.RLIMIT_RTTIME, &limit, nil)
}

// readOriginMark returns the ID of the process whose mark pid has, or 0.
func readOriginMark(pid int) (originPID int) {
	// pidLimit is the kernel's upper bound on pid_max.
	const pidLimit = 1 << 22
	if offset := readLimit(pid, unix.RLIMIT_RTTIME) - originMarkBase; offset <= pidLimit {
		return int(offset)
	}
	return 0
}
