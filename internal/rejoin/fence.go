package rejoin

import (
	"slices"

	"holloway.example/rootcast/internal/kv"
)

// revocableFence records a fence that rests only on the reports of voters. The member may have missed their removal,
// after which they may hold any store. It is not durable, so a restart leaves the disk marked as damaged.
type revocableFence struct {
	reporters     []string // names, because a member that is added again has a new Raft ID
	wasRecovered  bool
	recoveryEpoch uint64 // the member's own entry in State.Recoveries
}

// fenceStore stops the member, because successor has replaced its store. If reporter is empty, the fence is irrevocable.
func (m *Machine) fenceStore(successor kv.StoreID, reporter string, output *Output) {
	m.recordRollback(output)
	fence := m.fence
	if !m.state.IsDamaged {
		fence = &revocableFence{wasRecovered: m.IsRecovered(), recoveryEpoch: m.state.Recoveries.GetEpoch(m.config.ID)}
	}
	if reporter == "" {
		fence = nil
	} else if fence != nil && !slices.Contains(fence.reporters, reporter) {
		fence.reporters = append(fence.reporters, reporter)
	}
	if m.fencedTicks == 0 {
		m.state.IsDamaged = true
		m.changeStore(m.state, output)
	}
	m.successor, m.fencedTicks, m.fence = successor, answerLifetimeTicks, fence
}

// revokeFence undoes fenceStore once a committed membership has none of the reporters' names. The disk has lost
// nothing meanwhile, unless another process has recovered under this member's Raft ID.
func (m *Machine) revokeFence(output *Output) {
	fence := m.fence
	if fence == nil || slices.ContainsFunc(fence.reporters, m.config.HasMember) {
		return
	}
	m.fence, m.successor, m.fencedTicks = nil, 0, 0
	if fence.recoveryEpoch != m.state.Recoveries.GetEpoch(m.config.ID) {
		return
	}
	m.state.IsDamaged = false
	m.saveState(output)
	if fence.wasRecovered {
		m.phase = phaseRecovered
	}
}

// IsFenced reports whether the member has recently heard that its store was replaced, and still believes it.
func (m *Machine) IsFenced() bool { return m.fencedTicks > 0 }
