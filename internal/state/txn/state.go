package txn

import (
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// State is the replicated part of a Keyspace, apart from its tree and limits. It is immutable.
type State struct {
	deletions   deletionLog
	directories directoryLog
}

// CaptureState takes constant time.
func (k *Keyspace) CaptureState() State {
	return State{k.deletions.deletionLog, directoryLog{k.directories.deletionLog, k.directories.rangeWorkEnd}}
}

// ComputeChecksum returns the digest's checksum of s and of the staged batch, which share one field.
func (s *State) ComputeChecksum(level replicated.Level, stagedChecksum uint64) (checksum uint64) {
	if level >= replicated.LevelIsolation {
		checksum = replicated.HashNumbers(s.deletions.horizon, s.deletions.checksum, stagedChecksum)
	}
	if level >= replicated.LevelCapacity {
		checksum = replicated.HashNumbers(checksum, s.directories.horizon, s.directories.checksum, uint64(s.directories.rangeWorkEnd))
	}
	return checksum
}

// ExportDeletions emits the replicated.RecordDeletions.
func (s *State) ExportDeletions(emitRecord replicated.EmitFunc) {
	emitRecord(replicated.RecordDeletions, &s.deletions)
}

// ExportDirectories emits the replicated.RecordDirectories.
func (s *State) ExportDirectories(emitRecord replicated.EmitFunc) {
	emitRecord(replicated.RecordDirectories, &s.directories)
}

// ImportRecord adds a record of ExportDeletions or ExportDirectories.
func (k *Keyspace) ImportRecord(codec *wire.Codec, kind byte, body []byte) error {
	if kind == replicated.RecordDeletions {
		return k.deletions.importLog(codec, body)
	}
	return k.directories.importLog(codec, body)
}
