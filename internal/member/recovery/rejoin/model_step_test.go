package rejoin

import (
	"fmt"
	"math/bits"
)

type action uint8

const (
	actionExchange        action = iota // argument: the receivers, a bit set
	actionCrashInExchange               // likewise, and a member reboots between two writes of an Output
	actionExpireAnswers
	actionDelayRequest // argument: the receiver
	actionDelayAnswer  // argument: the member that answers
	actionDeliver      // argument: the slot
	actionCampaign
	actionVote   // argument: the candidate's entry
	actionAppend // argument: the leader's entry; last: the last entry sent
	actionReboot
	actionPowerLoss
	actionRestart // the process only; the witness survives
	actionBackUp
	actionRollBack        // during a reboot
	actionRollBackWitness // the witness survives
	actionWipe
	actionForce  // argument: the members polled first, a bit set
	actionChange // argument: the learner to promote, or the voter to demote or remove
	actionApply  // argument: a committed change in the member's log
	actionRestore
	actionBootstrap
	actionPush
	actionLearnCommit // argument: the entry
)

var actionNames = [...]string{
	"polls", "polls, with a crash between two writes,", "forgets its answers", "sends a delayed request to", "gets a delayed answer from",
	"receives delayed message", "campaigns", "gets the vote request of entry", "appends from the leader of entry",
	"reboots", "and all others reboot", "restarts", "is backed up", "reboots with its backup", "restarts with its backup", "restarts empty",
	"runs force-recover after polling", "proposes to promote, demote or remove", "applies change", "and all others are restored", "is bootstrapped again",
	"gets the current cluster file", "learns of the commit of entry",
}

// step is one transition of the model.
type step struct {
	action                 action
	member, argument, last uint8
}

// describe names the members by labels, which undo sortMembers.
func (s step) describe(labels [maxMembers]byte) string {
	text := fmt.Sprintf("%c %s", labels[s.member], actionNames[s.action])
	switch s.action {
	case actionExchange, actionCrashInExchange, actionForce:
		for index, label := range labels {
			if s.argument&(1<<index) != 0 {
				text += fmt.Sprintf(" %c", label)
			}
		}
	case actionDelayRequest, actionDelayAnswer, actionChange:
		text += fmt.Sprintf(" %c", labels[s.argument])
	case actionDeliver, actionVote, actionApply, actionLearnCommit:
		text += fmt.Sprintf(" %d", s.argument)
	case actionAppend:
		text += fmt.Sprintf(" %d up to entry %d", s.argument, s.last)
	default:
	}
	return text
}

// newModel returns a bootstrapped group whose leader has appended firstWrite and replicated it nowhere.
func newModel(s *scenario) *model {
	m := &model{scenario: s, world: world{entryCount: firstWrite + 1, storeCount: 1, budget: s.bounds}}
	term := packedTerm{count: 1}
	m.entries[bootstrapEntry] = modelEntry{store: 1, position: packedPosition{term, 1}, isCommitted: true}
	m.entries[firstWrite] = modelEntry{store: 1, parent: bootstrapEntry, position: packedPosition{term, 2}, isElected: true}
	if s.bounds.changes > 0 {
		first := &m.entries[bootstrapEntry]
		first.voters = 1<<(s.memberCount-s.learnerCount) - 1
		first.learners = (1<<s.memberCount - 1) &^ first.voters
	}
	for index := range s.memberCount {
		disk := dataDirectory{
			packedDisk: packedDisk{store: 1, generation: s.firstGeneration, term: term, last: m.entries[bootstrapEntry].position},
			lastEntry:  bootstrapEntry, vote: firstWrite,
		}
		m.members[index] = modelMember{disk: disk, backup: disk}
		m.restartMember(index, DiskIntact)
	}
	m.isAsymmetric = s.evidence == evidenceOfRecovery || s.evidence == evidenceOfLearner
	if s.evidence == evidenceOfLearner {
		m.budget.changes = 0 // The bound only enables learners.
	}
	if s.bounds.changes > 0 {
		m.entries[firstWrite].leader = 1
		m.appendEntries(0, firstWrite, firstWrite)
	}
	return m
}

// listSteps appends the steps that the current world allows. Some of them change nothing.
func (m *model) listSteps(steps []step) []step {
	for index := range m.memberCount {
		steps = m.listChangeSteps(m.listFaults(m.listRaftSteps(m.listMessageSteps(steps, index), index), index), index)
		steps = m.listCommitSteps(steps, index)
	}
	if m.budget.powerLosses > 0 {
		steps = append(steps, step{action: actionPowerLoss})
	}
	if m.budget.restores > 0 {
		steps = append(steps, step{action: actionRestore})
	}
	for slot, message := range m.delayed {
		if message.kind != 0 {
			steps = append(steps, step{action: actionDeliver, member: message.to, argument: uint8(slot)})
		}
	}
	return steps
}

func (m *model) listMessageSteps(steps []step, index uint8) []step {
	if m.isRecovered(index) && m.bounds.forces == 0 {
		return steps // its polls change nothing
	}
	if !m.pollsAtomically && m.bounds.forces > 0 { // elsewhere an answer that expires is like one that was lost
		steps = append(steps, step{action: actionExpireAnswers, member: index})
	}
	for receivers := range uint8(1) << m.memberCount {
		if receivers&(1<<index) != 0 {
			continue
		}
		receiverCount := bits.OnesCount8(receivers)
		if m.budget.forces > 0 && receiverCount >= m.countMajority()-1 {
			steps = append(steps, step{action: actionForce, member: index, argument: receivers})
		}
		isSingle := receiverCount == 1 && (!m.pollsAtomically || m.members[index].machine.forcedStore != 0)
		if isSingle || m.pollsAtomically && m.isQuorum(index, receivers) {
			steps = append(steps, step{action: actionExchange, member: index, argument: receivers})
			if m.budget.reboots > 0 {
				steps = append(steps, step{action: actionCrashInExchange, member: index, argument: receivers})
			}
		}
	}
	for other := range m.memberCount {
		if other != index && m.budget.delays > 0 {
			steps = append(steps, step{action: actionDelayRequest, member: index, argument: other},
				step{action: actionDelayAnswer, member: index, argument: other})
		}
	}
	return steps
}

func (m *model) listRaftSteps(steps []step, index uint8) []step {
	disk := &m.members[index].disk
	if m.budget.elections > 0 && m.canCampaign(index) {
		steps = append(steps, step{action: actionCampaign, member: index})
	}
	for leader := uint8(firstWrite); leader < m.entryCount; leader++ {
		switch entry := &m.entries[leader]; {
		case !m.runsRaftIn(index, entry.store) || !m.acceptsTerm(index, entry.position.term):
		case !entry.isElected:
			steps = append(steps, step{action: actionVote, member: index, argument: leader})
		case !m.isMember(entry.applied, index):
		default:
			for last := leader; !m.containsEntry(disk.lastEntry, last); last = m.entries[last].parent {
				steps = append(steps, step{action: actionAppend, member: index, argument: leader, last: last})
			}
		}
	}
	return steps
}

func (m *model) listFaults(steps []step, index uint8) []step {
	member := &m.members[index]
	var actions []action
	if m.budget.reboots > 0 {
		actions = append(actions, actionReboot)
		if member.hasWitness && m.bounds.forces > 0 { // elsewhere it changes nothing
			actions = append(actions, actionRestart)
		}
	}
	otherBadCount, otherRollbackCount := 0, 0
	for other := range m.memberCount {
		otherBadCount += countTrue(other != index && m.members[other].isBad)
		otherRollbackCount += countTrue(other != index && m.members[other].isBad && m.isUndamaged(other))
	}
	if m.budget.diskLosses > 0 && otherBadCount <= m.extraBadCount && (m.firstGeneration == 0 || m.budget.restores == 0) {
		actions = append(actions, actionWipe)
		if m.extraBadCount == 0 || m.allowsRollback && otherRollbackCount == 0 || m.allowsTwoRollbacks || m.defect == rollsBackManyDisks {
			actions = append(actions, actionRollBack)
			if member.hasWitness && member.backup != member.disk {
				actions = append(actions, actionRollBackWitness)
			}
		}
	}
	if m.budget.bootstraps > 0 && m.budget.restores < m.bounds.restores && otherBadCount <= m.extraBadCount {
		actions = append(actions, actionBootstrap)
	}
	if m.budget.pushes > 0 && member.fileGeneration < m.findCurrentGeneration() {
		actions = append(actions, actionPush)
	}
	if m.budget.backups > 0 && m.budget.diskLosses > 0 && !member.isBad {
		actions = append(actions, actionBackUp)
	}
	for _, action := range actions {
		if action < actionRollBack || action > actionWipe || m.allowsLoss(index, action) {
			steps = append(steps, step{action: action, member: index})
		}
	}
	return steps
}

// applyStep reports whether the step was possible.
func (m *model) applyStep(s step) bool {
	member := &m.members[s.member]
	m.hasLoweredFloor = false
	switch s.action {
	case actionExchange, actionCrashInExchange:
		m.crashesInOutput = s.action == actionCrashInExchange
		m.exchangeMessages(s.member, s.argument)
		if m.pollsAtomically {
			m.expireAnswers(s.member)
		}
		if m.crashesInOutput {
			m.crashesInOutput = false
			return false
		}
	case actionExpireAnswers:
		m.expireAnswers(s.member)
	case actionDelayRequest, actionDelayAnswer:
		m.delayMessage(s)
	case actionDeliver:
		message := m.delayed[s.argument]
		for _, reply := range m.requestAnswer(message.from, message.to, message.unpack(), message.sender) {
			m.deliverMessage(message.to, message.from, reply.Message, m.buildAnnouncement(message.to))
		}
	case actionCampaign:
		m.budget.elections--
		m.startElection(s.member)
	case actionVote:
		m.requestVote(s.member, s.argument)
	case actionAppend:
		m.appendEntries(s.member, s.argument, s.last)
	case actionReboot:
		m.rebootMember(s.member)
	case actionPowerLoss:
		m.budget.powerLosses--
		for index := range m.memberCount {
			disk := &m.members[index].disk
			disk.hasDroppedFrame = m.evidence == evidenceOfFrame && disk.store != 0
			m.restartMember(index, DiskUnknown)
		}
	case actionRestart:
		m.budget.reboots--
		m.restartMember(s.member, DiskIntact)
	case actionBackUp:
		m.budget.backups--
		member.backup = member.disk
	case actionRollBack:
		m.replaceDisk(s.member, member.backup, DiskUnknown)
	case actionRollBackWitness:
		m.replaceDisk(s.member, member.backup, DiskRolledBack)
	case actionWipe:
		m.replaceDisk(s.member, dataDirectory{}, DiskUnknown)
	case actionRestore:
		m.restoreBackup()
	case actionBootstrap:
		m.budget.bootstraps--
		member.disk, member.isBad = m.buildProvisionalDisk(), true
		m.restartMember(s.member, DiskUnknown)
	case actionPush:
		m.budget.pushes--
		m.pushClusterFile(s.member)
	case actionLearnCommit:
		member.disk.commit = s.argument
	case actionChange:
		m.proposeChange(s.member, s.argument)
	case actionApply:
		m.applyChange(s.member, s.argument)
	case actionForce:
		m.budget.forces--
		m.exchangeMessages(s.member, s.argument)
		if !m.forceRecovery(s.member, 0) {
			return false
		}
	}
	m.checkSafety()
	m.checkReplacements()
	m.checkDamageMarks()
	return true
}

// delayMessage holds back the last message of a tick to one receiver, or the answer to it.
func (m *model) delayMessage(s step) {
	m.budget.delays--
	slot := &m.delayed[m.budget.delays%maxDelayed]
	for _, envelope := range m.tickMember(s.member) {
		switch {
		case envelope.To != voterIDs[s.argument]:
		case s.action == actionDelayRequest:
			*slot = packMessage(s.member, s.argument, envelope.Message, m.buildAnnouncement(s.member))
		case envelope.Message.Kind == KindPoll:
			for _, reply := range m.requestAnswer(s.member, s.argument, envelope.Message, m.buildAnnouncement(s.member)) {
				*slot = packMessage(s.argument, s.member, reply.Message, m.buildAnnouncement(s.argument))
			}
		}
	}
}

func (m *model) replaceDisk(index uint8, disk dataDirectory, diskStatus DiskStatus) {
	m.members[index].disk, m.members[index].isBad = m.recordEvidence(index, disk), true
	m.budget.diskLosses--
	if m.budget.diskLosses == 0 {
		m.budget.backups = 0
		for other := range m.members {
			m.members[other].backup = dataDirectory{}
		}
	}
	m.restartMember(index, diskStatus)
}
