package member

import (
	"math"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/base"
)

// The failed write of the manifest makes the store refuse all writes. A follower
// that needs a checkpoint gets no entries, so no failed append would reopen it.
func TestFollowerCatchesUpAfterFailedCheckpointCommit(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	follower := c.listOthers(leader)[0]
	follower.replica.supervisor.Node.Checkpointer.RetryTick = math.MaxInt
	leader.putMany("early", 300)
	c.requireConvergence()
	c.world.Run(time.Second)
	receiver := leader.replica.network.FindID(follower.replica.network.Known.Self.RaftID)
	follower.kill(false)
	leader.putMany("late", 2000)

	// The follower's own checkpoint fails before the leader's arrives.
	follower.start()
	c.waitUntil("Raft starts", func() bool { return follower.replica.supervisor.Node != nil })
	store := follower.replica.disk.Store
	follower.failsRenames = true
	c.waitUntil("the checkpoint fails", func() bool {
		if sending := leader.replica.supervisor.Node.Sender.GetTransfer(receiver); sending != nil && sending.Link.Conn != nil {
			sending.Link.HandleClose(base.ErrStopped)
		}
		return store.GetFailure() != nil
	})
	follower.failsRenames = false
	c.requireConvergence()
	if count := follower.replica.Counters().InstalledCheckpoints.Load(); count == 0 {
		t.Error("the follower caught up from the log, expected a checkpoint")
	}
}
