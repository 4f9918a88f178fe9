// Package proctree starts programs, and ends them together with all of their descendants.
package proctree

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	pollInterval = 20 * time.Millisecond
	// scanInterval is longer, because a scan reads a file for each process of the machine.
	scanInterval = 500 * time.Millisecond
	// signalStatusBase plus a signal's number is a shell's status for a program that the signal killed.
	signalStatusBase = 128
)

// Tree is the descendants of the calling process, except for the children that it had before New, and theirs.
//
// The process is a child subreaper (prctl(2)), so neither setsid nor the exit of a parent takes a process out of
// the tree. The Tree reaps every child from then on: the process must have one Tree, and must not call exec.Cmd.Wait.
type Tree struct {
	// inherited holds the children from before New, such as a shell's process substitutions.
	inherited []procfs.ProcStat

	// startMutex is held for reading during each Start, so that no child is reaped or missed before it is in exits.
	startMutex    sync.RWMutex
	isTerminating bool
	// exitsMutex orders the accesses to exits by those who hold startMutex only for reading.
	exitsMutex sync.Mutex
	// exits has the started programs that are not reaped, by process ID.
	exits map[int]chan<- Exit
	// reaped wakes Terminate when the last child has been reaped.
	reaped chan struct{}
}

// Exit is how a program ended.
type Exit struct{ syscall.WaitStatus }

// GetStatus returns the exit status that a shell would report.
func (e Exit) GetStatus() int {
	if e.Signaled() {
		return signalStatusBase + int(e.Signal())
	}
	return e.ExitStatus()
}

func (e Exit) String() string {
	if e.Signaled() {
		return "signal: " + e.Signal().String()
	}
	return fmt.Sprint("exit status ", e.ExitStatus())
}

// New returns the Tree of the calling process.
func New() (*Tree, error) {
	if _, err := procfs.Self(); err != nil {
		return nil, fmt.Errorf("tracking child processes needs /proc: %w", err)
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("become a child subreaper: %w", err)
	}
	t := &Tree{exits: map[int]chan<- Exit{}, reaped: make(chan struct{}, 1)}
	t.inherited = t.listProcesses()
	childSignals := make(chan os.Signal, 1)
	signal.Notify(childSignals, syscall.SIGCHLD)
	go func() {
		for range childSignals {
			t.reapChildren()
		}
	}()
	return t, nil
}

// Start starts command, whose standard streams should be files or nil.
func (t *Tree) Start(command *exec.Cmd) (pid int, exited <-chan Exit, err error) {
	t.startMutex.RLock()
	defer t.startMutex.RUnlock()
	if t.isTerminating {
		return 0, nil, errors.New("the process tree is terminating")
	}
	if err := command.Start(); err != nil {
		return 0, nil, err
	}
	exit := make(chan Exit, 1)
	t.exitsMutex.Lock()
	defer t.exitsMutex.Unlock()
	pid = command.Process.Pid
	t.exits[pid] = exit
	return pid, exit, command.Process.Release()
}

func (t *Tree) reapChildren() {
	t.startMutex.Lock()
	defer t.startMutex.Unlock()
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		if pid <= 0 {
			break
		}
		if exit, isProgram := t.exits[pid]; isProgram {
			exit <- Exit{status}
			delete(t.exits, pid)
		}
	}
	if !hasChildren() && len(t.reaped) == 0 {
		t.reaped <- struct{}{}
	}
}

// SignalPrograms sends a signal to the running programs of Start, and not to their descendants.
func (t *Tree) SignalPrograms(number syscall.Signal) {
	t.startMutex.Lock()
	defer t.startMutex.Unlock()
	for pid := range t.exits {
		_ = syscall.Kill(pid, number)
	}
}

// Terminate sends SIGTERM to every process, and SIGKILL once ctx has ended. It returns
// when no process is left that the caller is permitted to signal. Start fails afterwards.
func (t *Tree) Terminate(ctx context.Context) {
	t.startMutex.Lock()
	t.isTerminating = true
	t.startMutex.Unlock()
	for isAlive := t.signalAll(syscall.SIGTERM); isAlive && ctx.Err() == nil; isAlive = t.signalAll(0) {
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

// signalAll reports whether any process got the signal.
func (t *Tree) signalAll(number syscall.Signal) (isDelivered bool) {
	targets, ownGroupID := map[int]bool{}, syscall.Getpgrp()
	for _, process := range t.listProcesses() {
		// A signal to a group also reaches the processes that were forked since the scan.
		// kill(2) reads the IDs 0 and -1 as the caller's group and as all processes.
		if process.PGRP != ownGroupID && process.PGRP > 1 {
			targets[-process.PGRP] = true
		} else {
			targets[process.PID] = true
		}
	}
	for target := range targets {
		isDelivered = syscall.Kill(target, number) == nil || isDelivered
	}
	return isDelivered
}

func hasChildren() bool {
	err := unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return !errors.Is(err, unix.ECHILD)
}

// listProcesses includes zombies, and none is reaped meanwhile. So a scan that misses a new process still finds an ancestor of it.
func (t *Tree) listProcesses() []procfs.ProcStat {
	t.startMutex.RLock()
	defer t.startMutex.RUnlock()
	if !hasChildren() {
		return nil
	}
	processes, _ := procfs.AllProcs()
	childrenByParent := map[int][]procfs.ProcStat{}
	for _, process := range processes {
		// Stat fails for a process that has been reaped.
		if stat, err := process.Stat(); err == nil && !t.isInherited(stat) {
			childrenByParent[stat.PPID] = append(childrenByParent[stat.PPID], stat)
		}
	}
	descendants := childrenByParent[os.Getpid()]
	for index := 0; index < len(descendants); index++ {
		descendants = append(descendants, childrenByParent[descendants[index].PID]...)
	}
	return descendants
}

func (t *Tree) isInherited(stat procfs.ProcStat) bool {
	return slices.ContainsFunc(t.inherited, func(other procfs.ProcStat) bool {
		return other.PID == stat.PID && other.Starttime == stat.Starttime
	})
}
