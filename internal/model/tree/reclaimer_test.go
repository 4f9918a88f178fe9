package tree

import "testing"

func TestReclaimWaitsOnlyOnceForStrandedCleanups(t *testing.T) {
	var waiter cleanupWaiter
	var executedCount uint64
	// countReads runs a wait in which one cleanup is executed between two reads, up to executableCount.
	countReads := func(queuedCount, executableCount uint64) (readCount int) {
		waiter.waitUntilExecuted(func() (uint64, uint64) {
			readCount, executedCount = readCount+1, min(executedCount+1, executableCount)
			return queuedCount, executedCount
		})
		return readCount
	}
	if readCount := countReads(10, 7); readCount < maxIdlePolls {
		t.Errorf("the wait with 3 stranded cleanups ended after %d reads, expected at least %d", readCount, maxIdlePolls)
	}
	if readCount := countReads(20, 17); readCount != 10 {
		t.Errorf("the next wait ended after %d reads, expected 10", readCount)
	}
	executedCount = 20 // GOMAXPROCS has risen again.
	countReads(20, 20)
	if countReads(30, 30); executedCount != 30 {
		t.Errorf("the last wait ended after %d cleanups, expected 30", executedCount)
	}
}
