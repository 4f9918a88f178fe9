package rejoin

import (
	"slices"
	"strings"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// RevocableFence records that State.IsDamaged rests only on the reports of voters. The member may have missed their
// removal, after which they may hold any store. It is zero if the mark has another cause, and once a recovery has begun.
type RevocableFence struct {
	// reporters holds names, because a member that is added again has a new Raft ID. Spaces separate them.
	reporters string
	// membershipVersion is the newest that was known at a report. After a restart, the member may know only an older one.
	membershipVersion uint64
}

// Code implements wire.Layout.
func (f *RevocableFence) Code(c *wire.Codec) {
	c.String(&f.reporters)
	c.Uint64(&f.membershipVersion)
}

// IsSet reports whether f is not the zero value.
func (f *RevocableFence) IsSet() bool { return f.reporters != "" }

// MarkDamaged sets IsDamaged, so that only a recovery clears it.
func (s *State) MarkDamaged() { s.IsDamaged, s.Fence = true, RevocableFence{} }

// fenceStore stops the member, because successor has replaced its store. If reporter is empty, the fence is irrevocable.
func (m *Machine) fenceStore(successor kv.StoreID, reporter string, output *Output) {
	m.recordRollback(output)
	state, wasRecovered := m.state, m.IsRecovered() || m.state.Fence.IsSet() && m.wasRecovered
	if fence := &state.Fence; reporter == "" || state.IsDamaged && !fence.IsSet() {
		state.MarkDamaged()
	} else {
		if names := strings.Fields(fence.reporters); !slices.Contains(names, reporter) {
			fence.reporters = strings.Join(append(names, reporter), " ")
		}
		state.IsDamaged, fence.membershipVersion = true, max(fence.membershipVersion, m.config.GetMembershipVersion())
	}
	if m.fencedTicks == 0 || state != m.state {
		m.changeStore(state, output)
	}
	m.successor, m.fencedTicks, m.wasRecovered = successor, answerLifetimeTicks, wasRecovered
}

// revokeFence undoes fenceStore once a committed membership, not older than the reports, has none of the reporters' names.
func (m *Machine) revokeFence(output *Output) {
	fence := m.state.Fence
	if !fence.IsSet() || m.config.GetMembershipVersion() < fence.membershipVersion ||
		slices.ContainsFunc(strings.Fields(fence.reporters), m.config.HasMember) {
		return
	}
	m.state.IsDamaged, m.successor, m.fencedTicks = false, 0, 0
	m.clearRevocableFence(output)
	if m.wasRecovered {
		m.phase = phaseRecovered
	}
}

// clearRevocableFence leaves State.IsDamaged as it is.
func (m *Machine) clearRevocableFence(output *Output) {
	if m.state.Fence.IsSet() {
		m.state.Fence = RevocableFence{}
		m.saveState(output)
	}
}

// IsFenced reports whether the member has recently heard that its store was replaced, or waits for the removal of the reporters.
func (m *Machine) IsFenced() bool { return m.fencedTicks > 0 || m.state.Fence.IsSet() }
