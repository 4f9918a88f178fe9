package raftnode

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/checkpoint"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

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

// leaderMonitor moves leadership off a slow machine. The followers measure the leader, because a process cannot
// measure the time in which it does not run. Each sends an echo to all other voters at once, and tells the leader
// which of them answer decisively sooner. See journal/slow-leader.md.
type leaderMonitor struct {
	*raftState
	election         *election
	contacts         *contactTracker
	congestionWindow *congestionWindowMeter
	getStream        func(*peernet.Peer) *appendStream
	getTransfer      func(*peernet.Peer) *checkpoint.Transfer

	peers peernet.States[echoState]
	flow.Leadership
	rates         rateComparison
	round         flow.Round
	roundTick     int
	echoTimer     event.Timer
	hasSeenLeader bool
	// hasComplained means that this member's last echo under the current leader had fasterIDs.
	hasComplained bool
	// quietEndTick is when a follower that has deferred appends sends echoes again. Its acknowledgments
	// release the log in bursts, behind which the replies of any leader would be late.
	quietEndTick int
	// successorID is the target of this slow leader's handover, or raft.None.
	successorID uint64
	// attemptIndex was the commit index when Raft last started that handover.
	attemptIndex uint64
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

// tick takes the time at which the stager last held a commit, and whether appends wait for this member's apply.
func (m *leaderMonitor) tick(stagingTime time.Duration, hasDeferredAppends bool) {
	if hasDeferredAppends {
		m.quietEndTick = m.TickCount + base.ElectionTicks
	}
	complaints := m.listComplaints()
	// The ticks of a process that is short of CPU time are longer.
	now := m.Loop.Now()
	seconds := max(now-m.tickTime, m.Config.TickInterval).Seconds()
	m.ObserveLoad(float64(m.appliedBytes)/seconds, len(complaints) > 0)
	m.ObserveComplaints(len(complaints) > 0, now)
	complaintCount := len(complaints)
	if m.hasComplained {
		complaintCount++
	}
	if complaintCount > 0 && flow.IsLeaderSlow(complaintCount, len(m.Members.ListVoters())) {
		m.ObserveSlowLeader(now)
	}
	m.ObserveDelivery(float64(m.deliveredBytes) / float64(max(len(m.network.Peers), 1)) / seconds)
	m.appliedBytes, m.deliveredBytes, m.tickTime = 0, 0, now
	switch {
	case m.successorID != raft.None:
		m.continueHandover()
	case m.IsLeader():
		m.handOverIfSlow(complaints, stagingTime)
	case !m.IsVoter(), m.TickCount < m.quietEndTick:
	case m.round.IsDecided(m.Loop.Now()) || m.TickCount-m.roundTick >= base.ElectionTicks:
		// At a fixed interval, the echoes could keep missing the stalls of a leader that runs periodically.
		m.echoTimer.Reset(time.Duration(m.Config.Random.Int64N(int64(m.Config.TickInterval / 2))))
	}
}

// observeLeaderChange restarts the comparison.
func (m *leaderMonitor) observeLeaderChange() {
	for _, state := range m.peers {
		state.gain = 0
	}
	if m.hasSeenLeader {
		m.RecordMove(m.Loop.Now())
	}
	m.hasSeenLeader, m.hasComplained = true, false
}

func (m *leaderMonitor) sendEchoes() {
	leader := m.findLeader()
	if leader == nil {
		return
	}
	duration, leaderState := m.Loop.Now()-m.round.StartTime, m.peers.Get(leader)
	m.round, m.roundTick = flow.Round{StartTime: m.Loop.Now()}, m.TickCount
	message := echoMessage{round: uint64(m.roundTick), term: m.HardState.GetTerm()}
	for _, peer := range m.network.Peers {
		state := m.peers.Get(peer)
		state.gain.AddRound(cmp.Or(leaderState.latency, duration), cmp.Or(state.latency, duration))
		// The score keeps a single long stall from being decisive.
		if !peer.IsLearner && state.gain.IsSufficient() && state.score.IsBetterThanLeader(leaderState.score) {
			message.fasterIDs = append(message.fasterIDs, peer.RaftID)
		}
	}
	m.hasComplained = len(message.fasterIDs) > 0
	for _, peer := range m.network.Peers {
		m.peers.Get(peer).score.StartRound()
		m.peers.Get(peer).latency = 0
		peer.Control.SendMessage(peernet.FrameEcho, &message)
	}
}

func (m *leaderMonitor) handleEcho(inbound *peernet.Inbound, message *echoMessage) {
	state := m.peers.Get(inbound.Peer)
	state.received, state.receiveTick = *message, m.TickCount
	// Packet loss delays too few replies to show in their latency. Nor does a backlog of apply, which would delay all commits of a successor.
	isApplyLate := !m.IsLeader() && m.applied.Snapshot.Index < m.congestionWindow.lagIndex
	if !m.Loop.IsLosingPackets() && !isApplyLate {
		inbound.Peer.Bulk.SendMessage(peernet.FrameEchoReply, &echoMessage{round: message.round})
	}
}

func (m *leaderMonitor) handleEchoReply(inbound *peernet.Inbound, reply *echoMessage) {
	if reply.round != uint64(m.roundTick) {
		return
	}
	state, now := m.peers.Get(inbound.Peer), m.Loop.Now()
	state.latency = now - m.round.StartTime
	if m.round.RecordAnswer(now) || inbound.Peer.RaftID == m.LeaderID && m.round.IsTimelyForLeader(now) {
		state.score.MarkTimely()
	}
}

// listComplaints returns the fasterIDs of each follower that has lately sent some.
func (m *leaderMonitor) listComplaints() (complaints [][]uint64) {
	for _, peer := range m.network.Peers {
		state := m.peers.Get(peer)
		if len(state.received.fasterIDs) > 0 && state.received.term == m.HardState.GetTerm() && m.TickCount-state.receiveTick <= base.ElectionTicks {
			complaints = append(complaints, state.received.fasterIDs)
		}
	}
	return complaints
}

func (m *leaderMonitor) hasAcknowledged(peer *peernet.Peer, index uint64) (hasIndex bool) {
	m.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasIndex = hasIndex || raftID == peer.RaftID && progress.Match >= index
	})
	return hasIndex
}

// handOverIfSlow chooses the current voter that the most followers name. Commits are refused until it has the whole log, so it must
// keep pace with the majority. A voter that the log does not reach is idle, and so answers echoes soonest.
func (m *leaderMonitor) handOverIfSlow(complaints [][]uint64, stagingTime time.Duration) {
	if len(complaints) == 0 || !m.ShouldHandOver(len(complaints), len(m.Members.ListVoters()), m.Loop.Now()) {
		return
	}
	// Large commits fill the link of any leader, if no small ones limit their congestion window. Where that is slow, the rates decide.
	isBulkLoading := m.IsRecent(stagingTime, m.Config.GetElectionTimeout()) && m.congestionWindow.GetLimit(m.Loop.Now()) == flow.MaxCongestionWindowBytes
	isSlow := m.rates.isSlow()
	if (isBulkLoading || m.IsBusy()) && (!isSlow || !m.rates.isSaturated()) {
		return
	}
	// A transfer fills the link of any leader too, and a successor would send it again from its start.
	if slices.ContainsFunc(m.network.Peers, func(peer *peernet.Peer) bool { return m.getTransfer(peer).IsAdvancing() }) {
		return
	}
	var best *peernet.Peer
	bestCount := 0
	for _, peer := range m.network.Peers {
		count := 0
		for _, fasterIDs := range complaints {
			if slices.Contains(fasterIDs, peer.RaftID) {
				count++
			}
		}
		if count > bestCount && m.contacts.isResponsive(peer.RaftID) && m.getStream(peer).isCurrent() && m.getTransfer(peer) == nil &&
			m.hasAcknowledged(peer, m.congestionWindow.lagIndex) {
			best, bestCount = peer, count
		}
	}
	// An overfilled link would outlast the handover, which would still start the backoff.
	if best != nil && !m.election.isHandingOver() && !best.Bulk.IsOverfilled() && (!isSlow || m.rates.isFaster(best, m.MeasureLoad())) {
		m.Logger.Warn("handing over leadership", "reason", "another member answers sooner", "successor", best.Name, "complaint_count", len(complaints))
		m.Counters.SlowLeaderHandovers.Add(1)
		m.RecordMove(m.Loop.Now())
		m.startSlowHandover(best.RaftID)
	}
}

func (m *leaderMonitor) startSlowHandover(successorID uint64) {
	m.successorID, m.attemptIndex = successorID, m.HardState.GetCommit()
	m.election.startHandover(successorID, base.ReasonSlow)
}

// continueHandover restarts a handover that Raft has just abandoned, if the successor is still receiving the leader's queued log,
// at most one attempt behind the majority. New proposals would refill that queue, so that no handover could succeed.
func (m *leaderMonitor) continueHandover() {
	if m.election.isHandingOver() {
		return
	}
	successor := m.network.FindID(m.successorID)
	m.successorID = raft.None
	if successor == nil || !m.IsLeader() || !m.hasAcknowledged(successor, m.attemptIndex) {
		return
	}
	// One retransmission behind the queue of a slow link can stall the appends for longer than an attempt.
	if appends := m.getStream(successor); appends.sentBytes > 0 && appends.stalledTicks < 2*base.ElectionTicks ||
		successor.Bulk.HasFragments() && !successor.Bulk.IsBacklogged() && m.contacts.isResponsive(successor.RaftID) {
		m.startSlowHandover(successor.RaftID)
	}
}

// collectEchoScores returns nil unless this member is a follower with a leader, since no other sends echoes.
func (m *leaderMonitor) collectEchoScores() map[string]flow.Score {
	if m.IsLeader() || m.LeaderID == raft.None || !m.IsVoter() {
		return nil
	}
	scores := map[string]flow.Score{}
	for _, peer := range m.network.Peers {
		scores[peer.Name] = m.peers.Get(peer).score
	}
	return scores
}
