package proctree

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// stopTimeout bounds the wait for the processes to stop before SIGTERM.
const stopTimeout = time.Second

// Terminate sends SIGTERM to every process, and SIGKILL once ctx has ended. It returns
// when no process is left that the caller is permitted to signal. Start fails afterwards.
//
// A process that is created after SIGTERM, such as a step of a checkpoint, gets only SIGKILL.
func (t *Tree) Terminate(ctx context.Context) {
	t.startMutex.Lock()
	t.isTerminating = true
	t.startMutex.Unlock()
	processes := t.stopProcesses(ctx)
	signaled, candidates := t.findTargets(processes), t.hidden.getCandidates()
	signalTargets(signaled, syscall.SIGTERM)
	// Children continue first, so that no parent finds its child stopped.
	for _, process := range slices.Backward(processes) {
		_ = syscall.Kill(process.PID, syscall.SIGCONT)
	}
	for ctx.Err() == nil {
		processes = t.listProcesses()
		// A hidden process is identified only once its parent has exited.
		for _, process := range processes {
			if candidates[process.PID] && !signaled[process.PID] && !signaled[-process.PGRP] {
				signaled[process.PID] = true
				_, _ = syscall.Kill(process.PID, syscall.SIGTERM), syscall.Kill(process.PID, syscall.SIGCONT)
			}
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
	for t.signalAll(syscall.SIGKILL) {
		time.Sleep(pollInterval)
	}
}

// stopProcesses sends SIGSTOP until no process can create another, and returns them all, with parents before their children.
func (t *Tree) stopProcesses(ctx context.Context) (processes []procfs.ProcStat) {
	indexByPID := map[int]int{}
	deadline := time.Now().Add(stopTimeout)
	// A scan lists the process IDs before it reads their states, so only a second scan without a change is complete.
	for unchangedCount := 0; unchangedCount < 2 && ctx.Err() == nil && time.Now().Before(deadline); {
		unchangedCount++
		for _, process := range t.listProcesses() {
			index, isListed := indexByPID[process.PID]
			if isListed {
				processes[index] = process // Its group may have changed.
			} else {
				indexByPID[process.PID], processes = len(processes), append(processes, process)
			}
			// The exit of a parent could orphan a stopped group, which then gets SIGHUP. So parents stop first.
			parentIndex, hasParent := indexByPID[process.PPID]
			if !hasParent || isStopped(processes[parentIndex]) {
				_ = syscall.Kill(process.PID, syscall.SIGSTOP)
			}
			if !isListed || !isStopped(process) {
				unchangedCount = 0
			}
		}
	}
	return processes
}

// isStopped is also true of a zombie, and of a hidden process, whose state is unknown.
func isStopped(process procfs.ProcStat) bool {
	return slices.Contains([]string{"T", "t", "Z", ""}, process.State)
}

// signalAll reports whether any process got the signal.
func (t *Tree) signalAll(number syscall.Signal) (isDelivered bool) {
	return signalTargets(t.findTargets(t.listProcesses()), number)
}

// findTargets returns the arguments of kill(2) that reach processes.
func (t *Tree) findTargets(processes []procfs.ProcStat) map[int]bool {
	targets, ownGroupID := map[int]bool{}, syscall.Getpgrp()
	for _, process := range processes {
		// A signal to a group also reaches the processes that are hidden, or were forked since the scan.
		// kill(2) reads the IDs 0 and -1 as the caller's group and as all processes.
		if process.PGRP != ownGroupID && process.PGRP != t.initialGroupID && process.PGRP > 1 {
			targets[-process.PGRP] = true
		} else {
			targets[process.PID] = true
		}
	}
	return targets
}

func signalTargets(targets map[int]bool, number syscall.Signal) (isDelivered bool) {
	for target := range targets {
		isDelivered = syscall.Kill(target, number) == nil || isDelivered
	}
	return isDelivered
}
