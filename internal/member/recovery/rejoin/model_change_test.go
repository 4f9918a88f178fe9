package rejoin

import "math/bits"

// This file adds membership changes to the model. A membership is named by the entry that
// created it, or by noEntry for the first. Committed changes are in one log, so a later one has a
// higher number. Without a budget of changes every member is a voter, and nothing here changes the world.

// idsBySet holds the Raft IDs of each bit set of members.
var idsBySet = func() (table [1 << maxMembers][]uint64) {
	for set := range table {
		for index, id := range voterIDs {
			if set&(1<<index) != 0 {
				table[set] = append(table[set], id)
			}
		}
	}
	return table
}()

func (m *model) getMembership(change uint8) (voters, learners uint8) {
	if m.bounds.changes == 0 {
		return 1<<m.memberCount - 1, 0
	}
	entry := &m.entries[max(change, bootstrapEntry)]
	return entry.voters, entry.learners
}

// findChange returns the newest change in the log that ends at last.
func (m *model) findChange(last uint8) uint8 {
	for last != noEntry && !m.entries[last].isChange {
		last = m.entries[last].parent
	}
	return last
}

func (m *model) isMember(change, index uint8) bool {
	voters, learners := m.getMembership(change)
	return (voters|learners)&(1<<index) != 0
}

func (m *model) isRemoved(index uint8) bool { return !m.isMember(m.members[index].known, index) }

// isPeer reports whether a member accepts messages from sender.
func (m *model) isPeer(index, sender uint8) bool {
	return !m.isRemoved(index) && m.isMember(m.members[index].known, sender)
}

// refusesEntries reports whether the log that ends at last removes a member and leaves two voters.
func (m *model) refusesEntries(index, last uint8) bool {
	change := m.findChange(last)
	voters, _ := m.getMembership(change)
	return !m.isMember(change, index) && bits.OnesCount8(voters) == 2 && m.defect != acknowledgesRemoval
}

// observeOwnRemoval reports the entry before a member's removal, the newest change in the log that ends at last, to its Machine.
func (m *model) observeOwnRemoval(index, last uint8) {
	previous := m.entries[m.findChange(last)].parent
	switch m.defect {
	case lowersFloorToZero:
		previous = noEntry
	case lowersFloorTooFar:
		previous = m.entries[previous].parent
	default:
	}
	machine := m.loadMachine(index)
	floor := machine.floor
	if m.defect != ignoresOwnRemoval {
		machine.ObserveOwnRemoval(m.entries[previous].position.unpack())
	}
	if machine.floor != floor {
		m.hasLoweredFloor = true
		m.storeMachine(index, machine)
	}
}

// acceptsTerm reports whether a member takes the messages of term.
func (m *model) acceptsTerm(index uint8, term packedTerm) bool {
	return term.unpack() >= m.members[index].disk.term.unpack()
}

func (m *model) canCampaign(index uint8) bool {
	voters, _ := m.getMembership(m.members[index].disk.applied)
	return m.isRecovered(index) && voters&(1<<index) != 0 && !m.isRemoved(index)
}

func (m *model) hasMajority(change uint8, isCounted func(*modelMember) bool) bool {
	voters, _ := m.getMembership(change)
	count := 0
	for index := range m.memberCount {
		count += countTrue(voters&(1<<index) != 0 && isCounted(&m.members[index]))
	}
	return count > bits.OnesCount8(voters)/2
}

// isQuorum reports whether receivers is a least set whose answers can complete a step of a member's recovery.
func (m *model) isQuorum(index, receivers uint8) bool {
	voters, learners := m.getMembership(m.members[index].known)
	voterCount := bits.OnesCount8(voters)
	if voterCount == 2 && voters&(1<<index) != 0 {
		return receivers|1<<index == voters || receivers|1<<index == voters|learners
	}
	if learners != 0 && voters&(1<<index) != 0 && m.bounds.diskLosses > 0 && receivers|1<<index == voters|learners {
		return true
	}
	return receivers&^voters == 0 && bits.OnesCount8(receivers) == voterCount/2+1
}

func (m *model) buildAnnouncement(index uint8) announcement {
	if m.bounds.changes == 0 {
		return announcement{}
	}
	return announcement{known: m.members[index].known, epoch: m.members[index].disk.epoch}
}

func (m *model) deliverAnnouncement(index uint8, sender announcement) {
	if m.defect != ignoresMembership {
		m.learnChange(index, sender.known)
	}
	if sender.epoch > m.members[index].disk.epoch {
		machine := m.loadMachine(index)
		output := machine.ObserveEpoch(uint64(sender.epoch))
		m.applyOutput(index, machine, &output)
	}
}

// learnChange has the effect of Machine.SetMembers.
func (m *model) learnChange(index, change uint8) {
	if member := &m.members[index]; change > member.known {
		member.known = change
		m.clearAnswers(index)
	}
}

// applyChange makes a committed change in a member's log its Raft membership.
func (m *model) applyChange(index, change uint8) {
	if disk := &m.members[index].disk; change > disk.applied {
		disk.applied = change
		m.deliverAnnouncement(index, announcement{epoch: m.entries[change].commitEpoch})
		m.learnChange(index, change)
	}
}

// recordLeader notes what a member knows as it creates entry.
func (m *model) recordLeader(index, entry uint8) {
	if m.bounds.changes == 0 {
		return
	}
	for other := range m.entries[:entry] {
		m.entries[other].leader &^= 1 << index
	}
	created, disk := &m.entries[entry], &m.members[index].disk
	created.leader, created.applied, created.sentEpoch = 1<<index, disk.applied, disk.epoch
}

// countAcknowledgment commits entry, and the changes before it, once a majority has acknowledged it.
func (m *model) countAcknowledgment(index, entry uint8) {
	acknowledged := &m.entries[entry]
	acknowledged.commitEpoch = max(acknowledged.commitEpoch, m.buildAnnouncement(index).epoch)
	acknowledged.isCommitted = m.hasMajority(acknowledged.applied, func(voter *modelMember) bool { return voter.hasAcknowledged[entry] })
	if change := m.findChange(entry); acknowledged.isCommitted && change != noEntry && !m.entries[change].isApplicable {
		m.entries[change].isApplicable, m.entries[change].commitEpoch = true, acknowledged.commitEpoch
	}
}

// findLedEntry returns the last entry of a member that takes itself for the leader, if that entry is committed.
func (m *model) findLedEntry(index uint8) uint8 {
	disk := &m.members[index].disk
	if entry := &m.entries[disk.lastEntry]; entry.leader == 1<<index && entry.isCommitted && entry.position.term == disk.term {
		return disk.lastEntry
	}
	return noEntry
}

func (m *model) listChangeSteps(steps []step, index uint8) []step {
	disk := &m.members[index].disk
	if !m.runsRaftIn(index, disk.store) {
		return steps
	}
	for leader := uint8(firstWrite); m.defect == trustsDeposedLeader && leader < m.entryCount; leader++ {
		if entry := &m.entries[leader]; entry.isElected && !m.acceptsTerm(index, entry.position.term) && m.refusesEntries(index, leader) {
			steps = append(steps, step{action: actionAppend, member: index, argument: leader, last: leader})
		}
	}
	if change := m.findChange(disk.lastEntry); change > disk.applied {
		if m.entries[change].isApplicable {
			steps = append(steps, step{action: actionApply, member: index, argument: change})
		}
		return steps
	}
	if m.budget.changes == 0 || m.findLedEntry(index) == noEntry {
		return steps
	}
	voters, learners := m.getMembership(disk.applied)
	minVoterCount := 2 // A single voter is outside the fault model.
	if m.demotesVoters && m.defect != demotesFirst {
		minVoterCount = 3
	}
	for other := range m.memberCount {
		if other != index && (learners&(1<<other) != 0 && m.isRecovered(other) || voters&(1<<other) != 0 && bits.OnesCount8(voters) > minVoterCount) {
			steps = append(steps, step{action: actionChange, member: index, argument: other})
		}
	}
	return steps
}

// proposeChange has the leader append the promotion of a learner, or the removal or demotion of a voter.
func (m *model) proposeChange(index, subject uint8) {
	m.budget.changes--
	disk, entry := &m.members[index].disk, m.entryCount
	m.entryCount++
	voters, learners := m.getMembership(disk.applied)
	m.entries[entry] = modelEntry{
		store: disk.store, parent: disk.lastEntry, position: packedPosition{disk.term, disk.last.index + 1},
		isElected: true, isChange: true, voters: voters ^ 1<<subject, learners: learners &^ (1 << subject),
	}
	if m.demotesVoters {
		m.entries[entry].learners = learners ^ 1<<subject
	}
	m.deliverAnnouncement(index, announcement{epoch: m.entries[disk.lastEntry].commitEpoch})
	m.recordLeader(index, entry)
	m.appendEntries(index, entry, entry)
}

// spreadMembership is the fair schedule's exchange of pings, with all members connected.
func (m *model) spreadMembership() {
	for index := range m.memberCount {
		for sender := range m.memberCount {
			m.deliverAnnouncement(index, m.buildAnnouncement(sender))
		}
		member := &m.members[index]
		if m.runsRaftIn(index, member.disk.store) && m.containsEntry(member.disk.lastEntry, member.known) {
			m.applyChange(index, member.known)
		}
	}
}

// hasUndamagedMajorities reports whether every membership that may still be in use has an undamaged majority, and all its voters in connected.
func (m *model) hasUndamagedMajorities(connected uint8) bool {
	newestKnown := uint8(noEntry)
	for index := range m.memberCount {
		if connected&(1<<index) != 0 {
			newestKnown = max(newestKnown, m.members[index].known)
		}
	}
	for change := newestKnown; change < m.entryCount; change++ {
		if voters, _ := m.getMembership(change); (change == newestKnown || m.entries[change].isChange) && (voters&^connected != 0 ||
			!m.hasMajority(change, func(voter *modelMember) bool { return voter.disk.store != 0 && !voter.disk.isDamaged })) {
			return false
		}
	}
	return true
}
