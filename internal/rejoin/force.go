package rejoin

import (
	"errors"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/kv"
)

// ErrForceRefused is the class of the errors of ForceRecover. The store is unchanged.
var ErrForceRefused = errors.New("forced recovery refused")

// forcedRecovery is kept by the member that ran ForceRecover.
type forcedRecovery struct {
	previousStore kv.StoreID
	// founders are the answers of voters at that time. Only these Machines are known never to have been in the new store.
	voters   []uint64
	founders []answer
	disk     Disk // the first disk of the new store; zero until it is durable
}

// ForceRecover continues this member's log as the store newStore, without waiting for a quorum.
// Acknowledged entries that no answering voter holds are lost.
//
// A majority of the voters must answer, with empty disks if need be, and this member's log must provably
// supersede each of theirs. They join the new store. Every other member discards its log when it returns.
func (m *Machine) ForceRecover(disk Disk, newStore kv.StoreID) (Output, error) {
	if err := m.checkForce(disk, newStore); err != nil {
		return Output{}, fmt.Errorf("%w: %w", ErrForceRefused, err)
	}
	forced := &forcedRecovery{previousStore: m.state.Store, voters: m.config.Voters, founders: slices.Clone(m.listVoterAnswers())}
	// The founders may include no member that reserved the epoch of their terms, so the terms count too.
	epoch, generation := max(m.findHighestEpoch(), ExtractEpoch(max(m.term, disk.Term))), m.state.Generation
	for _, a := range m.answers {
		epoch, generation = max(epoch, ExtractEpoch(a.disk.Term)), max(generation, a.disk.Generation)
	}
	step := uint64(1)
	if m.config.NeedsUpgrade != nil && m.config.NeedsUpgrade() {
		step = upgradeGenerationStep - generation%upgradeGenerationStep
	}
	var output Output
	m.changeStore(State{Store: newStore, Generation: generation + step, Epoch: epoch + 1, Lineage: m.buildLineage(disk)}, &output)
	m.phase, m.epoch, m.forced = phaseCatchUp, epoch+1, forced
	m.applyPoll(Disk{}, m.buildPoll(), &output)
	return output, nil
}

// HasAnswered reports whether the member with raftID has recently answered a poll. ForceRecover makes such a voter a founder.
func (m *Machine) HasAnswered(raftID uint64) bool {
	index := slices.Index(m.polled, raftID)
	return index >= 0 && m.answers[index].remainingTicks > 0
}

func (m *Machine) checkForce(disk Disk, newStore kv.StoreID) error {
	switch {
	case newStore == 0 || newStore == m.state.Store:
		return fmt.Errorf("new store ID %v must differ from 0 and from the current one", newStore)
	case !slices.Contains(m.config.Voters, m.config.ID):
		return errors.New("this member is a learner; run it on a voter")
	case m.hasLeader:
		return errors.New("the commit group has a leader")
	case m.fencedTicks > 0:
		return fmt.Errorf("store %s has replaced this member's store %s; run it on a member of the newer one", m.successor, m.state.Store)
	case !disk.HasLog():
		return errors.New("this member has no log; run it on a member that has one")
	case m.hasQuorum(func(Disk) bool { return true }):
		return errors.New("enough members answer for automatic recovery")
	}
	if other, isFound := m.findMajorityStore(); isFound && other.Store != disk.Store {
		return fmt.Errorf("a majority of the voters holds store %v, and this member holds store %v; "+
			"restart the holders of the obsolete one with empty data directories", other.Store, disk.Store)
	}
	answerCount := 1
	for index, voter := range m.config.Voters {
		a := m.answers[index]
		if voter == m.config.ID || a.remainingTicks == 0 {
			continue
		}
		answerCount++
		if err := CheckLogOrder(disk, a.disk, voter); err != nil {
			return err
		}
	}
	if answerCount < m.countMajority() {
		return fmt.Errorf("%d of %d voters answer, and %d are required; start the others, with empty data directories if need be",
			answerCount, len(m.config.Voters), m.countMajority())
	}
	return nil
}

// changeStore restarts the protocol with state.
func (m *Machine) changeStore(state State, output *Output) {
	m.config.Verdict = VerdictUnknown
	*m = Machine{config: m.config, state: state}
	m.SetMembers(m.config.ID, m.config.Voters, m.config.Learners)
	output.StopRaft = true
	m.saveState(output)
}

// captureForcedDisk fixes the founders' floor. It runs before Raft starts in the new store.
func (m *Machine) captureForcedDisk(disk Disk) {
	if m.forced != nil && m.forced.disk.Store == 0 {
		m.forced.disk = disk
	}
}

func (m *Machine) sendForce(output *Output) {
	if m.forced == nil {
		return
	}
	for index, voter := range m.forced.voters {
		if founder := m.forced.founders[index]; founder.remainingTicks > 0 && voter != m.config.ID {
			output.Messages = append(output.Messages, Envelope{To: voter, Message: Message{
				Kind: KindForce, ReceiverNonce: founder.nonce, Store: m.forced.previousStore, Disk: m.forced.disk,
			}})
		}
	}
}

// receiveForce joins the new store as a founder. A founder has no votes or acknowledgments
// to lose there, so it needs no quorum, only the floor.
func (m *Machine) receiveForce(disk Disk, message Message, output *Output) {
	first := message.Disk
	keepsLog := m.state.Store == message.Store && !m.isProvisional
	switch {
	case first.Generation <= m.state.Generation:
	case m.hasLeader:
		// Only the sender is cut off from the leader.
	case !keepsLog && !first.supersedes(disk):
		// This member's store has advanced since it answered.
	case keepsLog && (disk.Last.Compare(first.Last) > 0 || ExtractEpoch(disk.Term) >= first.Epoch):
		// The old store has advanced since this member answered.
	case m.isRaftRunning:
		// The log can still grow. The next copy of message finds it final.
		m.changeStore(m.state, output)
	default:
		m.changeStore(State{Store: first.Store, Generation: first.Generation, Epoch: first.Epoch, IsDamaged: true, Lineage: first.Lineage}, output)
		m.phase, m.epoch, m.floor = phaseCatchUp, first.Epoch, first.Last
		output.DiscardLog = !keepsLog
		m.applyPoll(Disk{}, m.buildPoll(), output)
	}
}

// adoptSuccessorStore discards the log once a majority of undamaged voters reports one store that
// succeeds this member's. Any store succeeds an empty or provisional disk, and none succeeds an unrelated store.
func (m *Machine) adoptSuccessorStore(output *Output) bool {
	successor, isFound := m.findMajorityStore()
	// A Raft ID of 0 means that the store has no such member.
	if !isFound || m.config.ID == 0 || m.state.Store != 0 && !m.isProvisional && !m.isSuccessor(successor) {
		return false
	}
	m.joinStore(successor, output)
	return true
}

// isSuccessor reports whether forced recoveries have led from this member's store to other.
// Generations alone decide only if this store has no Lineage, and that of other cannot record it: other has none,
// or descends from a forced upgrade, which writes none if Config.NeedsOldFormat holds.
func (m *Machine) isSuccessor(other State) bool {
	followsUpgrade := other.Generation/upgradeGenerationStep > m.state.Generation/upgradeGenerationStep
	isUnrecorded := other.Lineage == Lineage{} || followsUpgrade && m.config.NeedsOldFormat != nil && m.config.NeedsOldFormat()
	return other.Generation > m.state.Generation && (other.Lineage.HasReplaced(m.state.Store) || isUnrecorded && m.state.Lineage == Lineage{})
}

// joinStore discards the log, and starts a recovery in the store of other.
func (m *Machine) joinStore(other State, output *Output) {
	m.changeStore(State{Store: other.Store, Generation: other.Generation, IsDamaged: true, Lineage: other.Lineage}, output)
	output.DiscardLog = true
}

// findMajorityStore returns the State of one of a majority of undamaged voters that hold the same store.
func (m *Machine) findMajorityStore() (State, bool) {
	for _, a := range m.listVoterAnswers() {
		holderCount := 0
		for _, holder := range m.listVoterAnswers() {
			if holder.disk.Store == a.disk.Store && !holder.disk.IsDamaged {
				holderCount++
			}
		}
		if a.disk.Store != 0 && holderCount >= m.countMajority() {
			return a.disk.State, true
		}
	}
	return State{}, false
}
