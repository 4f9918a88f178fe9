package transport

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WaitMode selects how a busy loop waits between batches. An idle loop always parks, and so does
// every loop of a process with fewer than minThreadProcCount Ps. See journal/polling.md.
type WaitMode int32

const (
	// WaitPark parks the goroutine in Go's network poller. With several Ps, each event then wakes a second thread.
	WaitPark WaitMode = iota
	// WaitPoll polls for maxPollDuration, unless other threads need the core, and then blocks the thread in the kernel.
	// It keeps its P, so leave at least two to the other goroutines. It is for machines that run no jobs.
	WaitPoll
)

const (
	minThreadProcCount = 4
	// A loop is busy after an activityInterval with minBusyBatchCount batches. Below that rate,
	// the runtime's preemptions of a goroutine that keeps its P cost more wakeups than they save.
	activityInterval  = 100 * time.Millisecond
	minBusyBatchCount = 100
	// maxBlockDuration bounds the delay of a garbage collection if the runtime's preemption signal is lost or disabled.
	maxBlockDuration = 10 * time.Millisecond
	maxPollDuration  = 200 * time.Microsecond
	// A yield that lasts minDisplacement has run another thread.
	minDisplacement = 50 * time.Microsecond
	// A displacement suspends polling in proportion to the square of its duration, because long ones set the tail latency.
	// One of maxDisplacement or more does so for maxSuspension, less a credit that builds up to maxPollCredit.
	maxDisplacement = time.Millisecond
	maxPollCredit   = 20 * time.Millisecond
	maxSuspension   = time.Second
)

// SetWaitMode takes effect within activityInterval. It is safe for concurrent use.
func (l *Loop) SetWaitMode(mode WaitMode) { l.poller.waiter.mode.Store(int32(mode)) }

// waiter decides how a poller waits. It does no I/O. Its plain fields belong to the poller's goroutine.
type waiter struct {
	mode        atomic.Int32 // a WaitMode
	holdsThread atomic.Bool  // the loop is busy, and does not park
	// workTime is how long the loop's workers have run tasks of Worker.Do in this interval. Past half of it, they need the loop's P.
	workTime atomic.Int64

	intervalStart  time.Duration
	batchCount     int
	pollResumeTime time.Duration
}

func (w *waiter) getMode() WaitMode { return WaitMode(w.mode.Load()) }

// recordBatch returns the new value of holdsThread.
func (w *waiter) recordBatch(now time.Duration, countProcs func() int) bool {
	w.batchCount++
	if elapsed := now - w.intervalStart; elapsed >= activityInterval {
		isBusy := w.batchCount >= minBusyBatchCount*int(elapsed/activityInterval)
		needsProc := time.Duration(w.workTime.Swap(0)) > elapsed/2
		w.holdsThread.Store(isBusy && !needsProc && w.getMode() != WaitPark && countProcs() >= minThreadProcCount)
		w.intervalStart, w.batchCount = now, 0
	}
	return w.holdsThread.Load()
}

func (w *waiter) mayPoll(now time.Duration) bool {
	return w.getMode() == WaitPoll && now >= w.pollResumeTime
}

// recordYield reports whether the yield from start to end has run another thread.
func (w *waiter) recordYield(start, end time.Duration) (wasDisplaced bool) {
	if end-start < minDisplacement {
		return false
	}
	fraction := min(float64(end-start)/float64(maxDisplacement), 1)
	w.pollResumeTime = max(w.pollResumeTime, end-maxPollCredit) + time.Duration(fraction*fraction*float64(maxSuspension))
	return true
}

// run calls handleEvents at once and after each wakeup, until it returns false. handleEvents must call pollEvents.
func (p *poller) run(handleEvents func() bool) {
	isOpen := true
	runBatch := func() (holdsThread bool) {
		isOpen = handleEvents()
		return p.waiter.recordBatch(readMonotonicTime(), countProcs)
	}
	for isOpen {
		p.parkUntil(func() bool { return runBatch() || !isOpen })
		for isOpen {
			p.waitOnThread()
			if !runBatch() {
				break
			}
		}
	}
}

// parkUntil calls isDone at once and after each wakeup, until it returns true. Go's network poller watches the
// epoll instance only during the call. Without a free descriptor it returns at once, and the caller waits on its thread.
func (p *poller) parkUntil(isDone func() bool) {
	duplicate, err := unix.FcntlInt(uintptr(p.epollFD), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(duplicate), "epoll")
	defer file.Close()
	raw, err := file.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool { return isDone() })
	}
	if err != nil {
		panic(fmt.Errorf("wait for the epoll instance: %w", err))
	}
}

// waitOnThread returns at an event, at a signal or after maxBlockDuration.
func (p *poller) waitOnThread() {
	now := readMonotonicTime()
	for deadline := now + maxPollDuration; now < deadline && p.waiter.mayPoll(now); {
		if p.awaitEvents(0) {
			return
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		start := now
		if now = readMonotonicTime(); p.waiter.recordYield(start, now) {
			break
		}
	}
	p.awaitEvents(maxBlockDuration)
}

// awaitEvents reports whether events are pending. It consumes none, since only a batch may do that.
func (p *poller) awaitEvents(timeout time.Duration) bool {
	descriptor, remaining := unix.PollFd{Fd: int32(p.epollFD), Events: unix.POLLIN}, unix.NsecToTimespec(int64(timeout))
	readyCount, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptor)), 1, uintptr(unsafe.Pointer(&remaining)), 0, 0, 0)
	return readyCount == 1
}

func readMonotonicTime() time.Duration { return time.Since(systemClock.start) }

func countProcs() int { return runtime.GOMAXPROCS(0) }
