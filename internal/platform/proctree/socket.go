package proctree

import (
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CreateSocketPair returns the caller's end, whose Close interrupts a Read, and a blocking end for a child.
func CreateSocketPair() (socket, childSocket *os.File, err error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = unix.SetNonblock(descriptors[0], true)
	}
	if err != nil {
		return nil, nil, err
	}
	if childSocket, err = newChildFile(descriptors[1], "socket pair"); err != nil {
		_ = unix.Close(descriptors[0])
		return nil, nil, err
	}
	return os.NewFile(uintptr(descriptors[0]), "socket pair"), childSocket, nil
}

// OpenNullDevice returns an empty standard input for a child. Unlike a nil exec.Cmd.Stdin, it preserves all inherited descriptors.
func OpenNullDevice() (*os.File, error) {
	descriptor, err := unix.Open(os.DevNull, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return newChildFile(descriptor, os.DevNull)
}

// newChildFile takes ownership of descriptor, and renumbers it until the next number is not an inheritable descriptor.
// In the child, syscall.ForkExec may overwrite the number after the highest of its files with its error pipe.
func newChildFile(descriptor int, name string) (*os.File, error) {
	for {
		if flags, err := unix.FcntlInt(uintptr(descriptor+1), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
			return os.NewFile(uintptr(descriptor), name), nil
		}
		duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, descriptor+1)
		_ = unix.Close(descriptor)
		if err != nil {
			return nil, err
		}
		descriptor = duplicate
	}
}

// FindSocketHolders returns the processes that have one of the sockets with these inodes open, unless they are not dumpable.
func (t *Tree) FindSocketHolders(inodes ...uint64) (holders []procfs.Proc) {
	if len(inodes) == 0 {
		return nil
	}
	isTarget := map[string]bool{}
	for _, inode := range inodes {
		isTarget[fmt.Sprintf("socket:[%d]", inode)] = true
	}
	for _, descendant := range t.listProcesses() {
		if process, err := procfs.NewProc(descendant.pid); err == nil {
			if files, _ := process.FileDescriptorTargets(); slices.ContainsFunc(files, func(file string) bool { return isTarget[file] }) {
				holders = append(holders, process)
			}
		}
	}
	return holders
}
