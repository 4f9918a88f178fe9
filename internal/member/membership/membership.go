// Package membership represents the members of a store, as checkpoints, log entries and announcements encode them.
package membership

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// The first byte of an encoded membership. Version 0 keeps the format that every release reads.
const (
	initialFormat   = 1
	changedFormat   = 2
	storeListFormat = 3 // release 0.7.0 and 0.8.0 wrote it, with a list of stores for some members
	spareFormat     = 4 // has spares or denials, which need feature level 7
	NewestFormat    = 5 // has a replacement, which needs feature level 8
)

// Member is one element of a Set.
type Member struct {
	Name    string
	RaftID  uint64
	IsVoter bool
	// IsSpare makes a learner the successor of a failed voter. For a voter, see IsOutgoing.
	IsSpare bool
	// Address is empty if each member takes it from its own cluster file, as at version 0.
	Address string
	// PredecessorID, unless zero, is the Raft ID of the member that this one is to replace. If the Set
	// lacks that member, it was removed as a voter, and this one has yet to get its vote.
	PredecessorID uint64
}

// FindAddress returns the member's address, or "" if neither its membership nor the cluster file has one.
func (m Member) FindAddress(config *base.Config) string {
	return cmp.Or(m.Address, config.FindPeer(m.Name).Address)
}

// IsOutgoing reports whether m is a voter whose successor has been promoted. The next change of the voters takes its vote.
func (m Member) IsOutgoing() bool { return m.IsVoter && m.IsSpare }

// Set is the set of members after some number of changes. Version 0 comes from the cluster
// file at bootstrap, and each later one from an entry of the log. Every checkpoint records it. It
// is immutable. The zero value is the membership of an empty log.
type Set struct {
	List    []Member // in name order
	Version uint64
	// NextID is above the Raft ID of every past member, so a removed member's ID is never valid again.
	NextID uint64
	// Position is that of the entry that created this version. It is zero within that entry.
	Position rejoin.Position
	// Denials refuses certificates of any role. Adding some is a change that keeps List.
	Denials wire.Denials
}

// New returns version 0 for peers, which is in name order.
func New(peers []base.Peer) Set {
	m := Set{NextID: uint64(len(peers) + 1)}
	for index, peer := range peers {
		m.List = append(m.List, Member{Name: peer.Name, RaftID: uint64(index + 1), IsVoter: !peer.IsLearner, IsSpare: peer.IsSpare})
	}
	return m
}

// Code implements wire.Layout.
func (m *Set) Code(c *wire.Codec) {
	format := uint8(initialFormat)
	switch {
	case m.HasReplacement():
		format = NewestFormat
	case len(m.Denials) > 0 || slices.ContainsFunc(m.List, func(member Member) bool { return member.IsSpare }):
		format = spareFormat
	case m.Version > 0:
		format = changedFormat
	}
	wire.Uint(c, &format)
	wire.Slice(c, &m.List, base.MaxMemberCount, func(c *wire.Codec, member *Member) {
		c.String(&member.Name)
		c.Uint64(&member.RaftID)
		c.Bool(&member.IsVoter)
		if format >= changedFormat {
			c.String(&member.Address)
		}
		if format == NewestFormat {
			c.Uint64(&member.PredecessorID)
		}
		if format >= spareFormat {
			c.Bool(&member.IsSpare)
		} else if hasList := false; format == storeListFormat {
			if c.Bool(&hasList); hasList {
				c.SkipStoreList()
			}
		}
	})
	if format >= changedFormat {
		for _, field := range [...]*uint64{&m.Version, &m.NextID, &m.Position.Term, &m.Position.Index} {
			c.Uint64(field)
		}
	}
	if format >= spareFormat {
		m.Denials.Code(c)
	}
}

// Encode returns m in the oldest format that can hold it.
func (m Set) Encode() []byte { return new(wire.Codec).Append(nil, &m) }

// Decode is the inverse of Encode. It refuses a Set without voters.
func Decode(data []byte) (m Set, err error) {
	isKnownFormat := len(data) > 0 && data[0] >= initialFormat && data[0] <= NewestFormat
	if !isKnownFormat || new(wire.Codec).Parse(data, &m) != nil || m.CountVoters() == 0 {
		return Set{}, fmt.Errorf("member list %.32q is not in format %d to %d; it may come from a later release",
			data, initialFormat, NewestFormat)
	}
	if m.Version == 0 {
		m.NextID = uint64(len(m.List) + 1)
	}
	return m, nil
}

// IsChange reports whether entry changes the membership.
func IsChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

// DecodeChange returns the change in entry, and the membership that it creates.
func DecodeChange(entry *raftpb.Entry) (*raftpb.ConfChange, Set, error) {
	change := new(raftpb.ConfChange)
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, Set{}, err
	}
	next, err := Decode(change.GetContext())
	next.Position = rejoin.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	return change, next, err
}

// PutMembers returns the next version, in which each of members replaces any member of its name.
func (m Set) PutMembers(members ...Member) Set {
	next := m.createNext()
	for _, member := range members {
		next.List = slices.DeleteFunc(next.List, func(other Member) bool { return other.Name == member.Name })
		next.List, next.NextID = append(next.List, member), max(next.NextID, member.RaftID+1)
	}
	slices.SortFunc(next.List, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return next
}

// RemoveMember returns the next version, without the member called name. That completes its replacement, unless the successor awaits its vote.
func (m Set) RemoveMember(name string) Set {
	next, removed := m.createNext(), m.FindName(name)
	if successor := m.FindSuccessor(removed); successor.RaftID != 0 && (successor.IsVoter || !removed.IsVoter || removed.IsOutgoing()) {
		successor.PredecessorID, successor.IsSpare = 0, successor.IsSpare || removed.IsSpare && !successor.IsVoter
		next = m.PutMembers(successor)
	}
	next.List = slices.DeleteFunc(next.List, func(member Member) bool { return member.Name == name })
	return next
}

// AddDenials returns the next version, and whether added denies any certificate that m accepts.
func (m Set) AddDenials(added []wire.Denial) (next Set, hasChanged bool) {
	next = m.createNext()
	next.Denials, hasChanged = m.Denials.Merge(added)
	return next, hasChanged
}

func (m Set) createNext() Set {
	return Set{List: slices.Clone(m.List), Version: m.Version + 1, NextID: m.NextID, Denials: m.Denials}
}

// FindOutgoing returns the member that IsOutgoing, of which there is at most one, or the zero value.
func (m Set) FindOutgoing() Member { return m.FindMember(Member.IsOutgoing) }

// HasReplacement reports whether any member has a PredecessorID.
func (m Set) HasReplacement() bool {
	return slices.ContainsFunc(m.List, func(member Member) bool { return member.PredecessorID != 0 })
}

// FindSuccessor returns the member that is to replace old, of which there is at most one, or the zero value.
func (m Set) FindSuccessor(old Member) Member {
	return m.FindMember(func(member Member) bool { return old.RaftID != 0 && member.PredecessorID == old.RaftID })
}

// FindID returns the member with RaftID, or the zero value.
func (m Set) FindID(raftID uint64) Member {
	return m.FindMember(func(member Member) bool { return member.RaftID == raftID })
}

// FindName returns the member with name, or the zero value.
func (m Set) FindName(name string) Member {
	return m.FindMember(func(member Member) bool { return member.Name == name })
}

// FindMember returns the first member that satisfies isMatch, or the zero value.
func (m Set) FindMember(isMatch func(Member) bool) Member {
	if index := slices.IndexFunc(m.List, isMatch); index >= 0 {
		return m.List[index]
	}
	return Member{}
}

func (m Set) listIDs(isMatch func(Member) bool) (raftIDs []uint64) {
	for _, member := range m.List {
		if isMatch(member) {
			raftIDs = append(raftIDs, member.RaftID)
		}
	}
	return raftIDs
}

// ListVoters returns the Raft IDs of the voters.
func (m Set) ListVoters() []uint64 {
	return m.listIDs(func(member Member) bool { return member.IsVoter })
}

// ListLearners returns the Raft IDs of the learners.
func (m Set) ListLearners() []uint64 {
	return m.listIDs(func(member Member) bool { return !member.IsVoter })
}

// ListSpares returns the Raft IDs of the learners that are spares.
func (m Set) ListSpares() []uint64 {
	return m.listIDs(func(member Member) bool { return member.IsSpare && !member.IsVoter })
}

// ListNames returns the name of each of raftIDs.
func (m Set) ListNames(raftIDs []uint64) (names []string) {
	for _, raftID := range raftIDs {
		names = append(names, m.FindID(raftID).Name)
	}
	return names
}

// CountVoters returns len(ListVoters()) without allocating.
func (m Set) CountVoters() (count int) {
	for _, member := range m.List {
		if member.IsVoter {
			count++
		}
	}
	return count
}

// CountQuorum returns the size of a majority of the voters.
func (m Set) CountQuorum() int { return m.CountVoters()/2 + 1 }

// BuildConfState returns m in Raft's form.
func (m Set) BuildConfState() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: m.ListVoters(), Learners: m.ListLearners(), AutoLeave: new(false)}
}

// DescribeRole sets the fields of status that the membership determines.
func (m Set) DescribeRole(member Member, status *kv.MemberStatus) {
	status.IsVoter, status.IsSpare, status.IsOutgoing = member.IsVoter, member.IsSpare && !member.IsVoter, member.IsOutgoing()
	status.Predecessor = m.FindID(member.PredecessorID).Name
}
