package rawio

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps both functions available to other packages: see go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// WaitForInput blocks the thread until descriptor is readable, or a signal arrives. It releases the P at once.
// An ordinary system call would keep it from other goroutines until the monitor thread takes it, up to 10 ms later.
//
//go:nosplit
//go:norace
func WaitForInput(descriptor int) {
	watched := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
	enterBlockingSystemCall()
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, 0, 0, 0, 0)
	exitSystemCall()
}
