package pmi

import (
	"errors"

	"golang.org/x/sys/unix"
)

// groupGuard makes the kernel kill a process group when the launcher ends, even by SIGKILL.
//
// It is a socket pair that only the launcher holds. Each end uses signal-driven I/O (fcntl(2)) with
// SIGKILL as its signal, so whichever is closed first, the hangup of the other kills the group.
// The kernel refers to the group itself and not to its ID, so a reused ID is never signaled.
type groupGuard [2]int

func newGroupGuard(groupID int) (guard groupGuard, err error) {
	if guard, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return guard, err
	}
	for _, descriptor := range guard {
		_, ownerErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETOWN, -groupID)
		if errors.Is(ownerErr, unix.ESRCH) {
			return guard, nil // The group has already ended.
		}
		_, signalErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETSIG, int(unix.SIGKILL))
		_, flagsErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_ASYNC)
		if err := errors.Join(ownerErr, signalErr, flagsErr); err != nil {
			guard.close()
			return guard, err
		}
	}
	return guard, nil
}

func (g groupGuard) close() { _, _ = unix.Close(g[0]), unix.Close(g[1]) }
