package rejoin

import (
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// InitialTerm is the term of a store's first checkpoint. No member votes or leads in it.
const InitialTerm = 1

// Bootstrap identifies one bootstrap of one member. The store's ID is Hash plus the Nonce of each voter, so it differs
// once any voter starts from a provisional disk again, even from a copy. Releases up to 0.4.0 left the zero value, with which a store keeps its ID.
type Bootstrap struct {
	// Hash covers the initial state and member list. It is also State.Store of the provisional disk.
	Hash kv.StoreID
	// Nonce is Config.Nonce of the Machine that accepted the disk. Only release 0.5.0 uses that of a provisional disk.
	Nonce uint64
	// Generation is this member's proposal. The store has the highest among its voters.
	Generation uint64
}

// IsProvisional reports whether the disk comes from a bootstrap that is not yet known to be the member's first.
// Such a disk has a checkpoint and no term. Like an empty one, it counts as damaged and persists no epoch.
func (d Disk) IsProvisional() bool { return d.Term == 0 && d.Last.Term == InitialTerm }

// isInitial reports whether disk has a bootstrap that equals this member's, and has seen no election.
func (m *Machine) isInitial(disk Disk) bool {
	return disk.Bootstrap.Hash == m.state.Bootstrap.Hash && disk.Term <= InitialTerm && disk.Last.Term == InitialTerm
}

// recordInitialAnswer notes a member whose disk was initial when it answered. A voter's empty disk is no evidence of that.
func (m *Machine) recordInitialAnswer(from uint64, disk Disk) {
	if m.isProvisional && (m.isInitial(disk) || disk.Store == 0 && slices.Contains(m.config.Learners, from)) {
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
	if store, isAgreed := m.deriveStore(); isAgreed {
		if store != (Origin{m.state.Store, m.state.Generation}) {
			m.state.Store, m.state.Generation, output.StopRaft = store.Store, store.Generation, true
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

// deriveStore returns the new store, once every member has given an initial answer and none holds another store.
func (m *Machine) deriveStore() (store Origin, isAgreed bool) {
	if slices.ContainsFunc(slices.Concat(m.bootstrapIDs, m.polled), m.needsInitialAnswer) {
		return Origin{}, false
	}
	own, store := m.state.Bootstrap, Origin{Store: m.state.Store}
	if own != (Bootstrap{}) {
		store = m.computeStore(func(voter uint64) Disk { return m.initialDisks[voter] })
	}
	isConflicting := func(member uint64, disk Disk) bool {
		// A crash can leave a derived ID on a disk that is still provisional. A learner revises its ID once the voters have one.
		isUndecided := own != Bootstrap{} && m.isInitial(disk) && (disk.IsProvisional() || slices.Contains(m.config.Learners, member))
		return disk.Store != 0 && disk.Store != store.Store && !isUndecided
	}
	for member, disk := range m.initialDisks {
		if isConflicting(member, disk) {
			return Origin{}, false
		}
	}
	for index, member := range m.polled {
		if isConflicting(member, m.answers[index].disk) {
			return Origin{}, false
		}
	}
	return store, true
}

func (m *Machine) computeStore(getDisk func(voter uint64) Disk) Origin {
	store := Origin{Store: m.state.Bootstrap.Hash}
	for _, voter := range m.config.Voters {
		bootstrap := m.state.Bootstrap
		if voter != m.config.ID {
			bootstrap = getDisk(voter).Bootstrap
		}
		store.Store, store.Generation = store.Store+kv.StoreID(bootstrap.Nonce), max(store.Generation, bootstrap.Generation)
	}
	store.Store = max(1, store.Store)
	return store
}

// hasUnusedBootstrap reports whether the member has accepted a store ID, and has seen no election under it.
func (m *Machine) hasUnusedBootstrap(disk Disk) bool {
	return !m.isProvisional && m.state.Bootstrap != Bootstrap{} && m.isInitial(disk) && m.term <= InitialTerm
}

// reviseBootstrap replaces a store ID that this member accepted before another voter drew a new nonce, and
// reports whether it has restarted the protocol. The member has seen no election, so it has nothing to lose.
func (m *Machine) reviseBootstrap(disk Disk, output *Output) bool {
	if !m.hasUnusedBootstrap(disk) {
		return false
	}
	answers := m.listVoterAnswers()
	if other, isFound := m.findMajorityStore(); isFound && other.Store != m.state.Store && slices.ContainsFunc(answers, func(a answer) bool {
		return a.disk.Store == other.Store && a.disk.Bootstrap.Hash == m.state.Bootstrap.Hash && a.disk.Term > InitialTerm
	}) {
		m.joinStore(other, output)
		return true
	}
	state := m.state
	state.Recoveries = RecoveryEpochs{}
	store := m.computeStore(func(voter uint64) Disk { return answers[slices.Index(m.config.Voters, voter)].disk })
	state.Store, state.Generation = store.Store, store.Generation
	holderCount := 0
	for _, a := range answers {
		if !m.isInitial(a.disk) {
			return false
		} else if a.disk.Store == m.state.Store && !a.disk.IsProvisional() {
			holderCount++
		}
	}
	switch {
	case state.Store == m.state.Store, m.isRaftRunning && holderCount >= m.countMajority():
		return false
	case m.isRaftRunning:
		// The member can still vote. The next answers find its disk final.
		m.changeStore(m.state, output)
	default:
		m.changeStore(state, output)
		m.phase = phaseCatchUp
	}
	return true
}
