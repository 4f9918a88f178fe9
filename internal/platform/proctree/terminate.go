package proctree

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Terminate sends SIGTERM to every process, parents first, and SIGKILL once ctx has ended. It returns
// when no process is left that the caller is permitted to signal. Start fails afterwards.
//
// A process that is created in response to the SIGTERM, such as a step of a checkpoint, gets only SIGKILL.
// onSent, unless it is nil, is called after the signals of the first walk, and again once all processes that existed at the call have had theirs.
func (t *Tree) Terminate(ctx context.Context, onSent func()) {
	t.startMutex.Lock()
	t.isTerminating = true
	t.startMutex.Unlock()
	t.hasSentSIGTERM.Store(true)
	// A read of /proc can block on a process, which must not delay SIGKILL.
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		t.signalAndWait(ctx, onSent)
	}()
	select {
	case <-exited:
	case <-ctx.Done():
	}
	t.killProcesses()
}

// signalAndWait returns once no process is left that the caller may signal, or ctx has ended.
func (t *Tree) signalAndWait(ctx context.Context, onSent func()) {
	sender := sigtermSender{tree: t, recipients: map[int]*recipient{}, earlyPIDs: map[int]bool{}}
	if onSent == nil {
		onSent = func() {}
	}
	sender.signalWorkers(ctx)
	onSent()
	isIncomplete := sender.signalAllWorkers(ctx)
	onSent()
	for interval := minPollInterval; t.hasSignalableProcess(); interval = min(2*interval, maxPollInterval) {
		select {
		case <-ctx.Done():
			return
		case <-t.reaped:
		case <-time.After(interval):
		}
		isIncomplete = isIncomplete && sender.signalAllWorkers(ctx)
	}
}

func (t *Tree) hasSignalableProcess() (isFound bool) {
	t.walk(func(level []process) []process {
		if isFound = slices.ContainsFunc(level, func(descendant process) bool { return sendSignal(descendant.pid, 0) }); isFound {
			return nil
		}
		return level
	})
	return isFound
}

// killProcesses kills each parent before it lists its children. So none proceeds to its next step because its child has died,
// and none forks afterwards. It walks again at once while it finds new processes, to catch one that starts its successor and exits.
func (t *Tree) killProcesses() {
	var previousPIDs map[int]bool
	for interval := minPollInterval; ; {
		killedPIDs, hasNewProcess := map[int]bool{}, false
		t.walk(func(level []process) []process {
			for _, descendant := range level {
				if sendSignal(t.findKillTarget(descendant.pid), syscall.SIGKILL) {
					killedPIDs[descendant.pid], hasNewProcess = true, hasNewProcess || !previousPIDs[descendant.pid]
				}
			}
			return level
		})
		if previousPIDs = killedPIDs; len(killedPIDs) == 0 {
			return
		}
		if !hasNewProcess {
			time.Sleep(interval)
			interval = min(2*interval, maxPollInterval/16)
		}
	}
}

// findKillTarget returns an argument of kill(2) that reaches the process pid.
func (t *Tree) findKillTarget(pid int) int {
	// A signal to a group also reaches the processes that are hidden, or were forked since the walk listed them.
	// kill(2) reads the IDs 0 and -1 as the caller's group and as all processes.
	if groupID, err := syscall.Getpgid(pid); err == nil && groupID != syscall.Getpgrp() && groupID != t.initialGroupID && groupID > 1 {
		return -groupID
	}
	return pid
}

// sendSignal also returns true for a target that has been reaped since the walk listed it, because it may have left a child.
func sendSignal(target int, number syscall.Signal) (mayRemain bool) {
	return !errors.Is(syscall.Kill(target, number), syscall.EPERM)
}

// StartAndLeaveGroup is Start for a command with SysProcAttr, which stays in the caller's process group. The caller
// leaves that group, so that signals to the group miss it.
//
// The kernel sends SIGHUP to a group that becomes orphaned while a member is stopped. A member's parent in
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
