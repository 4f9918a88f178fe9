package proctree

import (
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A process with a Tree forwards SIGTERM to it, so an enclosing Tree must not signal the same processes.
// The process announces that with a record lock on /proc/PID: fork(2) does not copy the lock, and the kernel reports its owner.

func openProcessDirectory(name string) (descriptor int, err error) {
	return unix.Open("/proc/"+name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
}

// announceTree holds the lock until the process exits, or closes any descriptor of that directory.
// If it fails, the tree's processes can get SIGTERM twice.
func announceTree() {
	if descriptor, err := openProcessDirectory("self"); err == nil {
		_ = unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	}
}

// findNestedTargets takes a result of listProcesses, and returns the IDs and negated group IDs of the processes in nested trees.
func findNestedTargets(processes []procfs.ProcStat) map[int]bool {
	isNested, markers := map[int]bool{}, map[int]limitMarker{}
	for _, process := range processes {
		if marker, hasTree := markers[process.PPID]; isNested[process.PPID] || hasTree && !marker.isAbsentFrom(process.PID) {
			isNested[process.PID], isNested[-process.PGRP] = true, true
		} else if marker, hasTree := findNestedTree(process.PID); hasTree {
			markers[process.PID] = marker
		}
	}
	return isNested
}

// findNestedTree reports whether the process pid has a Tree. Its children that lack the marker are not in that Tree.
func findNestedTree(pid int) (marker limitMarker, isFound bool) {
	descriptor, err := openProcessDirectory(strconv.Itoa(pid))
	if err != nil {
		return 0, false
	}
	defer unix.Close(descriptor)
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(uintptr(descriptor), unix.F_GETLK, &lock) != nil || int(lock.Pid) != pid {
		return 0, false
	}
	return limitMarker(readLockLimit(pid)), true
}
