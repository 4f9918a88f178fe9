package statemachine

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

type outcomeKey struct {
	name     string
	sequence uint64
}

func compareOutcomeKeys(a, b outcomeKey) int {
	return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.sequence, b.sequence))
}

type deadlineKey struct {
	deadline time.Duration
	name     string
}

func compareDeadlineKeys(a, b deadlineKey) int {
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), strings.Compare(a.name, b.name))
}

// barrierState is the replicated part of a barrierTable.
//
// Invariant: queue holds the outcomes numbered in (horizon, sequence], in order,
// and outcomes indexes the same ones. Elements of queue are never overwritten.
type barrierState struct {
	rounds            *btreemap.BTreeMap[string, round]
	outcomes          *btreemap.BTreeMap[outcomeKey, *outcome]
	queue             []*outcome
	callers           *btreemap.BTreeMap[uint64, callerRecord] // by sequence number
	callerIndex       callerIndex
	horizon, sequence uint64
	// confirmationDeadline is the log time at which the last startConfirmationPeriod ends.
	confirmationDeadline time.Duration
	// omittedTime is the sum of the interruptions that log time has not counted, from LevelProvenance on.
	omittedTime time.Duration
	// checksum is the sum of the checksums of the rounds, the outcomes and the caller records.
	checksum uint64
}

func (s *barrierState) findRound(name string) (round, bool) {
	_, open, ok := s.rounds.Get(name)
	return open, ok
}

// findOutcome returns the first recorded outcome of name whose sequence number is above position.
func (s *barrierState) findOutcome(name string, position uint64) (*outcome, bool) {
	start, stop := outcomeKey{name, position}, outcomeKey{name, math.MaxUint64}
	for _, ended := range s.outcomes.Ascend(btreemap.GT(start), btreemap.LE(stop)) {
		return ended, true
	}
	return nil, false
}

// findFloor returns the lowest position that certainly has no outcome of name above it.
func (s *barrierState) findFloor(name string) uint64 {
	start, stop := outcomeKey{name, math.MaxUint64}, outcomeKey{name, 0}
	for key := range s.outcomes.Descend(btreemap.LE(start), btreemap.GE(stop)) {
		return key.sequence
	}
	return s.horizon
}

func (s *barrierState) chooseRound(name string) uint64 {
	return max(s.findFloor(name), s.sequence-s.sequence%wire.RoundAlignment)
}

// barrierTable holds the open rounds and the recent outcomes of all barriers.
type barrierTable struct {
	barrierState
	limits Limits
	// deadlines has one key for each open round, and emptyRounds for each of those without ranks.
	deadlines, emptyRounds                      *btreemap.BTreeMap[deadlineKey, struct{}]
	roundBytes, outcomeBytes, callerRecordBytes uint64
	usages                                      map[uint64]roundUsage // by round.owner
	// generation counts the calls of captureState.
	generation uint64
}

func newBarrierTable(limits Limits) barrierTable {
	return barrierTable{
		barrierState: barrierState{
			rounds:   btreemap.New[string, round](replicated.BTreeDegree, strings.Compare),
			outcomes: btreemap.New[outcomeKey, *outcome](replicated.BTreeDegree, compareOutcomeKeys),
			callers:  btreemap.New[uint64, callerRecord](replicated.BTreeDegree, cmp.Compare[uint64]),
		},
		limits:      limits,
		usages:      map[uint64]roundUsage{},
		deadlines:   btreemap.New[deadlineKey, struct{}](replicated.BTreeDegree, compareDeadlineKeys),
		emptyRounds: btreemap.New[deadlineKey, struct{}](replicated.BTreeDegree, compareDeadlineKeys),
	}
}

// captureState returns an immutable copy in constant time.
func (t *barrierTable) captureState() barrierState {
	t.generation++
	state := t.barrierState
	state.rounds, state.outcomes, state.callers = t.rounds.Clone(), t.outcomes.Clone(), t.callers.Clone()
	return state
}

func (t *barrierTable) storeRound(open round) {
	if _, old, isReplaced := t.rounds.ReplaceOrInsert(open.name, open); isReplaced {
		t.unindexRound(old)
	}
	t.deadlines.ReplaceOrInsert(deadlineKey{open.deadline, open.name}, struct{}{})
	if open.arrivedCount == 0 {
		t.emptyRounds.ReplaceOrInsert(deadlineKey{open.deadline, open.name}, struct{}{})
	}
	t.adjustUsage(&open, 1)
	t.checksum += open.computeChecksum()
}

func (t *barrierTable) removeRound(name string) {
	if _, old, ok := t.rounds.Delete(name); ok {
		t.unindexRound(old)
	}
}

func (t *barrierTable) unindexRound(old round) {
	t.deadlines.Delete(deadlineKey{old.deadline, old.name})
	t.emptyRounds.Delete(deadlineKey{old.deadline, old.name})
	t.adjustUsage(&old, -1)
	t.checksum -= old.computeChecksum()
}

// replicated.RecordOutcome gives ended the next sequence number, and evicts the oldest outcomes past the limits.
func (t *barrierTable) recordOutcome(ended outcome) {
	t.sequence++
	ended.sequence = t.sequence
	t.queue = append(t.queue, &ended)
	t.outcomes.ReplaceOrInsert(outcomeKey{ended.name, ended.sequence}, &ended)
	t.outcomeBytes += ended.measureBytes()
	t.checksum += ended.computeChecksum()
	for uint64(len(t.queue)) > t.limits.OutcomeCount || t.outcomeBytes > t.limits.OutcomeBytes {
		oldest := t.queue[0]
		t.queue, t.horizon = t.queue[1:], oldest.sequence
		t.outcomes.Delete(outcomeKey{oldest.name, oldest.sequence})
		t.outcomeBytes -= oldest.measureBytes()
		t.checksum -= oldest.computeChecksum()
	}
}

// maxChunkCallers keeps a record of callers far below the largest frame.
const maxChunkCallers = 1 << 16

// callerChunk is leading callers of the next replicated.RecordCallers or replicated.RecordArrivalSet, from LevelAccounting on.
type callerChunk []wire.Caller

// Code implements wire.Layout.
func (k *callerChunk) Code(c *wire.Codec) {
	wire.Slice(c, (*[]wire.Caller)(k), maxChunkCallers, wire.Uint)
}

func (s *barrierState) exportRecords(level FeatureLevel, emitRecord func(kind byte, value wire.Layout)) {
	emitChunks := func(callers []wire.Caller) (rest []wire.Caller) {
		for ; level >= LevelAccounting && len(callers) > maxChunkCallers; callers = callers[maxChunkCallers:] {
			emitRecord(replicated.RecordCallerChunk, new(callerChunk(callers[:maxChunkCallers])))
		}
		return callers
	}
	for _, ended := range s.queue {
		emitRecord(replicated.RecordOutcome, ended)
	}
	for _, record := range s.callers.Ascend(btreemap.Min[uint64](), btreemap.Max[uint64]()) {
		record.callers = emitChunks(record.callers)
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
}

func (t *barrierTable) importRecord(codec *wire.Codec, kind byte, body []byte, leadingCallers []wire.Caller) (err error) {
	switch kind {
	case replicated.RecordOutcome:
		var decoded outcome
		if err = codec.Parse(body, &decoded); err == nil {
			t.recordOutcome(decoded)
		}
	case replicated.RecordCallers:
		var decoded callerRecord
		if err = codec.Parse(body, &decoded); err == nil {
			decoded.callers = slices.Concat(leadingCallers, decoded.callers)
			t.recordCallers(decoded)
		}
	case replicated.RecordArrivalSet:
		var decoded arrivalSetRecord
		if err = codec.Parse(body, &decoded); err == nil {
			decoded.arrivalSet.callers = slices.Concat(leadingCallers, decoded.arrivalSet.callers)
			err = t.importArrivalSet(decoded)
		}
	default:
		var decoded round
		if err = codec.Parse(body, &decoded); err == nil {
			err = t.importRound(decoded)
		}
	}
	return err
}

// importRound adds a decoded round, whose bitset aliases its record.
func (t *barrierTable) importRound(decoded round) error {
	if decoded.size > kv.MaxBarrierSize || len(decoded.bitset) != decoded.measureBitset() {
		return wire.ErrMalformed
	}
	open := round{roundIdentity: decoded.roundIdentity, deadline: decoded.deadline}
	open.prepareWrite(t.generation)
	open.addRanks(decoded.listRanks())
	t.storeRound(open)
	return nil
}
