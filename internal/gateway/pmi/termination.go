package pmi

import (
	"fmt"
	"syscall"
	"time"
)

// terminationTimeout is the time from SIGTERM to SIGKILL in a job that has failed and is not preempted.
const terminationTimeout = 3 * time.Second

// superviseProcesses handles the launcher's signals, and returns once the job is stopping and all its processes on this node have ended.
func (l *launcher) superviseProcesses() {
	defer close(l.processesEnded)
	go l.handleSignals()
	<-l.running.Done()
	defer time.AfterFunc(max(l.GracePeriod, terminationTimeout), l.kill).Stop()
	// isPreempted is read late: if a scheduler signals all processes, a rank can die before the launcher has its own SIGTERM.
	defer time.AfterFunc(terminationTimeout, func() {
		if !l.isPreempted.Load() {
			l.kill()
		}
	}).Stop()
	l.processes.Terminate(l.gracePeriod)
}

// handleSignals outlasts the processes, because the launcher may then still wait for the store.
func (l *launcher) handleSignals() {
	var requestedPreemption *JobError
	for {
		select {
		case <-l.cleanup.Done():
			return
		case received := <-l.Signals:
			failure := &JobError{Status: failureStatus, NodeIndex: l.NodeIndex, Reason: fmt.Sprintf("%s signal received", received)}
			switch number, _ := received.(syscall.Signal); number {
			case syscall.SIGUSR1, syscall.SIGUSR2:
				l.processes.SignalPrograms(number)
			case syscall.SIGTERM:
				failure.IsPreemption = true
				if l.exchange.hasNodeExited.Load() {
					requestedPreemption = failure
					go l.requestPreemption(failure)
				} else {
					l.preemptJob(failure)
				}
			default:
				l.isInterrupted.Store(true)
				if requestedPreemption != nil {
					// Other nodes may have begun their grace period, which abortJob ends only for a preemption.
					l.preemptJob(requestedPreemption)
				}
				l.fail(failure)
				l.endGracePeriod()
				time.AfterFunc(cleanupTimeout, l.stopCleanup)
			}
		}
	}
}

func (l *launcher) endGracePeriod() { time.AfterFunc(terminationTimeout, l.kill) }

// preemptJob sends SIGTERM to the node's processes. PMI is still served, because a checkpoint and MPI_Finalize may need it.
func (l *launcher) preemptJob(failure *JobError) {
	l.isPreempted.Store(true)
	l.stopRunning(failure)
}
