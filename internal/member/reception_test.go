package member

import (
	"testing"

	"holloway.example/rootcast/internal/member/raftnode"
)

// The checkpoint could include the commit's entry, and the follower would then never learn its outcome.
func TestCommitIsRefusedWhileFollowerGetsCheckpoint(t *testing.T) {
	for name, hasArrived := range map[string]bool{"by the leader": false, "by the follower": true} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			leader := c.waitForLeader()
			follower := c.listOthers(leader)[0]
			follower.kill(false)
			leader.putMany("key", 2000)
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
