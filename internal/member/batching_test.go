package member

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/raftnode"
)

func TestOnlyBusyEntriesArePaced(t *testing.T) {
	const step, stepCount = 100 * time.Microsecond, 200
	for _, test := range []struct {
		batchCount, valueBytes int
		isPaced                bool
	}{
		{raftnode.BusyEntryBatches, raftnode.BusyEntryBytes / 2, true},
		{raftnode.BusyEntryBatches, 1, false},
		{1, raftnode.BusyEntryBytes, false},
	} {
		c := newTestCluster(t, 1, 3, 0)
		c.world.WorkLatency = func(string) time.Duration { return time.Microsecond }
		c.startAll()
		c.requireConvergence()
		leader := c.waitForLeader()
		entries := &leader.replica.Counters().ProposedEntries
		startCount := entries.Load()
		var last *testProposal
		for range stepCount {
			for index := range test.batchCount {
				last = leader.propose(fmt.Sprint("key", index), make([]byte, test.valueBytes))
			}
			c.world.Run(step)
		}
		_, err := last.waitForResult()
		c.requireNoError(err)
		entryCount, pacedCount := entries.Load()-startCount, uint64(stepCount*step/raftnode.BusyEntryInterval)+1
		if test.isPaced && entryCount > pacedCount || !test.isPaced && entryCount < stepCount {
			t.Errorf("%+v: %d steps made %d entries; pacing allows %d", test, stepCount, entryCount, pacedCount)
		}
	}
}
