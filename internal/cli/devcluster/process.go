package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// Above this many brokers, each leaf broker gets GOMAXPROCS=1, which saves two threads.
	maxMultithreadedBrokerCount = 1000
	// threadsPerBroker is about what such a broker uses, with room for load.
	threadsPerBroker = 7
)

// process is one run of a node.
type process struct {
	handle *os.Process
	exited chan struct{} // closed once the process is reaped
	err    error         // the result of Wait; valid after exited is closed
}

// getForkQueue returns the queue of a thread that never exits. Linux sends
// Pdeathsig when the forking thread exits, even if its process lives on.
var getForkQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for fork := range queue {
			fork()
		}
	}()
	return queue
})

func startProcess(command *exec.Cmd) (*process, error) {
	result := make(chan error)
	getForkQueue() <- func() { result <- command.Start() }
	if err := <-result; err != nil {
		return nil, err
	}
	started := &process{handle: command.Process, exited: make(chan struct{})}
	go func() {
		pollForExit(command.Process.Pid)
		started.err = command.Wait()
		close(started.exited)
	}()
	return started, nil
}

// pollForExit waits for a child in Go's network poller, because Cmd.Wait alone
// occupies a thread for each child. On an error it returns early, which is harmless.
func pollForExit(pid int) {
	descriptor, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(descriptor), "pidfd")
	defer file.Close()
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) bool {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			return readyCount != 0 || err != nil
		})
	}
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// checkThreadLimit refuses a cluster that would use up the machine's process IDs, and so break other programs.
func checkThreadLimit(brokerCount int) error {
	if brokerCount <= maxMultithreadedBrokerCount {
		return nil
	}
	contents, err := os.ReadFile("/proc/sys/kernel/pid_max")
	if err != nil {
		return err
	}
	limit, err := strconv.Atoi(strings.TrimSpace(string(contents)))
	if err == nil && brokerCount*threadsPerBroker > limit {
		return fmt.Errorf("%d brokers need about %d threads, and kernel.pid_max is %d", brokerCount, brokerCount*threadsPerBroker, limit)
	}
	return err
}
