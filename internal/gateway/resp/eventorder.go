package resp

import (
	"errors"

	"golang.org/x/sys/unix"
)

// clientEvent is an action of the client on its end of the socket.
type clientEvent int32

const (
	noClientEvent clientEvent = iota
	clientSent
	clientRead
)

// eventOrder records whether a client first sends or first reads. The socket's queues cannot show that once it has done both.
//
// It is an epoll instance with an entry for each direction. The kernel appends an entry to the ready list within
// the client's own system call, and reports the list in that order, however late the gateway asks. The zero value is stopped.
type eventOrder struct {
	isRecording     bool
	epollDescriptor int
}

// startRecording discards the earlier events of the socket. Input that is already unread counts as clientSent.
func (o *eventOrder) startRecording(socketDescriptor int) (err error) {
	o.stopRecording()
	// An epoll instance has one entry for each descriptor number. The entry outlives the duplicate.
	duplicate, err := unix.FcntlInt(uintptr(socketDescriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(duplicate) }()
	if o.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	o.isRecording = true
	err = errors.Join(
		unix.EpollCtl(o.epollDescriptor, unix.EPOLL_CTL_ADD, duplicate, &unix.EpollEvent{Events: unix.EPOLLOUT | unix.EPOLLET, Fd: int32(clientRead)}),
		unix.EpollCtl(o.epollDescriptor, unix.EPOLL_CTL_ADD, socketDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(clientSent)}),
	)
	if err != nil {
		o.stopRecording()
		return err
	}
	o.takeFirstEvent() // the entry of a writable socket starts on the ready list
	return nil
}

// takeFirstEvent does not block.
func (o *eventOrder) takeFirstEvent() clientEvent {
	var events [1]unix.EpollEvent
	if count, _ := unix.EpollWait(o.epollDescriptor, events[:], 0); count <= 0 {
		return noClientEvent
	}
	return clientEvent(events[0].Fd)
}

func (o *eventOrder) stopRecording() {
	if o.isRecording {
		_ = unix.Close(o.epollDescriptor)
		o.isRecording = false
	}
}
