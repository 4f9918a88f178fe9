package rejoin

import (
	"math"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// HaltAllVersions is the State.HaltVersion that applies to every membership.
const HaltAllVersions = math.MaxUint64

// Remnant is a committed entry that is known from outside the member's log, as from the files of a corrupt directory.
type Remnant struct {
	Store     kv.StoreID // 0 if there is none
	Committed Position
}

// IsHalted reports whether the member has State.HaltVersion. It then polls, so that the others halt too, and never recovers in its store.
func (m *Machine) IsHalted() bool { return m.state.HaltVersion != 0 }

// Halt raises State.HaltVersion to version, and stops Raft. It does nothing on a member that has no store yet.
func (m *Machine) Halt(version uint64) Output {
	var output Output
	if m.state.Store != 0 && !m.isProvisional && version > m.state.HaltVersion {
		m.recordRollback(&output)
		m.state.HaltVersion = version
		m.changeStore(m.state, &output)
	}
	return output
}

// reachesFloor reports whether a log that ends at last may hold every entry that the member has to protect.
func (m *Machine) reachesFloor(last Position) bool {
	return last.Compare(maxPosition(m.floor, m.state.Committed)) >= 0
}

// findUnheldCommit returns the highest entry that any member knows to be committed, if no answering voter's log reaches it.
func (m *Machine) findUnheldCommit() (committed Position, isFound bool) {
	committed = m.state.Committed
	for _, a := range m.answers {
		if a.disk.Store == m.state.Store {
			committed = maxPosition(committed, a.disk.Committed)
		}
	}
	return committed, committed != Position{} && !slices.ContainsFunc(m.listVoterAnswers(), func(a answer) bool {
		return a.disk.Store == m.state.Store && a.disk.Last.Compare(committed) >= 0
	})
}

// FindMissingCommit returns a committed entry that a whole quorum lacks. No member recovers until a voter returns with it.
func (m *Machine) FindMissingCommit() (committed Position, isMissing bool) {
	committed, isFound := m.findUnheldCommit()
	return committed, isFound && m.hasQuorum(acceptAnyDisk)
}

// recordCommitted persists what the floor may not cover, so that it still binds once the member that knew it has stopped.
// Every later leader holds a committed entry, so this delays no recovery unless that entry is lost.
func (m *Machine) recordCommitted(output *Output) {
	if m.IsRecovered() || m.state.Store == 0 {
		return
	}
	required := m.state.Committed
	if m.config.Remnant.Store == m.state.Store {
		required = maxPosition(required, m.config.Remnant.Committed)
	}
	if committed, isFound := m.findUnheldCommit(); isFound && !m.hasRecoveredMajority() {
		required = maxPosition(required, committed)
	}
	if required != m.state.Committed {
		m.state.Committed = required
		m.saveState(output)
	}
}
