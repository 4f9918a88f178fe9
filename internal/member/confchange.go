package member

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/mutation"
)

// This file passes membership changes through Raft. A change is an EntryConfChange for one member,
// whose context is the whole next membership. It takes effect when it is applied.
// journal/membership-changes.md explains the rules for two voters.

var errChangingVoters = kv.Errorf(kv.CodeUnavailable, "the commit group is changing its voters or its leader")

// changer is the leader's state for membership changes.
type changer struct {
	// The last change that this member proposed created version, for the member subject, in term.
	term, version uint64
	subject       string
	// appliedTerm is that of the last entry that Raft was told is applied. Replica.applied can be ahead of it.
	appliedTerm uint64
	// commitSamples holds the commit index at the last two multiples of ElectionTicks, oldest first.
	commitSamples [2]uint64
}

// hasPendingChange reports whether the leader's log may hold a change that it has not applied.
func (c *consensus) hasPendingChange() bool {
	term := c.hardState.GetTerm()
	return c.changer.appliedTerm != term || c.changer.term == term && c.changer.version > c.members.Version
}

// proposeChange appends the entry that creates next. The caller must have checked hasPendingChange:
// Raft would replace a second change by an empty entry, which the state machine takes for a new leader's.
func (c *consensus) proposeChange(kind raftpb.ConfChangeType, subject membership.Member, next membership.Set) error {
	for index, member := range next.List {
		if member.Address == "" {
			next.List[index].Address = c.Config.FindPeer(member.Name).Address
		}
	}
	if c.node.ProposeConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: &subject.RaftID, Context: next.Encode()}) != nil {
		return errChangingVoters
	}
	c.changer.term, c.changer.version, c.changer.subject = c.hardState.GetTerm(), next.Version, subject.Name
	c.replica.env.Counters.ProposedChanges.Add(1)
	c.Logger.Info("proposed a membership change", "type", kind, "member", subject.Name, "version", next.Version)
	c.ScheduleFlush()
	return nil
}

// mustPauseProposals reports whether the leader of two voters may be promoting a third. An entry
// proposed now could be committed without the other voter, and without the third knowing that it votes.
func (c *consensus) mustPauseProposals() bool {
	return c.hasPendingChange() && c.members.CountVoters() == 2
}

// dropOwnRemoval truncates entries before this member's removal if that leaves two voters, so that both commit it.
func (c *consensus) dropOwnRemoval(entries []*raftpb.Entry) []*raftpb.Entry {
	for index, entry := range entries {
		if !membership.IsChange(entry) {
			continue
		}
		if change, next, err := membership.DecodeChange(entry); err == nil && next.CountVoters() == 2 &&
			change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == c.raftID {
			return slices.Clip(entries[:index])
		}
	}
	return entries
}

// applyConfChanges tells Raft about the changes among entries, which the state machine has just applied.
func (c *consensus) applyConfChanges(entries []*raftpb.Entry) {
	c.changer.appliedTerm = entries[len(entries)-1].GetTerm()
	if c.replica.applied.Members.Version <= c.members.Version {
		return
	}
	for _, entry := range entries {
		if !membership.IsChange(entry) {
			continue
		}
		// Raft may have restored a later checkpoint meanwhile.
		if change, next, err := membership.DecodeChange(entry); err == nil && next.Version > c.members.Version {
			c.node.ApplyConfChange(change)
			c.members = next
		}
	}
	c.replica.learnMembership(c.members)
}

func (c *consensus) tickChanger() {
	if c.replica.env.TickCount%base.ElectionTicks == 0 {
		c.changer.commitSamples = [2]uint64{c.changer.commitSamples[1], c.hardState.GetCommit()}
	}
	c.replica.learnMembership(c.members) // It may come from a checkpoint of a leader that announces none.
	c.commitAnnouncedChange()
}

// commitAnnouncedChange commits the entry of the known membership, if the log has it. Without a leader, only an
// announcement says that it is committed. Until it is applied, an election would need the votes of members that have left.
func (c *consensus) commitAnnouncedChange() {
	position := c.replica.known.Position
	if c.replica.known.Version <= c.members.Version || position.Index > c.log.EndIndex {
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
