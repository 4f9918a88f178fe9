package member

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/wire"
)

const membershipFormat = 1

// incarnation binds a member's name to a Raft ID. A member that loses its disk gets a new one.
type incarnation struct {
	name    string
	raftID  uint64
	isVoter bool
}

// membership is the Raft configuration, with one incarnation for each name, in
// name order. It is replicated state, and is immutable once shared.
type membership []incarnation

// newMembership returns the configuration of a new store. peers is in name order.
func newMembership(peers []Peer) membership {
	members := make(membership, len(peers))
	for index, peer := range peers {
		members[index] = incarnation{name: peer.Name, raftID: uint64(index + 1), isVoter: !peer.IsLearner}
	}
	return members
}

// Code implements wire.Layout.
func (m *membership) Code(c *wire.Codec) {
	wire.Slice(c, (*[]incarnation)(m), maxMemberCount, func(c *wire.Codec, member *incarnation) {
		c.String(&member.name)
		c.Uint64(&member.raftID)
		c.Bool(&member.isVoter)
	})
}

func (m membership) encode() []byte {
	return new(wire.Codec).Append([]byte{membershipFormat}, &m)
}

func decodeMembership(data []byte) (membership, error) {
	var members membership
	if len(data) == 0 || data[0] != membershipFormat || new(wire.Codec).Parse(data[1:], &members) != nil {
		return nil, fmt.Errorf("membership %.32q is not in format %d: %w", data, membershipFormat, wire.ErrMalformed)
	}
	return members, nil
}

// findID returns the incarnation with raftID, or the zero value.
func (m membership) findID(raftID uint64) incarnation {
	if index := slices.IndexFunc(m, func(member incarnation) bool { return member.raftID == raftID }); index >= 0 {
		return m[index]
	}
	return incarnation{}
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
