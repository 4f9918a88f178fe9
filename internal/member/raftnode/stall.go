package raftnode

import (
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// stalledFollowerTicks leaves a leader that detects the stall itself the time for a handover.
	stalledFollowerTicks = stalledCommitTicks + base.RetryTicks
	// preVoteTicks is how long a pre-vote request counts. It covers the election timeout of a voter without a leader.
	preVoteTicks = 2 * base.ElectionTicks
)

// stallMonitor lets a follower end the term of a leader that sends heartbeats and commits nothing. That leader cannot decide
// this, since it cannot distinguish a voter that is down from one that only it does not reach.
//
// A voter requests pre-votes while it has no leader, or while its commit index has waited stalledFollowerTicks for the leader.
// A stalled follower ends the term once a majority without the leader does so, which can therefore elect another.
// Until then nothing changes, and the leader still confirms reads.
type stallMonitor struct {
	*raftState
	election *election
	messages *messageSender

	// leaderCommitIndex is the highest that a leader has reported. stalledTicks counts the waiting at commitIndex.
	leaderCommitIndex, commitIndex uint64
	stalledTicks                   int
	// preVoteExpiryTicks holds the tick from which a peer's last request no longer counts.
	preVoteExpiryTicks map[*peernet.Peer]int
	// backoff spaces the elections, in case no other leader does better.
	backoff flow.Backoff
}

// observeMessage takes every message from peer, even if Raft does not see it. The fault behind a pre-vote request may be at the leader.
func (m *stallMonitor) observeMessage(peer *peernet.Peer, message *raftpb.Message) {
	if message.GetType() == raftpb.MsgPreVote {
		m.preVoteExpiryTicks[peer] = m.TickCount + preVoteTicks
		if leader := m.findLeader(); leader != nil && leader != peer {
			leader.RequestProbe()
		}
	}
}

// resetWait is called when the leader changes, and when a checkpoint transfer advances.
func (m *stallMonitor) resetWait() { m.stalledTicks = 0 }

// tick takes the last durable index. isReady is false while this member may not campaign, or is itself a cause of delay.
func (m *stallMonitor) tick(endIndex uint64, isReady bool) {
	leader, commitIndex := m.findLeader(), m.HardState.GetCommit()
	if leader == nil || commitIndex != m.commitIndex || commitIndex >= max(endIndex, m.leaderCommitIndex) {
		m.commitIndex, m.stalledTicks = commitIndex, 0
		return
	}
	// A follower that has committed its whole log and still receives entries waits for its own link.
	isReceiving := commitIndex >= endIndex && m.TickCount-leader.PartialFrameTick < base.ElectionTicks
	if !isReady || !m.IsVoter() || isReceiving {
		return
	}
	m.stalledTicks++
	if m.stalledTicks < stalledFollowerTicks || !m.backoff.HasEnded(m.Loop.Now()) {
		return
	}
	if m.isQuorum(func(voter *peernet.Peer) bool {
		return voter == nil || voter != leader && m.TickCount < m.preVoteExpiryTicks[voter] && hasWorkingLinks(voter)
	}) {
		m.backoff.RecordMove(stalledFollowerTicks*m.Config.TickInterval, m.Loop.Now())
		m.Logger.Warn("ending the leader's term", "reason", "no entry commits, and a majority requests an election", "leader", leader.Name)
		m.election.raiseTerm(m.HardState.GetTerm() + 1)
	} else if m.stalledTicks%base.ElectionTicks == 0 {
		m.requestPreVotes()
	}
}

// requestPreVotes bypasses Raft's campaign, which would forget the leader. Raft ignores the responses, so the requests need no log position.
func (m *stallMonitor) requestPreVotes() {
	for _, peer := range m.network.Peers {
		if !peer.IsLearner && peer.RaftID != m.LeaderID {
			m.messages.send(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: &m.RaftID, To: &peer.RaftID, Term: m.HardState.Term})
		}
	}
}
