package proctree

import (
	"math"
	"os"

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
	return m != 0 && readLimit(pid, unix.RLIMIT_LOCKS) > uint64(m)
}

// readLimit returns the soft value of RLIMIT_LOCKS, RLIMIT_RSS or RLIMIT_RTTIME of the process pid, or 0 if it is unknown.
func readLimit(pid, resource int) uint64 {
	// prlimit(2) fails for a set-group-ID program, and /proc for a hidden process.
	var limit unix.Rlimit
	if unix.Prlimit(pid, resource, nil, &limit) == nil {
		return limit.Cur
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	limits, _ := process.Limits()
	switch resource {
	case unix.RLIMIT_RTTIME:
		return limits.RealtimeTimeout
	case unix.RLIMIT_RSS:
		return limits.ResidentSet
	default:
		return limits.FileLocks
	}
}

func (t *Tree) listInheritedProcesses() map[int]uint64 {
	startTimes := map[int]uint64{}
	for _, inherited := range t.listProcesses() {
		if inherited.parentPID == os.Getpid() {
			startTimes[inherited.pid] = 0
		} else if stat, err := readStat(inherited.pid); err == nil {
			startTimes[inherited.pid] = stat.Starttime
		}
	}
	return startTimes
}

// ExcludeChild removes a child that the caller has started without Start from the tree.
func (t *Tree) ExcludeChild(pid int) {
	t.startMutex.Lock()
	defer t.startMutex.Unlock()
	if matchesChild(unix.P_PID, pid) {
		t.inherited[pid] = 0
	}
}

// isInherited takes a child of the caller. The caller holds startMutex.
func (t *Tree) isInherited(pid int) bool {
	startTime, isListed := t.inherited[pid]
	if !isListed || startTime == 0 {
		return isListed
	}
	stat, _ := readStat(pid)
	return stat.Starttime == startTime
}

// isUnrelatedChild reports whether a child of the caller is neither a program of Start nor an orphan of one. The caller holds startMutex.
func (t *Tree) isUnrelatedChild(child process) bool {
	t.exitsMutex.Lock()
	defer t.exitsMutex.Unlock()
	return t.exits[child.pid] == nil && (t.isInherited(child.pid) || t.marker.isAbsentFrom(child.pid))
}
