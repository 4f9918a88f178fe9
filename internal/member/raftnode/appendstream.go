package raftnode

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/platform/flow"
)

// appendStream holds the leader's appends for a lagging follower, and releases them within the congestion window. To Raft,
// that is a delay in the network. A current follower's appends pass it. See journal/replication-credit.md.
type appendStream struct {
	held []outboundMessage
	// sent lists the appends with entries that the follower has not acknowledged, and sentBytes is their size.
	sent      []sentAppend
	sentBytes int
	// sentIndex is the last index of the newest append that was sent.
	sentIndex uint64
	// guaranteedBytes may be released whatever the congestion window. It grows faster than the log, so the follower catches up.
	guaranteedBytes int
	// stalledTicks counts from the last acknowledgment.
	stalledTicks int
}

type sentAppend struct {
	lastIndex uint64
	byteCount int
}

func getLastIndex(message *raftpb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.GetEntries()))
}

// lacksIndex reports whether an append that ends at or before index is unacknowledged.
func (s *appendStream) lacksIndex(index uint64) bool {
	return len(s.sent) > 0 && s.sent[0].lastIndex <= index
}

// holdAppend reports whether it has taken message. A follower lags if it lacks the entry at lagIndex.
func (s *appendStream) holdAppend(message outboundMessage, lagIndex uint64) bool {
	hasEntries := len(message.GetEntries()) > 0
	isLagging := hasEntries && message.GetIndex() < lagIndex || s.lacksIndex(lagIndex)
	if len(s.held) == 0 && !isLagging {
		return false
	}
	// A later append replaces an empty one. In tracker.StateProbe, Raft also repeats one after every heartbeat.
	for len(s.held) > 0 && (s.held[len(s.held)-1].GetIndex() >= message.GetIndex()) {
		s.held = s.held[:len(s.held)-1]
	}
	s.held = append(s.held, message)
	return true
}

func (s *appendStream) recordSent(message *raftpb.Message) {
	byteCount := base.MeasureEntries(message.GetEntries())
	s.sentIndex = getLastIndex(message)
	if byteCount > 0 && (len(s.sent) == 0 || s.sent[len(s.sent)-1].lastIndex < getLastIndex(message)) {
		s.sent, s.sentBytes = append(s.sent, sentAppend{getLastIndex(message), byteCount}), s.sentBytes+byteCount
	}
}

// recordResponse takes a MsgAppResp, and returns the decrease of sentBytes.
// After a rejection, Raft sends everything from the rejected index again.
func (s *appendStream) recordResponse(response *raftpb.Message) int {
	previousBytes := s.sentBytes
	if response.GetReject() {
		s.sent, s.sentBytes = nil, 0
	}
	for len(s.sent) > 0 && s.sent[0].lastIndex <= response.GetIndex() {
		s.sent, s.sentBytes, s.stalledTicks = s.sent[1:], s.sentBytes-s.sent[0].byteCount, 0
	}
	return previousBytes - s.sentBytes
}

// isCurrent reports whether the follower is sent the whole log, and keeps acknowledging it.
func (s *appendStream) isCurrent() bool {
	return len(s.held) == 0 && (s.sentBytes == 0 || s.stalledTicks < base.ElectionTicks)
}

func (s *appendStream) observeLogGrowth(byteCount int) {
	s.guaranteedBytes = min(s.guaranteedBytes, base.MeasureEntries(s.held[0].GetEntries())) + byteCount + byteCount/4
}

func (s *appendStream) mayRelease(congestionWindow *flow.CongestionWindow, now time.Duration) bool {
	return congestionWindow.RequestBytes(s.sentBytes, now) > 0 || s.guaranteedBytes >= base.MeasureEntries(s.held[0].GetEntries())
}

func (s *appendStream) popAppend() outboundMessage {
	message := s.held[0]
	s.held[0], s.held = outboundMessage{}, s.held[1:]
	s.guaranteedBytes = max(s.guaranteedBytes-base.MeasureEntries(message.GetEntries()), 0)
	return message
}

// congestionWindowMeter feeds the leader's flow.CongestionWindow.
type congestionWindowMeter struct {
	flow.CongestionWindow
	// sampleIndex, unless it is zero, is an entry of small commits that was proposed at sampleTime.
	sampleIndex uint64
	sampleTime  time.Duration
	// lagIndex and tickCommitIndex are the commit indexes at the last two ticks.
	lagIndex, tickCommitIndex uint64
}

func (m *congestionWindowMeter) startSample(index uint64, now time.Duration) {
	m.ObserveProposal(now)
	if m.sampleIndex == 0 {
		m.sampleIndex, m.sampleTime = index, now
	}
}

func (m *congestionWindowMeter) observeCommitIndex(commitIndex uint64, now time.Duration) {
	if m.sampleIndex != 0 && m.sampleIndex <= commitIndex {
		m.sampleIndex = 0
		m.ObserveCommit(now-m.sampleTime, now)
	}
}
