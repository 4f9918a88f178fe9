package pmi

import (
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
	// hasStarted is set once a rank has sent the requests of MPICH 5.
	hasStarted bool
	// uninitializedExit describes a rank that has exited without init, which fails the job only with hasStarted.
	uninitializedExit error
}

// recordMPICHStart returns an error if a rank would wait in MPI_Init for one that has exited.
func (l *launcher) recordMPICHStart() error {
	l.mpich.mutex.Lock()
	defer l.mpich.mutex.Unlock()
	if !l.mpich.hasStarted {
		time.AfterFunc(l.Timeout, func() {
			if count := l.exchange.initializedCount.Load(); count < int64(l.rankCount) {
				l.fail(fmt.Errorf("start-up: only %d of the node's %d ranks initialized PMI within %s", count, l.rankCount, l.Timeout))
			}
		})
	}
	l.mpich.hasStarted = true
	return l.mpich.uninitializedExit
}

// recordUninitializedExit returns an error if another rank waits for rank in MPI_Init.
func (l *launcher) recordUninitializedExit(rank int) error {
	l.mpich.mutex.Lock()
	defer l.mpich.mutex.Unlock()
	l.mpich.uninitializedExit = fmt.Errorf("rank %d exited without initializing PMI, which other ranks of the node use", rank)
	if l.mpich.hasStarted {
		return l.mpich.uninitializedExit
	}
	return nil
}

// checkSharedMemoryReleased resolves the ambiguous exits once all of the node's ranks have exited.
// The last of them to call MPI_Finalize removes the file, so it remains if any has not. Its absence proves nothing.
func (l *launcher) checkSharedMemoryReleased() error {
	if !l.mpich.hasAmbiguousExit.Load() {
		return nil
	}
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(l.formatKeySpaceName()))
	path := fmt.Sprintf("/dev/shm/mpich_shm_%x_%d", hash.Sum32(), l.NodeIndex)
	var status syscall.Stat_t
	if syscall.Lstat(path, &status) != nil || int(status.Uid) != os.Geteuid() {
		return nil
	}
	_ = os.Remove(path) // No rank is left to use it.
	return fmt.Errorf("a rank called MPI_Abort or exited without finalizing MPI: it did not release %s", path)
}
