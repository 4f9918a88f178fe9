package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// dumpAfterTimeout adds the state of a program that has hung to its output: the threads of its process tree, and its goroutines.
func (p *program) dumpAfterTimeout() {
	if !errors.Is(p.fixture.Ctx.Err(), context.DeadlineExceeded) {
		return
	}
	processes, _ := procfs.AllProcs()
	childrenByParent := map[int][]int{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			childrenByParent[stat.PPID] = append(childrenByParent[stat.PPID], stat.PID)
		}
	}
	for pids := []int{p.command.Process.Pid}; len(pids) > 0; pids = append(pids[1:], childrenByParent[pids[0]]...) {
		threads, _ := procfs.AllThreads(pids[0])
		for _, thread := range threads {
			stat, _ := thread.Stat()
			waitChannel, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/wchan", pids[0], thread.PID))
			_, _ = fmt.Fprintf(p, "timeout: pid=%d ppid=%d tid=%d name=%q state=%s wchan=%s cpu_seconds=%.2f\n",
				pids[0], stat.PPID, thread.PID, stat.Comm, stat.State, waitChannel, stat.CPUTime())
		}
	}
	_ = p.command.Process.Signal(syscall.SIGQUIT)
	time.Sleep(time.Second) // The Go runtime prints its goroutines meanwhile.
}
