package proctree

import (
	"math"
	"os"
	"slices"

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
func (m limitMarker) isAbsentFrom(pid int) bool {
	if m == 0 {
		return false
	}
	// prlimit(2) fails for a set-group-ID program, and /proc for a hidden process.
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil {
		return limit.Cur > uint64(m)
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	limits, err := process.Limits()
	return err == nil && limits.FileLocks > uint64(m)
}

// ExcludeChildren removes the caller's current descendants from the tree. It must precede Start.
func (t *Tree) ExcludeChildren() {
	processes := t.listProcesses()
	t.startMutex.Lock()
	defer t.startMutex.Unlock()
	t.inherited = append(t.inherited, processes...)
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
