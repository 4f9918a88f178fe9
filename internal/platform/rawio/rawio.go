// Package rawio reads and writes non-blocking descriptors with raw system calls.
// An ordinary system call wakes the runtime's monitor thread (journal/wakeups.md).
package rawio

import (
	"syscall"
	"unsafe"
)

// Read makes one read call. buffer must not be empty. The byte count is 0 after an error.
func Read(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer, 0)
}

// Write makes one write call. data must not be empty. The byte count is 0 after an error.
func Write(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data, 0)
}

// Receive is Read for a socket, which may be in blocking mode.
func Receive(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_RECVFROM, descriptor, buffer, syscall.MSG_DONTWAIT)
}

// Send is Write for a socket, which may be in blocking mode. It raises no SIGPIPE.
func Send(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_SENDTO, descriptor, data, syscall.MSG_DONTWAIT|syscall.MSG_NOSIGNAL)
}

func transferBytes(systemCall, descriptor uintptr, data []byte, flags uintptr) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), 0
}
