package proctree

import (
	"os"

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
	return os.NewFile(uintptr(descriptors[0]), "socket pair"), os.NewFile(uintptr(descriptors[1]), "socket pair"), nil
}
