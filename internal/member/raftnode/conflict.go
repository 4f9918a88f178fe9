package raftnode

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// detectLostCommit reports whether message proves that its sender leads without the entry that this member has applied last.
// Raft must not see such a message: it would acknowledge entries that the member lacks, or replace its log by a checkpoint.
func (n *Node) detectLostCommit(message *raftpb.Message) bool {
	applied := rejoin.Position{Term: n.applied.Term, Index: n.applied.Snapshot.Index}
	entry, isFound := findConflict(message, applied, n.HardState.GetTerm())
	if isFound {
		n.Counters.DigestMismatches.Add(1)
		n.options.OnLostCommit(fmt.Sprintf("this member has applied log index %d of term %d, and leader %q has term %d at index %d",
			applied.Index, applied.Term, n.network.Known.FindID(message.GetFrom()).Name, entry.Term, entry.Index))
	}
	return isFound
}

// detectOtherHistory is detectLostCommit for the state of a received checkpoint, whose timelines reach back further than the leader's log.
func (n *Node) detectOtherHistory(message *raftpb.Message) bool {
	offered, own := n.Receiver.GetOfferedHistory(), &n.applied.Snapshot
	if offered.Index < own.Index {
		return false
	}
	seen := wire.Evidence{Head: kv.Token{Version: own.Version}, TimelineID: own.Timelines.FindID(own.Version)}
	if offered.Version >= own.Version && offered.Timelines.FindReassignedVersion(offered.Version, &seen) == 0 {
		return false
	}
	n.Counters.DigestMismatches.Add(1)
	n.options.OnLostCommit(fmt.Sprintf("this member has applied version %d, which the checkpoint of leader %q lacks",
		own.Version, n.network.Known.FindID(message.GetFrom()).Name))
	return true
}

// findConflict returns an entry of the log of message's sender that cannot be in one log with applied.
// A leader of a term before ownTerm may lack applied, so only its committed entries count.
func findConflict(message *raftpb.Message, applied rejoin.Position, ownTerm uint64) (_ rejoin.Position, isFound bool) {
	if message.GetType() == raftpb.MsgSnap {
		metadata := message.GetSnapshot().GetMetadata()
		checkpoint := rejoin.Position{Term: metadata.GetTerm(), Index: metadata.GetIndex()}
		return checkpoint, checkpoint.ConflictsWith(applied)
	}
	if message.GetType() != raftpb.MsgApp {
		return rejoin.Position{}, false
	}
	entry := rejoin.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
	for entries := message.GetEntries(); message.GetTerm() >= ownTerm || entry.Index <= message.GetCommit(); entries = entries[1:] {
		if entry.ConflictsWith(applied) {
			return entry, true
		} else if len(entries) == 0 || entry.Index >= applied.Index {
			break
		}
		entry = rejoin.Position{Term: entries[0].GetTerm(), Index: entries[0].GetIndex()}
	}
	return rejoin.Position{}, false
}
