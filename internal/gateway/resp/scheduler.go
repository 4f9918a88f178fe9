package resp

import (
	"slices"
	"sync"
)

const (
	// maxIdleWorkers bounds the goroutines that are kept, with their grown stacks, for later commands.
	maxIdleWorkers = 64
	// unconditionalWorkers is the number of workers that start without waitForMemory.
	unconditionalWorkers = 256
)

// scheduler runs the connections that have input on a pool of goroutines, so that an idle connection has no stack.
//
// While ready is not empty, isWorkerWaking is set, and that worker will take from it. So a command that blocks delays no
// other connection, and on one processor a single worker serves all that do not (journal/redis-gateway.md).
// A further worker first waits for memory, because each one that blocks holds a stack and a workspace (journal/broker-memory.md).
type scheduler struct {
	mutex  sync.Mutex
	wakeup sync.Cond
	// ready[head:] is the queue. A connection is in it at most once.
	ready                  []*connection
	head                   int
	idleCount, workerCount int
	// waitForMemory returns true at once unless memory is short, and otherwise false after a short time.
	waitForMemory func() (isAvailable bool)
	// isWorkerWaking is set from wakeWorker until that worker runs.
	isWorkerWaking, isClosed bool
}

func newScheduler(waitForMemory func() bool) *scheduler {
	s := &scheduler{waitForMemory: waitForMemory}
	s.wakeup.L = &s.mutex
	return s
}

func (s *scheduler) scheduleConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.head > len(s.ready)/2 {
		s.ready, s.head = slices.Delete(s.ready, 0, s.head), 0
	}
	s.ready = append(s.ready, c)
	s.wakeWorker()
}

// wakeWorker restores the invariant. The caller holds mutex.
func (s *scheduler) wakeWorker() {
	if s.isWorkerWaking || s.head == len(s.ready) {
		return
	}
	s.isWorkerWaking = true
	if s.idleCount == 0 {
		go s.runWorker()
	} else {
		s.idleCount--
		s.wakeup.Signal()
	}
}

func (s *scheduler) runWorker() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for isAvailable := false; !isAvailable && s.workerCount >= unconditionalWorkers && s.idleCount == 0; {
		s.mutex.Unlock()
		isAvailable = s.waitForMemory()
		s.mutex.Lock()
	}
	s.workerCount++
	defer func() { s.workerCount-- }()
	for {
		s.isWorkerWaking = false
		for s.head < len(s.ready) {
			c := s.ready[s.head]
			s.ready[s.head] = nil
			s.head++
			s.wakeWorker()
			s.mutex.Unlock()
			c.serve()
			s.mutex.Lock()
		}
		if s.isClosed || s.idleCount == maxIdleWorkers {
			return
		}
		s.idleCount++
		s.wakeup.Wait()
	}
}

// close ends the workers. It follows the end of the last connection.
func (s *scheduler) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.wakeup.Broadcast()
}
