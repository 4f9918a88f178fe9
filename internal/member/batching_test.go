package member

import (
	"fmt"
	"testing"
	"time"
)

func TestCommitsWaitOnlyForTheWriteInProgress(t *testing.T) {
	const step, stepCount = 100 * time.Microsecond, 200
	for _, writeDuration := range []time.Duration{time.Microsecond, 2 * time.Millisecond} {
		c := newTestCluster(t, 1, 3, 0)
		c.world.WorkLatency = func(string) time.Duration { return writeDuration }
		c.startAll()
		c.requireConvergence()
		leader := c.waitForLeader()
		entries := &leader.replica.Counters().ProposedEntries
		startCount := entries.Load()
		var last *testProposal
		for range stepCount {
			for index := range 4 {
				last = leader.propose(fmt.Sprint("key", index), make([]byte, 256))
			}
			c.world.Run(step)
		}
		_, err := last.waitForResult()
		c.requireNoError(err)
		// A commit may end the wait before the leader's own write does.
		entryCount, writeCount := entries.Load()-startCount, uint64(stepCount*step/max(step, writeDuration))
		if entryCount < writeCount/2 || entryCount > 2*writeCount+2 {
			t.Errorf("%d steps with writes of %v made %d entries, expected about %d", stepCount, writeDuration, entryCount, writeCount)
		}
	}
}
