// Package proctree starts programs, and ends them together with all of their descendants.
package proctree

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	pollInterval = 20 * time.Millisecond
	// scanInterval is longer, because a scan reads a file for each process of the machine.
	scanInterval = 500 * time.Millisecond
	// maxProbeCount bounds the process IDs that one pass probes with waitid(2).
	maxProbeCount = 4096
	// signalStatusBase plus a signal's number is a shell's status for a program that the signal killed.
	signalStatusBase = 128
)

// Tree is the descendants of the calling process, except for the children that it had before New, and theirs.
//
// The process is a child subreaper (prctl(2)), so neither setsid nor the exit of a parent takes a process out of
// the tree. The Tree reaps every child from then on: the process must have one Tree, and must not call exec.Cmd.Wait.
type Tree struct {
	// inherited holds the children from before New, such as a shell's process substitutions. startMutex guards it.
	inherited []procfs.ProcStat
	// marker is set only if the caller had children at New.
	marker limitMarker
	// initialGroupID is the caller's process group at New, which can have processes from outside the tree.
	initialGroupID int
	// hidden is nil if /proc shows every process.
	hidden *hiddenProcesses

	// startMutex is held for reading during each Start, so that no child is reaped or missed before it is in exits.
	startMutex    sync.RWMutex
	isTerminating bool
	// exitsMutex orders the accesses to exits by those who hold startMutex only for reading.
	exitsMutex sync.Mutex
	// exits has the started programs that are not reaped, by process ID.
	exits          map[int]chan<- Exit
	hasSentSIGTERM atomic.Bool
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
	t := &Tree{exits: map[int]chan<- Exit{}, reaped: make(chan struct{}, 1), initialGroupID: syscall.Getpgrp()}
	announceTree()
	t.hidden = newHiddenProcesses()
	t.inherited = t.listProcesses()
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
		t.inherited = slices.DeleteFunc(t.inherited, func(other procfs.ProcStat) bool { return other.PID == pid })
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

func hasChildren() bool { return matchesChild(unix.P_ALL, 0) }

// matchesChild reports whether the idtype and id of waitid(2) select a child.
func matchesChild(idType, id int) bool {
	err := unix.Waitid(idType, id, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return !errors.Is(err, unix.ECHILD)
}

// listProcesses returns parents before their children.
// It includes zombies, and none is reaped meanwhile. So a scan that misses a new process still finds an ancestor of it.
func (t *Tree) listProcesses() []procfs.ProcStat {
	t.startMutex.RLock()
	defer t.startMutex.RUnlock()
	if !t.mayHaveProcesses() {
		return nil
	}
	lastPID := readLastPID()
	processes, _ := procfs.AllProcs()
	childrenByParent, isVisible := map[int][]procfs.ProcStat{}, map[int]bool{}
	for _, process := range processes {
		// Stat fails for a process that has been reaped.
		stat, err := process.Stat()
		isVisible[process.PID] = err == nil
		if err == nil {
			childrenByParent[stat.PPID] = append(childrenByParent[stat.PPID], stat)
		}
	}
	descendants := slices.Concat(childrenByParent[os.Getpid()], t.hidden.listChildren(isVisible))
	descendants = slices.DeleteFunc(slices.Concat(listNewChildren(lastPID, isVisible), descendants), t.isUnrelatedChild)
	for index := 0; index < len(descendants); index++ {
		descendants = append(descendants, childrenByParent[descendants[index].PID]...)
	}
	return descendants
}

func readLastPID() int { return readLastField("/proc/loadavg") }

// listNewChildren returns the children with IDs after lastPID that are not in isListed, newest first.
// A process that starts its successor and exits can be faster than every scan of /proc.
func listNewChildren(lastPID int, isListed map[int]bool) (children []procfs.ProcStat) {
	// Each pass covers the IDs that were allocated during the previous one, and so is shorter.
	const passCount = 3
	for range passCount {
		previousPID := lastPID
		lastPID = readLastPID()
		for pid := max(previousPID, lastPID-maxProbeCount) + 1; pid <= lastPID; pid++ {
			if isListed[pid] || !matchesChild(unix.P_PID, pid) {
				continue
			}
			if process, err := procfs.NewProc(pid); err == nil {
				if stat, err := process.Stat(); err == nil {
					children = append(children, stat)
				}
			}
		}
	}
	slices.Reverse(children)
	return children
}
