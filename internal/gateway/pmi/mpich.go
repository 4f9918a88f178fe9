package pmi

import (
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// mpichState covers what MPICH 5 does in the node's shared memory and not through PMI: it waits there in MPI_Init,
// and its MPI_Finalize may send no request.
type mpichState struct {
	// hasAmbiguousExit is set once a rank has exited that may not have called MPI_Finalize.
	hasAmbiguousExit atomic.Bool

	mutex sync.Mutex
	// programCount is the highest count of init requests at which a rank has sent the requests of MPICH 5.
	programCount int64
	// firstExit is the exited rank with the fewest init requests, or nil.
	firstExit *rankExit
	// anyExited is closed when firstExit is first set.
	anyExited chan struct{}
	// pendingEnd is nil unless some, but not all, of the node's ranks have ended the current program.
	pendingEnd *programEnd
}

// programEnd completes when all of the node's ranks have sent an init request after one MPICH 5 program. No rank starts its next program before it,
// because all programs of a job use one name for their shared memory, and one that dies while it waits must leave nothing there.
// mpichState.mutex guards the fields until done is closed.
type programEnd struct {
	rankCount   int
	isAmbiguous bool
	// err is set if a rank has not called MPI_Finalize.
	err  error
	done chan struct{}
}

type rankExit struct {
	rank         int
	programCount int64
}

// overdueExitPrefix starts a value of pmi/reserve that describes an ambiguous exit whose timeout has passed.
const overdueExitPrefix = "overdue: "

// sharedMemoryPollInterval applies after FinalizeTimeout. A rank that is late for a program may yet create the program's shared memory.
const sharedMemoryPollInterval = time.Second

// recordMPICHStart returns an error if a rank would wait in MPI_Init for one that has exited.
func (l *launcher) recordMPICHStart(programCount int64) error {
	l.mpich.mutex.Lock()
	defer l.mpich.mutex.Unlock()
	if l.mpich.programCount == 0 {
		time.AfterFunc(l.Timeout, func() {
			if count := l.exchange.initializedCount.Load(); count < int64(l.rankCount) {
				l.fail(fmt.Errorf("start-up: only %d of the node's %d ranks initialized PMI within %s", count, l.rankCount, l.Timeout))
			}
		})
	}
	l.mpich.programCount = max(l.mpich.programCount, programCount)
	return l.mpich.checkFirstExit()
}

// recordExit returns an error if another rank waits in MPI_Init for one that has exited.
func (l *launcher) recordExit(rank int, programCount int64) error {
	l.mpich.mutex.Lock()
	defer l.mpich.mutex.Unlock()
	if l.mpich.firstExit == nil {
		close(l.mpich.anyExited)
	}
	if l.mpich.firstExit == nil || programCount < l.mpich.firstExit.programCount {
		l.mpich.firstExit = &rankExit{rank: rank, programCount: programCount}
	}
	return l.mpich.checkFirstExit()
}

// checkFirstExit requires mutex.
func (m *mpichState) checkFirstExit() error {
	if exit := m.firstExit; exit != nil && exit.programCount < m.programCount {
		return fmt.Errorf("rank %d exited without initializing PMI for program %d, which other ranks of the node run", exit.rank, exit.programCount+1)
	}
	return nil
}

// recordProgramEnd sets previousEnd. The node's last rank completes it.
func (c *rankConnection) recordProgramEnd(isAmbiguous bool) {
	c.previousEnd = nil
	if !c.defersFinalize.Load() {
		return
	}
	c.mpich.mutex.Lock()
	defer c.mpich.mutex.Unlock()
	if c.mpich.pendingEnd == nil {
		c.mpich.pendingEnd = &programEnd{done: make(chan struct{})}
	}
	end := c.mpich.pendingEnd
	c.previousEnd, end.rankCount, end.isAmbiguous = end, end.rankCount+1, end.isAmbiguous || isAmbiguous
	if end.rankCount < c.rankCount {
		return
	}
	if end.isAmbiguous {
		end.err = c.checkSharedMemoryReleased()
	}
	c.mpich.pendingEnd = nil
	close(end.done)
}

// checkPreviousProgram is the equivalent of checkExit for a program whose end shows only by the next init request.
// It waits for previousEnd, as MPI_Init would.
func (c *rankConnection) checkPreviousProgram() error {
	program := fmt.Sprintf("program %d of rank %d", c.programCount.Load(), c.rank)
	var timeout <-chan time.Time
	switch c.inferFinalization() {
	case finalizationMissing:
		return fmt.Errorf("%s exited without finalizing PMI", program)
	case finalizationAmbiguous:
		timeout = time.After(c.FinalizeTimeout)
		c.recordProgramEnd(true)
	case finalizationComplete:
		c.recordProgramEnd(false)
	}
	if c.previousEnd == nil {
		return nil
	}
	for {
		select {
		case <-c.previousEnd.done:
			if err := c.previousEnd.err; err != nil {
				return fmt.Errorf("after %s: %w", program, err)
			}
			return nil
		case <-timeout:
			if !c.isPreempted.Load() && c.hasUnfinalizedRank(c.previousEnd) {
				return fmt.Errorf("%s exited without finalizing PMI, and the node's ranks did not all call MPI_Finalize within --finalize-timeout %s", program, c.FinalizeTimeout)
			}
			timeout = time.After(sharedMemoryPollInterval)
		case <-c.mpich.anyExited:
			return nil // recordMPICHStart fails the job if the next program needs that rank.
		case <-c.refusal.refused:
			return nil
		case <-c.job.Done():
			return nil
		}
	}
}

// hasUnfinalizedRank reports whether end is pending and its program has not released its shared memory.
// That end is pending proves nothing by itself: a rank's script may run other steps before its next init request.
func (l *launcher) hasUnfinalizedRank(end *programEnd) bool {
	l.mpich.mutex.Lock() // Once end completes, the file may belong to the next program.
	defer l.mpich.mutex.Unlock()
	return l.mpich.pendingEnd == end && l.findSharedMemory() != ""
}

// enforceFinalizeTimeout fails the job if a rank still runs FinalizeTimeout after an ambiguous exit.
// Another node may be late only because of an outage, so each launcher judges its own ranks.
func (l *launcher) enforceFinalizeTimeout(exitErr error) {
	if l.waitForAllExits(l.FinalizeTimeout) {
		return
	}
	reason := fmt.Sprintf("%v, and the other ranks did not exit within --finalize-timeout %s", exitErr, l.FinalizeTimeout)
	if l.exchange.hasNodeExited.Load() {
		l.replacePadding(overdueExitPrefix + reason)
		// Launchers of release 0.5.0 and earlier do not watch pmi/reserve.
		if l.waitForAllExits(l.Timeout) {
			return
		}
	}
	l.fail(errors.New(reason))
}

// waitForAllExits returns false if the job still runs after timeout.
func (l *launcher) waitForAllExits(timeout time.Duration) bool {
	select {
	case <-l.running.Done():
	case <-l.exchange.allExited:
	case <-time.After(timeout):
		return false
	}
	return true
}

// checkSharedMemoryReleased resolves the ambiguous exits once all of the node's ranks have ended a program.
func (l *launcher) checkSharedMemoryReleased() error {
	path := l.findSharedMemory()
	if path == "" {
		return nil
	}
	_ = os.Remove(path) // No rank is left to use it.
	return fmt.Errorf("a rank called MPI_Abort or exited without finalizing MPI: it did not release %s", path)
}

// findSharedMemory returns the path of the node's shared memory file, or "" if it does not exist.
// The last rank to call MPI_Finalize removes the file, so it remains if any has not. Its absence proves nothing.
func (l *launcher) findSharedMemory() string {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(l.formatKeySpaceName()))
	path := fmt.Sprintf("/dev/shm/mpich_shm_%x_%d", hash.Sum32(), l.NodeIndex)
	var status syscall.Stat_t
	if syscall.Lstat(path, &status) != nil || int(status.Uid) != os.Geteuid() {
		return ""
	}
	return path
}
