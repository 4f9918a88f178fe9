package rejoin

import (
	"slices"
)

// answerLifetimeTicks is how long a voter counts as reachable after its answer. Safety does not depend on it.
const answerLifetimeTicks = 50

// Config is the initial input of a Machine.
type Config struct {
	ID uint64 // the member's Raft ID
	// Voters and Learners are the Raft IDs of the newest membership that the member knows to be committed.
	Voters, Learners []uint64
	DiskStatus       DiskStatus
	Nonce            uint64 // random, and different for each Machine
	// MinGeneration is the generation that the cluster file names.
	MinGeneration uint64
	Remnant       Remnant
}

// listPolled returns the members whose answers may count: the voters, and for a voter then the learners. See countAwaited.
func (c *Config) listPolled() []uint64 {
	if slices.Contains(c.Voters, c.ID) {
		return slices.Concat(c.Voters, c.Learners)
	}
	return c.Voters
}

type phase uint8

const (
	phaseQuery     phase = iota
	phaseWriteBack       // reserving epoch-1
	phaseReserve
	phaseFence
	phaseCatchUp
	phaseRecovered
)

// answer is a member's latest report to this Machine.
type answer struct {
	disk           Disk
	nonce          uint64
	remainingTicks int  // 0 if there is no answer
	isRecovered    bool // Message.IsRecovered
}

// Machine is one member's side of the protocol. It is not safe for concurrent use.
//
// Invariants across members, where an epoch is established once every later query finds it or a higher one:
//   - A term's epoch is established, so a query bounds the terms in which a lost disk took part.
//   - A reserved epoch is at most one above an established one, so a member that loses a
//     reservation reserves at least that epoch again during its own recovery.
//   - Every entry that was committed with a member's acknowledgment is in any log at or above its floor.
type Machine struct {
	config Config

	state State  // as last requested from the driver
	term  uint64 // the highest term requested from the driver

	phase         phase
	epoch         uint64   // the epoch of this recovery, from phaseWriteBack
	floor         Position // in phaseCatchUp
	isRaftRunning bool
	hasLeader     bool
	polled        []uint64 // config.listPolled
	answers       []answer // parallel to polled
	forced        *forcedRecovery
	// reportedGeneration counts for reportTicks after each ObserveGeneration. Safety rests on State.IsDamaged alone.
	reportedGeneration uint64
	reportTicks        int

	isProvisional bool            // Disk.IsProvisional, as last requested from the driver
	bootstrapIDs  []uint64        // the members that a provisional Machine polled first
	initialDisks  map[uint64]Disk // what each member reported to a provisional Machine before its first election
}

// New returns the Machine of a member that has just opened its storage. Raft is not running.
func New(config Config, disk Disk) *Machine {
	m := &Machine{config: config, state: disk.State, isProvisional: disk.IsProvisional()}
	m.SetMembers(config.ID, config.Voters, config.Learners)
	if m.isProvisional {
		m.bootstrapIDs, m.initialDisks = m.polled, map[uint64]Disk{}
		if m.state.Bootstrap != (Bootstrap{}) {
			m.state.Bootstrap.Nonce = config.Nonce
		}
	}
	if config.DiskStatus == DiskIntact && !m.describeDisk(disk).IsDamaged {
		m.phase = phaseRecovered
	}
	return m
}

// SetMembers replaces the membership. Completed steps stay valid, and the current one starts again.
// id may change only while the disk is empty or provisional.
func (m *Machine) SetMembers(id uint64, voters, learners []uint64) {
	m.config.ID, m.config.Voters, m.config.Learners = id, voters, learners
	m.polled = m.config.listPolled()
	m.answers = make([]answer, len(m.polled))
	if !m.IsRecovered() && slices.Equal(voters, []uint64{id}) {
		m.hasLeader = false // No member can lead, and no Tick follows to report that.
	}
}

// ObserveEpoch reserves an epoch that another member of the same store has reserved.
func (m *Machine) ObserveEpoch(epoch uint64) Output {
	var output Output
	if epoch <= maxEpoch {
		m.recordRollback(&output)
		m.applyPoll(Disk{}, Message{Store: m.state.Store, ReserveEpoch: epoch}, &output)
	}
	return output
}

// ObserveOwnRemoval lowers the floor to previous, which precedes a removal that this member does not append, in the log
// of a leader of its term or a later one. The member has acknowledged no later entry of that log, and could reach no higher floor.
func (m *Machine) ObserveOwnRemoval(previous Position) {
	if m.phase == phaseCatchUp && previous.Compare(m.floor) < 0 {
		m.floor = previous
	}
}

// IsRecovered reports whether the member is a full participant in Raft.
func (m *Machine) IsRecovered() bool { return m.phase == phaseRecovered }

// AllowsVote reports whether Raft may see a vote request from a candidate whose log ends at candidate.
func (m *Machine) AllowsVote(candidate Position) bool {
	return m.phase == phaseRecovered || m.phase == phaseCatchUp && m.reachesFloor(candidate)
}

// ListAwaited returns, while the member knows no leader, the members that do not answer, or that hold another
// store. If a recovery has all the answers and too many disks are damaged, it returns those voters instead.
// A member of a replaced store awaits itself, and so does one whose store has lost a commit.
func (m *Machine) ListAwaited() []uint64 {
	if m.hasLeader {
		return nil
	}
	if m.IsReplaced() || m.IsHalted() {
		return []uint64{m.config.ID}
	}
	silent, damaged := m.listUnusable()
	switch _, isMissing := m.FindMissingCommit(); {
	case len(silent) > 0:
		return silent
	case m.LacksDisks():
		return damaged
	case isMissing:
		return []uint64{m.config.ID}
	default:
		return nil
	}
}

// LacksDisks reports whether every member answers, and too many of their disks are damaged for a recovery.
func (m *Machine) LacksDisks() bool {
	silent, _ := m.listUnusable()
	return len(silent) == 0 && m.countVoterAnswers(acceptAnyDisk).countTrusted() < m.countMajority()
}

func (m *Machine) listUnusable() (silent, damaged []uint64) {
	for index, member := range m.polled[:m.countAwaited()] {
		if a := m.answers[index]; a.remainingTicks == 0 || m.holdsOtherStore(a.disk) || a.disk.Store == 0 && m.needsInitialAnswer(member) {
			silent = append(silent, member)
		} else if index < len(m.config.Voters) && (!m.isUndamaged(a.disk) || a.disk.HasDroppedFrame) {
			damaged = append(damaged, member)
		}
	}
	return silent, damaged
}

// Tick advances the recovery and repeats its polls. hasLeader is whether Raft runs and knows a leader.
// A recovered member polls only without a leader, to detect a forced recovery that it missed.
func (m *Machine) Tick(disk Disk, hasLeader bool) Output {
	m.hasLeader, m.reportTicks = hasLeader, max(m.reportTicks-1, 0)
	for index := range m.answers {
		if a := &m.answers[index]; a.remainingTicks > 1 {
			a.remainingTicks--
		} else {
			*a = answer{}
		}
	}
	var output Output
	m.recordRollback(&output)
	m.advancePhase(disk, &output)
	if !m.IsRecovered() || !hasLeader {
		m.sendPolls(&output)
		m.sendForce(&output)
	}
	return output
}

// Receive handles a message from the member with Raft ID from. It ignores invalid messages.
func (m *Machine) Receive(disk Disk, from uint64, message Message) Output {
	var output Output
	if max(message.ReserveEpoch, message.FenceEpoch, message.Disk.Epoch) > maxEpoch {
		return output
	}
	senderIndex := slices.Index(m.polled, from)
	isAddressed := senderIndex >= 0 && message.ReceiverNonce == m.config.Nonce
	switch {
	case message.Kind == KindPoll && message.Store == m.state.Store && message.Disk.HaltVersion > m.state.HaltVersion:
		return m.Halt(message.Disk.HaltVersion)
	case message.Kind == KindAnswer && message.Disk.Store == m.state.Store && message.Disk.HaltVersion > m.state.HaltVersion:
		return m.Halt(message.Disk.HaltVersion)
	case message.Kind == KindPoll && !m.IsRecovered() && !m.isProvisional && !slices.Contains(m.config.Voters, from):
		// A learner's quorum has no spare answer, so it must have no bad disk. It never counts a provisional one.
	case message.Kind == KindPoll:
		m.recordRollback(&output)
		m.applyPoll(disk, message, &output)
		if m.needsInitialAnswer(from) && senderIndex >= 0 && m.answers[senderIndex].remainingTicks == 0 {
			// The answer may let the sender start an election, so this poll precedes it.
			output.Messages = []Envelope{{To: from, Message: m.buildPoll()}}
		}
		output.Messages = append(output.Messages, Envelope{To: from, Message: Message{
			Kind: KindAnswer, SenderNonce: m.config.Nonce, ReceiverNonce: message.SenderNonce, Disk: m.describeDisk(disk),
			IsRecovered: m.IsRecovered(),
		}})
	case message.Kind == KindAnswer && isAddressed:
		m.answers[senderIndex] = answer{disk: message.Disk, nonce: message.SenderNonce, remainingTicks: answerLifetimeTicks, isRecovered: message.IsRecovered}
		m.recordInitialAnswer(from, message.Disk)
		if m.isProvisional || !slices.Equal(m.config.Voters, []uint64{m.config.ID}) { // A sole voter advances only when its driver ticks it.
			m.advancePhase(disk, &output)
		}
	case message.Kind == KindForce && isAddressed:
		m.receiveForce(disk, message, &output)
	}
	return output
}

// describeDisk returns disk as others must see it: damaged from the moment that this is known, and while its store is replaced or halted.
func (m *Machine) describeDisk(disk Disk) Disk {
	disk.IsDamaged = disk.IsDamaged || m.state.IsDamaged || disk.Store == 0 || disk.IsProvisional() || m.IsReplaced() || m.IsHalted()
	disk.Committed, disk.Commit = maxPosition(disk.Committed, disk.Commit), Position{}
	if disk.IsProvisional() {
		disk.Bootstrap = m.state.Bootstrap
	}
	return disk
}

// recordRollback persists DiskRolledBack, which the witness reports only once.
func (m *Machine) recordRollback(output *Output) {
	if m.config.DiskStatus == DiskRolledBack && m.state.Store != 0 {
		m.state.IsDamaged = true
		m.saveState(output)
	}
	m.config.DiskStatus = DiskUnknown
}

func (m *Machine) saveState(output *Output) { output.Save = new(m.state) }

func (m *Machine) buildPoll() Message {
	poll := Message{Kind: KindPoll, SenderNonce: m.config.Nonce, Store: m.state.Store}
	poll.Disk.HaltVersion, poll.Disk.Committed = m.state.HaltVersion, m.state.Committed
	switch m.phase {
	case phaseWriteBack:
		poll.ReserveEpoch = m.epoch - 1
	case phaseReserve:
		poll.ReserveEpoch = m.epoch
	case phaseFence, phaseCatchUp:
		poll.ReserveEpoch, poll.FenceEpoch = m.epoch, m.epoch
	case phaseQuery, phaseRecovered:
	}
	return poll
}

func (m *Machine) sendPolls(output *Output) {
	polled := m.polled[:m.countAwaited()]
	if !m.IsRecovered() && !m.hasRecoveredMajority() || m.IsHalted() {
		polled = m.polled // A learner that runs may know of a commit that the voters have lost.
	}
	for _, member := range polled {
		if member != m.config.ID {
			output.Messages = append(output.Messages, Envelope{To: member, Message: m.buildPoll()})
		}
	}
}

func (m *Machine) applyPoll(disk Disk, poll Message, output *Output) {
	if m.state.Store == 0 || m.isProvisional || poll.Store != m.state.Store {
		return
	}
	if poll.ReserveEpoch > m.state.Epoch {
		m.state.Epoch = poll.ReserveEpoch
		m.saveState(output)
	}
	if term := poll.FenceEpoch << epochShift; term > max(m.term, disk.Term) {
		m.term, output.Term = term, term
	}
}

// advancePhase takes every step that the answers allow.
func (m *Machine) advancePhase(disk Disk, output *Output) {
	m.recordRollback(output)
	if index := slices.Index(m.config.Voters, m.config.ID); index >= 0 {
		m.answers[index] = answer{disk: m.describeDisk(disk), remainingTicks: answerLifetimeTicks, isRecovered: m.IsRecovered()}
	}
	if m.IsReplaced() || m.IsHalted() {
		if !m.adoptSuccessorStore(output) && m.phase != phaseQuery {
			m.changeStore(m.state, output)
		}
		return
	}
	if m.reviseBootstrap(disk, output) || m.isProvisional && !m.resolveBootstrap(output) || m.adoptSuccessorStore(output) {
		return
	}
	m.recordCommitted(output)
	if m.phase == phaseQuery && m.state.Store != 0 && m.hasQuorum(acceptAnyDisk) {
		m.phase, m.epoch = phaseWriteBack, m.findHighestEpoch()+1
	}
	if m.phase == phaseWriteBack && m.hasQuorum(func(d Disk) bool { return d.Epoch >= m.epoch-1 }) {
		m.phase = phaseReserve
		m.mergeRecoveries(newRecoveryEpochs(m.config.ID, m.epoch), output)
	}
	if m.phase == phaseReserve && m.hasQuorum(m.hasReservation) {
		m.phase = phaseFence
	}
	if m.phase == phaseFence || m.phase == phaseCatchUp {
		m.lowerFloor(disk)
	}
	if m.phase == phaseCatchUp && m.reachesFloor(disk.Last) {
		m.phase, m.epoch, m.floor = phaseRecovered, 0, Position{}
		if m.state.IsDamaged || m.state.HasDroppedFrame || m.state.Committed != (Position{}) {
			m.state.IsDamaged, m.state.HasDroppedFrame, m.state.Committed = false, false, Position{}
			m.saveState(output)
		}
		output.CreateWitness = true
	}
	m.applyPoll(disk, m.buildPoll(), output)
	if m.phase >= phaseCatchUp && !m.isRaftRunning {
		m.captureForcedDisk(disk)
		m.isRaftRunning, output.StartRaft = true, true
	}
}

// lowerFloor finds the lowest position that no log of some fenced quorum exceeds. Every such position is a
// safe floor. Polling goes on during phaseCatchUp, because the only log at the first floor may get lost.
func (m *Machine) lowerFloor(disk Disk) {
	if ExtractEpoch(disk.Term) < m.epoch {
		return
	}
	for _, a := range m.listVoterAnswers() {
		floor := a.disk.Last
		if a.remainingTicks == 0 || m.phase == phaseCatchUp && floor.Compare(m.floor) >= 0 {
			continue
		}
		if m.hasQuorum(func(d Disk) bool { return ExtractEpoch(d.Term) >= m.epoch && d.Last.Compare(floor) <= 0 }) {
			m.phase, m.floor = phaseCatchUp, floor
		}
	}
}

func (m *Machine) findHighestEpoch() uint64 {
	epoch := m.state.Epoch
	for _, a := range m.answers {
		if a.disk.Store == m.state.Store {
			epoch = max(epoch, a.disk.Epoch)
		}
	}
	return epoch
}

// ResumeRecovery keeps the completed steps of previous, which a failed write has ended, so that the next attempt costs
// no election. It must directly follow New, and disk must hold every vote, entry and epoch that previous made durable.
func (m *Machine) ResumeRecovery(previous *Machine, disk Disk) {
	lacksFence := previous.phase == phaseCatchUp && ExtractEpoch(disk.Term) < previous.epoch
	if m.phase == phaseQuery && m.config.DiskStatus == DiskUnknown && !m.isProvisional && disk.Store == previous.state.Store && !lacksFence {
		m.phase, m.epoch, m.floor = min(previous.phase, phaseCatchUp), previous.epoch, previous.floor
		if m.phase == phaseReserve {
			m.phase = phaseWriteBack // The failed write may be that of the member's entry in State.Recoveries.
		}
	}
}
