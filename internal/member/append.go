package member

import (
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/peernet"
)

// acknowledgment is a successful MsgAppResp, and the tick in which it was sent.
type acknowledgment struct {
	term, index uint64
	tick        int
}

// admitAcknowledgment drops a repetition within one tick. Raft answers each new commit index with
// one, which would cost the leader a wakeup. If the first was lost, a later heartbeat causes another.
func (c *consensus) admitAcknowledgment(peer *peernet.Peer, message *raftpb.Message) bool {
	last := &c.remotes[peer].lastAcknowledgment
	if message.GetReject() {
		*last = acknowledgment{}
		return true
	}
	previous := *last
	*last = acknowledgment{term: message.GetTerm(), index: message.GetIndex(), tick: c.replica.env.TickCount}
	return *last != previous
}
