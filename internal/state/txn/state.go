package txn

import (
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// State is the replicated part of a Keyspace, apart from its tree and limits. It is immutable.
type State struct {
	deletions   deletionLog
	directories directoryLog
	backlog     [len(backlogClasses)]chargeLog
	rangeDebts  chargeLog
}

// CaptureState takes constant time.
func (k *Keyspace) CaptureState() State {
	state := State{deletions: k.deletions.deletionLog, directories: directoryLog{k.directories.deletionLog, k.directories.rangeWorkEnd}, rangeDebts: k.rangeDebts.chargeLog}
	for index := range k.backlog {
		state.backlog[index] = k.backlog[index].chargeLog
	}
	return state
}

// ComputeChecksum returns the digest's checksum of s and of the staged batch, which share one field.
func (s *State) ComputeChecksum(level replicated.Level, stagedChecksum uint64) (checksum uint64) {
	if level >= replicated.LevelIsolation {
		checksum = replicated.HashNumbers(s.deletions.horizon, s.deletions.checksum, stagedChecksum)
	}
	if level >= replicated.LevelCapacity {
		checksum = replicated.HashNumbers(checksum, s.directories.horizon, s.directories.checksum, uint64(s.directories.rangeWorkEnd))
	}
	for index := range s.backlog {
		checksum += s.backlog[index].checksum
	}
	return checksum + s.rangeDebts.checksum
}

// ExportDeletions emits the replicated.RecordDeletions.
func (s *State) ExportDeletions(emitRecord replicated.EmitFunc) {
	emitRecord(replicated.RecordDeletions, &s.deletions)
}

// ExportDirectories emits the replicated.RecordDirectories, a replicated.RecordBacklog for each class, and the RecordRangeDebts. It omits the last two if they are empty.
func (s *State) ExportDirectories(emitRecord replicated.EmitFunc) {
	emitRecord(replicated.RecordDirectories, &s.directories)
	for index := range s.backlog {
		if len(s.backlog[index].charges) > 0 {
			emitRecord(replicated.RecordBacklog, &s.backlog[index])
		}
	}
	if len(s.rangeDebts.charges) > 0 {
		emitRecord(replicated.RecordRangeDebts, &s.rangeDebts)
	}
}

// ImportRecord adds a record of ExportDeletions or ExportDirectories.
func (k *Keyspace) ImportRecord(codec *wire.Codec, kind byte, body []byte) error {
	switch kind {
	case replicated.RecordDeletions:
		return k.deletions.importLog(codec, body)
	case replicated.RecordBacklog:
		return importCharges(codec, body, k.backlog.addCharge)
	case replicated.RecordRangeDebts:
		return importCharges(codec, body, k.rangeDebts.addCharge)
	default:
		return k.directories.importLog(codec, body)
	}
}
