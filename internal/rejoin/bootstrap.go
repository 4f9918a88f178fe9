package rejoin

import "slices"

// InitialTerm is the term of a store's first checkpoint. No member votes or leads in it.
const InitialTerm = 1

// IsProvisional reports whether the disk comes from a bootstrap that is not yet known to be the member's first.
// Such a disk has a checkpoint and no term. Like an empty one, it counts as damaged and persists no epoch.
func (d Disk) IsProvisional() bool { return d.Term == 0 && d.Last.Term == InitialTerm }

// recordInitialAnswer notes a member that had seen no election when it answered. A voter's empty disk is no evidence of that.
func (m *Machine) recordInitialAnswer(from uint64, disk Disk) {
	isInitial := disk.Store == m.state.Store && disk.Term <= InitialTerm && disk.Last.Term == InitialTerm
	if m.needsInitialAnswer(from) && (isInitial || disk.Store == 0 && slices.Contains(m.config.Learners, from)) {
		m.initialIDs = append(m.initialIDs, from)
	}
}

func (m *Machine) needsInitialAnswer(member uint64) bool {
	return m.isProvisional && member != m.config.ID && !slices.Contains(m.initialIDs, member)
}

// resolveBootstrap reports whether it has accepted the provisional disk. It discards one whose store has had an election.
//
// A vote or an acknowledgment leaves a durable term above InitialTerm on another voter. So if no voter had one
// at some time after this Machine was created, the member has lost nothing, and needs no fence and no floor.
func (m *Machine) resolveBootstrap(output *Output) bool {
	if !slices.ContainsFunc(slices.Concat(m.bootstrapIDs, m.polled), m.needsInitialAnswer) {
		m.isProvisional, m.phase = false, phaseCatchUp
		m.term, output.Term = InitialTerm, InitialTerm
		m.SetMembers(m.config.ID, m.config.Voters, m.config.Learners)
		return true
	}
	if slices.ContainsFunc(m.answers, func(a answer) bool { return a.disk.Term > InitialTerm }) {
		m.adoptSuccessorStore(output)
	}
	return false
}
