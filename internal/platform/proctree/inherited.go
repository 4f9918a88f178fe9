package proctree

import (
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// limitMarker distinguishes the orphans of a Tree from those of inherited children, which a subreaper adopts too.
//
// It is a lowered value of RLIMIT_LOCKS. Linux does not enforce that limit, fork, exec and setsid preserve it, and an
// unprivileged process cannot raise it again. The value 0 means that there is no marker.
type limitMarker uint64

// setLimitMarker marks the calling process and its future descendants. It returns 0 if the limit cannot be lowered.
func setLimitMarker() limitMarker {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_LOCKS, &limit) != nil || limit.Cur < 2 {
		return 0
	}
	value := min(limit.Cur-1, math.MaxInt32)
	if unix.Setrlimit(unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: value, Max: value}) != nil {
		return 0
	}
	return limitMarker(value)
}

// isAbsentFrom reports whether the process pid is known to lack the marker.
func (m limitMarker) isAbsentFrom(pid int) bool { return m != 0 && readLockLimit(pid) > uint64(m) }

// readLockLimit returns the RLIMIT_LOCKS of the process pid, or 0 if it is unknown.
func readLockLimit(pid int) uint64 {
	// prlimit(2) fails for a set-group-ID program, and /proc for a hidden process.
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil {
		return limit.Cur
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	limits, _ := process.Limits()
	return limits.FileLocks
}

// ExcludeChild removes a child that the caller has started without Start from the tree.
func (t *Tree) ExcludeChild(pid int) {
	t.startMutex.Lock()
	defer t.startMutex.Unlock()
	if matchesChild(unix.P_PID, pid) {
		t.inherited = append(t.inherited, procfs.ProcStat{PID: pid, PPID: os.Getpid()})
	}
}

// mayHaveProcesses is a test for an empty tree that needs no scan of /proc. The caller holds startMutex.
//
// A thread's list of children can omit one only if another is reaped meanwhile, or if a thread with children exits. The lock
// prevents the first, and the Go runtime ends only threads that a goroutine leaves locked.
func (t *Tree) mayHaveProcesses() bool {
	if hasAny := hasChildren(); !hasAny || len(t.inherited) == 0 {
		return hasAny
	}
	threads, err := os.ReadDir("/proc/self/task")
	return err != nil || slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		// The file exists only with CONFIG_PROC_CHILDREN.
		children, err := os.ReadFile("/proc/self/task/" + thread.Name() + "/children")
		return err != nil || slices.ContainsFunc(strings.Fields(string(children)), func(field string) bool {
			pid, _ := strconv.Atoi(field)
			return !t.isInherited(procfs.ProcStat{PID: pid})
		})
	})
}

// isInherited takes a child of the caller, whose Starttime is 0 if it is unknown.
func (t *Tree) isInherited(child procfs.ProcStat) bool {
	return slices.ContainsFunc(t.inherited, func(other procfs.ProcStat) bool {
		// The ID of a child is not reused before reapChildren has removed it. That of a deeper descendant can be.
		return other.PID == child.PID && (other.PPID == os.Getpid() || other.Starttime == child.Starttime)
	})
}

// isUnrelatedChild reports whether a child of the caller is neither a program of Start nor an orphan of one. The caller holds startMutex.
func (t *Tree) isUnrelatedChild(child procfs.ProcStat) bool {
	t.exitsMutex.Lock()
	defer t.exitsMutex.Unlock()
	return t.exits[child.PID] == nil && (t.isInherited(child) || t.marker.isAbsentFrom(child.PID))
}
