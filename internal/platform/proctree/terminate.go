package proctree

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Terminate sends SIGTERM to every process, and SIGKILL once ctx has ended. It returns
// when no process is left that the caller is permitted to signal. Start fails afterwards.
//
// A process that is created after the SIGTERM, such as a step of a checkpoint, gets only SIGKILL.
// The processes are stopped for a moment. If they share a group with others, the caller must keep it from becoming orphaned: see StartAndLeaveGroup.
func (t *Tree) Terminate(ctx context.Context) {
	t.startMutex.Lock()
	t.isTerminating = true
	t.startMutex.Unlock()
	sender := sigtermSender{tree: t, signaled: map[int]bool{}}
	sender.signalTree(ctx)
	for ctx.Err() == nil {
		processes := t.listProcesses()
		sender.signalRevealedProcesses(processes)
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

// StartAndLeaveGroup is Start for a command with SysProcAttr, which stays in the caller's process group. The caller
// leaves that group, so that signals to the group miss it.
//
// The kernel sends SIGHUP to a group that becomes orphaned while a member is stopped, as during Terminate. A member's parent in
// another group of the same session prevents that. A session leader's group is orphaned from the start, and must stay so.
// The caller then leaves the session, which it can do only after the start: no process can join a group of another session.
func (t *Tree) StartAndLeaveGroup(command *exec.Cmd) (exited <-chan Exit, err error) {
	groupID := syscall.Getpgrp()
	if sessionID, _ := unix.Getsid(0); sessionID == groupID {
		if _, exited, err = t.Start(command); err == nil {
			_, err = syscall.Setsid()
		}
		return exited, err
	}
	if err := syscall.Setpgid(0, 0); err != nil {
		return nil, os.NewSyscallError("setpgid", err)
	}
	command.SysProcAttr.Setpgid, command.SysProcAttr.Pgid = true, groupID
	_, exited, err = t.Start(command)
	// With "stty tostop", a background group's warning would stop it. The command must not inherit this.
	signal.Ignore(syscall.SIGTTOU)
	return exited, err
}
