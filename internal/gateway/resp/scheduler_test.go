package resp

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyFurtherWorkersWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isAvailable atomic.Bool
		s := newScheduler(func() bool {
			time.Sleep(time.Second)
			return isAvailable.Load()
		})
		defer s.close()
		startWorker := func(busyCount int) (getIdleCount func() int) {
			s.workerCount = busyCount
			go s.runWorker()
			return func() int {
				synctest.Wait()
				s.mutex.Lock()
				defer s.mutex.Unlock()
				return s.idleCount
			}
		}
		getIdleCount := startWorker(unconditionalWorkers)
		time.Sleep(time.Minute)
		if getIdleCount() != 0 {
			t.Fatal("a further worker started without memory")
		}
		isAvailable.Store(true)
		time.Sleep(2 * time.Second)
		if getIdleCount() != 1 {
			t.Fatal("the worker did not start once memory was available")
		}
		isAvailable.Store(false)
		s.idleCount = 0
		if startWorker(unconditionalWorkers-1)() != 1 {
			t.Error("an unconditional worker waited for memory")
		}
	})
}
