package member

import (
	"fmt"
	"testing"
	"time"
)

const copiedValueBytes = 8 << 10

// startCopyingCluster returns five members that know of each other's support for copies.
func startCopyingCluster(t *testing.T) (c *testCluster, leader *testMember, followers []*testMember) {
	c = newTestCluster(t, 1, 5, 0)
	c.checkpointLogBytes = DefaultCheckpointLogBytes
	c.startAll()
	c.requireConvergence()
	c.world.Run(2 * reportTicks * DefaultTickInterval)
	leader = c.waitForLeader()
	return c, leader, c.listOthers(leader)
}

// proposeLargeBatches proposes a batch on each of origins in each of roundCount milliseconds.
func (c *testCluster) proposeLargeBatches(origins []*testMember, roundCount int) (proposals []*testProposal) {
	for range roundCount {
		for _, origin := range origins {
			value := make([]byte, copiedValueBytes)
			for index := range value {
				value[index] = byte(c.world.Random.Uint32())
			}
			proposals = append(proposals, origin.propose(fmt.Sprint("key", c.lastTag), value))
		}
		c.world.Run(time.Millisecond)
	}
	return proposals
}

func (c *testCluster) requireResults(proposals []*testProposal) {
	c.t.Helper()
	for _, proposed := range proposals {
		_, err := proposed.waitForResult()
		c.requireNoError(err)
	}
}

func (c *testCluster) countIncompleteAppends() (count uint64) {
	for _, m := range c.members {
		count += m.replica.Counters().IncompleteAppends.Load()
	}
	return count
}

// setLinkLatency makes one direction of one link slower than the others.
func (c *testCluster) setLinkLatency(source, destination *testMember, latency time.Duration) {
	c.world.NetworkLatency = func(from, to string) time.Duration {
		if from == source.name && to == destination.name {
			return latency
		}
		return time.Millisecond
	}
}

func TestLeaderOmitsCopiedBatches(t *testing.T) {
	for _, copyLatency := range []time.Duration{time.Millisecond, DefaultTickInterval} {
		c, leader, followers := startCopyingCluster(t)
		c.setLinkLatency(followers[0], followers[1], copyLatency)
		const roundCount = 20
		c.requireResults(c.proposeLargeBatches(c.members, roundCount))
		c.requireConvergence()
		expected := uint64(roundCount * len(followers) * len(followers) * copiedValueBytes)
		if actual := leader.replica.Counters().OmittedAppendBytes.Load(); actual < expected || c.countIncompleteAppends() > 0 {
			t.Errorf("latency %v: the leader omitted %d bytes and %d appends were incomplete, expected at least %d and 0",
				copyLatency, actual, c.countIncompleteAppends(), expected)
		}
		for _, follower := range followers {
			if byteCount := follower.replica.consensus.proposer.copyStore.byteCount; byteCount != 0 {
				t.Errorf("latency %v: %s keeps %d bytes of copies, expected 0", copyLatency, follower.name, byteCount)
			}
		}
	}
}

func TestBatchesCommitWhenAllCopiesAreLost(t *testing.T) {
	c, _, followers := startCopyingCluster(t)
	for _, follower := range followers[1:] {
		c.world.SetBlocked(followers[0].name, follower.name, true)
	}
	startTime := c.world.Now()
	c.requireResults(c.proposeLargeBatches(followers, 20))
	if elapsed := c.world.Now() - startTime; elapsed > electionTicks*DefaultTickInterval || c.countIncompleteAppends() == 0 {
		t.Errorf("the commits took %v of simulated time with %d incomplete appends, expected under an election timeout and at least 1",
			elapsed, c.countIncompleteAppends())
	}
	c.requireConvergence()
}

func TestUnusedCopiesExpire(t *testing.T) {
	c, leader, followers := startCopyingCluster(t)
	c.world.SetBlocked(followers[0].name, leader.name, true)
	c.proposeLargeBatches(followers[:1], 3)
	store := &followers[1].replica.consensus.proposer.copyStore
	c.waitUntil("the copies arrive", func() bool { return store.byteCount > 0 })
	c.waitUntil("the copies expire", func() bool { return store.byteCount == 0 && len(store.copies) == 0 })
}

func TestFollowerWithManyUnusedCopiesSendsNone(t *testing.T) {
	c, leader, followers := startCopyingCluster(t)
	followers[0].replica.consensus.storeCopy(copyID{}, make([]byte, maxBacklogBytes+1))
	c.requireResults(c.proposeLargeBatches(followers[:1], 1))
	if omittedBytes := leader.replica.Counters().OmittedAppendBytes.Load(); omittedBytes != 0 {
		t.Errorf("the leader omitted %d bytes, expected 0", omittedBytes)
	}
}

func TestPeerWithoutSupportGetsNoCopy(t *testing.T) {
	c, leader, followers := startCopyingCluster(t)
	followers[0].replica.findPeer(followers[1].name).inbound[channelControl].supportsCopies = false
	c.requireResults(c.proposeLargeBatches(followers[:1], 1))
	if omittedCount := leader.replica.Counters().OmittedAppendBytes.Load() / copiedValueBytes; omittedCount != 3 {
		t.Errorf("the leader omitted the batch from %d appends, expected 3", omittedCount)
	}
	c.requireConvergence()
}

func TestAppendWithWrongChecksumIsIncomplete(t *testing.T) {
	id := copyID{originID: 1, forwardID: 2}
	store := copyStore{copies: []batchCopy{{copyID: id, batch: []byte("other")}}}
	if body, isComplete := store.completeAppend(&abridgedMessage{parts: []abridgedPart{{copyID: id}}}); isComplete {
		t.Errorf("body %q is complete, expected its checksum to be refused", body)
	}
}
