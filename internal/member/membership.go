package member

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/wire"
)

const membershipFormat = 1

type memberInfo struct {
	name    string
	raftID  uint64
	isVoter bool
}

// membership is the Raft configuration, in name order. It is derived from the
// cluster file, so that a member with an empty disk knows it. Every checkpoint
// records it, and one that disagrees with the cluster file is refused.
type membership []memberInfo

// newMembership numbers peers, which is in name order.
func newMembership(peers []Peer) membership {
	members := make(membership, len(peers))
	for index, peer := range peers {
		members[index] = memberInfo{name: peer.Name, raftID: uint64(index + 1), isVoter: !peer.IsLearner}
	}
	return members
}

// Code implements wire.Layout.
func (m *membership) Code(c *wire.Codec) {
	wire.Slice(c, (*[]memberInfo)(m), maxMemberCount, func(c *wire.Codec, member *memberInfo) {
		c.String(&member.name)
		c.Uint64(&member.raftID)
		c.Bool(&member.isVoter)
	})
}

func (m membership) encode() []byte {
	return new(wire.Codec).Append([]byte{membershipFormat}, &m)
}

// checkEncoding returns an error unless data, from a checkpoint, encodes m.
func (m membership) checkEncoding(data []byte) error {
	var recorded membership
	if len(data) == 0 || data[0] != membershipFormat || new(wire.Codec).Parse(data[1:], &recorded) != nil {
		return fmt.Errorf("the checkpoint's member list %.32q is not in format %d", data, membershipFormat)
	}
	if !slices.Equal(recorded, m) {
		return fmt.Errorf("the cluster file has members %+v, but the store was created with %+v", m, recorded)
	}
	return nil
}

// findID returns the member with raftID, or the zero value.
func (m membership) findID(raftID uint64) memberInfo {
	if raftID == 0 || raftID > uint64(len(m)) {
		return memberInfo{}
	}
	return m[raftID-1]
}

// findName returns the member with name, which must exist.
func (m membership) findName(name string) memberInfo {
	return m[slices.IndexFunc(m, func(member memberInfo) bool { return member.name == name })]
}

func (m membership) listVoters() []uint64 {
	var voters []uint64
	for _, member := range m {
		if member.isVoter {
			voters = append(voters, member.raftID)
		}
	}
	return voters
}

// countQuorum returns the size of a majority of the voters.
func (m membership) countQuorum() int { return len(m.listVoters())/2 + 1 }

func (m membership) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: m.listVoters(), AutoLeave: new(false)}
	for _, member := range m {
		if !member.isVoter {
			state.Learners = append(state.Learners, member.raftID)
		}
	}
	return state
}
