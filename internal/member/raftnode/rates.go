package raftnode

import (
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// A successor must have minRateFactor times the leader's rate. Its short measurement can be twice too high if its links share a bottleneck.
	minRateFactor = 4
	// rateReplyTicks is how long a rateReply counts, and so spaces the measurements.
	rateReplyTicks = 100
)

// rateReply answers a FrameRateQuery with the rate at which the sender reaches a majority.
type rateReply struct{ bytesPerSecond uint64 }

// Code implements wire.Layout.
func (m *rateReply) Code(c *wire.Codec) { c.Uint64(&m.bytesPerSecond) }

// rateComparison decides the handover of a leader whose fragments fill a slow link. Echoes cannot, because an idle
// voter answers sooner at any rate, and a handover restarts the large commits. See journal/slow-links.md.
type rateComparison struct {
	*raftState
	// reply is the last answer. It came from the voter with replierID, and counts until expiryTick.
	reply      rateReply
	replierID  uint64
	expiryTick int
}

// measureRate returns the bytes a second at which recent fragments reached a majority, or zero without any.
func (c *rateComparison) measureRate() int {
	return c.findQuorumValue(func(voter *peernet.Peer) int { return voter.Bulk.GetDelivery().BytesPerSecond })
}

// isSlow reports whether a full window of fragments would outlast a handover's timeout at the recent rate, and rates can be compared.
func (c *rateComparison) isSlow() bool {
	rate := c.measureRate()
	return rate > 0 && float64(rate)*c.Config.GetElectionTimeout().Seconds() < flow.MaxWindowBytes &&
		c.applied.Snapshot.Level >= statemachine.LevelCapacity
}

// isSaturated reports whether the links, and not the congestion window, limit the fragments to any majority.
func (c *rateComparison) isSaturated() bool {
	return !c.isQuorum(func(voter *peernet.Peer) bool {
		if voter == nil {
			return true
		}
		latency := voter.Bulk.GetDelivery().Latency
		return latency > 0 && latency < flow.QueueTime/2
	})
}

// isFaster reports whether successor is known to be decisively faster than this member. Without a recent answer, it asks for one.
// load, which is the log's rate, is a lower bound of this member's rate: the last fragment may have met a retransmission.
func (c *rateComparison) isFaster(successor *peernet.Peer, load float64) bool {
	if c.TickCount >= c.expiryTick {
		successor.Control.Send([]byte{byte(peernet.FrameRateQuery)})
		return false
	}
	return c.replierID == successor.RaftID && c.reply.bytesPerSecond/minRateFactor >= max(uint64(c.measureRate()), uint64(load))
}

// handleQuery answers only once the links are measured. The leader repeats its query in each tick.
func (c *rateComparison) handleQuery(leader *peernet.Peer) {
	if rate := c.measureRate(); rate > 0 {
		leader.Control.SendMessage(peernet.FrameRateReply, &rateReply{uint64(rate)})
		return
	}
	for _, peer := range c.network.Peers {
		if !peer.IsLearner {
			peer.Bulk.MeasureRate()
		}
	}
}

func (c *rateComparison) handleReply(inbound *peernet.Inbound, reply *rateReply) {
	c.reply, c.replierID, c.expiryTick = *reply, inbound.Peer.RaftID, c.TickCount+rateReplyTicks
}
