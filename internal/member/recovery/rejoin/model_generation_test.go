package rejoin

import (
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

// This file adds restores, cluster files and provisional disks to the model, and the properties of generations.
// The first store has scenario.firstGeneration, and any other its own number.

// buildProvisionalDisk returns the disk of a repeated bootstrap.
func (m *model) buildProvisionalDisk() dataDirectory {
	return dataDirectory{packedDisk: packedDisk{store: 1, last: m.entries[bootstrapEntry].position}, lastEntry: bootstrapEntry}
}

// restoreBackup restores a backup of the first store on all members. A later rollback returns to the disk from before it.
func (m *model) restoreBackup() {
	m.budget.restores--
	m.storeCount++
	disk := m.buildProvisionalDisk()
	disk.packedDisk = packDisk(Disk{State: NewRestoredState(kv.StoreID(m.storeCount), uint64(m.storeCount)), Term: InitialTerm, Last: disk.last.unpack()})
	for index := range m.memberCount {
		m.members[index] = modelMember{disk: disk, backup: m.members[index].disk, fileGeneration: m.members[index].fileGeneration}
		m.restartMember(index, DiskIntact)
	}
}

// findCurrentGeneration returns the generation of the administrator's cluster file, which changes once a store has committed.
func (m *model) findCurrentGeneration() (generation uint8) {
	for _, entry := range m.entries[:m.entryCount] {
		if entry.isCommitted && entry.store > 1 {
			generation = max(generation, entry.store)
		}
	}
	return generation
}

// pushClusterFile also stands for a member on which the store has served.
func (m *model) pushClusterFile(index uint8) {
	m.members[index].fileGeneration = m.findCurrentGeneration()
	m.tickMember(index)
}

// announceStore stands for the pong that precedes an answer with disk.
func (m *model) announceStore(from, to uint8, disk Disk) {
	if disk.Generation > 0 && (disk.Generation == uint64(m.members[from].fileGeneration) || m.defect == believesAnyDisk) {
		machine := m.loadMachine(to)
		output := machine.ObserveGeneration(disk.Generation)
		m.applyOutput(to, machine, &output)
		m.checkReplacements()
	}
}

// checkReplacements requires that no member stops unless a later store has committed, and that none runs a store below its cluster file's.
func (m *model) checkReplacements() {
	if m.storeCount == 1 {
		return
	}
	for index := range m.memberCount {
		member := &m.members[index]
		if m.loadMachine(index).IsReplaced() && member.disk.generation >= m.findCurrentGeneration() {
			m.reportViolation("the current store stops: a member of store %d counts as replaced", member.disk.store)
		}
		if member.machine.isRaftRunning && member.disk.generation < member.fileGeneration {
			m.reportViolation("store %d runs on a member whose cluster file names generation %d", member.disk.store, member.fileGeneration)
		}
	}
}

// selectHighestGeneration is the defect ordersByGeneration.
func (m *model) selectHighestGeneration(index uint8) uint8 {
	store := m.members[index].disk.store
	for _, held := range m.answers[index] {
		store = max(store, held.disk.store)
	}
	return store
}

// checkForcedLog requires that a member that forces a recovery has each committed entry of the logs
// that were reported to it, unless a later store, up to its own, has elected a leader.
// Its log must also not be from before the store that its cluster file names.
func (m *model) checkForcedLog(index uint8) {
	if origin, named := m.readDisk(index).FindOrigin().Store, m.members[index].fileGeneration; origin < kv.StoreID(named) {
		m.reportViolation("forced recovery continues store %d, which store %d of the cluster file has replaced", origin, named)
	}
	own, electedStore := m.members[index].disk.lastEntry, uint8(0)
	for _, entry := range m.entries[:m.entryCount] {
		if entry.isElected && entry.store <= m.members[index].disk.store {
			electedStore = max(electedStore, entry.store)
		}
	}
	for holder := range m.memberCount {
		disk, held := &m.members[holder].disk, &m.answers[index][holder]
		if held.nonce == 0 || held.disk.store != disk.store || held.disk.last != disk.last {
			continue
		}
		for entry := disk.lastEntry; !m.containsEntry(own, entry); entry = m.entries[entry].parent {
			if m.entries[entry].isCommitted && m.entries[entry].store >= electedStore {
				m.reportViolation("forced recovery discards a commit: entry %d of an answering voter", entry)
			}
		}
	}
}

// forceOnAnyMember tries each member in turn. If all refuse, it selects a store, newest first, as the error says.
func (m *model) forceOnAnyMember() {
	for attempt := range m.storeCount + 1 {
		for index := range m.memberCount {
			if m.forceRecovery(index, (m.storeCount+1-attempt)%(m.storeCount+1)) {
				return
			}
		}
	}
}

func TestModelNeedsGenerationRules(t *testing.T) {
	for expected, defective := range map[string]scenario{
		"forced recovery discards a commit": {bounds: budget{forces: 2}, defect: ordersByGeneration},
		"the current store stops":           {bounds: budget{forces: 1}, defect: believesAnyDisk},
	} {
		t.Run(expected, func(t *testing.T) {
			defective.memberCount, defective.pollsAtomically = 3, true
			s := &search{scenario: &defective}
			s.exploreAll()
			counterexample := s.counterexample.Load()
			if counterexample == nil || !strings.HasPrefix(*counterexample, expected) {
				t.Fatalf("did not find the expected violation in %d states", s.stateCount.Load())
			}
			t.Logf("after %d states: %s", s.stateCount.Load(), *counterexample)
		})
	}
}
