package raftnode

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/raftlog"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// stalledCommitTicks is how long a leader may have uncommitted entries and commit none.
	stalledCommitTicks = 60
	// maxBulkDownTicks is how long a peer may be reached by the control link alone.
	maxBulkDownTicks = 40
)

// progressMonitor ends the term of a leader that commits nothing, although heartbeats keep it in office. It acts only on
// evidence against the leader's own disk or links: if all members are slow, an election would add to the outage. It also needs
// a majority without the suspect, since a leader that commits nothing still confirms reads.
type progressMonitor struct {
	*raftState
	election        *election
	contacts        *contactTracker
	log             *raftlog.Log
	appender        *raftlog.Appender
	requestPreVotes func()

	commitIndex  uint64
	stalledTicks int
	// failedPeers holds those whose bulk link has failed or was backlogged in this stall, and that have acknowledged nothing since.
	failedPeers map[*peernet.Peer]bool
	// backoff spaces the member's resignations, in case no other leader does better.
	backoff flow.Backoff
	// bulkDownTicks counts for how long a peer's bulk link has been down, or its path probed, while its control link was up.
	bulkDownTicks map[*peernet.Peer]int
}

// isPartitioned reports whether Raft must ignore peer, which only small packets may reach. Heartbeats would
// otherwise keep a leader to which no commit can be forwarded, and that has no evidence of it.
func (m *progressMonitor) isPartitioned(peer *peernet.Peer) bool {
	return m.bulkDownTicks[peer] >= maxBulkDownTicks && !hasWorkingLinks(peer) && m.isQuorum(func(voter *peernet.Peer) bool {
		return voter == nil || hasWorkingLinks(voter)
	})
}

func hasWorkingLinks(peer *peernet.Peer) bool {
	return !peer.Bulk.HasFailed && !peer.Control.HasFailed && !peer.HasFailedProbe()
}

func (m *progressMonitor) observeLinks() {
	for _, peer := range m.network.Peers {
		if peer.Bulk.IsBacklogged() {
			m.failedPeers[peer] = true
		}
		if !peer.Bulk.HasFailed && !peer.IsProbing() || peer.Control.HasFailed {
			delete(m.bulkDownTicks, peer)
			continue
		}
		m.bulkDownTicks[peer]++
		// The other followers may send nothing large. A request makes them probe their own paths to the leader.
		if peer.RaftID == m.LeaderID && m.bulkDownTicks[peer]%base.ElectionTicks == 1 && !hasWorkingLinks(peer) {
			m.requestPreVotes()
		}
		if m.bulkDownTicks[peer] == maxBulkDownTicks && !hasWorkingLinks(peer) {
			m.Logger.Warn("heartbeats reach a peer and entries do not: check the MTU of the path", "peer", peer.Name)
		}
	}
}

// tick takes the last index of the log, whether or not it is durable.
func (m *progressMonitor) tick(lastIndex uint64) {
	m.observeLinks()
	if commitIndex := m.HardState.GetCommit(); !m.IsLeader() || commitIndex != m.commitIndex || commitIndex >= lastIndex {
		m.commitIndex, m.stalledTicks = commitIndex, 0
		clear(m.failedPeers)
		return
	}
	m.stalledTicks++
	switch {
	case m.stalledTicks < stalledCommitTicks, !m.backoff.HasEnded(m.Loop.Now()):
	case !m.isQuorum(func(voter *peernet.Peer) bool { return voter != nil && m.contacts.isResponsive(voter.RaftID) }):
	case !m.isQuorum(func(voter *peernet.Peer) bool { return !m.failedPeers[voter] }):
		m.backoff.RecordMove(stalledCommitTicks*m.Config.TickInterval, m.Loop.Now())
		m.Logger.Warn("giving up leadership", "reason", "the connections that carry entries to a majority keep failing")
		m.election.stepDown(stalledCommitTicks)
	case m.stalledTicks%base.RetryTicks == 0 && m.appender.GetWriteTicks() >= stalledCommitTicks && m.isVoterAheadOfDisk():
		m.Logger.Warn("handing over leadership", "reason", "a log write is stalled, and no entry commits")
		m.election.transferLeadership(base.ReasonStalledDisk)
	}
}

// observeDelivery notes that peer has acknowledged entries or a chunk.
func (m *progressMonitor) observeDelivery(peer *peernet.Peer) { delete(m.failedPeers, peer) }

// isVoterAheadOfDisk reports whether a voter has synced an entry that the leader has not.
func (m *progressMonitor) isVoterAheadOfDisk() (isAhead bool) {
	m.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		isAhead = isAhead || !progress.IsLearner && progress.Match > m.log.EndIndex
	})
	return isAhead
}
