package proctree

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Guard makes the kernel kill a process or a process group when the caller ends, even by SIGKILL.
//
// It is a socket pair that only the caller holds. Each end uses signal-driven I/O (fcntl(2)) with
// SIGKILL as its signal, so whichever is closed first, the hangup of the other kills the target.
// The kernel refers to the target itself and not to its ID, so a reused ID is never signaled.
type Guard [2]int

// NewGuard takes a target as kill(2) does: the ID of a process, or the negated ID of a group.
func NewGuard(target int) (guard Guard, err error) {
	if guard, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return guard, err
	}
	for _, descriptor := range guard {
		_, ownerErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETOWN, target)
		if errors.Is(ownerErr, unix.ESRCH) {
			return guard, nil // The target has already ended.
		}
		_, signalErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETSIG, int(unix.SIGKILL))
		_, flagsErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_ASYNC)
		if err := errors.Join(ownerErr, signalErr, flagsErr); err != nil {
			guard.Close()
			return guard, err
		}
	}
	return guard, nil
}

// Close kills the target.
func (g Guard) Close() { _, _ = unix.Close(g[0]), unix.Close(g[1]) }
