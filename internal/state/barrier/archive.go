package barrier

import (
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// Any user's barriers move the horizon. A rank that has missed an outcome keeps its barrier from completing again, so it needs only the
// last outcome of that name. From LevelIntegrity on, that one moves to an archive, which is read only where the answer would be wire.BarrierForgotten.

// archiveDivisor sets the size of the archive, as a part of Limits.OutcomeBytes that it has in addition.
const archiveDivisor = 4

// archivedOutcome is the value of a replicated.ArchiveRecord, whose key is the barrier's name.
type archivedOutcome struct {
	// record has no callers if the round's were evicted or are many.
	record callerRecord
	ended  outcome
}

// Code implements wire.Layout.
func (a *archivedOutcome) Code(c *wire.Codec) {
	a.record.Code(c)
	a.ended.Code(c)
}

// archiveOutcome follows the removal of evicted from the recorded outcomes.
func (t *Table) archiveOutcome(context replicated.Context, evicted *outcome) {
	if _, hasLater := t.findOutcome(evicted.name, evicted.sequence); hasLater || context.Level < replicated.LevelIntegrity {
		return
	}
	archived := archivedOutcome{ended: *evicted}
	_, archived.record, _ = t.callers.Get(evicted.sequence)
	archived.record.sequence, archived.ended.name = evicted.sequence, ""
	t.archive.PutRecord(&replicated.ArchiveRecord{
		Key: evicted.name, Owner: findRoundOwner(context, evicted.name), Position: evicted.sequence, Value: new(wire.Codec).Append(nil, &archived),
	})
	t.archive.EvictRecords(t.limits.OutcomeBytes / archiveDivisor)
}

// findArchivedOutcome returns the archived outcome of name if its sequence number is above position, and otherwise nil.
func (s *State) findArchivedOutcome(name string, position uint64) *archivedOutcome {
	if position >= s.horizon {
		return nil
	}
	value, archived := s.archived.FindValue(name), new(archivedOutcome)
	if value == nil {
		return nil
	}
	if err := new(wire.Codec).Parse(value, archived); err != nil {
		panic("statemachine: an archived outcome changed in memory")
	}
	if archived.ended.name, archived.ended.sequence = name, archived.record.sequence; archived.ended.sequence <= position {
		return nil
	}
	return archived
}

// findArrivalOutcome is findOutcome with the archive. Its result is the first outcome above position unless its floor is above that too.
func (s *State) findArrivalOutcome(name string, position uint64) (*outcome, bool) {
	if archived := s.findArchivedOutcome(name, position); archived != nil {
		return &archived.ended, true
	}
	return s.findOutcome(name, position)
}

// findArchivedCall returns the archived outcome in which call.Ticket counted, or nil. Unlike in Resume, call.Round is a version for wire.ResumeSince.
func (s *State) findArchivedCall(name string, call wire.Resumption) *outcome {
	position, callers := uint64(0), wire.AppendCallers(nil, call.Rank, call.Ticket)
	if call.Kind == wire.ResumeRound {
		position = call.Round
	}
	if call.Kind != wire.ResumeRecent {
		callers = callers[:1]
	}
	archived := s.findArchivedOutcome(name, position)
	if archived == nil || !archived.record.hasCallers(callers...) || call.Kind == wire.ResumeSince && archived.ended.version <= call.Round {
		return nil
	}
	// A short ticket identifies a call only among the last rounds.
	if _, hasLater := s.findOutcome(name, 0); hasLater && call.Kind == wire.ResumeRecent && len(callers) == 1 {
		return nil
	}
	return &archived.ended
}
