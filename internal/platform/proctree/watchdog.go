package proctree

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/bootclock"
)

// A scheduler that suspends a job sends SIGTSTP, and SIGSTOP a little later: Slurm after 2 s. The tree is guarded meanwhile.
const suspensionNoticeDuration, guardInterval = 3 * time.Second, 50 * time.Millisecond

// Watchdog makes the kernel kill the calling process at a deadline, even if it is then stopped or frozen.
// That kills each program that has Pdeathsig, and all processes that the tree had when a SIGTSTP announced the stop.
type Watchdog struct{ timerID int32 }

// signalEvent is struct sigevent with SIGEV_SIGNAL.
type signalEvent struct {
	value  uintptr
	number int32
	_      [60 - unsafe.Sizeof(uintptr(0))]byte
}

// NewWatchdog returns a Watchdog without a deadline. From then on, SIGTSTP does not stop the caller.
func (t *Tree) NewWatchdog() (*Watchdog, error) {
	w, event := new(Watchdog), signalEvent{number: int32(syscall.SIGKILL)}
	// CLOCK_BOOTTIME also counts a suspension of the machine.
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&w.timerID))); errno != 0 {
		return nil, fmt.Errorf("create the watchdog's timer: %w", errno)
	}
	notices := make(chan os.Signal, 1)
	signal.Notify(notices, syscall.SIGTSTP)
	go func() {
		guards := map[int]Guard{}
		for range notices {
			for endTime := time.Now().Add(suspensionNoticeDuration); time.Now().Before(endTime); time.Sleep(guardInterval) {
				t.updateGuards(guards)
			}
		}
	}()
	return w, nil
}

// updateGuards gives each process of the tree a guard, as far as descriptors are available.
func (t *Tree) updateGuards(guards map[int]Guard) {
	for pid, guard := range guards {
		if isReaped(pid) {
			guard.Close()
			delete(guards, pid)
		}
	}
	for _, descendant := range t.listProcesses() {
		if _, isGuarded := guards[descendant.pid]; !isGuarded && !isLowOnDescriptors(len(guards)) {
			if guard, err := NewGuard(descendant.pid); err == nil {
				guards[descendant.pid] = guard
			}
		}
	}
}

// isLowOnDescriptors leaves half of the caller's descriptors to walks.
func isLowOnDescriptors(guardCount int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil || uint64(2*guardCount*len(Guard{})) >= limit.Cur
}

// SetDeadline replaces the deadline.
func (w *Watchdog) SetDeadline(deadline bootclock.Time) { w.setTimer(max(deadline, 1)) }

// Stop removes the deadline.
func (w *Watchdog) Stop() { w.setTimer(0) }

func (w *Watchdog) setTimer(deadline bootclock.Time) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline))}
	// The call fails only for an invalid argument.
	_, _, _ = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(w.timerID), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}
