package rejoin

import (
	"maps"
	"slices"

	"holloway.example/rootcast/internal/kv"
)

// InitialTerm is the term of a store's first checkpoint. No member votes or leads in it.
const InitialTerm = 1

// Bootstrap identifies one bootstrap of one member. The store's ID is Hash plus the Nonce of each voter, so it differs
// once any voter is bootstrapped again. Releases up to 0.4.0 left the zero value, with which a store keeps its ID.
type Bootstrap struct {
	// Hash covers the initial state and member list. It is also State.Store of the provisional disk.
	Hash  kv.StoreID
	Nonce uint64 // random
}

// IsProvisional reports whether the disk comes from a bootstrap that is not yet known to be the member's first.
// Such a disk has a checkpoint and no term. Like an empty one, it counts as damaged and persists no epoch.
func (d Disk) IsProvisional() bool { return d.Term == 0 && d.Last.Term == InitialTerm }

// recordInitialAnswer notes a member with an equal bootstrap that had seen no election when it answered.
// A voter's empty disk is no evidence of that.
func (m *Machine) recordInitialAnswer(from uint64, disk Disk) {
	isInitial := disk.Bootstrap.Hash == m.state.Bootstrap.Hash && disk.Term <= InitialTerm && disk.Last.Term == InitialTerm
	if m.isProvisional && (isInitial || disk.Store == 0 && slices.Contains(m.config.Learners, from)) {
		m.initialDisks[from] = disk
	}
}

func (m *Machine) needsInitialAnswer(member uint64) bool {
	_, hasAnswered := m.initialDisks[member]
	return m.isProvisional && member != m.config.ID && !hasAnswered
}

// resolveBootstrap reports whether it has accepted the provisional disk. It discards one whose store has had an election.
//
// A vote or an acknowledgment leaves a durable term above InitialTerm on another voter. So if no voter had one
// at some time after this Machine was created, the member has lost nothing, and needs no fence and no floor.
func (m *Machine) resolveBootstrap(output *Output) bool {
	if store, isAgreed := m.deriveStoreID(); isAgreed {
		if store != m.state.Store {
			m.state.Store, output.StopRaft = store, true
			m.saveState(output)
		}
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

// deriveStoreID returns the ID of the new store, once every member has given an initial answer and none holds another store.
func (m *Machine) deriveStoreID() (store kv.StoreID, isAgreed bool) {
	if slices.ContainsFunc(slices.Concat(m.bootstrapIDs, m.polled), m.needsInitialAnswer) {
		return 0, false
	}
	own, store := m.state.Bootstrap, m.state.Store
	if own != (Bootstrap{}) {
		store = max(1, own.Hash+kv.StoreID(m.sumBootstrapNonces()))
	}
	disks := slices.Collect(maps.Values(m.initialDisks))
	for _, a := range m.answers {
		disks = append(disks, a.disk)
	}
	return store, !slices.ContainsFunc(disks, func(d Disk) bool { return d.Store != 0 && d.Store != own.Hash && d.Store != store })
}

func (m *Machine) sumBootstrapNonces() (sum uint64) {
	if slices.Equal(m.polled, []uint64{m.config.ID}) {
		// No peer has to derive the same ID, or could report that a copy of this disk was accepted before.
		return m.config.Nonce
	}
	for _, voter := range m.config.Voters {
		if voter == m.config.ID {
			sum += m.state.Bootstrap.Nonce
		} else {
			sum += m.initialDisks[voter].Bootstrap.Nonce
		}
	}
	return sum
}
