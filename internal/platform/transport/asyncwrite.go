package transport

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
)

// The ABI of linux/aio_abi.h on a little-endian machine, which package unix lacks.
const (
	aioCommandWrite = 1
	aioFlagEventFD  = 1
)

type aioRequest struct {
	_                   [3]uint32 // aio_data and aio_key
	writeFlags          uint32
	command, _          uint16
	descriptor          uint32
	address, byteCount  uint64
	offset, _           int64
	flags, completionFD uint32
}

type aioCompletion struct {
	_         [2]uint64
	result, _ int64
}

// asyncWriter has at most one write in flight, with Linux's native asynchronous I/O. Its completion wakes the loop.
// The worker's goroutine repeats a write that is refused, fails or is short, and so finds the error to report.
type asyncWriter struct {
	// context is zero if the system has refused one.
	context uintptr
	setup   sync.Once
	// isWriting passes the remaining fields from the loop's goroutine to the running batch, and back.
	isWriting atomic.Bool
	task      inlineTask
	data      []byte
	request   aioRequest
	requests  [1]*aioRequest
}

// submitWrite reports whether finishWrite will end task. It runs on the loop's goroutine, between batches.
func (a *asyncWriter) submitWrite(task inlineTask, write event.DirectWrite, p *poller) bool {
	a.setup.Do(func() { _, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&a.context)), 0) })
	if a.context == 0 || a.isWriting.Load() {
		return false
	}
	a.task, a.data, a.requests[0] = task, write.Data, &a.request
	a.request = aioRequest{
		writeFlags: unix.RWF_NOWAIT, command: aioCommandWrite, descriptor: uint32(write.Descriptor),
		address: uint64(uintptr(unsafe.Pointer(&write.Data[0]))), byteCount: uint64(len(write.Data)), offset: write.Offset,
		flags: aioFlagEventFD, completionFD: uint32(p.wakeupFD),
	}
	a.isWriting.Store(true)
	// The call is not raw, because ext4 may wait for its journal in spite of RWF_NOWAIT.
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&a.requests)))
	if errno != 0 {
		a.isWriting.Store(false)
	}
	return errno == 0
}

// finishWrite ends the task of a write that has completed. A nil timeout waits for that.
func (a *asyncWriter) finishWrite(timeout *unix.Timespec) {
	if !a.isWriting.Load() {
		return
	}
	var completion aioCompletion
	var count uintptr
	var errno unix.Errno
	if timeout != nil {
		count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 0, 1, uintptr(unsafe.Pointer(&completion)), uintptr(unsafe.Pointer(timeout)), 0)
	} else {
		count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, a.context, 1, 1, uintptr(unsafe.Pointer(&completion)), 0, 0)
	}
	if errno == unix.EINTR || errno == 0 && count == 0 {
		return
	}
	requireSuccess("io_getevents", errno)
	task, isDurable := a.task, completion.result == int64(len(a.data))
	a.task, a.data = inlineTask{}, nil
	a.isWriting.Store(false)
	if isDurable {
		task.write.FinishWrite(true)
		task.worker.finishInline(task.workerTask)
	} else {
		task.worker.resumeTask(task.workerTask)
	}
}

func (a *asyncWriter) close() {
	for a.isWriting.Load() {
		a.finishWrite(nil)
	}
	if a.context != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, a.context, 0, 0)
	}
}
