package pmi

import (
	"context"
	"fmt"
	"syscall"
	"time"
)

const (
	// terminationTimeout is the time from SIGTERM to SIGKILL in a job that has failed and is not preempted.
	terminationTimeout = 3 * time.Second
	// listingTimeout bounds the first listing of a preempted job's processes, in which a read of /proc can block. SIGKILL follows it.
	listingTimeout = 30 * time.Second
)

// superviseProcesses handles the launcher's signals, and returns once the job is stopping and all its processes on this node have ended.
func (l *launcher) superviseProcesses() {
	defer close(l.processesEnded)
	go l.handleSignals()
	<-l.running.Done()
	gracePeriod := max(l.GracePeriod, terminationTimeout)
	graceTimer := time.AfterFunc(max(gracePeriod, listingTimeout), l.kill)
	defer graceTimer.Stop()
	// isPreempted is read late: if a scheduler signals all processes, a rank can die before the launcher has its own SIGTERM.
	failureTimer := time.AfterFunc(terminationTimeout, func() {
		if !l.isPreempted.Load() {
			l.kill()
		}
	})
	defer failureTimer.Stop()
	// Both periods start once the processes have their SIGTERM. Until then the timers bound its sending.
	l.processes.Terminate(l.gracePeriod, func() {
		graceTimer.Reset(gracePeriod)
		failureTimer.Reset(terminationTimeout)
	})
}

// newPeerContext bounds a wait for the other launchers by timeout. In a preempted job, they first have their grace period.
func (l *launcher) newPeerContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		defer cancel(context.DeadlineExceeded)
		if sleepUnlessDone(ctx, timeout) && l.isPreempted.Load() {
			sleepUnlessDone(ctx, max(l.GracePeriod, terminationTimeout))
		}
	}()
	return ctx, func() { cancel(nil) }
}

// sleepUnlessDone returns false if ctx ends first.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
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
				l.interrupt()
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
