package pmi

import (
	"context"
	"fmt"
	"syscall"
	"time"
)

// terminationTimeout is the time from SIGTERM to SIGKILL in a job that has failed and is not preempted.
const terminationTimeout = 3 * time.Second

// superviseProcesses handles the launcher's signals, and returns once the job is stopping and all its processes on this node have ended.
func (l *launcher) superviseProcesses() {
	defer close(l.processesEnded)
	gracePeriod, kill := context.WithCancel(context.Background())
	defer kill()
	go l.handleSignals(gracePeriod, kill)
	<-l.running.Done()
	defer time.AfterFunc(max(l.GracePeriod, terminationTimeout), kill).Stop()
	// isPreempted is read late: if a scheduler signals all processes, a rank can die before the launcher has its own SIGTERM.
	defer time.AfterFunc(terminationTimeout, func() {
		if !l.isPreempted.Load() {
			kill()
		}
	}).Stop()
	l.processes.Terminate(gracePeriod)
}

func (l *launcher) handleSignals(ctx context.Context, kill context.CancelFunc) {
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-l.Signals:
			failure := &JobError{Status: failureStatus, NodeIndex: l.NodeIndex, Reason: fmt.Sprintf("%s signal received", received)}
			switch number, _ := received.(syscall.Signal); number {
			case syscall.SIGUSR1, syscall.SIGUSR2:
				l.processes.SignalPrograms(number)
			case syscall.SIGTERM:
				failure.IsPreemption = true
				l.preemptJob(failure)
			default:
				l.fail(failure)
				time.AfterFunc(terminationTimeout, kill)
				time.AfterFunc(cleanupTimeout, l.stopCleanup)
			}
		}
	}
}

// preemptJob sends SIGTERM to the node's processes. PMI is still served, because a checkpoint and MPI_Finalize may need it.
func (l *launcher) preemptJob(failure *JobError) {
	l.isPreempted.Store(true)
	l.stopRunning(failure)
}
