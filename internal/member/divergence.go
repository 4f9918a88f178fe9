package member

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/peernet"
)

// checkAppliedEntry stops this member if the sender of message has committed another entry at its applied index.
// Raft would reject that leader's appends forever, so the member would reach no index at which digests are compared.
func (c *consensus) checkAppliedEntry(sender *peernet.Peer, message *raftpb.Message) {
	r, index := c.replica, message.GetIndex()
	if message.GetType() != raftpb.MsgApp || index != r.applied.Snapshot.Index ||
		index > message.GetCommit() || message.GetLogTerm() == r.applied.Term {
		return
	}
	err := datadir.NewDivergenceError(&c.Config, fmt.Sprintf("the committed entry at log index %d has term %d here, and term %d on leader %q",
		index, r.applied.Term, message.GetLogTerm(), sender.Name))
	c.Loop.Defer(func() {
		if c.IsStopped {
			return
		}
		r.env.Counters.DigestMismatches.Add(1)
		r.releaseStore()
		// Without the marker, each restart would serve the same entry until the leader's next append.
		r.env.DiskWorker.Do(func() { err = errors.Join(err, datadir.CreateDivergenceMarker(&c.Config)) }, func() { r.halt(err) })
	})
}
