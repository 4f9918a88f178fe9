package rejoin

import "slices"

// This file is the model's abstract Raft, and its safety and liveness properties.

func (m *model) isRecovered(index uint8) bool {
	return m.members[index].machine.phase == phaseRecovered
}

// runsRaftIn reports whether a member exchanges Raft messages with the members of store.
func (m *model) runsRaftIn(index, store uint8) bool {
	return m.members[index].machine.isRaftRunning && m.members[index].disk.store == store && !m.isRemoved(index)
}

// startElection makes a member a candidate in its next term, and returns the entry that it appends if elected.
func (m *model) startElection(index uint8) uint8 {
	disk := &m.members[index].disk
	entry := m.entryCount
	m.entryCount++
	m.entries[entry] = modelEntry{
		store: disk.store, parent: disk.lastEntry,
		position: packedPosition{packedTerm{disk.term.epoch, disk.term.count + 1}, disk.last.index + 1},
	}
	m.recordLeader(index, entry)
	for _, other := range m.entries[:entry] {
		if other.isCommitted && other.store > disk.store {
			m.entries[entry].isObsolete = true
		}
	}
	m.requestVote(index, entry)
	return entry
}

func (m *model) requestVote(index, entry uint8) {
	member, candidate := &m.members[index], &m.entries[entry]
	candidateLast := m.entries[candidate.parent].position.unpack()
	if !m.runsRaftIn(index, candidate.store) || m.defect != ignoresFloor && !m.loadMachine(index).AllowsVote(candidateLast) {
		return
	}
	m.deliverAnnouncement(index, announcement{epoch: candidate.sentEpoch})
	member.disk.raiseTerm(candidate.position.term)
	if member.disk.term != candidate.position.term || member.disk.vote != noEntry || candidateLast.Compare(member.disk.last.unpack()) < 0 {
		return
	}
	member.disk.vote, member.hasVoted[entry] = entry, true
	if m.hasMajority(candidate.applied, func(voter *modelMember) bool { return voter.hasVoted[entry] }) {
		candidate.isElected = true
		for voter := range m.members {
			m.members[voter].hasVoted[entry] = false
		}
	}
}

// appendEntries gives a member the log of leader's term up to last, which is leader or one of its ancestors.
// If that log has the member's removal, it stands for an append that Raft rejects. One that Raft accepts is followed by a shorter one.
func (m *model) appendEntries(index, leader, last uint8) {
	member, entry := &m.members[index], &m.entries[leader]
	if !m.runsRaftIn(index, entry.store) {
		return
	}
	if !m.acceptsTerm(index, entry.position.term) {
		if m.defect == trustsDeposedLeader && m.refusesEntries(index, last) {
			m.observeOwnRemoval(index, last)
		}
		return
	}
	m.deliverAnnouncement(index, announcement{epoch: entry.sentEpoch})
	member.disk.raiseTerm(entry.position.term)
	if m.refusesEntries(index, last) {
		m.observeOwnRemoval(index, last)
	} else {
		m.acceptEntries(index, leader, last)
	}
	if !m.isRecovered(index) {
		m.tickMember(index)
	}
}

func (m *model) acceptEntries(index, leader, last uint8) {
	member, entry := &m.members[index], &m.entries[leader]
	if !m.containsEntry(member.disk.lastEntry, last) {
		for lost := member.disk.lastEntry; !m.containsEntry(last, lost); lost = m.entries[lost].parent {
			if m.entries[lost].isCommitted && m.isPromised(lost) {
				m.reportViolation("committed entry %d is overwritten", lost)
			}
		}
		member.disk.lastEntry, member.disk.last = last, m.entries[last].position
	}
	m.applyChange(index, min(m.findChange(last), entry.applied))
	if last == leader {
		member.hasAcknowledged[leader] = true
		if !entry.isCommitted {
			m.countAcknowledgment(index, leader)
		}
	}
}

func (m *model) checkSafety() {
	for leader := uint8(firstWrite); leader < m.entryCount; leader++ {
		entry := &m.entries[leader]
		if !entry.isElected {
			continue
		}
		if entry.isCommitted && entry.isObsolete {
			m.reportViolation("two groups commit: entry %d in store %d, which was replaced", leader, entry.store)
		}
		term := entry.position.term.unpack()
		for otherLeader := uint8(firstWrite); otherLeader < m.entryCount; otherLeader++ {
			other := &m.entries[otherLeader]
			switch otherTerm := other.position.term.unpack(); {
			case otherLeader == leader || !other.isElected || other.store != entry.store:
			case otherTerm == term && !entry.isChange && !other.isChange:
				m.reportViolation("two leaders in one term: entries %d and %d", leader, otherLeader)
			case otherTerm > term && entry.isCommitted && m.isPromised(leader) && !m.containsEntry(otherLeader, leader):
				m.reportViolation("acknowledged entry is lost: the leader of entry %d lacks entry %d", otherLeader, leader)
			}
		}
		// A leader trusts its record of a follower's log. etcd's Raft panics in a follower that is behind that record.
		for index := range m.memberCount {
			if member := &m.members[index]; m.defect == noDefect && member.hasAcknowledged[leader] && m.runsRaftIn(index, entry.store) &&
				member.disk.term.unpack() <= term && !m.containsEntry(member.disk.lastEntry, leader) {
				m.reportViolation("a follower lacks entry %d, which it acknowledged in its current term", leader)
			}
		}
	}
}

// mustServe reports whether the members in connected, a bit set, are promised to serve on their own.
func (m *model) mustServe(connected uint8) bool {
	if m.bounds.changes > 0 {
		// The purpose of a spare is that no recovery awaits the demoted voter, unless a damaged disk and a missing witness coincide.
		hasDamagedDisk, hasUnverifiedDisk := false, false
		for index := range m.memberCount {
			isConnected := connected&(1<<index) != 0
			hasDamagedDisk = hasDamagedDisk || isConnected && !m.isUndamaged(index)
			hasUnverifiedDisk = hasUnverifiedDisk || isConnected && m.isUndamaged(index) && !m.isRecovered(index)
		}
		return (connected == 1<<m.memberCount-1 || m.demotesVoters && (!hasDamagedDisk || !hasUnverifiedDisk)) && m.hasUndamagedMajorities(connected)
	}
	var connectedCount, undamagedCount, recoveredCount, logCount int
	for index := range m.memberCount {
		if disk := &m.members[index].disk; connected&(1<<index) != 0 {
			connectedCount++
			undamagedCount += countTrue(m.isUndamaged(index))
			recoveredCount += countTrue(m.isRecovered(index))
			logCount += countTrue(disk.unpack().HasLog())
		}
	}
	if m.bounds.forces > 0 { // with the operator's help, if all are connected
		return connectedCount == int(m.memberCount) && logCount > 0 && m.defect != ordersByGeneration
	}
	return recoveredCount >= m.countMajority() || undamagedCount >= m.countMajority() && connectedCount == int(m.memberCount)
}

func (m *model) isUndamaged(index uint8) bool {
	disk := &m.members[index].disk
	return disk.store != 0 && !disk.isDamaged
}

// runWithoutFaults runs a fair schedule among the members in connected. It reports whether all of them
// recover and a new entry is committed. isKnownLive cuts the run short at a world that was checked before.
func (m *model) runWithoutFaults(connected uint8, isKnownLive func() bool) bool {
	const maxAttempts = 5
	hasCommitted := false
	for range maxAttempts {
		for previous := (world{}); previous != m.world; {
			previous = m.world
			m.spreadMembership()
			for index := range m.memberCount {
				if connected&(1<<index) != 0 && (m.bounds.forces > 0 || !m.isRecovered(index)) {
					if isKnownLive() {
						return true
					}
					m.exchangeMessages(index, connected)
				}
			}
		}
		isEveryoneRecovered := true
		for index := range m.memberCount {
			isEveryoneRecovered = isEveryoneRecovered && (connected&(1<<index) == 0 || m.isRecovered(index) || m.isRemoved(index))
		}
		if hasCommitted && isEveryoneRecovered && (m.bounds.forces == 0 || !m.wipeOrphans()) {
			return true
		}
		if hasCommitted = m.commitNewEntry(connected); m.bounds.forces > 0 && !m.wipeOrphans() && !hasCommitted {
			m.forceOnAnyMember()
		}
	}
	return false
}

// wipeOrphans empties the members that an interrupted forced recovery left outside the majority's
// store, as the runbook tells the operator to. It reports whether there were any.
func (m *model) wipeOrphans() (hasWiped bool) {
	for index := range m.memberCount {
		majority, isFound := m.loadMachine(index).findMajorityStore()
		if disk := &m.members[index].disk; isFound && disk.store != uint8(majority.Store) {
			*disk, hasWiped = dataDirectory{}, true
			m.restartMember(index, DiskUnknown)
		}
	}
	return hasWiped
}

// commitNewEntry lets each recovered member campaign in a term above the others', until one commits an entry.
// The oldest logs campaign first, because their election exposes a lost entry.
func (m *model) commitNewEntry(connected uint8) bool {
	start, order := m.world, [maxMembers]uint8{0, 1, 2, 3, 4}
	slices.SortStableFunc(order[:m.memberCount], func(a, b uint8) int {
		return m.members[a].disk.last.unpack().Compare(m.members[b].disk.last.unpack())
	})
	for _, candidate := range order[:m.memberCount] {
		if connected&(1<<candidate) == 0 || !m.canCampaign(candidate) {
			continue
		}
		disk := &m.members[candidate].disk
		for index := range m.memberCount {
			if connected&(1<<index) != 0 && m.runsRaftIn(index, disk.store) {
				disk.raiseTerm(m.members[index].disk.term)
			}
		}
		entry := m.startElection(candidate)
		for index := range m.memberCount {
			if connected&(1<<index) != 0 {
				m.requestVote(index, entry)
			}
		}
		for index := range m.memberCount {
			if connected&(1<<index) != 0 && m.entries[entry].isElected && m.isMember(m.entries[entry].applied, index) {
				m.appendEntries(index, entry, entry)
				if m.refusesEntries(index, entry) {
					m.appendEntries(index, entry, m.entries[m.findChange(entry)].parent)
				}
			}
		}
		if m.entries[entry].isCommitted {
			if m.bounds.forces == 0 { // wipeOrphans can exceed the number of bad disks that the scenario allows
				m.checkSafety()
			}
			m.applyChange(candidate, m.findChange(entry))
			return true
		}
		m.world = start
	}
	return false
}
