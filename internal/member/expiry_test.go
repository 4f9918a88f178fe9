package member

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/raftnode"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

func (m *testMember) proposeExpiringKeys(t *testing.T, keyCount int) {
	body := wire.CommitBody{RecentIndex: m.snapshot.Index}
	for index := range keyCount {
		body.Txn.Operations = append(body.Txn.Operations, kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint("expiring/", index), TTL: time.Second})
	}
	m.replica.Propose(statemachine.AppendCommit(nil, 0, new(wire.Codec).Append(nil, &body)), func(err error) { t.Error(err) })
}

func TestLeaderHasOneUnappliedEntryDuringMassExpiry(t *testing.T) {
	c, _ := startVotersAtLevel(t, 1, 3, statemachine.OldestServingLevel)
	leader := c.waitForLeader()
	leader.proposeExpiringKeys(t, 30_000)
	applied, proposedCount := &leader.replica.pipeline.Applied, &leader.replica.Counters().ProposedEntries
	isExpiring := func() bool { return applied.ExpiredCount >= raftnode.MinMassExpiryCount }
	c.waitUntil("the expiry has started", isExpiring)

	c.world.WorkLatency = func(string) time.Duration { return 5 * time.Millisecond }
	startCount, startIndex := proposedCount.Load(), applied.Snapshot.Index
	var last *testProposal
	for ; isExpiring(); c.world.Run(time.Millisecond) {
		if count, appliedCount := proposedCount.Load()-startCount, applied.Snapshot.Index-startIndex; count > appliedCount+1 {
			t.Fatalf("the leader proposed %d entries while it applied %d", count, appliedCount)
		}
		last = leader.propose("other", nil)
	}
	_, err := last.waitForResult()
	c.requireNoError(err)
	c.requireConvergence()
}

func TestMassExpiryTakesLargerStepsOnASlowNetwork(t *testing.T) {
	t.Parallel()
	const keyCount, latency = 50_000, 5 * time.Millisecond
	for _, hasCommits := range []bool{false, true} {
		c := startTestCluster(t, 1, 3)
		leader := c.waitForLeader()
		leader.proposeExpiringKeys(t, keyCount)
		applied := &leader.replica.pipeline.Applied
		c.waitUntil("the expiry has started", func() bool { return applied.ExpiredCount > 0 })
		c.world.NetworkLatency = func(_, _ string) time.Duration { return latency }
		startTime := c.world.Now()
		for applied.HasDeadline && c.world.Now()-startTime < time.Minute {
			if commitTime := c.world.Now(); hasCommits {
				_, err := leader.propose("other", nil).waitForResult()
				c.requireNoError(err)
				if elapsed := c.world.Now() - commitTime; elapsed > 5*latency {
					t.Fatalf("a commit took %s, expected at most about two round trips of %s", elapsed, 2*latency)
				}
			}
			c.world.Run(latency)
		}
		// The least step in each round trip would take 8 s.
		if elapsed := c.world.Now() - startTime; elapsed > 2*time.Second {
			t.Errorf("with hasCommits %t, the expiry took %s, expected at most 2 s", hasCommits, elapsed)
		}
		c.requireConvergence()
	}
}
