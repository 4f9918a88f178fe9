package rejoin

import "holloway.example/rootcast/internal/model/kv"

// This file adds an emptied disk beside a rolled-back one, which together are a majority, and the evidence that must then stop a recovery.
// Without a scenario.evidence, nothing here changes the world.

type evidenceKind uint8

const (
	noEvidence         evidenceKind = iota
	evidenceOfFrame                 // the rolled-back disk has dropped a frame; so may any disk after a power loss
	evidenceOfRecovery              // the rolled-back disk lacks a recovery of its member, which the good disks record
	evidenceOfLearner               // the last member is a learner with a good disk; only the commits that it knows of are promised
	evidenceOfRemnant               // the emptied disk is corrupt instead; only the commits that its files identify are promised
)

var evidenceNames = [...]string{"", ",droppedFrames", ",recoveryEpochs", ",learnerCommits", ",remnants"}

func (s *scenario) tracksCommits() bool {
	return s.evidence == evidenceOfLearner || s.evidence == evidenceOfRemnant
}

func (m *model) countDiskLosses() uint8 { return m.bounds.diskLosses - m.budget.diskLosses }

// isPromised reports whether a committed entry must survive.
func (m *model) isPromised(entry uint8) bool {
	return !m.tracksCommits() || m.countDiskLosses() < 2 || m.containsEntry(m.promisedEntry, entry)
}

// isBlockedByEvidence reports whether the members may wait for an operator.
func (m *model) isBlockedByEvidence() bool {
	hasDroppedFrame, hasDamagedDisk := false, false
	for index := range m.memberCount {
		hasDroppedFrame = hasDroppedFrame || m.members[index].disk.hasDroppedFrame && m.isUndamaged(index)
		hasDamagedDisk = hasDamagedDisk || !m.isUndamaged(index)
	}
	return hasDroppedFrame && hasDamagedDisk || m.evidence > evidenceOfFrame && m.countDiskLosses() > 1
}

// allowsLoss reports whether the evidence would survive that fault of a member.
func (m *model) allowsLoss(index uint8, fault action) bool {
	switch {
	case m.evidence == evidenceOfLearner:
		return index != m.memberCount-1
	case m.evidence != evidenceOfRecovery || fault != actionRollBack:
		return true
	}
	for other := range m.memberCount {
		if peer := &m.members[other]; other != index && !peer.isBad && peer.disk.recoveries[index] <= m.members[index].backup.recoveries[index] {
			return false
		}
	}
	return true
}

// recordEvidence returns disk with the evidence that it has when it replaces a member's.
func (m *model) recordEvidence(index uint8, disk dataDirectory) dataDirectory {
	switch member := &m.members[index]; {
	case m.evidence == evidenceOfFrame:
		disk.hasDroppedFrame = disk.store != 0
	case m.evidence == evidenceOfLearner:
		m.promisedEntry = m.members[m.memberCount-1].disk.commit
	case m.evidence == evidenceOfRemnant && disk.store == 0:
		member.remnant = max(member.remnant, member.disk.commit)
		m.promisedEntry = member.remnant
	}
	return disk
}

// listCommitSteps lets a member learn of a commit. With two losses, only the knowledge from before the first is promised to count.
func (m *model) listCommitSteps(steps []step, index uint8) []step {
	if !m.tracksCommits() || m.bounds.diskLosses > 1 && m.countDiskLosses() > 0 {
		return steps
	}
	disk := &m.members[index].disk
	for entry := disk.lastEntry; entry > max(disk.commit, bootstrapEntry); entry = m.entries[entry].parent {
		if m.entries[entry].isCommitted {
			return append(steps, step{action: actionLearnCommit, member: index, argument: entry})
		}
	}
	return steps
}

func (m *model) buildRemnant(index uint8) Remnant {
	if entry := m.members[index].remnant; entry != noEntry && m.defect != ignoresEvidence {
		return Remnant{kv.StoreID(m.entries[entry].store), m.entries[entry].position.unpack()}
	}
	return Remnant{}
}

func (d *dataDirectory) unpackRecoveries() (recoveries RecoveryEpochs) {
	for index, epoch := range d.recoveries {
		if epoch != 0 {
			recoveries.encoded += newRecoveryEpochs(voterIDs[index], uint64(epoch)).encoded
		}
	}
	return recoveries
}

// packRecovery returns the entry of a member in recoveries.
func (m *model) packRecovery(recoveries RecoveryEpochs, index uint8) uint8 {
	if m.evidence != evidenceOfRecovery {
		return 0
	}
	return uint8(recoveries.GetEpoch(voterIDs[index]))
}

// deliverRecoveries precedes each message.
func (m *model) deliverRecoveries(from, to uint8) {
	sender, receiver := &m.members[from].disk, &m.members[to].disk
	if m.evidence != evidenceOfRecovery || sender.store != receiver.store {
		return
	}
	machine := m.loadMachine(to)
	if m.defect == ignoresEvidence && machine.phase == phaseQuery {
		machine.state.Recoveries = machine.state.Recoveries.MergeEpochs(newRecoveryEpochs(voterIDs[to], uint64(sender.recoveries[to])), func(uint64) bool { return true })
	}
	output := machine.ObserveRecoveries(sender.unpackRecoveries())
	machine.saveState(&output)
	m.applyOutput(to, machine, &output)
}

// checkDamageMarks requires that evidence never accuses a good disk.
func (m *model) checkDamageMarks() {
	for index := range m.memberCount {
		if member := &m.members[index]; m.evidence != noEvidence && member.disk.isDamaged && !member.isBad {
			m.reportViolation("a good disk is marked as damaged")
		}
	}
}
