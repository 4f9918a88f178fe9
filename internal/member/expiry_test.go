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

func TestLeaderHasOneUnappliedEntryDuringMassExpiry(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	body := wire.CommitBody{RecentIndex: leader.snapshot.Index}
	for index := range 30_000 {
		body.Txn.Operations = append(body.Txn.Operations, kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint("expiring/", index), TTL: time.Second})
	}
	leader.replica.Propose(statemachine.AppendCommit(nil, 0, new(wire.Codec).Append(nil, &body)), func(err error) { t.Error(err) })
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
