package transport

import (
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
)

// The values of asyncWriter.result.
const (
	writePending uint32 = iota
	writeDurable
	writeFailed
)

// asyncWriter has at most one write in flight, on a thread of its own. Its completion wakes the loop.
// The worker's goroutine finishes the task of a write that fails or is short.
//
// The thread never needs a P, so neither a tree build nor a collection delays it. Linux's native
// asynchronous I/O would keep the sockets of a killed process open for 0.1 s. See journal/log-write-thread.md.
type asyncWriter struct {
	setup  sync.Once
	thread sync.WaitGroup
	// requestFD is a blocking eventfd, and completionFD the loop's. They are valid if hasThread.
	requestFD, completionFD int
	hasThread               bool
	// isWriting passes task and write from the loop's goroutine to the running batch, and back.
	isWriting atomic.Bool
	task      inlineTask
	// The thread reads write after each event of requestFD, and exits if it has no data. It then sets errno and result.
	write  event.DirectWrite
	errno  syscall.Errno
	result uint32
}

//go:linkname enterSyscall runtime.entersyscall
func enterSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// serveWrites is one system call to the runtime, so it must neither grow its stack, allocate, nor write a pointer.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (a *asyncWriter) serveWrites() {
	var counter uint64
	enterSyscall()
	for {
		_, _, errno := syscall.RawSyscall6(unix.SYS_READ, uintptr(a.requestFD), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter), 0, 0, 0)
		if errno != 0 {
			continue // EINTR
		} else if len(a.write.Data) == 0 {
			break
		}
		data, result := a.write.Data, writeFailed
		byteCount, _, errno := syscall.RawSyscall6(unix.SYS_PWRITE64,
			uintptr(a.write.Descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(a.write.Offset), 0, 0)
		if errno == 0 && int(byteCount) == len(data) {
			result = writeDurable
		}
		a.errno = errno
		a.result = result
		_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, uintptr(a.completionFD), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter), 0, 0, 0)
	}
	exitSyscall()
}

// submitWrite reports whether finishWrite will end task. It runs on the loop's goroutine, between batches.
func (a *asyncWriter) submitWrite(task inlineTask, write event.DirectWrite, p *poller) bool {
	a.setup.Do(func() {
		descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
		if a.requestFD, a.completionFD, a.hasThread = descriptor, p.wakeupFD, err == nil; a.hasThread {
			a.thread.Go(a.serveWrites)
		}
	})
	if !a.hasThread || a.isWriting.Load() {
		return false
	}
	a.task, a.write = task, write
	atomic.StoreUint32(&a.result, writePending)
	a.isWriting.Store(true)
	signalEventFD(a.requestFD)
	return true
}

// finishWrite ends the task of a write that has completed.
func (a *asyncWriter) finishWrite() {
	if !a.isWriting.Load() {
		return
	}
	result := atomic.LoadUint32(&a.result)
	if result == writePending {
		return
	}
	task, writeError := a.task, a.write.Error
	a.task, a.write = inlineTask{}, event.DirectWrite{}
	if result == writeFailed && writeError != nil {
		if *writeError = io.ErrShortWrite; a.errno != 0 {
			*writeError = a.errno
		}
	}
	a.isWriting.Store(false)
	if result == writeDurable {
		task.write.FinishWrite(true)
		task.worker.finishInline(task.workerTask) // The running batch calls task.done.
	} else {
		task.worker.resumeTask(task.workerTask)
	}
}

// close finishes the write in flight, and ends the thread. It follows the last batch of p.
func (a *asyncWriter) close(p *poller) {
	for a.finishWrite(); a.isWriting.Load(); a.finishWrite() {
		p.awaitEvents(maxBlockDuration)
		p.pollEvents()
	}
	if a.hasThread {
		signalEventFD(a.requestFD)
		a.thread.Wait()
		_ = unix.Close(a.requestFD)
	}
}
