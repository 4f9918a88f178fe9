package proctree

import (
	"bytes"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// killNewestProcesses sends SIGKILL to the descendants with the most recent IDs, until none has appeared for pollInterval.
//
// In a chain of processes that each fork a successor, only a signal to the last one ends the chain, and a scan of /proc is too
// slow for that. So each pass probes only the IDs that were allocated during the previous one, newest first. A probe is much
// cheaper than a fork, so the passes get shorter. fork(2) fails once SIGKILL is pending.
func (t *Tree) killNewestProcesses() {
	t.startMutex.RLock()
	defer t.startMutex.RUnlock()
	lastPID, startTime, isMember := 0, time.Now(), map[int]bool{}
	var killTime time.Time
	// No child is reaped meanwhile, so the duration is bounded even if new ones keep appearing.
	for hasChildren() && time.Since(startTime) < scanInterval {
		previousPID, passTime := lastPID, time.Now()
		lastPID = readLastPID()
		// An ID that was allocated again names another process.
		if lastPID < previousPID {
			previousPID = 0
			clear(isMember)
		}
		for pid := previousPID + 1; pid <= lastPID && len(isMember) > 0; pid++ {
			delete(isMember, pid)
		}
		for pid := lastPID; pid > max(previousPID, lastPID-maxProbeCount); pid-- {
			if syscall.Kill(pid, 0) == nil && t.containsProcess(pid, isMember) && syscall.Kill(pid, syscall.SIGKILL) == nil {
				killTime = time.Now()
			}
		}
		if passTime.Sub(killTime) > pollInterval {
			return
		}
	}
}

// containsProcess reports whether pid is in the tree. isMember caches the results. The caller holds startMutex.
func (t *Tree) containsProcess(pid int, isMember map[int]bool) bool {
	if result, isCached := isMember[pid]; isCached {
		return result
	}
	isMember[pid] = false // This ends the recursion if reused IDs form a cycle.
	// The parent is read first, because its exit can make the process a child of the caller.
	parentPID := readParentPID(pid)
	isMember[pid] = t.isOwnChild(pid) || parentPID > 0 && t.containsProcess(parentPID, isMember)
	return isMember[pid]
}

// isOwnChild reports whether pid is a child of the caller and in the tree, without reading its stat file. The caller holds startMutex.
func (t *Tree) isOwnChild(pid int) bool {
	return matchesChild(unix.P_PID, pid) && !t.isUnrelatedChild(procfs.ProcStat{PID: pid}) &&
		!slices.ContainsFunc(t.inherited, func(other procfs.ProcStat) bool { return other.PID == pid })
}

// readParentPID returns 0 if the parent is unknown. It is several times faster than procfs.Proc.Stat.
func readParentPID(pid int) int {
	// Since Linux 6.13 a pidfd has the parent's ID, and hidepid does not restrict it.
	if descriptor, err := unix.PidfdOpen(pid, 0); err == nil {
		defer unix.Close(descriptor)
		var info unix.PidfdInfo
		if unix.IoctlPidfdInfo(descriptor, &info) == nil {
			return int(info.Ppid)
		}
	}
	return readParentPIDFromStat(pid)
}

func readParentPIDFromStat(pid int) int {
	descriptor, err := unix.Open("/proc/"+strconv.Itoa(pid)+"/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	// The file starts with "PID (NAME) STATE PPID ", and NAME has at most 64 bytes.
	var buffer [128]byte
	_, _ = unix.Read(descriptor, buffer[:])
	fields := bytes.Fields(buffer[bytes.LastIndexByte(buffer[:], ')')+1:])
	if len(fields) < 2 {
		return 0
	}
	parentPID, _ := strconv.Atoi(string(fields[1]))
	return parentPID
}
