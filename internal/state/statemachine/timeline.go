package statemachine

import (
	"encoding/binary"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// commandTimeline counts only as the first command of an entry.
const commandTimeline commandKind = 40

// AppendTimeline appends a command that starts the wire.Timeline with id, which is random and nonzero. It must begin
// the first entry that a leader proposes. It has no effect below LevelIntegrity.
func AppendTimeline(batch []byte, id uint64) []byte {
	return appendCommand(batch, command{kind: commandTimeline, body: binary.AppendUvarint(nil, id)})
}

// startTimeline precedes all other effects of the entry with batch, because an expiry takes versions before any command does.
// It returns the other commands, so an AppendBacklog can follow.
func (m *Machine) startTimeline(batch []byte) []byte {
	first, rest, ok := splitCommand(batch)
	if !ok || first.kind != commandTimeline || m.level < LevelIntegrity {
		return batch
	}
	id, _, _ := replicated.SplitUvarint(first.body)
	m.timelines = m.timelines.Append(wire.Timeline{ID: id, PreviousVersion: m.version})
	return rest
}

// GetTimelines returns the timelines of all executed entries.
func (m *Machine) GetTimelines() *wire.Timelines { return m.timelines }

// appendTimelineDigest appends only the newest timeline, which stands for the earlier ones.
func (s *Snapshot) appendTimelineDigest(encoded []byte) []byte {
	if s.Timelines == nil || len(s.Timelines.List) == 0 {
		return encoded
	}
	newest := s.Timelines.List[len(s.Timelines.List)-1]
	return binary.AppendUvarint(binary.AppendUvarint(append(encoded, byte(len(s.Timelines.List))), newest.ID), newest.PreviousVersion)
}

// CheckpointHistory identifies the history of a checkpoint, without the memory of an Importer.
type CheckpointHistory struct {
	Index, Version uint64
	Timelines      *wire.Timelines
}

// AddRecord takes each record of State.Export. It does not retain record.
func (h *CheckpointHistory) AddRecord(record []byte) error {
	if len(record) == 0 || record[0] != replicated.RecordHeader && record[0] != replicated.RecordTimelines {
		return nil
	} else if record[0] == replicated.RecordTimelines {
		h.Timelines = new(wire.Timelines)
		return new(wire.Codec).Parse(record[1:], h.Timelines)
	}
	importer := NewImporter()
	err := importer.Add(record)
	h.Index, h.Version = importer.header.summary.index, importer.header.summary.version
	return err
}
