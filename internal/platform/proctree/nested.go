package proctree

import (
	"strconv"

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

// findNestedTree returns nil unless the process pid has a Tree. Its children that lack the marker are not in that Tree.
func findNestedTree(pid int) *limitMarker {
	descriptor, err := openProcessDirectory(strconv.Itoa(pid))
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(uintptr(descriptor), unix.F_GETLK, &lock) != nil || int(lock.Pid) != pid {
		return nil
	}
	return new(limitMarker(readLimit(pid, unix.RLIMIT_LOCKS)))
}
