package member

import (
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

// withdrawMessage follows the forwardMessage of a large commit on the bulk link. It has no reply of its own.
type withdrawMessage struct{ tag uint64 }

// Code implements wire.Layout.
func (m *withdrawMessage) Code(c *wire.Codec) { c.Uint64(&m.tag) }

// Withdraw refuses the proposed batch that consists of the large commit with tag, unless a part of it is in a log.
// It is safe from any goroutine.
func (r *Replica) Withdraw(tag uint64) {
	r.env.Loop.Post(func() {
		if r.drainInbox(); r.consensus != nil {
			r.consensus.withdrawCommit(tag)
		}
	})
}

func (c *consensus) handleWithdraw(body []byte) error {
	var message withdrawMessage
	err := c.replica.network.Codec.Parse(body, &message)
	if err == nil && c.isLeader() {
		c.withdrawCommit(message.tag)
	}
	return err
}

func (c *consensus) withdrawCommit(tag uint64) {
	c.proposer.withdrawnTags = append(c.proposer.withdrawnTags, tag)
	c.ScheduleFlush()
}

// flushWithdrawals runs once the large commits of the proposer's queue are staged.
func (c *consensus) flushWithdrawals() {
	for _, tag := range c.proposer.withdrawnTags {
		leader := c.replica.network.FindID(c.leaderID)
		if c.stager.WithdrawCommit(tag) {
			c.replica.env.Counters.WithdrawnCommits.Add(1)
		} else if leader != nil && c.replica.applied.Snapshot.Level >= statemachine.LevelIsolation {
			leader.Bulk.SendMessage(peernet.FrameWithdraw, &withdrawMessage{tag})
		}
	}
	c.proposer.withdrawnTags = nil
}
