package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/raftlog"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/mutation"
)

var errChangingVoters = kv.Errorf(kv.CodeUnavailable, "the commit group is changing its voters or its leader")

// Changer passes membership changes through Raft, one at a time. A change is an EntryConfChange
// for at most one member, whose context is the whole next membership. It takes effect when it is applied.
// journal/membership-changes.md explains the rules for two voters.
type Changer struct {
	*raftState
	contacts        *contactTracker
	log             *raftlog.Log
	learnMembership func(membership.Set)
	// The last change that this member proposed created version, for the member Subject, in term.
	term, version uint64
	Subject       string
	// appliedTerm is that of the last entry that Raft was told is applied. applied.Term can be ahead of it.
	appliedTerm uint64
	// commitSamples holds the commit index at the last two multiples of ElectionTicks, oldest first.
	commitSamples [2]uint64
}

// HasPendingChange reports whether the leader's log may hold a change that it has not applied.
func (c *Changer) HasPendingChange() bool {
	term := c.HardState.GetTerm()
	return c.appliedTerm != term || c.term == term && c.version > c.Members.Version
}

// ProposeChange appends the entry that creates next. The caller must have checked HasPendingChange:
// Raft would replace a second change by an empty entry, which the state machine takes for a new leader's.
func (c *Changer) ProposeChange(kind raftpb.ConfChangeType, subject membership.Member, next membership.Set) error {
	for index, member := range next.List {
		if member.Address == "" && kind != raftpb.ConfChangeUpdateNode {
			next.List[index].Address = c.Config.FindPeer(member.Name).Address
		}
	}
	if c.node.ProposeConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: &subject.RaftID, Context: next.Encode()}) != nil {
		return errChangingVoters
	}
	c.term, c.version, c.Subject = c.HardState.GetTerm(), next.Version, subject.Name
	c.Counters.ProposedChanges.Add(1)
	c.Logger.Info("proposed a membership change", "type", kind, "member", subject.Name, "version", next.Version)
	c.ScheduleFlush()
	return nil
}

// ListMatchIndexes returns, by Raft ID, the log length of the leader and of each member that answers and keeps up with the log.
func (c *Changer) ListMatchIndexes() map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	c.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if raftID == c.RaftID || progress.State == tracker.StateReplicate && progress.Match >= c.commitSamples[0] && c.contacts.isResponsive(raftID) {
			indexes[raftID] = progress.Match
		}
	})
	return indexes
}

// mustPauseProposals reports whether the leader of two voters may be promoting a third. An entry
// proposed now could be committed without the other voter, and without the third knowing that it votes.
func (c *Changer) mustPauseProposals() bool {
	return c.HasPendingChange() && c.Members.CountVoters() == 2
}

// dropOwnRemoval truncates entries before this member's removal if that leaves two voters, so that both commit it.
func (c *Changer) dropOwnRemoval(entries []*raftpb.Entry) []*raftpb.Entry {
	for index, entry := range entries {
		if !membership.IsChange(entry) {
			continue
		}
		if change, next, err := membership.DecodeChange(entry); err == nil && next.CountVoters() == 2 &&
			change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == c.RaftID {
			return slices.Clip(entries[:index])
		}
	}
	return entries
}

// applyConfChanges tells Raft about the changes among entries, which the state machine has just applied.
func (c *Changer) applyConfChanges(entries []*raftpb.Entry) {
	c.appliedTerm = entries[len(entries)-1].GetTerm()
	if c.applied.Members.Version <= c.Members.Version {
		return
	}
	for _, entry := range entries {
		if !membership.IsChange(entry) {
			continue
		}
		// Raft may have restored a later checkpoint meanwhile.
		if change, next, err := membership.DecodeChange(entry); err == nil && next.Version > c.Members.Version {
			c.node.ApplyConfChange(change)
			c.Members = next
		}
	}
	c.learnMembership(c.Members)
}

func (c *Changer) tick() {
	if c.TickCount%base.ElectionTicks == 0 {
		c.commitSamples = [2]uint64{c.commitSamples[1], c.HardState.GetCommit()}
	}
	c.learnMembership(c.Members) // It may come from a checkpoint.
	c.commitAnnouncedChange()
}

// commitAnnouncedChange commits the entry of the known membership, if the log has it. Without a leader, only an
// announcement says that it is committed. Until it is applied, an election would need the votes of members that have left.
func (c *Changer) commitAnnouncedChange() {
	position := c.network.Known.Position
	if c.network.Known.Version <= c.Members.Version || position.Index > c.log.EndIndex {
		return
	}
	status := c.node.BasicStatus()
	if status.Lead != raft.None || position.Index <= status.GetCommit() {
		return
	}
	if term, err := c.log.Term(position.Index); err != nil || term != position.Term {
		return
	}
	// c.log is only the durable log, whose entry an unsynced one may have replaced.
	// An empty append makes Raft compare position with its own log before it commits.
	kind := raftpb.MsgApp
	if mutation.Enabled(mutation.CommitAnnouncedIndex) {
		kind = raftpb.MsgHeartbeat
	}
	c.step(&raftpb.Message{Type: &kind, Term: new(status.GetTerm()), Index: &position.Index, LogTerm: &position.Term, Commit: &position.Index})
}
