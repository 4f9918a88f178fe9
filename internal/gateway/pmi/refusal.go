package pmi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"syscall"

	"holloway.example/rootcast/client"
)

// programRefusal ends the MPI programs that cannot start because of an earlier one, and would wait in MPI_Init without limit.
//
// That fails the job, unless it is preempted: its scripts then keep the grace period, and only their late programs are
// killed. A program is late if it initializes after the node's SIGTERM. Closing its connection would not do, because
// it may wait in shared memory, and Open MPI without a server runs as a job of size 1.
type programRefusal struct {
	// refused is closed when reason is set, and changed has an element if there may be a program to kill.
	refused, changed chan struct{}

	mutex  sync.Mutex
	reason error
	// earlyCounts has the number of each local rank's PMI-1 programs that are not late.
	earlyCounts []int64
	// lateProcesses has each rank's latest PMI-1 program, if that is late and has not finalized.
	lateProcesses map[int]*os.Process
	// lateSockets has the inodes of the late PMIx programs' connections.
	lateSockets []uint64
}

func newProgramRefusal(rankCount int) *programRefusal {
	return &programRefusal{
		refused: make(chan struct{}), changed: make(chan struct{}, 1),
		earlyCounts: make([]int64, rankCount), lateProcesses: map[int]*os.Process{},
	}
}

// refusePrograms does nothing if reason is nil.
func (l *launcher) refusePrograms(reason error) {
	if reason == nil {
		return
	}
	if !l.isPreempted.Load() {
		l.fail(reason)
		return
	}
	l.refusal.update(func() {
		if l.refusal.reason == nil {
			l.refusal.reason = reason
			close(l.refusal.refused)
		}
	})
}

func (r *programRefusal) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	if r.reason != nil && len(r.changed) == 0 {
		r.changed <- struct{}{}
	}
}

func (r *programRefusal) isRefused() bool {
	select {
	case <-r.refused:
		return true
	default:
		return false
	}
}

func (r *programRefusal) addLateProcess(rank, pid int) {
	// The handle is a pidfd, so a reused ID is not signaled. The ID is 0 if the kernel did not report it.
	if process, err := os.FindProcess(pid); err == nil && pid > 0 {
		r.update(func() { r.lateProcesses[rank] = process })
	}
}

func (r *programRefusal) removeLateProcess(rank int) {
	r.update(func() { delete(r.lateProcesses, rank) })
}

func (r *programRefusal) addLateSocket(inode uint64) {
	r.update(func() { r.lateSockets = append(r.lateSockets, inode) })
}

func (r *programRefusal) countEarlyProgram(localRank int) {
	r.update(func() { r.earlyCounts[localRank]++ })
}

// wasSkipped reports whether a rank's program is not late, and another rank had not started it at the SIGTERM.
func (r *programRefusal) wasSkipped(localRank int, programCount int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return programCount == r.earlyCounts[localRank] && programCount > slices.Min(r.earlyCounts)
}

// killRefusedPrograms returns once the node's processes have ended.
func (l *launcher) killRefusedPrograms() {
	for {
		select {
		case <-l.processesEnded:
			return
		case <-l.refusal.changed:
			l.killLatePrograms()
		}
	}
}

// killLatePrograms returns once all late programs so far have had SIGKILL. It does nothing without a refusal.
func (l *launcher) killLatePrograms() {
	r := l.refusal
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reason == nil || len(r.lateProcesses)+len(r.lateSockets) == 0 {
		return
	}
	for _, process := range r.lateProcesses {
		_ = process.Kill()
	}
	for _, process := range l.processes.FindSocketHolders(r.lateSockets...) {
		_ = syscall.Kill(process.PID, syscall.SIGKILL)
	}
	r.lateProcesses, r.lateSockets = map[int]*os.Process{}, nil
	// Standard error can block.
	l.monitors.Go(func() { slog.Warn("killed the MPI programs that started after the preemption", "reason", r.reason) })
}

// shareRefusal applies one node's refusal on all nodes of a preempted job. Errors are dropped: the grace period ends the wait.
func (l *launcher) shareRefusal() {
	if <-l.running.Done(); !l.isPreempted.Load() {
		return
	}
	key := l.formatName("refusal")
	l.monitors.Go(func() {
		if entry, err := l.session.WaitForKey(l.job, key); err == nil {
			l.refusePrograms(errors.New(string(entry.Value)))
		}
	})
	select {
	case <-l.job.Done():
	case <-l.refusal.refused:
	}
	if !l.refusal.isRefused() {
		return
	}
	// The refusal may be followed at once by the job's end on this node.
	ctx, cancel := context.WithTimeout(l.cleanup, cleanupTimeout)
	defer cancel()
	_, _ = l.session.Commit(ctx, client.Txn{
		Conditions: []client.Condition{client.IfAbsent(key), l.requireNodeKey()},
		Operations: []client.Operation{l.newPutOperation("refusal", fmt.Appendf(nil, "node %d: %v", l.NodeIndex, l.refusal.reason))},
	})
}
