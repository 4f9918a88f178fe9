package barrier

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"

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

// State is the replicated part of a Table.
//
// Invariant: queue holds the outcomes numbered in (horizon, sequence], in order,
// and outcomes indexes the same ones. Elements of queue are never overwritten.
type State struct {
	rounds      *btreemap.BTreeMap[string, Round]
	outcomes    *btreemap.BTreeMap[outcomeKey, *outcome]
	queue       []*outcome
	callers     *btreemap.BTreeMap[uint64, callerRecord] // by sequence number
	callerIndex callerIndex
	retained    *btreemap.BTreeMap[string, RetainedRound]
	// archived is that of Table.archive, or a copy.
	archived          *replicated.ArchiveState
	horizon, sequence uint64
	// confirmationDeadline is the log time at which the last StartConfirmationPeriod ends.
	confirmationDeadline time.Duration
	// omittedTime is the sum of the interruptions that log time has not counted, from LevelProvenance on.
	omittedTime time.Duration
	// checksum is the sum of the checksums of the rounds, the outcomes, the caller records and the retained rounds.
	checksum uint64
}

func (s *State) findRound(name string) (Round, bool) {
	_, open, ok := s.rounds.Get(name)
	return open, ok
}

// findOutcome returns the first recorded outcome of name whose sequence number is above position.
func (s *State) findOutcome(name string, position uint64) (*outcome, bool) {
	start, stop := outcomeKey{name, position}, outcomeKey{name, math.MaxUint64}
	for _, ended := range s.outcomes.Ascend(btreemap.GT(start), btreemap.LE(stop)) {
		return ended, true
	}
	return nil, false
}

// findFloor returns the lowest position that certainly has no outcome of name above it.
func (s *State) findFloor(name string) uint64 {
	start, stop := outcomeKey{name, math.MaxUint64}, outcomeKey{name, 0}
	for key := range s.outcomes.Descend(btreemap.LE(start), btreemap.GE(stop)) {
		return key.sequence
	}
	return s.horizon
}

// FindLastEndVersion returns an upper bound on the version of the last outcome of name. It is exact if that outcome is recorded.
func (s *State) FindLastEndVersion(name string) uint64 {
	for _, ended := range s.descendOutcomes(name) {
		return ended.version
	}
	switch {
	case s.horizon == 0:
		return 0
	case len(s.queue) == 0:
		return math.MaxUint64
	}
	return s.queue[0].version // No evicted outcome is newer.
}

// GetSequence returns the number of the newest outcome.
func (s *State) GetSequence() uint64 { return s.sequence }

// ChooseRound returns the wire.Arrive.Round for a call that starts now.
func (s *State) ChooseRound(name string) uint64 {
	return max(s.findFloor(name), s.sequence-s.sequence%wire.RoundAlignment)
}

// Table holds the open rounds and the recent outcomes of all barriers.
type Table struct {
	State
	limits Limits
	// deadlines has one key for each open round, and emptyRounds for each of those without ranks.
	deadlines, emptyRounds                      *btreemap.BTreeMap[deadlineKey, struct{}]
	roundBytes, outcomeBytes, callerRecordBytes uint64
	usages                                      map[uint64]roundUsage // by round.owner
	// generation counts the calls of CaptureState.
	generation uint64
	// leadingCallers holds the imported callerChunk records that the next record completes.
	leadingCallers []wire.Caller
	retainedIndex  retainedIndex
	archive        *replicated.Archive
}

// NewTable returns an empty table.
func NewTable(limits Limits) Table {
	archive := new(replicated.NewArchive())
	return Table{
		State: State{
			archived: &archive.ArchiveState,
			rounds:   btreemap.New[string, Round](replicated.BTreeDegree, strings.Compare),
			outcomes: btreemap.New[outcomeKey, *outcome](replicated.BTreeDegree, compareOutcomeKeys),
			callers:  btreemap.New[uint64, callerRecord](replicated.BTreeDegree, cmp.Compare[uint64]),
			retained: btreemap.New[string, RetainedRound](replicated.BTreeDegree, strings.Compare),
		},
		retainedIndex: newRetainedIndex(),
		archive:       archive,
		limits:        limits,
		usages:        map[uint64]roundUsage{},
		deadlines:     btreemap.New[deadlineKey, struct{}](replicated.BTreeDegree, compareDeadlineKeys),
		emptyRounds:   btreemap.New[deadlineKey, struct{}](replicated.BTreeDegree, compareDeadlineKeys),
	}
}

// CaptureState returns an immutable copy in constant time.
func (t *Table) CaptureState() State {
	t.generation++
	state := t.State
	state.rounds, state.outcomes, state.callers, state.retained = t.rounds.Clone(), t.outcomes.Clone(), t.callers.Clone(), t.retained.Clone()
	state.archived = new(t.archive.CaptureState())
	return state
}

func (t *Table) storeRound(open Round) {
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

func (t *Table) removeRound(name string) {
	if _, old, ok := t.rounds.Delete(name); ok {
		t.unindexRound(old)
	}
}

func (t *Table) unindexRound(old Round) {
	t.deadlines.Delete(deadlineKey{old.deadline, old.name})
	t.emptyRounds.Delete(deadlineKey{old.deadline, old.name})
	t.adjustUsage(&old, -1)
	t.checksum -= old.computeChecksum()
}

// SetOutcomeBytes replaces Limits.OutcomeBytes. The next outcome evicts those beyond it.
func (t *Table) SetOutcomeBytes(maxBytes uint64) { t.limits.OutcomeBytes = maxBytes }

// recordOutcome gives ended the next sequence number, and evicts the oldest outcomes past the limits.
func (t *Table) recordOutcome(context replicated.Context, ended outcome) {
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
		t.archiveOutcome(context, oldest)
	}
}
