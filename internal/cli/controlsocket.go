package cli

import (
	"encoding/binary"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// controlSocket connects "lease run" with its supervisor. Send errors are dropped: they mean that the peer has exited.
type controlSocket struct{ file *os.File }

// controlCommand is a signal for the supervisor to act on or, if Signal is 0, the lease's new deadline.
type controlCommand struct {
	Signal int64
	// Deadline is a reading of CLOCK_MONOTONIC, so that a delay of the command does not move it.
	Deadline time.Duration
}

func readMonotonicClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return time.Duration(now.Nano())
}

func (s controlSocket) sendSignal(number syscall.Signal) {
	_ = binary.Write(s.file, binary.NativeEndian, controlCommand{Signal: int64(number)})
}

func (s controlSocket) sendDeadline(deadline time.Time) {
	_ = binary.Write(s.file, binary.NativeEndian, controlCommand{Deadline: readMonotonicClock() + time.Until(deadline)})
}

func (s controlSocket) receiveCommand() (number syscall.Signal, deadline time.Time, err error) {
	var command controlCommand
	err = binary.Read(s.file, binary.NativeEndian, &command)
	return syscall.Signal(command.Signal), time.Now().Add(command.Deadline - readMonotonicClock()), err
}

// sendExpiry tells "lease run" that the deadline passed before the program's processes had ended.
func (s controlSocket) sendExpiry() { _, _ = s.file.Write([]byte{0}) }

// receiveExpiry reports whether the supervisor, which must have exited, called sendExpiry.
func (s controlSocket) receiveExpiry() bool {
	byteCount, _ := s.file.Read(make([]byte, 1))
	return byteCount > 0
}

func (s controlSocket) close() { _ = s.file.Close() }
