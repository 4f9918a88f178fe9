package proctree

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// clockTick is the unit of procfs.ProcStat.Starttime.
const clockTick = 10 * time.Millisecond

// sigtermSender sends one SIGTERM to each process of a tree that keeps forking, except those that a SIGTERM handler may have created.
//
// It must not use SIGSTOP to get a stable list: if a process group with a stopped member becomes
// orphaned, the kernel sends SIGHUP to all of it, and a program can share the group of its caller.
type sigtermSender struct {
	tree *Tree
	// signaled has the process IDs, and the negated group IDs, that have had SIGTERM.
	signaled map[int]bool
	// splitGroups has the groups of which a member was signaled by its ID, so a signal to the group would be its second.
	splitGroups map[int]bool
	// hiddenCandidates is the result of getCandidates before the first SIGTERM.
	hiddenCandidates map[int]bool
	// lacksHandler has the group members to which SIGTERM was fatal at the first scan. A second SIGTERM is harmless
	// to them, even if they have installed a handler since: a signal at the time of that scan would have killed them.
	lacksHandler map[int]bool
	// cutoff is nil while SIGTERM is fatal to every process that has had it.
	cutoff *creationCutoff
}

// creationCutoff is a point in the order in which the kernel creates processes.
type creationCutoff struct {
	tickCount uint64
	lastPID   int
}

func readCreationCutoff() *creationCutoff {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	return &creationCutoff{tickCount: uint64(time.Duration(now.Nano()) / clockTick), lastPID: readLastPID()}
}

// isAfter reports whether process was created before the cutoff.
func (c *creationCutoff) isAfter(process procfs.ProcStat) bool {
	if process.Starttime != c.tickCount {
		return process.Starttime < c.tickCount
	}
	// A larger distance within one tick means that the IDs have wrapped around.
	const maxPIDDistance = 1 << 14
	return process.PID <= c.lastPID && c.lastPID-process.PID < maxPIDDistance
}

// signalProcesses takes a result of listProcesses, and reports whether it may have missed successors of those that it signaled.
func (s *sigtermSender) signalProcesses(processes []procfs.ProcStat) (needsRescan bool) {
	// No child is reaped meanwhile, so hasSurvivedSIGTERM can read its exit status.
	s.tree.startMutex.RLock()
	defer s.tree.startMutex.RUnlock()
	var targets []int
	isFirstScan, isDue := len(s.signaled) == 0, map[int]bool{}
	isNested := findNestedTargets(processes)
	if isFirstScan {
		s.lacksHandler = s.findMembersWithoutHandler(processes)
	}
	// Parents come first, so that none proceeds to its next step because its child has died.
	for index, process := range processes {
		if isNested[process.PID] || s.signaled[process.PID] || !isFirstScan && !isDue[process.PPID] && !s.precedesHandlers(process) {
			continue
		}
		s.signaled[process.PID] = true
		s.refreshGroup(&process)
		target := s.tree.findTarget(process)
		if target < 0 && s.signaled[target] {
			isDue[process.PID] = slices.Contains(targets, target)
			continue
		}
		if target > 0 || isNested[target] || s.splitGroups[process.PGRP] {
			target, s.splitGroups[process.PGRP] = process.PID, true
		}
		if target > 0 {
			needsRescan = s.sendSIGTERM(target) || needsRescan
		} else {
			processes[index] = process
			needsRescan = s.signalGroup(-target, s.findMembers(-target, processes[index:])) || needsRescan
		}
		s.signaled[target], isDue[process.PID], targets = true, true, append(targets, target)
	}
	// The job may be suspended. Children continue first, so that no parent finds its child stopped.
	for _, target := range slices.Backward(targets) {
		_ = syscall.Kill(target, syscall.SIGCONT)
	}
	return needsRescan
}

// refreshGroup covers a change of group since the scan. One that follows the old group's SIGTERM must not cause a second signal.
func (s *sigtermSender) refreshGroup(process *procfs.ProcStat) {
	if groupID, err := syscall.Getpgid(process.PID); err == nil && !s.signaled[-process.PGRP] {
		process.PGRP = groupID
	}
}

// findMembersWithoutHandler returns nil if /proc hides processes, because a hidden member may have a handler.
func (s *sigtermSender) findMembersWithoutHandler(processes []procfs.ProcStat) map[int]bool {
	if s.tree.hidden != nil {
		return nil
	}
	lacksHandler, deadline := map[int]bool{}, time.Now().Add(signalStateTimeout)
	for _, process := range processes {
		lacksHandler[process.PID] = s.tree.findTarget(process) < 0 && !maySurviveSIGTERM(process.PID, deadline)
	}
	return lacksHandler
}

// findMembers returns the processes that the scan found in the group, and that are still in it.
func (s *sigtermSender) findMembers(groupID int, processes []procfs.ProcStat) (members []*procfs.ProcStat) {
	for index := range processes {
		if process := &processes[index]; process.PGRP == groupID && !s.requeueIfMoved(process) {
			members = append(members, process)
		}
	}
	return members
}

// requeueIfMoved reports whether process has changed its group. It then gets SIGTERM in its turn, or after the next scan.
func (s *sigtermSender) requeueIfMoved(process *procfs.ProcStat) bool {
	groupID := process.PGRP
	if s.refreshGroup(process); process.PGRP == groupID {
		return false
	}
	delete(s.signaled, process.PID)
	return true
}

// signalGroup is sendSIGTERM for a group. A member that is not listed is newer than the scan, and has its parent's disposition.
func (s *sigtermSender) signalGroup(groupID int, members []*procfs.ProcStat) (mayRemain bool) {
	cutoff := readCreationCutoff()
	mayRemain = signalTarget(-groupID, syscall.SIGTERM)
	// Only a handler can change the group in response to the signal, so any other member has left before it.
	members = slices.DeleteFunc(members, func(member *procfs.ProcStat) bool { return s.lacksHandler[member.PID] && s.requeueIfMoved(member) })
	mayHaveHandler := func(member *procfs.ProcStat) bool { return !s.lacksHandler[member.PID] }
	hasSurvived := func(member *procfs.ProcStat) bool { return hasSurvivedSIGTERM(member.PID) }
	if s.cutoff == nil && (slices.ContainsFunc(members, mayHaveHandler) || slices.ContainsFunc(members, hasSurvived)) {
		s.cutoff = cutoff
	}
	return mayRemain
}

// sendSIGTERM returns the result of signalTarget for the process ID target. It sets the cutoff at the first process that may survive.
func (s *sigtermSender) sendSIGTERM(target int) (mayRemain bool) {
	if s.cutoff != nil {
		return signalTarget(target, syscall.SIGTERM)
	}
	maySurvive := maySurviveSIGTERM(target, time.Now().Add(signalStateTimeout))
	cutoff := readCreationCutoff()
	hadExited := !maySurvive && isExiting(readProcessFile(target, "status"))
	mayRemain = signalTarget(target, syscall.SIGTERM)
	if maySurvive || mayRemain && !hadExited && hasSurvivedSIGTERM(target) {
		s.cutoff = cutoff
	}
	return mayRemain
}

// precedesHandlers reports whether process was created before any SIGTERM handler could run.
func (s *sigtermSender) precedesHandlers(process procfs.ProcStat) bool {
	if s.cutoff == nil {
		return true
	}
	// A hidden process has no start time, and is identified only once its parent has exited.
	if process.Starttime == 0 {
		return s.hiddenCandidates[process.PID]
	}
	return s.cutoff.isAfter(process)
}

// signalStateTimeout bounds the wait for a process to leave a transient signal state.
const signalStateTimeout = 100 * time.Millisecond

var signalMaskPattern = regexp.MustCompile(`(?m)^(SigPnd|ShdPnd|SigBlk|SigIgn|SigCgt):\s*[0-9a-f]*([0-9a-f]{4})$`)

// findSignalMasks returns the names of the masks in the contents of /proc/PID/status that have the signal number, which is at most 16.
func findSignalMasks(status []byte, number syscall.Signal) map[string]bool {
	hasSignal := map[string]bool{}
	for _, match := range signalMaskPattern.FindAllStringSubmatch(string(status), -1) {
		mask, _ := strconv.ParseUint(match[2], 16, 16)
		hasSignal[match[1]] = mask&(1<<(number-1)) != 0
	}
	return hasSignal
}

// readProcessFile returns the contents of /proc/PID/NAME, which are empty after an error.
func readProcessFile(pid int, name string) []byte {
	contents, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return contents
}

// isExiting reports whether the contents of /proc/PID/status describe no address space.
func isExiting(status []byte) bool { return !bytes.Contains(status, []byte("\nVmSize:")) }

// maySurviveSIGTERM reports whether the process pid blocks, ignores or catches SIGTERM, sleeps in sigwait(3), or is hidden.
func maySurviveSIGTERM(pid int, deadline time.Time) bool {
	// sigwait unblocks the signals that it waits for, so the masks do not show it.
	if bytes.Contains(readProcessFile(pid, "wchan"), []byte("sigtimedwait")) {
		return true
	}
	// Shells and posix_spawn block signals for the duration of a fork.
	for ; ; time.Sleep(time.Millisecond) {
		status := readProcessFile(pid, "status")
		if len(status) == 0 {
			return syscall.Kill(pid, 0) == nil
		}
		hasSIGTERM := findSignalMasks(status, syscall.SIGTERM)
		if maySurvive := hasSIGTERM["SigIgn"] || hasSIGTERM["SigCgt"]; maySurvive || !hasSIGTERM["SigBlk"] {
			return maySurvive
		}
		if time.Now().After(deadline) {
			return true
		}
	}
}

// hasSurvivedSIGTERM reports whether the process pid may have run code in response to SIGTERM. An exit alone does not disprove that.
// It covers the uses of sigwait(3) that maySurviveSIGTERM cannot see.
func hasSurvivedSIGTERM(pid int) bool {
	for deadline := time.Now().Add(signalStateTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		status := readProcessFile(pid, "status")
		if isExiting(status) {
			// The last field is the wait status. No running parent is left that could have reaped a process since its signal.
			stat := readProcessFile(pid, "stat")
			return len(stat) > 0 && !bytes.HasSuffix(stat, fmt.Appendf(nil, " %d\n", syscall.SIGTERM))
		}
		// The kernel converts a fatal signal to a pending SIGKILL. A stopped process takes the default action after SIGCONT.
		if findSignalMasks(status, syscall.SIGKILL)["SigPnd"] || bytes.Contains(status, []byte("\nState:\tT")) {
			return false
		}
	}
	return true
}
