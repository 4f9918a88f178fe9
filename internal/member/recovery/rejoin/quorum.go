package rejoin

import "slices"

func (m *Machine) countMajority() int { return len(m.config.Voters)/2 + 1 }

func (m *Machine) listVoterAnswers() []answer { return m.answers[:len(m.config.Voters)] }

func (m *Machine) isUndamaged(disk Disk) bool { return disk.Store == m.state.Store && !disk.IsDamaged }

func (m *Machine) holdsOtherStore(disk Disk) bool {
	return disk.Store != m.state.Store && disk.Store != 0 && m.state.Store != 0
}

// countAwaited returns how many of polled must be asked now. The learners must, because one may have become a voter, if:
//   - There are two voters. A majority of three shares only one member with them, and its disk may be the bad one.
//   - Only a bare majority is undamaged, and one of its disks may be rolled back. That voter and the damaged ones may have promoted it.
//   - The member is provisional. A learner may then hold the only copy of the store.
func (m *Machine) countAwaited() int {
	counts, voterCount := m.countVoterAnswers(acceptAnyDisk), len(m.config.Voters)
	hasBareMajority := counts.answerCount == voterCount && counts.undamagedCount < voterCount && counts.undamagedCount == m.countMajority()
	if voterCount == 2 || m.isProvisional || hasBareMajority && counts.recoveredCount < counts.undamagedCount {
		return len(m.polled)
	}
	return voterCount
}

// voterCounts describes the answers of voters of the member's store.
type voterCounts struct {
	answerCount, undamagedCount int
	// recoveredCount excludes the undamaged disks that are unverified, any of which may be rolled back.
	recoveredCount int
	// hasDroppedFrame is State.HasDroppedFrame of any undamaged disk.
	hasDroppedFrame bool
}

// countTrusted returns the number of disks that count when all voters answer. Beside a damaged disk, one dropped frame counts
// as a second one. Dropped frames alone do not, because a power loss can tear the last write of every member.
func (c voterCounts) countTrusted() int {
	if c.hasDroppedFrame && c.undamagedCount < c.answerCount {
		return c.undamagedCount - 1
	}
	return c.undamagedCount
}

func acceptAnyDisk(Disk) bool { return true }

// countVoterAnswers counts the voters of this store whose disks satisfy isMet.
func (m *Machine) countVoterAnswers(isMet func(Disk) bool) (counts voterCounts) {
	for _, a := range m.listVoterAnswers() {
		if a.remainingTicks == 0 || a.disk.Store != m.state.Store || !isMet(a.disk) {
			continue
		}
		counts.answerCount++
		if !a.disk.IsDamaged {
			counts.undamagedCount++
			counts.hasDroppedFrame = counts.hasDroppedFrame || a.disk.HasDroppedFrame
			if a.isRecovered {
				counts.recoveredCount++
			}
		}
	}
	return counts
}

func (m *Machine) hasRecoveredMajority() bool {
	return m.countVoterAnswers(acceptAnyDisk).recoveredCount >= m.countMajority()
}

// hasQuorum reports whether the voters of this store whose disks satisfy isMet include
// a good disk of every majority, of this membership and of the previous and the next one.
// A learner needs no spare answer, because only recovered voters answer it. Unverified disks
// count only if all voters do, which leaves no other copy to wait for.
func (m *Machine) hasQuorum(isMet func(Disk) bool) bool {
	for _, a := range m.answers[len(m.config.Voters):m.countAwaited()] {
		// A learner's answer shows that it knows of no promotion. Only the committed part of its log bounds the floor: see recordCommitted.
		a.disk.Last = (Position{})
		if a.remainingTicks == 0 || m.isUndamaged(a.disk) && !isMet(a.disk) {
			return false
		}
	}
	counts := m.countVoterAnswers(isMet)
	if counts.answerCount == len(m.config.Voters) || !slices.Contains(m.config.Voters, m.config.ID) {
		return counts.countTrusted() >= m.countMajority()
	}
	return counts.recoveredCount >= m.countMajority() && counts.answerCount > m.countMajority()
}
