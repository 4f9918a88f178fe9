package proctree

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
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
	sender := sigtermSender{tree: t, signaled: map[int]bool{}, splitGroups: map[int]bool{}, hiddenCandidates: t.hidden.getCandidates()}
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
	// The scan comes first, because it kills parents first: none must proceed to its next step because its child has died.
	for t.signalAll(syscall.SIGKILL) {
		t.killNewestProcesses()
		time.Sleep(pollInterval)
	}
}

// signalAll reports whether any process may remain that the caller is permitted to signal.
func (t *Tree) signalAll(number syscall.Signal) (mayRemain bool) {
	return signalTargets(t.findTargets(t.listProcesses()), number)
}

// findTargets returns the arguments of kill(2) that reach processes, in their order.
func (t *Tree) findTargets(processes []procfs.ProcStat) (targets []int) {
	isListed := map[int]bool{}
	for _, process := range processes {
		if target := t.findTarget(process); !isListed[target] {
			isListed[target], targets = true, append(targets, target)
		}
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

func signalTargets(targets []int, number syscall.Signal) (mayRemain bool) {
	for _, target := range targets {
		mayRemain = signalTarget(target, number) || mayRemain
	}
	return mayRemain
}

// signalTarget also returns true for a target that has been reaped since the scan, because it may have left a child.
func signalTarget(target int, number syscall.Signal) (mayRemain bool) {
	return !errors.Is(syscall.Kill(target, number), syscall.EPERM)
}
