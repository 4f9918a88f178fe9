// Package proctree starts programs, and ends them together with all of their descendants.
package proctree

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// The interval between walks grows from minPollInterval to maxPollInterval while they find nothing new.
	minPollInterval = time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// signalStatusBase plus a signal's number is a shell's status for a program that the signal killed.
	signalStatusBase = 128
)

// Tree is the descendants of the calling process, except for the children that it had before New, and theirs.
//
// The process is a child subreaper (prctl(2)), so neither setsid nor the exit of a parent takes a process out of
// the tree. The Tree reaps every child from then on: the process must have one Tree, and must not call exec.Cmd.Wait.
type Tree struct {
	// inherited holds the descendants from before New, such as a shell's process substitutions. startMutex guards it.
	// The value is the start time of a deeper descendant, whose ID can be reused, and 0 for a child.
	inherited map[int]uint64
	// marker is set only if the caller had children at New.
	marker limitMarker
	// initialGroupID is the caller's process group at New, which can have processes from outside the tree.
	initialGroupID int

	// startMutex is held for reading during each Start, so that no child is reaped or missed before it is in exits.
	startMutex    sync.RWMutex
	isTerminating bool
	// exitsMutex orders the accesses to exits by those who hold startMutex only for reading.
	exitsMutex sync.Mutex
	// exits has the started programs that are not reaped, by process ID.
	exits          map[int]chan<- Exit
	hasSentSIGTERM atomic.Bool
	// survivors has the children that were reaped after Terminate began, and that SIGTERM did not kill. startMutex guards it.
	survivors map[int]bool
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

// New returns the Tree of the calling process, which must respond to SIGTERM by terminating it.
func New() (*Tree, error) {
	if err := checkProcMount(); err != nil {
		return nil, fmt.Errorf("tracking child processes needs /proc: %w", err)
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("become a child subreaper: %w", err)
	}
	t := &Tree{exits: map[int]chan<- Exit{}, survivors: map[int]bool{}, reaped: make(chan struct{}, 1), initialGroupID: syscall.Getpgrp()}
	announceTree()
	t.inherited = t.listInheritedProcesses()
	if hasChildren() {
		t.marker = setLimitMarker()
	}
	childSignals := make(chan os.Signal, 1)
	signal.Notify(childSignals, syscall.SIGCHLD)
	go func() {
		for range childSignals {
			t.reapChildren()
		}
	}()
	return t, nil
}

// checkProcMount fails unless the process IDs in /proc are those that kill(2) takes.
func checkProcMount() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err == nil && len(status.NSpids) > 1 {
		return errors.New("it is mounted for another PID namespace; mount it again, as unshare --mount-proc does")
	}
	return err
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
		delete(t.inherited, pid)
		if t.isTerminating && status.Signal() != syscall.SIGTERM {
			t.survivors[pid] = true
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

func (t *Tree) hasOutlivedSIGTERM(pid int) bool {
	t.startMutex.RLock()
	defer t.startMutex.RUnlock()
	return t.survivors[pid]
}

// SignalPrograms sends a signal to the running programs of Start, and not to their descendants.
func (t *Tree) SignalPrograms(number syscall.Signal) {
	t.startMutex.Lock()
	defer t.startMutex.Unlock()
	for pid := range t.exits {
		_ = syscall.Kill(pid, number)
	}
}

func hasChildren() bool { return matchesChild(unix.P_ALL, 0) }

// matchesChild reports whether the idtype and id of waitid(2) select a child.
func matchesChild(idType, id int) bool {
	err := unix.Waitid(idType, id, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return !errors.Is(err, unix.ECHILD)
}
