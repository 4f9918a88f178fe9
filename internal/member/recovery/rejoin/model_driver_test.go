package rejoin

import (
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
)

// defect is a known-bad variant of the protocol or of the fault model, which the checker must detect.
type defect uint8

const (
	noDefect              defect = iota
	trustsAnyDisk                // a missing witness counts as intact
	ignoresFloor                 // logs are compared, but votes do not depend on the result
	acceptsMajority              // a majority of answers is a quorum
	skipsReserve                 // terms are raised to an epoch that no quorum has reserved
	skipsWriteBack               // an epoch is reserved before the previous one is established
	keepsFirstFloor              // the floor is never lowered
	ignoresDamage                // an empty disk answers like any other
	trustsUnrecoveredDisk        // an unrecovered voter answers like a recovered one
	rollsBackManyDisks           // more than one undetected bad disk, which is outside the fault model
	ignoresMembership            // a peer's newer membership is not adopted
	ignoresLearners              // no quorum awaits the learners
	acknowledgesRemoval          // a member acknowledges its own removal, which leaves two voters
	ordersByGeneration           // a log has the generation of its store, even if that has elected no leader
	believesAnyDisk              // a store counts as current on a member whose cluster file does not name it
	ignoresOwnRemoval            // the floor stays at or above a removal that the member does not append
	lowersFloorToZero            // the member's own removal cancels its floor
	lowersFloorTooFar            // the floor ends two entries before the member's own removal
	trustsDeposedLeader          // the member's own removal lowers its floor in an append of an earlier term too
	demotesFirst                 // a voter is demoted before the spare is promoted, which leaves two voters
	ignoresEvidence              // scenario.evidence has no effect
)

// scenario bounds a search.
type scenario struct {
	memberCount uint8
	// learnerCount of the members start as learners. It needs a budget of changes.
	learnerCount uint8
	// demotesVoters makes a voter that leaves a learner, as when a spare replaces it. That never leaves fewer than three voters.
	demotesVoters bool
	bounds        budget
	// extraBadCount is the number of disks, beyond one, that may be bad at once. Unless it is 0, all are emptied,
	// except that with allowsRollback one may be rolled back.
	extraBadCount  int
	allowsRollback bool
	// allowsTwoRollbacks lets every bad disk be rolled back, which is safe while they are a minority.
	allowsTwoRollbacks bool
	evidence           evidenceKind
	// pollsAtomically makes a poll of a whole quorum one step, instead of one step for each voter.
	pollsAtomically bool
	mustLowerFloor  bool // the search must reach a step in which ObserveOwnRemoval lowers a floor
	// firstGeneration is that of the first store. A high one stands for a clock that was ahead, and a restore of another store's backup.
	// Disks are then lost only after the restore: within one store, a rollback beside another bad disk of three can remove every copy of an entry.
	firstGeneration uint8
	defect          defect
}

func (s *scenario) String() string {
	name := fmt.Sprintf("members=%d", s.memberCount)
	counts := []uint8{s.bounds.reboots, s.bounds.powerLosses, s.bounds.diskLosses, s.bounds.backups,
		s.bounds.elections, s.bounds.delays, s.bounds.forces, uint8(s.extraBadCount), s.learnerCount, s.bounds.changes,
		s.bounds.restores, s.bounds.bootstraps, s.bounds.pushes, s.firstGeneration}
	for index, label := range []string{
		"reboots", "powerLosses", "diskLosses", "backups", "elections", "delays", "forces", "extraBad", "learners", "changes", "restores", "bootstraps", "pushes",
		"firstGeneration",
	} {
		if counts[index] > 0 {
			name += fmt.Sprintf(",%s=%d", label, counts[index])
		}
	}
	if s.demotesVoters {
		name += ",demotions"
	}
	if s.allowsRollback {
		name += ",rollback"
	}
	if s.allowsTwoRollbacks {
		name += ",twoRollbacks"
	}
	if s.pollsAtomically {
		name += ",atomic"
	}
	return name + evidenceNames[s.evidence]
}

var voterIDs = [maxMembers]uint64{1, 2, 3, 4, 5}

// model drives the real Machine in one world. It is reused from step to step by one goroutine.
type model struct {
	*scenario
	world
	violation string
	// crashesInOutput reboots the next member that saves its State, before the rest of that Output.
	crashesInOutput bool
	hasLoweredFloor bool // by ObserveOwnRemoval, since the start of the last step

	machine           Machine
	forced            forcedRecovery
	scratch, founders [maxMembers]answer
}

func (m *model) reportViolation(format string, arguments ...any) {
	if m.violation == "" {
		m.violation = fmt.Sprintf(format, arguments...)
	}
}

func (m *model) countMajority() int { return int(m.memberCount)/2 + 1 }

func (m *model) buildConfig(index uint8, diskStatus DiskStatus) Config {
	voters, learners := m.getMembership(m.members[index].known)
	if m.defect == ignoresLearners {
		learners = 0
	}
	return Config{ID: voterIDs[index], Voters: idsBySet[voters], Learners: idsBySet[learners], DiskStatus: diskStatus, Nonce: currentNonce,
		MinGeneration: uint64(m.members[index].fileGeneration), Remnant: m.buildRemnant(index)}
}

func (m *model) readDisk(index uint8) Disk {
	directory := &m.members[index].disk
	disk := directory.unpack()
	if m.evidence != noEvidence {
		disk.Recoveries, disk.Commit = directory.unpackRecoveries(), m.entries[directory.commit].position.unpack()
	}
	if m.defect == ignoresEvidence {
		disk.HasDroppedFrame, disk.Commit = false, Position{}
	}
	return disk
}

// loadMachine unpacks a member's Machine, which is valid until the next call.
func (m *model) loadMachine(index uint8) *Machine {
	packed := &m.members[index].machine
	m.machine = Machine{
		config: m.buildConfig(index, DiskUnknown), state: m.readDisk(index).State,
		phase: packed.phase, epoch: uint64(packed.epoch), floor: packed.floor.unpack(),
		isRaftRunning: packed.isRaftRunning, reportedGeneration: uint64(packed.reportedGeneration), reportTicks: answerLifetimeTicks,
	}
	if m.bounds.bootstraps > 0 && m.readDisk(index).IsProvisional() {
		m.machine = *New(m.machine.config, m.readDisk(index))
	}
	m.machine.polled = m.machine.config.listPolled()
	m.machine.answers = m.scratch[:len(m.machine.polled)]
	for position, id := range m.machine.polled {
		m.scratch[position] = answer{}
		if held := &m.answers[index][id-1]; held.nonce != 0 {
			m.scratch[position] = answer{held.disk.unpack(), uint64(held.nonce), answerLifetimeTicks, held.isRecovered}
			if held.recoveryEpoch != 0 {
				m.scratch[position].disk.Recoveries = newRecoveryEpochs(voterIDs[index], uint64(held.recoveryEpoch))
			}
		}
	}
	if packed.forcedStore != 0 {
		for voter, held := range m.answers[index] {
			m.founders[voter] = answer{nonce: uint64(held.founderNonce), remainingTicks: int(held.founderNonce), disk: Disk{Last: held.founderLast.unpack()}}
		}
		m.forced = forcedRecovery{kv.StoreID(packed.forcedStore), voterIDs[:m.memberCount], m.founders[:m.memberCount], packed.forcedDisk.unpack()}
		m.machine.forced = &m.forced
	}
	return &m.machine
}

func (m *model) storeMachine(index uint8, machine *Machine) {
	if m.defect == skipsWriteBack && machine.phase == phaseWriteBack {
		machine.phase = phaseReserve
	} else if m.defect == skipsReserve && machine.phase == phaseReserve {
		machine.phase = phaseFence
	}
	packed := &m.members[index].machine
	if m.defect == keepsFirstFloor && packed.phase == phaseCatchUp && machine.phase >= phaseCatchUp &&
		m.readDisk(index).Last.Compare(packed.floor.unpack()) < 0 {
		return
	}
	*packed = packedMachine{
		phase: machine.phase, epoch: uint8(machine.epoch), floor: packPosition(machine.floor), isRaftRunning: machine.isRaftRunning,
		reportedGeneration: uint8(machine.reportedGeneration),
	}
	if machine.forced != nil {
		packed.forcedStore, packed.forcedDisk = uint8(machine.forced.previousStore), packDisk(machine.forced.disk)
	}
	for position, a := range machine.answers {
		voter := int(machine.polled[position] - 1)
		held := &m.answers[index][voter]
		*held = packedAnswer{}
		if voter != int(index) && a.remainingTicks > 0 {
			*held = m.projectAnswer(machine, a)
			// With fewer members and no learner, a voter's quorum is all voters, recovered or not.
			held.isRecovered = a.isRecovered && held.nonce != 0 && (m.memberCount == maxMembers || m.learnerCount > 0 || m.demotesVoters || m.tracksCommits())
			held.recoveryEpoch = m.packRecovery(a.disk.Recoveries, index)
		}
	}
	if machine.forced != nil {
		for position, id := range machine.forced.voters {
			held, founder := &m.answers[index][id-1], &machine.forced.founders[position]
			held.founderNonce, held.founderLast = uint8(founder.nonce), packPosition(founder.disk.Last)
		}
	}
}

// projectAnswer drops the parts of an answer that machine can no longer use, which merges equivalent worlds.
func (m *model) projectAnswer(machine *Machine, a answer) packedAnswer {
	disk := packDisk(a.disk)
	if m.bounds.forces > 0 || m.tracksCommits() && machine.phase != phaseRecovered {
		disk.term.count = min(disk.term.count, InitialTerm+min(m.bounds.bootstraps, 1))
		return packedAnswer{disk: disk, nonce: uint8(a.nonce)}
	}
	disk.term.count = 0
	isFenced := uint64(disk.term.epoch) >= machine.epoch
	switch machine.phase {
	case phaseQuery:
		isFenced = disk.term.epoch > disk.epoch
	case phaseWriteBack, phaseReserve:
		disk.epoch = min(disk.epoch, uint8(machine.epoch))
	case phaseFence, phaseCatchUp:
		if m.bounds.changes > 0 { // a learner's answer counts whatever its log
			return packedAnswer{disk: disk, nonce: currentNonce}
		}
		if !isFenced || machine.phase == phaseCatchUp && a.disk.Last.Compare(machine.floor) >= 0 {
			return packedAnswer{}
		}
		disk.epoch, disk.term.epoch = 0, uint8(machine.epoch)
	case phaseRecovered:
		return packedAnswer{}
	}
	if !isFenced {
		disk.term, disk.last = packedTerm{}, packedPosition{}
	}
	return packedAnswer{disk: disk, nonce: currentNonce}
}

// applyOutput stores machine and performs output, as the driver contract says. It reports whether anything was written.
func (m *model) applyOutput(index uint8, machine *Machine, output *Output) bool {
	m.storeMachine(index, machine)
	member := &m.members[index]
	if output.DiscardLog {
		member.disk, member.hasWitness = dataDirectory{}, false
	}
	if output.Save != nil {
		member.disk.packedDisk = packDisk(Disk{State: *output.Save, Term: member.disk.term.unpack(), Last: member.disk.last.unpack()})
		for other := range m.memberCount {
			member.disk.recoveries[other] = m.packRecovery(output.Save.Recoveries, other)
		}
		if m.crashesInOutput && (output.Term != 0 || output.CreateWitness) {
			m.crashesInOutput, output.Messages = false, nil
			m.rebootMember(index)
			return false
		}
	}
	member.disk.raiseTerm(packTerm(output.Term))
	if output.CreateWitness {
		member.hasWitness, member.isBad = true, false
	}
	return output.Save != nil || output.Term != 0
}

// tickMember ticks until a tick writes nothing, and returns the last tick's messages.
func (m *model) tickMember(index uint8) []Envelope {
	for {
		machine := m.loadMachine(index)
		output := machine.Tick(m.readDisk(index), false)
		if !m.applyOutput(index, machine, &output) {
			return output.Messages
		}
	}
}

// deliverMessage returns the receiver's answer, if any.
func (m *model) deliverMessage(from, to uint8, message Message, sender announcement) []Envelope {
	m.deliverAnnouncement(to, sender)
	if !m.isPeer(to, from) {
		return nil
	}
	m.deliverRecoveries(from, to)
	if m.defect == ignoresDamage {
		message.Disk.IsDamaged = false
	}
	message.IsRecovered = message.IsRecovered || m.defect == trustsUnrecoveredDisk || m.defect == ignoresDamage
	if message.Kind == KindAnswer {
		m.announceStore(from, to, message.Disk)
	}
	machine := m.loadMachine(to)
	output := machine.Receive(m.readDisk(to), voterIDs[from], message)
	if m.applyOutput(to, machine, &output) {
		m.tickMember(to)
	}
	return output.Messages
}

// requestAnswer delivers a message twice, as two ticks do, so that an answer shows the writes that it caused.
func (m *model) requestAnswer(from, to uint8, message Message, sender announcement) []Envelope {
	previous := m.members[to].disk
	answers := m.deliverMessage(from, to, message, sender)
	if m.members[to].disk != previous && message.Kind == KindPoll {
		answers = m.deliverMessage(from, to, message, sender)
	}
	return answers
}

// exchangeMessages delivers one tick's messages to the members in receivers, a bit set, and the answers back.
func (m *model) exchangeMessages(from, receivers uint8) {
	for _, envelope := range m.tickMember(from) {
		to := uint8(envelope.To - 1)
		if receivers&(1<<to) == 0 {
			continue
		}
		rebootBudget := m.budget.reboots
		replies := m.requestAnswer(from, to, envelope.Message, m.buildAnnouncement(from))
		if len(replies) == 0 { // a pong still arrives
			m.deliverAnnouncement(from, m.buildAnnouncement(to))
		}
		for _, reply := range replies {
			m.deliverMessage(to, from, reply.Message, m.buildAnnouncement(to))
			if m.defect == acceptsMajority { // the same answer also counts for a second voter
				second := (to + 1) % m.memberCount
				if second == from {
					second = (to + 2) % m.memberCount
				}
				m.deliverMessage(second, from, reply.Message, announcement{})
			}
		}
		if m.budget.reboots != rebootBudget {
			return
		}
	}
}

// countTrue converts a condition to 0 or 1.
func countTrue(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

func (m *model) expireAnswers(index uint8) {
	m.members[index].machine.reportedGeneration = 0
	m.clearAnswers(index)
}

func (m *model) clearAnswers(index uint8) {
	for voter := range m.answers[index] {
		held := &m.answers[index][voter]
		*held = packedAnswer{founderNonce: held.founderNonce, founderLast: held.founderLast}
	}
}

func (m *model) rebootMember(index uint8) {
	m.budget.reboots--
	m.restartMember(index, DiskUnknown)
}

func (m *model) restartMember(index uint8, diskStatus DiskStatus) {
	markStale := func(nonce *uint8) {
		if *nonce != 0 {
			*nonce = staleNonce
		}
	}
	if m.bounds.forces > 0 { // nothing else reads the nonce of an answer's sender
		for holder := range m.answers {
			markStale(&m.answers[holder][index].nonce)
			markStale(&m.answers[holder][index].founderNonce)
		}
	}
	for slot := range m.delayed {
		if message := &m.delayed[slot]; message.from == index {
			markStale(&message.senderNonce)
		} else if message.to == index {
			markStale(&message.receiverNonce)
		}
	}
	if m.defect == trustsAnyDisk {
		diskStatus = DiskIntact
	}
	m.members[index].hasWitness, m.members[index].machine = diskStatus == DiskIntact, packedMachine{}
	m.members[index].known = m.members[index].disk.applied
	m.answers[index] = [maxMembers]packedAnswer{}
	for entry := range m.entries {
		m.entries[entry].leader &^= 1 << index
	}
	machine := New(m.buildConfig(index, diskStatus), m.readDisk(index))
	output := machine.Tick(m.readDisk(index), false)
	if m.applyOutput(index, machine, &output) {
		m.tickMember(index)
	}
}

// forceRecovery reports whether the member accepted the command. The administrator's cluster file names no generation, as if it
// were an old copy. A store's number stands for the clock. selectedStore, unless 0, is the operator's choice.
func (m *model) forceRecovery(index, selectedStore uint8) bool {
	machine := m.loadMachine(index)
	disk := m.readDisk(index)
	if m.defect == ordersByGeneration {
		disk.OriginTerm, selectedStore = 0, m.selectHighestGeneration(index)
	}
	next := m.storeCount + 1
	output, err := machine.ForceRecover(disk, ForceRequest{kv.StoreID(next), uint64(next), Selection{Store: kv.StoreID(selectedStore)}})
	if err != nil {
		return false
	}
	if selectedStore == 0 || m.defect == ordersByGeneration {
		m.checkForcedLog(index)
	}
	m.storeCount++
	if m.applyOutput(index, machine, &output) {
		m.tickMember(index)
	}
	return true
}
