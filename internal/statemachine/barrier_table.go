package statemachine

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// roundAlignment rounds the sequence down in chooseRound. Concurrent callers then
// get the same Round, and their arrivals merge, while other barriers complete.
const roundAlignment = 1024

// btreeDegree is small because each Publish makes the next writes copy their paths.
const btreeDegree = 8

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
	horizon, sequence uint64
	// checksum is the sum of the checksums of the rounds and the outcomes.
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
	return max(s.findFloor(name), s.sequence-s.sequence%roundAlignment)
}

// barrierTable holds the open rounds and the recent outcomes of all barriers.
type barrierTable struct {
	barrierState
	limits Limits
	// deadlines has one key for each open round.
	deadlines                *btreemap.BTreeMap[deadlineKey, struct{}]
	roundBytes, outcomeBytes uint64
	// generation counts the calls of captureState.
	generation uint64
}

func newBarrierTable(limits Limits) barrierTable {
	return barrierTable{
		barrierState: barrierState{
			rounds:   btreemap.New[string, round](btreeDegree, strings.Compare),
			outcomes: btreemap.New[outcomeKey, *outcome](btreeDegree, compareOutcomeKeys),
		},
		limits:    limits,
		deadlines: btreemap.New[deadlineKey, struct{}](btreeDegree, compareDeadlineKeys),
	}
}

// captureState returns an immutable copy in constant time.
func (t *barrierTable) captureState() barrierState {
	t.generation++
	state := t.barrierState
	state.rounds, state.outcomes = t.rounds.Clone(), t.outcomes.Clone()
	return state
}

// checkCapacity lets a round take at most a quarter of the free bytes, so large rounds always leave room for smaller ones.
func (t *barrierTable) checkCapacity(opened roundIdentity) error {
	if uint64(t.rounds.Len()) < t.limits.OpenRoundCount && t.roundBytes+4*opened.measureOpenBytes() <= t.limits.OpenRoundBytes {
		return nil
	}
	return kv.Errorf(kv.CodeOverloaded, "cannot open barrier %q: %d rounds of %d bytes are open, and the limits are %d and %d",
		opened.name, t.rounds.Len(), t.roundBytes, t.limits.OpenRoundCount, t.limits.OpenRoundBytes)
}

func (t *barrierTable) storeRound(open round) {
	if _, old, isReplaced := t.rounds.ReplaceOrInsert(open.name, open); isReplaced {
		t.unindexRound(old)
	}
	t.deadlines.ReplaceOrInsert(deadlineKey{open.deadline, open.name}, struct{}{})
	t.roundBytes += open.measureOpenBytes()
	t.checksum += open.computeChecksum()
}

func (t *barrierTable) removeRound(name string) {
	if _, old, ok := t.rounds.Delete(name); ok {
		t.unindexRound(old)
	}
}

func (t *barrierTable) unindexRound(old round) {
	t.deadlines.Delete(deadlineKey{old.deadline, old.name})
	t.roundBytes -= old.measureOpenBytes()
	t.checksum -= old.computeChecksum()
}

// recordOutcome gives ended the next sequence number, and evicts the oldest outcomes past the limits.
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

// importRound adds a decoded round, whose bitset aliases its record.
func (t *barrierTable) importRound(decoded round) error {
	if decoded.size > kv.MaxBarrierSize || len(decoded.bitset) != decoded.measureBitset() {
		return wire.ErrMalformed
	}
	var ranks []uint32
	for rank := range decoded.size {
		if decoded.hasRank(rank) {
			ranks = append(ranks, rank)
		}
	}
	open := round{roundIdentity: decoded.roundIdentity, deadline: decoded.deadline}
	open.addRanks(ranks, t.generation)
	t.storeRound(open)
	return nil
}
