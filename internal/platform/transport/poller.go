package transport

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxPollEvents bounds the readiness events of one batch.
const maxPollEvents = 256

// poller is an edge-triggered epoll instance, with an eventfd for wakeups and a timerfd.
//
// The instance is itself registered with Go's network poller, so its goroutine parks like any
// other, and holds neither a thread nor a P while idle. Every system call on the request path
// is raw. An ordinary one wakes the runtime's monitor thread, which costs more
// than the request (journal/wakeups.md).
type poller struct {
	epollFD, wakeupFD, expirationsFD int
	events                           [maxPollEvents]unix.EpollEvent
	waiter                           waiter
}

func newPoller() (*poller, error) {
	p := new(poller)
	var epollErr, wakeupErr, timerErr error
	p.epollFD, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.wakeupFD, wakeupErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.expirationsFD, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err := errors.Join(epollErr, wakeupErr, timerErr)
	if err == nil {
		// os.NewFile registers only a non-blocking descriptor. The eventfd and
		// the timerfd are never read: each write or expiration is a new edge.
		err = errors.Join(unix.SetNonblock(p.epollFD, true), p.addDescriptor(p.wakeupFD), p.addDescriptor(p.expirationsFD))
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	return p, nil
}

func (p *poller) close() {
	_, _, _ = unix.Close(p.epollFD), unix.Close(p.wakeupFD), unix.Close(p.expirationsFD)
}

// pollEvents returns the pending events without blocking. They are valid until the next call.
func (p *poller) pollEvents() []unix.EpollEvent {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(p.epollFD), uintptr(unsafe.Pointer(&p.events)), maxPollEvents, 0, 0, 0)
	requireSuccess("epoll_pwait", errno)
	if eventCount == maxPollEvents {
		p.wake() // the remaining events make no new edge
	}
	return p.events[:eventCount]
}

// wake causes another call of handleEvents. It is safe for concurrent use until close.
func (p *poller) wake() { signalEventFD(p.wakeupFD) }

func signalEventFD(descriptor int) {
	increment := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	requireSuccess("write to eventfd", errno)
}

// wakeAfter causes a call of handleEvents after delay, and cancels the previous wakeAfter.
func (p *poller) wakeAfter(delay time.Duration) {
	expiration := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))} // 0 would disarm it
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME,
		uintptr(p.expirationsFD), 0, uintptr(unsafe.Pointer(&expiration)), 0, 0, 0)
	requireSuccess("timerfd_settime", errno)
}

// addDescriptor watches descriptor for input until it is closed.
func (p *poller) addDescriptor(descriptor int) error {
	return p.controlDescriptor(unix.EPOLL_CTL_ADD, descriptor, 0)
}

// watchOutput sets whether descriptor is also watched for output space. That is off unless a write
// was short, because a Unix socket reports space each time its peer reads, and each report is a wakeup.
func (p *poller) watchOutput(descriptor int, isWatched bool) error {
	if isWatched {
		return p.controlDescriptor(unix.EPOLL_CTL_MOD, descriptor, unix.EPOLLOUT)
	}
	return p.controlDescriptor(unix.EPOLL_CTL_MOD, descriptor, 0)
}

func (p *poller) controlDescriptor(operation, descriptor int, extraEvents uint32) error {
	watched := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET | extraEvents, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollFD, operation, descriptor, &watched))
}

// requireSuccess checks a system call that fails only on invalid arguments.
func requireSuccess(name string, errno syscall.Errno) {
	if errno != 0 {
		panic(os.NewSyscallError(name, errno))
	}
}
