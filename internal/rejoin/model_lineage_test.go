package rejoin

import (
	"errors"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/kv"
)

// This file adds restores and provisional disks to the model, and the property that a forced recovery continues the newest log.

type packedLineage struct {
	replaced             [5]uint8 // two store IDs in each byte
	origin, pendingCount uint8
	forkTerm             packedTerm
}

func packLineage(l Lineage) packedLineage {
	packed := packedLineage{origin: uint8(l.Origin), pendingCount: l.PendingCount, forkTerm: packTerm(l.ForkTerm)}
	for index := range l.Replaced.Len() {
		packed.replaced[index/2] |= uint8(l.Replaced.GetID(index)) << (index % 2 * 4)
	}
	return packed
}

func (l packedLineage) unpack() Lineage {
	if l == (packedLineage{}) {
		return Lineage{}
	}
	ids := make([]kv.StoreID, 0, 2*len(l.replaced))
	for index := range cap(ids) {
		if id := l.replaced[index/2] >> (index % 2 * 4) & 15; id != 0 {
			ids = append(ids, kv.StoreID(id))
		}
	}
	return Lineage{Replaced: kv.NewStoreList(ids...), Origin: kv.StoreID(l.origin), ForkTerm: l.forkTerm.unpack(), PendingCount: l.pendingCount}
}

// buildProvisionalDisk returns the disk of a repeated bootstrap.
func (m *model) buildProvisionalDisk() dataDirectory {
	return dataDirectory{packedDisk: packedDisk{store: 1, last: m.entries[bootstrapEntry].position}, lastEntry: bootstrapEntry}
}

// restoreBackup restores a backup of the first store on all members. A later rollback returns to the disk from before it.
func (m *model) restoreBackup() {
	m.budget.restores--
	m.storeCount++
	disk := m.buildProvisionalDisk()
	disk.store, disk.term, disk.lineage = m.storeCount, packTerm(InitialTerm), packLineage(NewRestoredLineage(1))
	for index := range m.memberCount {
		m.members[index] = modelMember{disk: disk, backup: m.members[index].disk}
		m.restartMember(index, VerdictIntact)
	}
}

// announceStore stands for the announcement that precedes an answer with disk.
func (m *model) announceStore(to uint8, disk Disk) {
	if disk.Lineage != (Lineage{}) && disk.HasElected() {
		machine := m.loadMachine(to)
		output := machine.ObserveElectedStore(disk.State, true, "")
		m.applyOutput(to, machine, &output)
	}
}

// hideUnorderedLogs is the defect ordersByGeneration. It returns the disk to force the recovery with.
func hideUnorderedLogs(machine *Machine, disk Disk) Disk {
	for index := range machine.answers {
		if other := &machine.answers[index].disk; other.Store != disk.Store && other.Generation <= disk.Generation {
			other.Last = Position{}
		}
	}
	disk.Term = max(disk.Term, InitialTerm)
	return disk
}

// checkForcedLog requires that a member that forces a recovery has each committed entry of the logs
// that were reported to it, unless a later store, up to its own, has elected a leader.
func (m *model) checkForcedLog(index uint8) {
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

// forceOnAnyMember tries each member in turn. If all refuse, it empties the older of two unordered stores, as the error says.
func (m *model) forceOnAnyMember() {
	for index := range m.memberCount {
		if m.forceRecovery(index) {
			return
		}
	}
	for older := range m.memberCount {
		for newer := range m.memberCount {
			_, isUnordered := errors.AsType[*UnorderedLogError](CheckLogOrder(m.readDisk(newer), m.readDisk(older), 0))
			if isUnordered && m.members[older].disk.store < m.members[newer].disk.store {
				m.members[older].disk = dataDirectory{}
				m.restartMember(older, VerdictUnknown)
			}
		}
	}
}

func TestModelNeedsLineage(t *testing.T) {
	for name, bounds := range map[string]budget{
		"interrupted forced recovery": {forces: 2},
		"disk from before a restore":  {restores: 1, elections: 1, diskLosses: 1, forces: 1},
		"provisional disk":            {restores: 1, elections: 1, bootstraps: 1, forces: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := &search{scenario: &scenario{memberCount: 3, bounds: bounds, pollsAtomically: true, defect: ordersByGeneration}}
			s.exploreAll()
			counterexample := s.counterexample.Load()
			if counterexample == nil || !strings.HasPrefix(*counterexample, "forced recovery discards a commit") {
				t.Fatalf("did not find the expected violation in %d states", s.stateCount.Load())
			}
			t.Logf("after %d states: %s", s.stateCount.Load(), *counterexample)
			if *isLarge {
				s = &search{scenario: &scenario{memberCount: 3, bounds: bounds, pollsAtomically: true}}
				s.exploreAll()
				reportSearch(t, s)
			}
		})
	}
}
