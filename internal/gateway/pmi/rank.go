package pmi

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"holloway.example/rootcast/internal/platform/proctree"
)

// preemptionSignalTimeout is how long after a rank's death by SIGTERM a launcher's own SIGTERM still makes it a preemption.
const preemptionSignalTimeout = time.Second

// runRank returns once the rank's process has been reaped and, in a preempted job, its descendants have closed the PMI socket.
func (l *launcher) runRank(rank int) error {
	socket, childSocket, err := createRankSocket()
	if err != nil {
		return fmt.Errorf("create the PMI socket of rank %d: %w", rank, err)
	}
	defer socket.Close()
	command := l.buildCommand(rank, childSocket)
	// Pdeathsig covers the time until the guard exists. It is sent when the thread that started the process ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	pid, exited, err := l.processes.Start(command)
	_ = childSocket.Close()
	if err != nil {
		return fmt.Errorf("start rank %d: %w", rank, err)
	}
	if guard, err := proctree.NewGuard(-pid); err != nil {
		l.fail(fmt.Errorf("guard the process group of rank %d: %w", rank, err))
	} else {
		// The guard outlasts the rank, which may be a script that SIGTERM ends while its child writes a checkpoint.
		l.guards <- guard
	}
	connection := &rankConnection{launcher: l, rank: rank}
	streamEnded := make(chan struct{})
	l.ranks.Go(func() {
		defer close(streamEnded)
		if err := connection.serve(socket); err != nil && !errors.Is(err, errBarrierBroken) {
			l.fail(err)
		}
		if l.isPreempted.Load() {
			// A rank must not spend the grace period waiting for a response that will not come.
			_ = socket.Close()
		}
	})
	exit := <-exited
	if exit.GetStatus() == 128+int(syscall.SIGTERM) && l.running.Err() == nil {
		// The rank's peers may fail during the wait, and must not count as the first failure.
		if l.terminatedRank.CompareAndSwap(nil, connection.describeExit(exit)) {
			l.monitors.Go(l.claimFailure)
		}
		select {
		case <-l.running.Done():
		case <-time.After(preemptionSignalTimeout):
		}
	}
	if l.isPreempted.Load() {
		select {
		case <-streamEnded:
		case <-l.processesEnded:
		}
		// A nonzero status does not end a preempted job, so the other ranks must not wait for this one.
		l.refusePrograms(l.recordExit(rank, connection.programCount.Load()))
		if l.pmix != nil {
			l.refusePrograms(l.pmix.checkPreemptedExit(rank))
		}
	}
	return connection.checkExit(exit)
}

func (l *launcher) buildCommand(rank int, socket *os.File) *exec.Cmd {
	command := exec.Command(l.Argv[0], l.Argv[1:]...)
	command.Stdin, command.Stdout, command.Stderr, command.ExtraFiles = l.nullDevice, l.Stdout, l.Stderr, []*os.File{socket}
	if rank == 0 {
		command.Stdin = l.Stdin
	}
	// A client prefers the address of the newest protocol, which may be that of the scheduler's own PMIx server.
	inherited := slices.DeleteFunc(slices.Clone(l.Environment), func(variable string) bool { return strings.HasPrefix(variable, "PMIX_SERVER_URI") })
	// MPICH 5 aborts if it finds the variables of both protocols and is not told which to use. The last value of a name applies.
	command.Env = append([]string{"MPIR_CVAR_PMI_VERSION=1"}, inherited...)
	if l.pmix != nil {
		command.Env = l.pmix.buildEnvironment(rank, command.Env)
	} else if l.Layout.size > 1 {
		command.Env = append(command.Env, openMPIRefusal)
	}
	command.Env = append(command.Env,
		"PMI_FD=3", "PMI_RANK="+strconv.Itoa(rank), "PMI_SIZE="+strconv.Itoa(l.Layout.size),
		"MPI_LOCALRANKID="+strconv.Itoa(rank-l.firstRank), "MPI_LOCALNRANKS="+strconv.Itoa(l.rankCount))
	// A new session gives the rank a process group, and lets it read a terminal without SIGTTIN.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

func (c *rankConnection) describeExit(exit proctree.Exit) *JobError {
	return &JobError{Status: exit.GetStatus(), NodeIndex: c.NodeIndex, Reason: fmt.Sprintf("rank %d ended with %s", c.rank, exit)}
}

// checkExit returns an error if the rank's exit fails the job.
func (c *rankConnection) checkExit(exit proctree.Exit) error {
	if exit.GetStatus() != 0 {
		return c.describeExit(exit)
	}
	if c.pmix != nil {
		if err := c.pmix.checkExit(c.rank); err != nil {
			return err
		}
	}
	if err := c.recordExit(c.rank, c.programCount.Load()); err != nil {
		return err
	}
	unfinalizedErr := fmt.Errorf("rank %d exited without finalizing PMI", c.rank)
	switch c.inferFinalization() {
	case finalizationMissing:
		return unfinalizedErr
	case finalizationAmbiguous:
		// If the other ranks end, none has waited for this one.
		if !c.mpich.hasAmbiguousExit.Swap(true) {
			c.ranks.Go(func() { c.enforceFinalizeTimeout(unfinalizedErr) })
		}
	case finalizationComplete:
	}
	return nil
}

// finalization is whether a program that has ended called MPI_Finalize.
type finalization int

const (
	finalizationComplete finalization = iota
	finalizationAmbiguous
	finalizationMissing
)

// inferFinalization classifies the rank's latest program, which has ended.
//
// The peers of a rank that exits before MPI_Finalize may wait for it forever, outside PMI. But MPICH 5 sends "finalize"
// from an atexit handler, which _exit skips, so its absence proves nothing. See journal/process-supervision.md.
func (c *rankConnection) inferFinalization() finalization {
	switch defersFinalize, isAfterEmptyBarrier := c.defersFinalize.Load(), c.isAfterEmptyBarrier.Load(); {
	case !c.isActive.Load(), defersFinalize && isAfterEmptyBarrier:
		return finalizationComplete
	case defersFinalize:
		return finalizationAmbiguous
	default:
		return finalizationMissing
	}
}
