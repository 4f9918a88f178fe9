package dedup

import (
	"fmt"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// CaptureState takes constant time.
func (t *Table) CaptureState() State {
	state := t.State
	state.archived = t.archive.CaptureState()
	return state
}

// GetHorizon returns the log index after which every decided commit has a record.
func (s *State) GetHorizon() uint64 { return s.horizon }

// ComputeChecksum takes constant time.
func (s *State) ComputeChecksum() uint64 {
	return replicated.HashNumbers(s.sealedChecksum+s.archived.GetChecksum(), s.active.computeChecksum())
}

// ExportRecords emits a record for each segment and each archived reply.
func (s *State) ExportRecords(emitRecord replicated.EmitFunc) {
	for index := range s.sealed {
		emitRecord(replicated.RecordSegment, &s.sealed[index])
	}
	emitRecord(replicated.RecordSegment, &s.active)
	s.archived.ExportRecords(replicated.RecordArchivedReply, emitRecord)
}

// ImportArchivedReply adds a record of kind replicated.RecordArchivedReply.
func (t *Table) ImportArchivedReply(codec *wire.Codec, body []byte) error {
	return t.archive.ImportRecord(codec, body)
}

// ImportHorizon sets the horizon of an empty table.
func (t *Table) ImportHorizon(horizon uint64) { t.horizon = horizon }

// ImportRecord makes the next segment of ExportRecords the active one.
func (t *Table) ImportRecord(codec *wire.Codec, body []byte) error {
	var imported segment
	if err := codec.Parse(body, &imported); err != nil {
		return err
	}
	if t.active.count > 0 {
		t.sealSegment()
	}
	for rest := imported.data; len(rest) > 0; {
		var encoded []byte
		encoded, rest, _ = replicated.SplitSized(rest)
		t.record = commitRecord{}
		if err := t.codec.Parse(encoded, &t.record); err != nil {
			return err
		}
		if len(t.active.data) > maxSegmentBytes {
			return fmt.Errorf("a record starts at offset %d of its segment, expected at most %d", len(t.active.data), maxSegmentBytes)
		}
		t.appendRecord(&t.record, encoded)
	}
	t.active.lastIndex, t.active.lastTime = imported.lastIndex, imported.lastTime
	return nil
}
