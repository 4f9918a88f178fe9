package proctree

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Terminate sends SIGTERM to every process, and SIGKILL once ctx has ended. It returns
// when no process is left that the caller is permitted to signal. Start fails afterwards.
//
// A process that a SIGTERM handler may have created, such as a step of a checkpoint, gets only SIGKILL.
func (t *Tree) Terminate(ctx context.Context) {
	t.startMutex.Lock()
	t.isTerminating = true
	t.startMutex.Unlock()
	processes := t.listProcesses()
	sender := sigtermSender{tree: t, signaled: map[int]bool{}, hiddenCandidates: t.hidden.getCandidates()}
	sender.signalProcesses(processes)
	for ctx.Err() == nil {
		processes = t.listProcesses()
		if sender.signalProcesses(processes) {
			continue
		}
		if !signalTargets(t.findTargets(processes), 0) {
			break
		}
		select {
		case <-ctx.Done():
		case <-t.reaped:
		case <-time.After(scanInterval):
		}
	}
	for t.killNewestChildren(); t.signalAll(syscall.SIGKILL); t.killNewestChildren() {
		time.Sleep(pollInterval)
	}
}

// killNewestChildren sends SIGKILL to the children with the most recent IDs, and to the orphans that they leave.
//
// A process that forks a successor and exits is shorter-lived than a scan of /proc. So this function only probes the IDs
// after that of the newest known child, newest first. fork(2) fails once SIGKILL is pending, so one timely signal ends the chain.
func (t *Tree) killNewestChildren() {
	t.startMutex.RLock()
	defer t.startMutex.RUnlock()
	newestPID, startTime := 0, time.Now()
	// No child is reaped meanwhile, so the duration is bounded even if new ones keep appearing.
	for deadline := startTime.Add(pollInterval); hasChildren() && time.Now().Before(deadline) && time.Since(startTime) < scanInterval; {
		lastPID := readLastPID()
		if lastPID < newestPID {
			newestPID = 0 // The IDs have wrapped around.
		}
		for pid, previousPID := lastPID, max(newestPID, lastPID-maxProbeCount); pid > previousPID; pid-- {
			if t.isOwnChild(pid) && syscall.Kill(pid, syscall.SIGKILL) == nil {
				newestPID, deadline = max(newestPID, pid), time.Now().Add(pollInterval)
			}
		}
		if newestPID == 0 {
			return
		}
	}
}

// isOwnChild reports whether pid is a child of the caller and in the tree, without reading its stat file. The caller holds startMutex.
func (t *Tree) isOwnChild(pid int) bool {
	return matchesChild(unix.P_PID, pid) && !t.isUnrelatedChild(procfs.ProcStat{PID: pid}) &&
		!slices.ContainsFunc(t.inherited, func(other procfs.ProcStat) bool { return other.PID == pid })
}

// signalAll reports whether any process may remain that the caller is permitted to signal.
func (t *Tree) signalAll(number syscall.Signal) (mayRemain bool) {
	return signalTargets(t.findTargets(t.listProcesses()), number)
}

// findTargets returns the arguments of kill(2) that reach processes.
func (t *Tree) findTargets(processes []procfs.ProcStat) map[int]bool {
	targets := map[int]bool{}
	for _, process := range processes {
		targets[t.findTarget(process)] = true
	}
	return targets
}

func (t *Tree) findTarget(process procfs.ProcStat) int {
	// A signal to a group also reaches the processes that are hidden, or were forked since the scan.
	// kill(2) reads the IDs 0 and -1 as the caller's group and as all processes.
	if process.PGRP != syscall.Getpgrp() && process.PGRP != t.initialGroupID && process.PGRP > 1 {
		return -process.PGRP
	}
	return process.PID
}

func signalTargets(targets map[int]bool, number syscall.Signal) (mayRemain bool) {
	for target := range targets {
		mayRemain = signalTarget(target, number) || mayRemain
	}
	return mayRemain
}

// signalTarget also returns true for a target that has been reaped since the scan, because it may have left a child.
func signalTarget(target int, number syscall.Signal) (mayRemain bool) {
	return !errors.Is(syscall.Kill(target, number), syscall.EPERM)
}
