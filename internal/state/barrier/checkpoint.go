package barrier

import (
	"slices"
	"time"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// Summary is the scalars of a State, which a checkpoint's header and the digest hold.
type Summary struct {
	Horizon, Checksum                 uint64
	ConfirmationDeadline, OmittedTime time.Duration
}

// GetSummary returns the scalars of s.
func (s *State) GetSummary() Summary {
	return Summary{s.horizon, s.checksum + s.archived.GetChecksum(), s.confirmationDeadline, s.omittedTime}
}

// ImportSummary precedes ImportRecord in an empty table. The checksum follows from the records.
func (t *Table) ImportSummary(summary Summary) {
	t.horizon, t.sequence = summary.Horizon, summary.Horizon
	t.confirmationDeadline, t.omittedTime = summary.ConfirmationDeadline, summary.OmittedTime
}

// MaxChunkCallers keeps a record of callers far below the largest frame.
const MaxChunkCallers = 1 << 16

// callerChunk is leading callers of the next replicated.RecordCallers or replicated.RecordArrivalSet, from LevelAccounting on.
type callerChunk []wire.Caller

// Code implements wire.Layout.
func (k *callerChunk) Code(c *wire.Codec) {
	wire.Slice(c, (*[]wire.Caller)(k), MaxChunkCallers, wire.Uint)
}

// ExportRecords emits the outcomes, their callers, the open rounds and the retained ones.
func (s *State) ExportRecords(level replicated.Level, emitRecord replicated.EmitFunc) {
	emitChunks := func(callers []wire.Caller) (rest []wire.Caller) {
		for ; level >= replicated.LevelAccounting && len(callers) > MaxChunkCallers; callers = callers[MaxChunkCallers:] {
			emitRecord(replicated.RecordCallerChunk, new(callerChunk(callers[:MaxChunkCallers])))
		}
		return callers
	}
	for _, ended := range s.queue {
		emitRecord(replicated.RecordOutcome, ended)
	}
	for _, record := range s.callers.Ascend(btreemap.Min[uint64](), btreemap.Max[uint64]()) {
		record.callers = emitChunks(record.listCallers())
		emitRecord(replicated.RecordCallers, &record)
	}
	for _, open := range s.rounds.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		if !open.hasArrivalSets() {
			emitRecord(replicated.RecordRound, &open)
			continue
		}
		for _, stored := range open.listArrivalSets() {
			stored.callers = emitChunks(stored.callers)
			emitRecord(replicated.RecordArrivalSet, &arrivalSetRecord{open.roundIdentity, stored, open.owner})
		}
	}
	s.exportRetainedRounds(emitRecord)
	s.archived.ExportRecords(replicated.RecordArchivedOutcome, emitRecord)
}

// ImportRecord adds the next record of ExportRecords.
func (t *Table) ImportRecord(codec *wire.Codec, kind byte, body []byte) (err error) {
	leadingCallers := t.leadingCallers
	t.leadingCallers = nil
	switch kind {
	case replicated.RecordCallerChunk:
		var decoded callerChunk
		err = codec.Parse(body, &decoded)
		t.leadingCallers = slices.Concat(leadingCallers, decoded)
	case replicated.RecordRetainedRound:
		err = t.importRetainedRound(codec, body)
	case replicated.RecordArchivedOutcome:
		err = t.archive.ImportRecord(codec, body)
	case replicated.RecordOutcome:
		var decoded outcome
		if err = codec.Parse(body, &decoded); err == nil {
			t.recordOutcome(replicated.Context{}, decoded) // The outcomes of a checkpoint are within the limits.
		}
	case replicated.RecordCallers:
		var decoded callerRecord
		if err = codec.Parse(body, &decoded); err == nil {
			t.recordCallers(decoded.sequence, leadingCallers, decoded.callers)
		}
	case replicated.RecordArrivalSet:
		var decoded arrivalSetRecord
		if err = codec.Parse(body, &decoded); err == nil {
			decoded.arrivalSet.callers = slices.Concat(leadingCallers, decoded.arrivalSet.callers)
			err = t.importArrivalSet(decoded)
		}
	default:
		var decoded Round
		if err = codec.Parse(body, &decoded); err == nil {
			err = t.importRound(decoded)
		}
	}
	return err
}

// importRound adds a decoded round, whose bitset aliases its record.
func (t *Table) importRound(decoded Round) error {
	if decoded.size > kv.MaxBarrierSize || len(decoded.bitset) != decoded.measureBitset() {
		return wire.ErrMalformed
	}
	open := Round{roundIdentity: decoded.roundIdentity, deadline: decoded.deadline}
	open.prepareWrite(t.generation)
	open.addRanks(decoded.listRanks())
	t.storeRound(open)
	return nil
}

// arrivalSetRecord is an arrival set in a checkpoint. A round with arrival sets has no record of its own.
type arrivalSetRecord struct {
	round      roundIdentity
	arrivalSet arrivalSet
	owner      uint64
}

// Code implements wire.Layout.
func (h *arrivalSetRecord) Code(c *wire.Codec) {
	h.round.Code(c)
	h.arrivalSet.Code(c)
	if c.HasTrailer(h.owner != 0 || h.arrivalSet.livenessTime != 0) {
		c.Uint64(&h.owner)
	}
	c.OptionalLogTime(&h.arrivalSet.livenessTime)
}

func (t *Table) importArrivalSet(decoded arrivalSetRecord) error {
	open, isOpen := t.findRound(decoded.round.name)
	if !isOpen {
		open.roundIdentity, open.owner = decoded.round, decoded.owner
	}
	message := wire.ArrivalSets{Name: open.name, Size: open.size, ArrivalSets: []wire.ArrivalSet{{Callers: decoded.arrivalSet.callers}}}
	if message.Validate() != nil || !slices.IsSorted(decoded.arrivalSet.callers) || open.roundIdentity != decoded.round {
		return wire.ErrMalformed
	}
	open.prepareWrite(t.generation)
	open.enableArrivalSets()
	open.storeArrivalSet(decoded.arrivalSet)
	t.storeRound(open)
	return nil
}
