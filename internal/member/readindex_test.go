package member

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/peernet"
)

// After an election, a follower's ReadIndex request can reach a member that no longer leads.
func TestMisdirectedReadIndexClosesNoConnection(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	followers := c.listOthers(leader)
	sender, receiver := followers[0].replica.supervisor.Node, followers[1].replica.supervisor.Node
	followers[1].put("key", nil)
	toLeader := &followers[1].replica.network.FindID(leader.replica.supervisor.Node.RaftID).Control
	connection := toLeader.Conn
	followers[0].loop.Post(func() {
		followers[0].replica.network.FindID(receiver.RaftID).Control.SendRaft(peernet.FrameRaft, &raftpb.Message{
			Type: raftpb.MsgReadIndex.Enum(), From: new(sender.RaftID), To: new(receiver.RaftID), Entries: []*raftpb.Entry{{Data: []byte("request")}},
		}, peernet.Freshness{})
	})
	if c.world.RunUntil(time.Second, func() bool { return toLeader.Conn != connection }) {
		t.Errorf("the connection from %s to the leader was closed", followers[1].name)
	}
}

func TestReadIndexOutlastsItsTimeoutWhileAnswersArrive(t *testing.T) {
	c, leader := startQuietCluster(t, 1, 3)
	follower, delay := c.listOthers(leader)[0], time.Duration(0)
	c.world.NetworkLatency = func(from, to string) time.Duration {
		if from == leader.name && to == follower.name {
			return delay
		}
		return time.Millisecond
	}
	for delay < 1200*time.Millisecond {
		delay += 100 * time.Millisecond
		_, err := follower.confirm()
		c.requireNoError(err)
	}
}
