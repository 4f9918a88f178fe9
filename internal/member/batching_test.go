package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyBusyEntriesArePaced(t *testing.T) {
	const step, stepCount = 100 * time.Microsecond, 200
	for _, test := range []struct {
		batchCount, valueBytes int
		isPaced                bool
	}{
		{busyEntryBatches, busyEntryBytes / 2, true},
		{busyEntryBatches, 1, false},
		{1, busyEntryBytes, false},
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
		entryCount, pacedCount := entries.Load()-startCount, uint64(stepCount*step/busyEntryInterval)+1
		if test.isPaced && entryCount > pacedCount || !test.isPaced && entryCount < stepCount {
			t.Errorf("%+v: %d steps made %d entries; pacing allows %d", test, stepCount, entryCount, pacedCount)
		}
	}
}

func TestRepeatedAcknowledgmentIsSentOnceInEachTick(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	follower := c.listOthers(c.waitForLeader())[0].replica
	admitResponse := func(index uint64, isRejection bool) bool {
		return follower.consensus.admitAcknowledgment(follower.network.Peers[0], &raftpb.Message{Index: &index, Reject: &isRejection})
	}
	admitted := []bool{admitResponse(7, false), admitResponse(7, false), admitResponse(8, false), admitResponse(8, true), admitResponse(8, false)}
	follower.env.TickCount++
	if admitted = append(admitted, admitResponse(8, false)); !slices.Equal(admitted, []bool{true, false, true, true, true, true}) {
		t.Errorf("admitted is %v, expected only the second response to be dropped", admitted)
	}
}
