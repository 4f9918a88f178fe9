package member

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/flow"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

// Leadership leaves a slow machine. The followers judge it, because a process does not notice the time in which it does
// not run. Each sends an echo to all other voters at once, and tells the leader which of them answer decisively sooner.
// See journal/slow-leader.md.

// echoMessage asks for a FrameEchoReply with the same round, which takes the bulk link and so waits behind appends.
type echoMessage struct {
	round uint64
	// fasterIDs has the voters that the sender finds decisively better than the leader of term.
	term      uint64
	fasterIDs []uint64
}

// Code implements wire.Layout.
func (m *echoMessage) Code(c *wire.Codec) {
	c.Uint64(&m.round)
	c.Uint64(&m.term)
	wire.Slice(c, &m.fasterIDs, base.MaxMemberCount, (*wire.Codec).Uint64)
}

// leaderMonitor is a member's own part of the comparison.
type leaderMonitor struct {
	flow.Leadership
	round         flow.Round
	roundTick     int
	echoTimer     event.Timer
	hasSeenLeader bool
	// successorID is the target of this slow leader's handover, or raft.None.
	successorID uint64
	// appliedBytes and deliveredBytes, which is the sum over the peers, count from tickTime.
	appliedBytes, deliveredBytes int
	tickTime                     time.Duration
}

// echoState is what a member knows about one peer.
type echoState struct {
	score flow.Score
	// latency is of the newest round, and zero without an answer.
	latency time.Duration
	// gain is over the current leader.
	gain flow.Gain
	// received is the peer's last echo, of receiveTick.
	received    echoMessage
	receiveTick int
}

func (c *consensus) tickLeaderMonitor() {
	m := &c.leaderMonitor
	complaints := c.listComplaints()
	// The ticks of a process that is short of CPU time are longer.
	now := c.Loop.Now()
	seconds := max(now-m.tickTime, c.Config.TickInterval).Seconds()
	m.ObserveLoad(float64(m.appliedBytes)/seconds, len(complaints) > 0)
	m.ObserveDelivery(float64(m.deliveredBytes) / float64(max(len(c.replica.network.Peers), 1)) / seconds)
	m.appliedBytes, m.deliveredBytes, m.tickTime = 0, 0, now
	switch {
	case m.successorID != raft.None:
		c.continueHandover()
	case c.isLeader():
		c.handOverIfSlow(complaints)
	case c.replica.applied.Snapshot.Level < statemachine.LevelIsolation || !c.members.FindID(c.raftID).IsVoter:
	case m.round.IsDecided(c.Loop.Now()) || c.replica.env.TickCount-m.roundTick >= base.ElectionTicks:
		// At a fixed interval, the echoes could keep missing the stalls of a leader that runs periodically.
		m.echoTimer.Reset(time.Duration(c.Config.Random.Int64N(int64(c.Config.TickInterval / 2))))
	}
}

func (c *consensus) sendEchoes() {
	leader := c.replica.network.FindID(c.leaderID)
	if leader == nil {
		return
	}
	m := &c.leaderMonitor
	duration, leaderState := c.Loop.Now()-m.round.StartTime, &c.remotes[leader].echo
	m.round, m.roundTick = flow.Round{StartTime: c.Loop.Now()}, c.replica.env.TickCount
	message := echoMessage{round: uint64(m.roundTick), term: c.hardState.GetTerm()}
	for _, peer := range c.replica.network.Peers {
		state := &c.remotes[peer].echo
		state.gain.AddRound(cmp.Or(leaderState.latency, duration), cmp.Or(state.latency, duration))
		// The score keeps a single long stall from being decisive.
		if !peer.IsLearner && state.gain.IsSufficient() && state.score.IsBetterThanLeader(leaderState.score) {
			message.fasterIDs = append(message.fasterIDs, peer.RaftID)
		}
	}
	for _, peer := range c.replica.network.Peers {
		c.remotes[peer].echo.score.StartRound()
		c.remotes[peer].echo.latency = 0
		peer.Control.SendMessage(peernet.FrameEcho, &message)
	}
}

func (c *consensus) handleEcho(peer *peernet.Peer, body []byte) error {
	state := &c.remotes[peer].echo
	if err := c.replica.network.Codec.Parse(body, &state.received); err != nil {
		return err
	}
	state.receiveTick = c.replica.env.TickCount
	// Packet loss delays too few replies to show in their latency.
	if !c.Loop.IsLosingPackets() {
		peer.Bulk.SendMessage(peernet.FrameEchoReply, &echoMessage{round: state.received.round})
	}
	return nil
}

func (c *consensus) handleEchoReply(peer *peernet.Peer, body []byte) error {
	var reply echoMessage
	err := c.replica.network.Codec.Parse(body, &reply)
	if m := &c.leaderMonitor; err == nil && reply.round == uint64(m.roundTick) {
		c.remotes[peer].echo.latency = c.Loop.Now() - m.round.StartTime
		if m.round.RecordAnswer(c.Loop.Now()) || peer.RaftID == c.leaderID && m.round.IsTimelyForLeader(c.Loop.Now()) {
			c.remotes[peer].echo.score.MarkTimely()
		}
	}
	return err
}

// listComplaints returns the fasterIDs of each follower that has lately sent some.
func (c *consensus) listComplaints() (complaints [][]uint64) {
	for _, peer := range c.replica.network.Peers {
		state := &c.remotes[peer].echo
		if len(state.received.fasterIDs) > 0 && state.received.term == c.hardState.GetTerm() && c.replica.env.TickCount-state.receiveTick <= base.ElectionTicks {
			complaints = append(complaints, state.received.fasterIDs)
		}
	}
	return complaints
}

// handOverIfSlow chooses the current voter that the most followers name.
func (c *consensus) handOverIfSlow(complaints [][]uint64) {
	// Large commits fill the link of any leader, if no small ones limit their credit.
	isBulkLoading := c.IsRecent(c.proposer.stagingTime, c.Config.GetElectionTimeout()) && c.credit.GetLimit(c.Loop.Now()) == flow.MaxCreditBytes
	if len(complaints) == 0 || isBulkLoading || !c.leaderMonitor.ShouldHandOver(len(complaints), len(c.members.ListVoters()), c.Loop.Now()) {
		return
	}
	var best *peernet.Peer
	bestCount := 0
	for _, peer := range c.replica.network.Peers {
		count := 0
		for _, fasterIDs := range complaints {
			if slices.Contains(fasterIDs, peer.RaftID) {
				count++
			}
		}
		if count > bestCount && c.isResponsive(peer.RaftID) && len(c.remotes[peer].appends.held) == 0 && c.sender.GetTransfer(peer) == nil {
			best, bestCount = peer, count
		}
	}
	if best != nil && !c.isHandingOver() {
		c.Logger.Warn("handing over leadership", "reason", "another member answers sooner", "successor", best.Name, "complaint_count", len(complaints))
		c.replica.env.Counters.SlowLeaderHandovers.Add(1)
		c.leaderMonitor.RecordMove(c.Loop.Now())
		c.startSlowHandover(best.RaftID)
	}
}

func (c *consensus) startSlowHandover(successorID uint64) {
	c.leaderMonitor.successorID = successorID
	c.expectLeaderChange(reasonSlow)
	c.node.TransferLeader(successorID)
}

// continueHandover restarts a handover that Raft has just abandoned, if the successor is still acknowledging
// the leader's queued log. New proposals would refill that queue, so that no handover could succeed.
func (c *consensus) continueHandover() {
	if c.isHandingOver() {
		return
	}
	successor := c.replica.network.FindID(c.leaderMonitor.successorID)
	c.leaderMonitor.successorID = raft.None
	if successor == nil || !c.isLeader() {
		return
	}
	if appends := &c.remotes[successor].appends; appends.sentBytes > 0 && appends.stalledTicks < base.ElectionTicks/2 {
		c.startSlowHandover(successor.RaftID)
	}
}

// isHandingOver runs after every flush, so it asks Raft for its status, which allocates, only while a change is expected.
func (c *consensus) isHandingOver() bool {
	return c.replica.env.TickCount < c.leaderChange.expiryTick && c.node.BasicStatus().LeadTransferee != raft.None
}
