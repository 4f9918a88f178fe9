package proctree

import (
	"bytes"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// signalState is what /proc/PID/status shows of a process and its SIGTERM.
type signalState struct {
	isCaught, isPending bool
	// isLeftToThread means that the main thread blocks the signal, and has others, which may wait for it.
	isLeftToThread bool
	isStopped      bool
	// isZombie means that all threads have exited.
	isZombie bool
}

func readSignalState(pid int) (state signalState, isVisible bool) {
	contents, err := os.ReadFile(formatProcPath(pid, "status"))
	for line := range strings.Lines(string(contents)) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":\t"); name {
		case "State":
			state.isStopped, state.isZombie = strings.HasPrefix(value, "T"), strings.HasPrefix(value, "Z")
		case "Threads":
			state.isZombie, state.isLeftToThread = state.isZombie && value == "1", value != "1"
		case "SigBlk": // It follows Threads.
			state.isLeftToThread = state.isLeftToThread && containsSIGTERM(value)
		case "ShdPnd":
			state.isPending = containsSIGTERM(value)
		case "SigCgt":
			state.isCaught = containsSIGTERM(value)
		}
	}
	return state, err == nil
}

func containsSIGTERM(hexadecimalMask string) bool {
	mask, _ := strconv.ParseUint(hexadecimalMask, 16, 64)
	return mask&(1<<(syscall.SIGTERM-1)) != 0
}

// isWaitingForSignal reports whether the main thread of pid sleeps in sigwait(3), during which no mask shows its signals.
func isWaitingForSignal(pid int) bool {
	channel, _ := os.ReadFile(formatProcPath(pid, "wchan"))
	return bytes.Contains(channel, []byte("sigtimedwait"))
}

// isExiting is also true for a process that is hidden or has been reaped.
func isExiting(pid int) bool {
	const exitingFlag = 0x4 // PF_EXITING
	stat, err := readStat(pid)
	return err != nil || stat.Flags&exitingFlag != 0
}
