package member

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// After an election, a follower's ReadIndex request can reach a member that no longer leads.
func TestMisdirectedReadIndexClosesNoConnection(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	followers := c.listOthers(leader)
	sender, receiver := followers[0].replica.consensus, followers[1].replica.consensus
	followers[1].put("key", nil)
	toLeader := &receiver.replica.network.FindID(leader.replica.consensus.raftID).Control
	connection := toLeader.Conn
	followers[0].loop.Post(func() {
		sender.send(&raftpb.Message{
			Type: raftpb.MsgReadIndex.Enum(), From: new(sender.raftID), To: new(receiver.raftID), Entries: []*raftpb.Entry{{Data: []byte("request")}},
		})
	})
	if c.world.RunUntil(time.Second, func() bool { return toLeader.Conn != connection }) {
		t.Errorf("the connection from %s to the leader was closed", followers[1].name)
	}
}
