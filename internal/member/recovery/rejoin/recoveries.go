package rejoin

import (
	"encoding/binary"
	"maps"
	"slices"

	"holloway.example/rootcast/internal/model/wire"
)

// recoveryBytes is the size of one Raft ID and its epoch.
const recoveryBytes = 16

// RecoveryEpochs holds, by Raft ID, the epoch of each member's latest recovery. It is immutable and comparable.
//
// A recovery has its quorum persist its entry together with its epoch, and the entries travel as epochs do. So whoever
// holds a term of that epoch also holds the entry, and tells it to each peer before any Raft message. A process
// that hears of a later recovery of its Raft ID than its own has been replaced, and its votes must no longer count.
type RecoveryEpochs struct{ encoded string } // in order of Raft ID

// Code implements wire.Layout.
func (r *RecoveryEpochs) Code(c *wire.Codec) { c.String(&r.encoded) }

// IsEmpty reports whether r has no entry.
func (r RecoveryEpochs) IsEmpty() bool { return r.encoded == "" }

func (r RecoveryEpochs) visitEntries(yield func(raftID, epoch uint64) bool) {
	for rest := r.encoded; len(rest) >= recoveryBytes; rest = rest[recoveryBytes:] {
		if entry := []byte(rest[:recoveryBytes]); !yield(binary.LittleEndian.Uint64(entry), binary.LittleEndian.Uint64(entry[8:])) {
			return
		}
	}
}

// GetEpoch returns the entry of member, or 0.
func (r RecoveryEpochs) GetEpoch(member uint64) uint64 {
	for raftID, epoch := range r.visitEntries {
		if raftID == member {
			return epoch
		}
	}
	return 0
}

// MergeEpochs returns the higher entry of r and other for each Raft ID that satisfies isMember.
func (r RecoveryEpochs) MergeEpochs(other RecoveryEpochs, isMember func(raftID uint64) bool) RecoveryEpochs {
	if other == r || other.IsEmpty() {
		return r
	}
	epochs := maps.Collect(r.visitEntries)
	for raftID, epoch := range other.visitEntries {
		if epoch <= maxEpoch {
			epochs[raftID] = max(epochs[raftID], epoch)
		}
	}
	var merged RecoveryEpochs
	for _, raftID := range slices.Sorted(maps.Keys(epochs)) {
		if isMember(raftID) {
			merged.encoded += newRecoveryEpochs(raftID, epochs[raftID]).encoded
		}
	}
	return merged
}

func newRecoveryEpochs(raftID, epoch uint64) RecoveryEpochs {
	return RecoveryEpochs{string(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, raftID), epoch))}
}

// IsSuperseded reports whether known shows that another process has recovered under this member's Raft ID.
// It is false before the member has chosen an epoch, since that one will be at least as high.
func (m *Machine) IsSuperseded(known RecoveryEpochs) bool {
	return m.phase != phaseQuery && known.GetEpoch(m.config.ID) > max(m.epoch, m.state.Recoveries.GetEpoch(m.config.ID))
}

// ObserveRecoveries persists what other members of the same store know. If IsSuperseded, it also stops Raft,
// and the member starts a recovery, which only the process that the peers dial can finish.
//
// No member hears of a recovery before the disk that runs it holds its entry. So a disk without the entry
// is an older copy or another process's, and lacks what the member has acknowledged since.
func (m *Machine) ObserveRecoveries(known RecoveryEpochs) Output {
	var output Output
	if m.state.Store == 0 || m.isProvisional {
		return output
	}
	m.recordRollback(&output)
	if m.IsSuperseded(known) {
		m.state.IsDamaged = true
		m.changeStore(m.state, &output)
	} else if m.phase == phaseQuery && known.GetEpoch(m.config.ID) > m.state.Recoveries.GetEpoch(m.config.ID) {
		m.state.IsDamaged = true
		m.saveState(&output)
	}
	m.mergeRecoveries(known, &output)
	return output
}

func (m *Machine) mergeRecoveries(other RecoveryEpochs, output *Output) {
	merged := m.state.Recoveries.MergeEpochs(other, func(raftID uint64) bool {
		return slices.Contains(m.config.Voters, raftID) || slices.Contains(m.config.Learners, raftID)
	})
	if merged != m.state.Recoveries {
		m.state.Recoveries = merged
		m.saveState(output)
	}
}

// hasReservation reports whether disk holds the epoch of this recovery, and its entry if it has one.
func (m *Machine) hasReservation(disk Disk) bool {
	return disk.Epoch >= m.epoch && disk.Recoveries.GetEpoch(m.config.ID) >= m.state.Recoveries.GetEpoch(m.config.ID)
}
