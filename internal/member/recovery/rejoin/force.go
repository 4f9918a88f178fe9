package rejoin

import (
	"errors"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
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

// ForceRequest describes a forced recovery.
type ForceRequest struct {
	// NewStore must be random, and never be sent to a second member unless the first has refused it.
	NewStore kv.StoreID
	// NewGeneration is a lower bound. The new store also exceeds every generation that the member knows.
	NewGeneration uint64
	Selection     Selection
}

// ForceRecover continues this member's log as a new store, without waiting for a quorum.
// Acknowledged entries that no answering voter holds are lost.
//
// A majority of the voters must answer, with empty disks if need be, and this member's log must pass
// Selection.CheckLogs with each of theirs. They join the new store. Every other member discards its log when it returns.
func (m *Machine) ForceRecover(disk Disk, request ForceRequest) (Output, error) {
	request.Selection.Generation = max(request.Selection.Generation, m.GetMinGeneration())
	if err := m.checkForce(disk, request); err != nil {
		return Output{}, fmt.Errorf("%w: %w", ErrForceRefused, err)
	}
	forced := &forcedRecovery{previousStore: m.state.Store, voters: m.config.Voters, founders: slices.Clone(m.listVoterAnswers())}
	// The founders may include no member that reserved the epoch of their terms, so the terms count too.
	epoch, generation := max(m.findHighestEpoch(), ExtractEpoch(max(m.term, disk.Term))), max(m.state.Generation, request.Selection.Generation)
	for _, a := range m.answers {
		epoch, generation = max(epoch, ExtractEpoch(a.disk.Term)), max(generation, a.disk.Generation)
	}
	var output Output
	m.changeStore(State{
		Store: request.NewStore, Generation: max(generation+1, request.NewGeneration),
		Origin: disk.FindOrigin(), OriginTerm: disk.Last.Term, Epoch: epoch + 1,
	}, &output)
	m.phase, m.epoch, m.forced = phaseCatchUp, epoch+1, forced
	m.applyPoll(Disk{}, m.buildPoll(), &output)
	return output, nil
}

func (m *Machine) checkForce(disk Disk, request ForceRequest) error {
	switch _, isMissing := m.FindMissingCommit(); {
	case request.NewStore == 0 || request.NewStore == m.state.Store:
		return fmt.Errorf("new store ID %v must differ from 0 and from the current one", request.NewStore)
	case !slices.Contains(m.config.Voters, m.config.ID):
		return errors.New("this member is a learner; run it on a voter")
	case m.hasLeader:
		return errors.New("the commit group has a leader")
	case !disk.HasLog():
		return errors.New("this member has no log; run it on a member that has one")
	case !request.Selection.Includes(disk.DescribeLog()):
		return ErrStoreNotSelected
	case len(m.config.Voters) > 1 && !m.IsReplaced() && !m.IsHalted() && !isMissing && m.hasQuorum(acceptAnyDisk):
		return errors.New("enough members answer for automatic recovery")
	}
	answerCount := 1
	for index, voter := range m.config.Voters {
		a := m.answers[index]
		if voter == m.config.ID || a.remainingTicks == 0 {
			continue
		}
		answerCount++
		if err := request.Selection.CheckLogs(disk.DescribeLog(), a.disk.DescribeLog(), voter); err != nil {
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
	m.config.DiskStatus = DiskUnknown
	*m = Machine{config: m.config, state: state, reportedGeneration: m.reportedGeneration, reportTicks: m.reportTicks}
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
				Kind: KindForce, ReceiverNonce: founder.nonce, Store: m.forced.previousStore, Disk: m.forced.disk, AnsweredLast: founder.disk.Last,
			}})
		}
	}
}

// receiveForce joins the new store as a founder. A founder has no votes or acknowledgments
// to lose there, so it needs no quorum, only the floor.
func (m *Machine) receiveForce(disk Disk, message Message, output *Output) {
	first := message.Disk
	// The logs of a halted store may conflict in committed entries, which Raft never overwrites.
	keepsLog := m.state.Store == message.Store && !m.isProvisional && !m.IsHalted()
	switch {
	case first.Generation <= m.state.Generation || !m.canJoin(first.Generation):
	case m.hasLeader:
		// Only the sender is cut off from the leader.
	case !keepsLog && disk.HasLog() && disk.Last != message.AnsweredLast:
		// This member's store has advanced since it answered.
	case keepsLog && (disk.Last.Compare(first.Last) > 0 || ExtractEpoch(disk.Term) >= first.Epoch):
		// The old store has advanced since this member answered.
	case m.isRaftRunning:
		// The log can still grow. The next copy of message finds it final.
		m.changeStore(m.state, output)
	default:
		state := first.copyStore()
		state.Epoch = first.Epoch
		m.changeStore(state, output)
		m.phase, m.epoch, m.floor = phaseCatchUp, first.Epoch, first.Last
		output.DiscardLog = !keepsLog
		m.applyPoll(Disk{}, m.buildPoll(), output)
	}
}

// adoptSuccessorStore discards the log once a majority of undamaged voters reports one store that the member can join.
func (m *Machine) adoptSuccessorStore(output *Output) bool {
	successor, isFound := m.findMajorityStore()
	// A Raft ID of 0 means that the store has no such member.
	if !isFound || m.config.ID == 0 || !m.canJoin(successor.Generation) {
		return false
	}
	m.joinStore(successor, output)
	return true
}

// joinStore discards the log, and starts a recovery in the store of other.
func (m *Machine) joinStore(other State, output *Output) {
	state := other.copyStore()
	hasRemnant := m.config.Remnant.Store == state.Store
	if hasRemnant {
		state.Committed = m.config.Remnant.Committed
	}
	// A log of a later epoch than the Remnant comes from a recovery, which may have continued old disks without that entry.
	recoveredCount := 0
	for _, a := range m.listVoterAnswers() {
		if a.isRecovered && a.disk.Store == state.Store && (!hasRemnant || ExtractEpoch(a.disk.Last.Term) <= ExtractEpoch(state.Committed.Term)) {
			recoveredCount++
		}
	}
	m.changeStore(state, output)
	output.DiscardLog, output.RetainFiles = true, recoveredCount < m.countMajority()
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
