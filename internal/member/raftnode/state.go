package raftnode

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
)

// raftState is the library's node and a mirror of its state. Every part of a Node may
// read it and call the library. Only Node writes the mirror, and only it and Changer write Members.
type raftState struct {
	*base.Instance
	node    *raft.RawNode
	network *peernet.Network
	applied *apply.State
	RaftID  uint64
	Members membership.Set // as node has it

	// These mirror node as of its last Ready.
	HardState *raftpb.HardState
	State     raft.StateType
	LeaderID  uint64
}

// IsLeader reports whether the member leads, as of the last Ready.
func (s *raftState) IsLeader() bool { return s.State == raft.StateLeader }

// IsVoter reports whether Members lets this member vote.
func (s *raftState) IsVoter() bool { return s.Members.FindID(s.RaftID).IsVoter }

// HasAppliedTerm reports whether the applied state includes an entry of the current term, and so every earlier commit.
func (s *raftState) HasAppliedTerm() bool { return s.applied.Term == s.HardState.GetTerm() }

// findLeader returns nil unless a peer leads.
func (s *raftState) findLeader() *peernet.Peer { return s.network.FindID(s.LeaderID) }

// isQuorum reports whether a majority of the voters satisfies isCounted, which gets nil for this member.
func (s *raftState) isQuorum(isCounted func(voter *peernet.Peer) bool) bool {
	count := 0
	for _, raftID := range s.Members.ListVoters() {
		if peer := s.network.FindID(raftID); (peer != nil || raftID == s.RaftID) && isCounted(peer) {
			count++
		}
	}
	return count >= s.Members.CountQuorum()
}

// findQuorumValue returns the highest value that a majority of the voters reaches. This member's is unlimited, and an unknown voter's is zero.
func (s *raftState) findQuorumValue(measure func(voter *peernet.Peer) int) int {
	values := make([]int, 0, base.MaxMemberCount)
	for _, member := range s.Members.List {
		if peer := s.network.FindID(member.RaftID); member.IsVoter && peer != nil {
			values = append(values, measure(peer))
		} else if member.IsVoter && member.RaftID == s.RaftID {
			values = append(values, math.MaxInt)
		}
	}
	slices.Sort(values)
	if position := len(values) - s.Members.CountQuorum(); position >= 0 {
		return values[position]
	}
	return 0
}

func (s *raftState) step(message *raftpb.Message) {
	if err := s.node.Step(message); err != nil {
		s.Logger.Debug("Raft ignored a message", "type", message.GetType(), "from", message.GetFrom(), "error", err)
	}
	s.ScheduleFlush()
}

// contactTracker holds the time at which each peer last answered this member as its leader.
type contactTracker struct {
	*raftState
	times map[*peernet.Peer]time.Duration
}

// updateQuorumTime advances the leader's time of contact with a majority.
func (c *contactTracker) updateQuorumTime() {
	var times []time.Duration
	for _, raftID := range c.Members.ListVoters() {
		if raftID == c.RaftID {
			times = append(times, c.Loop.Now())
		} else if peer := c.network.FindID(raftID); peer != nil {
			times = append(times, c.times[peer])
		}
	}
	slices.Sort(times)
	if position := len(times) - c.Members.CountQuorum(); position >= 0 {
		c.network.QuorumTime = max(c.network.QuorumTime, times[position])
	}
}

// isResponsive reports whether the leader is connected to RaftID and has heard from it within the election timeout.
func (c *contactTracker) isResponsive(raftID uint64) bool {
	peer := c.network.FindID(raftID)
	return peer != nil && peer.IsConnected() && c.IsRecent(c.times[peer], c.Config.GetElectionTimeout())
}

// hasRecentQuorum reports whether the leader can expect to commit a new entry.
func (c *contactTracker) hasRecentQuorum() bool {
	responsiveCount := 0
	for _, member := range c.Members.List {
		if member.IsVoter && (member.RaftID == c.RaftID || c.isResponsive(member.RaftID)) {
			responsiveCount++
		}
	}
	return responsiveCount >= c.Members.CountQuorum()
}
