package member

import (
	"errors"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/raftnode"
)

// startWithAbsentFollower returns a cluster whose stopped follower needs a checkpoint.
func startWithAbsentFollower(t *testing.T) (c *testCluster, leader, follower *testMember) {
	c = startTestCluster(t, 1, 3)
	leader = c.waitForLeader()
	follower = c.listOthers(leader)[0]
	follower.kill(false)
	leader.putMany("key", 2000)
	return c, leader, follower
}

// The checkpoint could include the commit's entry, and the follower would then never learn its outcome.
func TestCommitIsRefusedWhileFollowerGetsCheckpoint(t *testing.T) {
	for name, hasArrived := range map[string]bool{"by the leader": false, "by the follower": true} {
		t.Run(name, func(t *testing.T) {
			c, leader, follower := startWithAbsentFollower(t)
			follower.start()
			c.waitUntil("the transfer starts", func() bool {
				sending := leader.replica.supervisor.Node.Sender.GetTransfer(leader.replica.network.FindName(follower.name))
				return sending.IsActive() && follower.health.HasLeader && (follower.replica.supervisor.Node.Receiver.Current != nil) == hasArrived
			})
			forwardID := follower.replica.supervisor.Node.Forwarder.LastID
			_, err := follower.propose("refused", nil).waitForResult()
			if err == nil || err.Error() != raftnode.ErrCatchingUp.Error() {
				t.Errorf("the commit returned %v, expected %v", err, raftnode.ErrCatchingUp)
			}
			if wasForwarded := follower.replica.supervisor.Node.Forwarder.LastID != forwardID; wasForwarded == hasArrived {
				t.Errorf("forwarded = %t, expected %t", wasForwarded, !hasArrived)
			}
		})
	}
}

// fullMemory has no room for a second tree.
type fullMemory struct{ base.UnlimitedMemory }

func (fullMemory) CheckImport() error { return errors.New("the data does not fit") }

func TestFullFollowerLoadsCheckpointFromDisk(t *testing.T) {
	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			c, leader, follower := startWithAbsentFollower(t)
			follower.memory = fullMemory{}
			follower.start()
			counters := follower.replica.Counters()
			c.waitUntil("the checkpoint is installed", func() bool { return follower.replica.disk.Store.Checkpoint().Metadata.GetIndex() > 1000 })
			if isDamaged {
				for _, name := range follower.listCheckpointFiles() {
					c.requireNoError(follower.disk.Remove("/data/" + name))
				}
			}
			leader.putMany("later", 10)
			c.waitUntil("the follower has caught up", func() bool {
				return follower.health.IsServing && follower.snapshot.Version == leader.snapshot.Version
			})
			if follower.snapshot.Digest != leader.snapshot.Digest || (counters.Recoveries.Load() > 0) != isDamaged {
				t.Errorf("the follower has digest %x after %d recoveries, and the leader %x", follower.snapshot.Digest, counters.Recoveries.Load(), leader.snapshot.Digest)
			}
		})
	}
}

func TestLeaderThatLoadsCheckpointHandsOver(t *testing.T) {
	c, leader, follower := startWithAbsentFollower(t)
	follower.memory = fullMemory{}
	follower.start()
	c.waitUntil("the transfer starts", func() bool {
		return follower.replica.supervisor.Node != nil && follower.replica.supervisor.Node.Receiver.Current != nil
	})
	node := follower.replica.supervisor.Node
	follower.replica.disk.Pipeline.Do(func() { c.world.AddWorkTime(time.Minute) }, nil)
	c.waitUntil("the load starts", func() bool { return node.Receiver.IsLoading })
	leader.put("later", nil)
	leader.loop.Post(func() { leader.replica.supervisor.Node.HandOverTo(node.RaftID) })
	c.waitUntil("the follower leads", node.IsLeader)
	if c.world.Run(2 * time.Second); node.IsLeader() || !node.Receiver.IsLoading {
		t.Errorf("IsLeader is %t and IsLoading %t after 2 s, expected false and true", node.IsLeader(), node.Receiver.IsLoading)
	}
}
