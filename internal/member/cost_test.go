package member

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

// startMovingCluster returns a cluster whose directory a/ has 128 keys. A move of them has about 80 bytes of log, and 12 KiB of work.
func startMovingCluster(t *testing.T, checkpointLogBytes int64) (c *testCluster, leader *testMember) {
	c = newTestCluster(t, 1, 3, 0)
	c.checkpointLogBytes = checkpointLogBytes
	c.startAll()
	leader = c.waitForLeader()
	for index := range 128 {
		leader.propose(fmt.Sprint("a/", index), nil)
	}
	c.requireConvergence()
	return c, leader
}

// proposeMoves moves the keys under a/ away and back pairCount times, in one entry.
func (m *testMember) proposeMoves(pairCount int) {
	var batch []byte
	for index := range 2 * pairCount {
		m.cluster.lastTag++
		prefixes := [2]string{"a/", "b/"}
		move := kv.Operation{Kind: kv.OperationMove, Key: prefixes[index%2], Value: []byte(prefixes[1-index%2]), Delta: kv.AllKeys}
		body := wire.CommitBody{RecentIndex: m.snapshot.Index, Txn: kv.Txn{Operations: []kv.Operation{move}}}
		binary.LittleEndian.PutUint64(body.ID.Client[:], m.cluster.lastTag)
		batch = statemachine.AppendCommit(batch, m.cluster.lastTag, new(wire.Codec).Append(nil, &body))
	}
	m.replica.Propose(batch, func(err error) { m.cluster.t.Errorf("the moves were refused: %v", err) })
}

func TestMovesStartCheckpointsAndEndTheLogOfAnAbsentMember(t *testing.T) {
	c, leader := startMovingCluster(t, 1<<20)
	absent := c.listOthers(leader)[0]
	absent.kill(false)
	previousCount := leader.replica.Counters().SentCheckpoints.Load()
	for range 40 {
		leader.proposeMoves(10)
		c.world.Run(100 * time.Millisecond)
	}
	if count := leader.replica.Counters().Checkpoints.Load(); count < 3 {
		t.Errorf("the leader wrote %d checkpoints for about 10 MiB of work, expected at least 3", count)
	}
	absent.start()
	c.requireConvergence()
	if count := leader.replica.Counters().SentCheckpoints.Load() - previousCount; count != 1 {
		t.Errorf("the leader sent %d checkpoints, expected 1 instead of the log", count)
	}
}

func TestFollowersAcknowledgeMovesOnlyAsTheyApplyThem(t *testing.T) {
	// The limit of 2 MiB has room for about 170 moves. The first ones are taken before their cost is known.
	const maxLagCount = 400
	c, leader := startMovingCluster(t, 1<<20)
	followers := c.listOthers(leader)
	for _, follower := range followers {
		follower.commitWorkTime = 10 * time.Millisecond
	}
	for range 400 { // The load is twice what a follower can apply.
		leader.proposeMoves(2)
		c.world.Run(20 * time.Millisecond)
		if appliedVersion := max(followers[0].snapshot.Version, followers[1].snapshot.Version); leader.snapshot.Version > appliedVersion+maxLagCount {
			t.Fatalf("the followers lag by %d moves, expected at most %d", leader.snapshot.Version-appliedVersion, maxLagCount)
		}
	}
	c.requireConvergence()
}

func TestLeaderReportsItsBacklogInTheLog(t *testing.T) {
	c, leader := startMovingCluster(t, 1<<30)
	leader.commitWorkTime = 50 * time.Millisecond
	for range 20 {
		leader.proposeMoves(50)
		c.world.Run(20 * time.Millisecond)
	}
	c.world.Run(2 * time.Minute)
	appliedCount := 0
	for _, reply := range leader.replies {
		if reply.Result == kv.CodeOK && len(reply.Results) > 1 {
			appliedCount++
		}
	}
	if appliedCount < 600 || appliedCount > 700 {
		t.Errorf("%d of a burst of 2,000 moves were applied, expected about 650", appliedCount)
	}
}
