package cli

import (
	"encoding/binary"
	"os"
	"syscall"

	"holloway.example/rootcast/internal/platform/bootclock"
)

// controlSocket connects "lease run" with its supervisor. Send errors are dropped: they mean that the peer has exited.
type controlSocket struct{ file *os.File }

// controlCommand is a signal for the supervisor to act on or, if Signal is 0, the lease's new deadline.
type controlCommand struct {
	Signal int64
	// Deadline is absolute, so that a delay of the command does not move it.
	Deadline bootclock.Time
}

func (s controlSocket) sendSignal(number syscall.Signal) {
	_ = binary.Write(s.file, binary.NativeEndian, controlCommand{Signal: int64(number)})
}

func (s controlSocket) sendDeadline(deadline bootclock.Time) {
	_ = binary.Write(s.file, binary.NativeEndian, controlCommand{Deadline: deadline})
}

func (s controlSocket) receiveCommand() (number syscall.Signal, deadline bootclock.Time, err error) {
	var command controlCommand
	err = binary.Read(s.file, binary.NativeEndian, &command)
	return syscall.Signal(command.Signal), command.Deadline, err
}

// sendExpiry tells "lease run" that the deadline passed before the program's processes had ended.
func (s controlSocket) sendExpiry() { _, _ = s.file.Write([]byte{0}) }

// receiveExpiry reports whether the supervisor, which must have exited, called sendExpiry.
func (s controlSocket) receiveExpiry() bool {
	byteCount, _ := s.file.Read(make([]byte, 1))
	return byteCount > 0
}

func (s controlSocket) close() { _ = s.file.Close() }
