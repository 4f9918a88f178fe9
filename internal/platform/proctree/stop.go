package proctree

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// stopTimeout bounds the wait for a process in uninterruptible sleep. A runnable one stops once it has a CPU, however late.
	stopTimeout      = time.Second
	stopPollInterval = time.Millisecond
	// maxResumeCount bounds the attempts to stop a process at a point where it does not block SIGTERM. It may always block it.
	maxResumeCount = 50
	// maxScanCount bounds the pursuit of processes that cannot be stopped, or that each start a successor and exit faster than a scan.
	maxScanCount = 16
	// stoppedStates has the letters of /proc/PID/stat for a thread that is stopped or has exited.
	stoppedStates = "TtZX"
)

// treeStopper stops a tree, so that none of its processes forks or changes its group before it has SIGTERM.
type treeStopper struct {
	// order has the IDs that got SIGSTOP, parents first.
	order []int
	// states is indexed by process ID.
	states map[int]*stopState
}

type stopState struct {
	// signalTime is zero before the first SIGSTOP.
	signalTime time.Time
	isFinal    bool
	// isExempt is set if the process or an ancestor may not be signaled. Such a parent, like sudo, could stop itself when its child does.
	isExempt    bool
	resumeCount int
}

// stopProcesses returns the result of a call of listProcesses that began when all of them were stopped, unless a bound or ctx ends that wait.
func (s *treeStopper) stopProcesses(ctx context.Context, listProcesses func() []procfs.ProcStat) []procfs.ProcStat {
	for scanCount := 1; ; scanCount++ {
		processes, hasNewProcess := listProcesses(), false
		for _, process := range processes {
			if s.states[process.PID] == nil {
				s.states[process.PID], hasNewProcess = new(stopState), true
			}
		}
		if !hasNewProcess || scanCount == maxScanCount || ctx.Err() != nil {
			return processes
		}
		for !s.advanceAll(processes) && ctx.Err() == nil {
			time.Sleep(stopPollInterval)
		}
	}
}

// advanceAll reports whether all processes have reached their final stop. A child runs until its parent has:
// a parent in vfork(2) cannot stop before its child has called exec(2), and a shell must not see its child stop.
func (s *treeStopper) advanceAll(processes []procfs.ProcStat) (isComplete bool) {
	isComplete = true
	for _, process := range processes {
		state, parent := s.states[process.PID], s.states[process.PPID]
		if parent != nil && parent.isExempt {
			state.isExempt, state.isFinal = true, true
		}
		if !state.isFinal && (parent == nil || parent.isFinal) {
			state.isFinal = s.advanceProcess(process.PID, state)
		}
		isComplete = isComplete && state.isFinal
	}
	return isComplete
}

func (s *treeStopper) advanceProcess(pid int, state *stopState) (isFinal bool) {
	if state.signalTime.IsZero() {
		state.signalTime, s.order = time.Now(), append(s.order, pid)
	} else if threadStates := readThreadStates(pid); strings.Trim(threadStates, stoppedStates) == "" {
		return !resumeIfBlocking(pid, state)
	} else if !strings.Contains(threadStates, "R") && time.Since(state.signalTime) > stopTimeout {
		return true
	}
	err := syscall.Kill(pid, syscall.SIGSTOP)
	state.isExempt = errors.Is(err, syscall.EPERM)
	return err != nil
}

// resumeIfBlocking continues a stopped process that blocks SIGTERM, as shells and posix_spawn do around a fork.
// If it was stopped before that fork, it would make it despite a pending SIGTERM.
func resumeIfBlocking(pid int, state *stopState) (isResumed bool) {
	if state.resumeCount == maxResumeCount || !blocksSIGTERM(pid) {
		return false
	}
	state.resumeCount++
	state.signalTime = time.Now()
	return syscall.Kill(pid, syscall.SIGCONT) == nil
}

// continueProcesses continues children first, so that no parent finds its child stopped, or orphans a stopped group by its exit.
func (s *treeStopper) continueProcesses() {
	for _, pid := range slices.Backward(s.order) {
		_ = syscall.Kill(pid, syscall.SIGCONT)
	}
}

// readThreadStates returns the state letter of each thread of the process pid, and none if it is hidden or has been reaped.
func readThreadStates(pid int) (states string) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			states += stat.State
		}
	}
	return states
}

// blockedMaskPattern captures the signals 1 to 16 that a stopped process blocks, from /proc/PID/status.
var blockedMaskPattern = regexp.MustCompile(`(?s)\nState:\tT.*\nSigBlk:\t[0-9a-f]*([0-9a-f]{4})\n`)

func blocksSIGTERM(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	match := blockedMaskPattern.FindSubmatch(status)
	if match == nil {
		return false
	}
	mask, _ := strconv.ParseUint(string(match[1]), 16, 16)
	return mask&(1<<(syscall.SIGTERM-1)) != 0
}
