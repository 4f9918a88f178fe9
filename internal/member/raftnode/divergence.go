package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/peernet"
)

// digestComparison compares one peer's digests with this member's.
type digestComparison struct {
	// pending is a sample of the peer that this member has not reached yet, or zero.
	pending apply.IndexedDigest
	// equalIndex is the highest index with equal digests. differingIndex is the highest with different ones if that is above it, and otherwise zero.
	equalIndex, differingIndex uint64
}

func (s *digestComparison) compareDigests(applied *apply.State, reported [2]apply.IndexedDigest) {
	if reported[1].Index < s.differingIndex {
		*s = digestComparison{} // The peer has restarted, possibly with an empty disk.
	}
	for _, remote := range [...]apply.IndexedDigest{s.pending, reported[0], reported[1]} {
		local := applied.GetDigest()
		if position := slices.IndexFunc(applied.Samples, func(sample apply.IndexedDigest) bool {
			return sample.Index == remote.Index
		}); position >= 0 {
			local = applied.Samples[position]
		}
		switch {
		case local.Index != remote.Index || local.Index < s.differingIndex:
		case local == remote:
			s.equalIndex, s.differingIndex = max(s.equalIndex, local.Index), 0
		default:
			s.equalIndex, s.differingIndex = min(s.equalIndex, local.Index-1), local.Index
		}
	}
	if s.pending.Index <= applied.Snapshot.Index {
		s.pending = reported[0]
	}
}

// isDifferingResponse reports whether message would count a peer with other state towards this member's majority, while
// no majority is known to have this member's state. With such a majority the peer gets the log, and so learns that it must stop.
func (r *reporter) isDifferingResponse(sender *peernet.Peer, message *raftpb.Message) bool {
	index := r.peers.Get(sender).differingIndex
	if index == 0 || !slices.Contains([]raftpb.MessageType{raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp}, message.GetType()) {
		return false
	}
	equalCount := 0
	for _, raftID := range r.network.Known.ListVoters() {
		if peer := r.network.FindID(raftID); raftID == r.RaftID || peer != nil && r.peers.Get(peer).equalIndex >= index {
			equalCount++
		}
	}
	return equalCount < r.network.Known.CountQuorum()
}
