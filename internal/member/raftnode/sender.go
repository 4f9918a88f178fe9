package raftnode

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/raftlog"
)

// messageSender sends Raft's messages. It may delay or drop any of them, as the network may.
type messageSender struct {
	*raftState
	contacts         *contactTracker
	log              *raftlog.Log
	startTransfer    func(peer *peernet.Peer, snapshot *raftpb.Message)
	congestionWindow congestionWindowMeter
	packer           appendPacker
	peers            peernet.States[outboundState]
}

// outboundState describes what was sent to one peer.
type outboundState struct {
	appends appendStream
	// lastAppend identifies the last append with entries on the bulk link.
	lastAppend struct{ term, index uint64 }
	// emptyAppendTick is the tick of the last empty append below the log's tail.
	emptyAppendTick    int
	lastAcknowledgment acknowledgment
}

// acknowledgment is a successful MsgAppResp, and the tick in which it was sent.
type acknowledgment struct {
	term, index uint64
	tick        int
}

func (m *messageSender) getStream(peer *peernet.Peer) *appendStream {
	return &m.peers.Get(peer).appends
}

func (m *messageSender) send(message *raftpb.Message) {
	peer := m.network.FindID(message.GetTo())
	if peer == nil {
		return
	}
	prepared := outboundMessage{Message: message}
	if message.GetIndex() >= m.HardState.GetCommit() { // The other followers get this entry now.
		m.packer.packMessage(&prepared, m.applied.Snapshot.Level)
	}
	if message.GetType() != raftpb.MsgApp || !m.getStream(peer).holdAppend(prepared, m.congestionWindow.lagIndex) {
		m.transmit(peer, prepared)
	}
}

// transmit is send without the congestion window.
func (m *messageSender) transmit(peer *peernet.Peer, prepared outboundMessage) {
	message, outbound := prepared.Message, &peer.Control
	switch kind := message.GetType(); {
	case kind == raftpb.MsgSnap:
		m.startTransfer(peer, message)
		return
	case kind == raftpb.MsgApp:
		if outbound = &peer.Bulk; !m.admitAppend(peer, message) {
			return
		}
		m.getStream(peer).recordSent(message)
	case kind == raftpb.MsgAppResp && !m.admitAcknowledgment(peer, message):
		return
	}
	if outbound.Conn != nil {
		sender := peernet.Freshness{QuorumAge: m.Loop.Now() - m.network.QuorumTime, CommitIndex: m.HardState.GetCommit()}
		m.packer.packMessage(&prepared, m.applied.Snapshot.Level)
		prepared.sendOn(outbound, sender)
	}
}

// admitAppend reports whether the bulk link has room for message.
func (m *messageSender) admitAppend(peer *peernet.Peer, message *raftpb.Message) bool {
	if peer.Bulk.Conn == nil {
		m.node.ReportUnreachable(message.GetTo())
		return false
	}
	if len(message.GetEntries()) == 0 {
		// Each commit causes an empty append to a follower whose entries are being read or paced. One in a tick suffices.
		if receiver := m.peers.Get(peer); message.GetIndex()+1 < m.log.TailStart {
			previousTick := receiver.emptyAppendTick
			receiver.emptyAppendTick = m.TickCount
			return previousTick != receiver.emptyAppendTick
		}
		return true
	}
	// In tracker.StateProbe, Raft repeats an append after every heartbeat, however large it is.
	queuedBytes, last := peer.MeasureBulkQueue(), &m.peers.Get(peer).lastAppend
	if queuedBytes > 0 && last.term == message.GetTerm() && last.index == message.GetIndex() {
		return false
	}
	if queuedBytes+base.MeasureEntries(message.GetEntries()) > base.MaxBacklogBytes {
		m.node.ReportUnreachable(message.GetTo())
		return false
	}
	last.term, last.index = message.GetTerm(), message.GetIndex()
	return true
}

// admitAcknowledgment drops a repetition within one tick. Raft answers each new commit index with
// one, which would cost the leader a wakeup. If the first was lost, a later heartbeat causes another.
func (m *messageSender) admitAcknowledgment(peer *peernet.Peer, message *raftpb.Message) bool {
	last := &m.peers.Get(peer).lastAcknowledgment
	if message.GetReject() {
		*last = acknowledgment{}
		return true
	}
	previous := *last
	*last = acknowledgment{term: message.GetTerm(), index: message.GetIndex(), tick: m.TickCount}
	return *last != previous
}

// releaseAppends sends the held appends that the congestion window allows, or all if commits wait for a lagging voter.
func (m *messageSender) releaseAppends() {
	for _, peer := range m.network.Peers {
		for s := m.getStream(peer); len(s.held) > 0; {
			if !s.mayRelease(&m.congestionWindow.CongestionWindow, m.Loop.Now()) && (peer.IsLearner || m.hasCurrentQuorum()) {
				m.Counters.AppendWaits.Add(1)
				break
			}
			m.congestionWindow.RecordSent(base.MeasureEntries(s.held[0].GetEntries()))
			m.transmit(peer, s.popAppend())
		}
	}
	m.evictPackedEntries()
}

// evictPackedEntries keeps those that a connected follower has not been sent, within the size of the log's tail.
func (m *messageSender) evictPackedEntries() {
	if len(m.packer.cached) == 0 {
		return
	}
	sentIndex := uint64(math.MaxUint64)
	for _, peer := range m.network.Peers {
		if m.IsLeader() && peer.Bulk.Conn != nil {
			sentIndex = min(sentIndex, m.getStream(peer).sentIndex)
		}
	}
	m.packer.evictEntries(sentIndex, m.Config.GetTailBytes())
}

func (m *messageSender) hasCurrentQuorum() bool {
	// A voter answers heartbeats while its disk is stalled or it receives a checkpoint. Only a late commit shows that.
	if m.congestionWindow.sampleIndex != 0 && !m.IsRecent(m.congestionWindow.sampleTime, m.Config.GetElectionTimeout()/2) {
		return false
	}
	currentCount := 1
	for _, peer := range m.network.Peers {
		if !peer.IsLearner && len(m.getStream(peer).held) == 0 && m.contacts.isResponsive(peer.RaftID) {
			currentCount++
		}
	}
	return currentCount >= m.Members.CountQuorum()
}

// observeLogGrowth raises the guaranteed bytes of the lagging followers.
func (m *messageSender) observeLogGrowth(group []proposal.Batch) {
	for _, peer := range m.network.Peers {
		if s := m.getStream(peer); len(s.held) > 0 && m.contacts.isResponsive(peer.RaftID) {
			s.observeLogGrowth(proposal.MeasureBatches(group) + base.EntryOverheadBytes)
		}
	}
}

func (m *messageSender) tick() {
	m.congestionWindow.lagIndex, m.congestionWindow.tickCommitIndex = m.congestionWindow.tickCommitIndex, m.HardState.GetCommit()
	for _, peer := range m.network.Peers {
		s := m.getStream(peer)
		s.stalledTicks++
		if len(s.held) > 0 && s.stalledTicks%base.ElectionTicks == 0 && m.contacts.isResponsive(peer.RaftID) {
			// A follower that has dropped the appends in flight sends a rejection only in reply to a further append.
			m.transmit(peer, s.popAppend())
		}
	}
}
