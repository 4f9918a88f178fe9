package barrier

import (
	"iter"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// recentOutcomeCount is how many outcomes of a name wire.ResumeRecent searches for a ticket's first wire.Caller alone, which
// is all that a broker of revision 1 records. Among all outcomes, those 40 bits would too often match another call's.
const recentOutcomeCount = 2

// noProvisionalArrivalSets is the last caller of a record whose round had no provisional arrival set, from LevelFencing on. Its rank is above every size.
const noProvisionalArrivalSets wire.Caller = math.MaxUint64

// minLargeRecordCallers take about a millisecond to sort.
const minLargeRecordCallers = 1 << 14

// callerRecord lists the callers that waited when the round with an outcome's sequence number ended. These
// records have a budget of their own, so that large barriers do not evict outcomes.
type callerRecord struct {
	sequence    uint64
	callerCount int
	// A large record has mergeCallers in place of callers. Few rounds are resumed, and sorting would stall the state machine.
	callers      []wire.Caller // sorted
	mergeCallers func() []wire.Caller
	checksum     uint64
}

// Code implements wire.Layout, for the fields that cannot be derived.
func (r *callerRecord) Code(c *wire.Codec) {
	c.Uint64(&r.sequence)
	wire.Slice(c, &r.callers, math.MaxInt32, wire.Uint)
}

// listCallers returns the callers in order. It is safe from any goroutine.
func (r *callerRecord) listCallers() []wire.Caller {
	if r.mergeCallers != nil {
		return r.mergeCallers()
	}
	return r.callers
}

func (r *callerRecord) measureBytes() uint64 {
	return arrivalSetBytes + callerBytes*uint64(r.callerCount)
}

func (r *callerRecord) hasCallers(callers ...wire.Caller) bool {
	for _, caller := range callers {
		if _, isFound := slices.BinarySearch(r.listCallers(), caller); !isFound {
			return false
		}
	}
	return true
}

// mayHaveUnresumableCall reports whether rank may have counted with a call whose resend has no ticket.
func (r *callerRecord) mayHaveUnresumableCall(rank uint32) bool {
	if r.hasCallers(noProvisionalArrivalSets) {
		return r.hasCallers(wire.NewCaller(rank, 0))
	}
	callers := r.listCallers()
	index, _ := slices.BinarySearch(callers, wire.NewCaller(rank, 0))
	return index < len(callers) && callers[index].Rank() == rank
}

// ListCallers returns the sorted callers of all arrival sets.
func (r *Round) ListCallers() []wire.Caller {
	if !r.hasArrivalSets() {
		return nil
	}
	return mergeCallerLists(listCallerLists(r.listArrivalSets()))
}

func listCallerLists(arrivalSets []arrivalSet) (lists [][]wire.Caller) {
	for _, stored := range arrivalSets {
		lists = append(lists, stored.callers)
	}
	return lists
}

// mergeCallerLists takes linear time if each of the sorted lists has consecutive ranks. It reorders lists.
func mergeCallerLists(lists [][]wire.Caller) []wire.Caller {
	slices.SortFunc(lists, slices.Compare)
	callers := slices.Concat(lists...)
	slices.Sort(callers)
	return callers
}

// recordRoundCallers follows the recordOutcome of open, which has arrival sets.
func (t *Table) recordRoundCallers(level replicated.Level, open Round) {
	arrivalSets := open.listArrivalSets()
	lists := listCallerLists(arrivalSets)
	if !level.LacksArrivalSetConfirmations() {
		t.markUnrecordedOutcomes()
		if !slices.ContainsFunc(arrivalSets, func(stored arrivalSet) bool { return stored.isProvisional }) {
			lists = append(lists, []wire.Caller{noProvisionalArrivalSets})
		}
	}
	t.recordCallers(t.sequence, lists...)
	t.evictCallers()
}

// recordCallers adds the record of the sorted and immutable lists, whose sequence number is above all others.
func (t *Table) recordCallers(sequence uint64, lists ...[]wire.Caller) {
	record := callerRecord{sequence: sequence, checksum: replicated.HashNumbers(sequence)}
	for _, callers := range lists {
		record.callerCount += len(callers)
		for _, caller := range callers {
			record.checksum += replicated.HashNumbers(sequence, uint64(caller))
		}
	}
	if record.callerCount < minLargeRecordCallers {
		record.callers = mergeCallerLists(lists)
	} else {
		record.mergeCallers = sync.OnceValue(func() []wire.Caller { return mergeCallerLists(lists) })
	}
	t.callers.ReplaceOrInsert(record.sequence, record)
	t.callerIndex.addRecord(t.callers, record)
	t.callerRecordBytes += record.measureBytes()
	t.checksum += record.checksum
}

// markUnrecordedOutcomes precedes recordCallers. If the first record follows outcomes without one, it adds an empty
// record with sequence number 0. Until the first eviction, isEvicted is then false for those outcomes.
func (t *Table) markUnrecordedOutcomes() {
	if t.callers.Len() == 0 && len(t.queue) > 1 {
		t.recordCallers(0)
	}
}

// evictCallers keeps the newest record, by which isEvicted tells an evicted record from one that never existed.
func (t *Table) evictCallers() {
	for t.callers.Len() > 1 && (t.callerRecordBytes > t.limits.OutcomeBytes || t.hasRecordOfEvictedOutcome()) {
		_, oldest, _ := t.callers.DeleteMin()
		t.callerRecordBytes -= oldest.measureBytes()
		t.checksum -= oldest.checksum
	}
}

func (s *State) hasRecordOfEvictedOutcome() bool {
	for sequence := range s.callers.Ascend(btreemap.GT[uint64](0), btreemap.Max[uint64]()) {
		return sequence <= s.horizon
	}
	return false
}

// isEvicted reports whether ended may have had a caller record that was evicted.
func (s *State) isEvicted(ended *outcome) bool {
	oldestSequence, _, _ := s.callers.Min()
	return ended.sequence < oldestSequence
}

// Resume returns the Round and Outcome of the wire.ReadIndexReply for call.
func (s *State) Resume(name string, call wire.Resumption) (uint64, wire.BarrierOutcome) {
	received := call
	if call.Kind == wire.ResumeSince {
		call.Round = s.findPosition(call.Round)
	}
	var counted *outcome
	switch {
	case call.Kind == wire.ResumeRecent && call.Ticket == 0:
		counted = s.findUnreceivedOutcome(name, call)
	case call.Kind == wire.ResumeRecent:
		counted = s.findIdentifiedCall(name, call)
	case call.Ticket != 0:
		// The call may have moved to a later round after its caller saved call.Round.
		counted = s.findTicket(name, call.Round, []wire.Caller{wire.NewCaller(call.Rank, call.Ticket)})
	}
	if counted == nil && call.Ticket != 0 {
		counted = s.findArchivedCall(name, received)
	}
	if counted != nil {
		return counted.sequence - 1, counted.kind
	}
	if call.Kind != wire.ResumeRecent {
		if kind := s.resumeWithoutTicket(name, call); kind != 0 {
			return call.Round, kind
		}
	}
	return s.ChooseRound(name), 0
}

// resumeWithoutTicket returns the outcome of call.Round for a call whose ticket is in no
// record: zero if it did not count, and wire.BarrierForgotten if that is unknown.
func (s *State) resumeWithoutTicket(name string, call wire.Resumption) wire.BarrierOutcome {
	ended, hasEnded := s.findOutcome(name, call.Round)
	if !hasEnded {
		if open, isOpen := s.findRound(name); call.Round < s.findFloor(name) && (!isOpen || call.Round < open.floor) {
			return wire.BarrierForgotten
		}
		return 0
	}
	_, record, isRecorded := s.callers.Get(ended.sequence)
	switch {
	case call.Round < ended.floor, call.Ticket != 0 && s.isEvicted(ended):
		return wire.BarrierForgotten
	case call.Ticket == 0, !isRecorded, record.hasCallers(wire.NewCaller(call.Rank, 0)):
		// A round without arrival sets, and a peer of revision 0, neither keep a ticket nor withdraw an arrival.
		return ended.kind
	}
	return 0
}

func (s *State) descendOutcomes(name string) iter.Seq2[outcomeKey, *outcome] {
	return s.outcomes.Descend(btreemap.LE(outcomeKey{name, math.MaxUint64}), btreemap.GE(outcomeKey{name, 0}))
}

// findIdentifiedCall returns the outcome in which call.Ticket counted, or nil. Such a call may be a
// first attempt, so a caller without a ticket never matches it.
func (s *State) findIdentifiedCall(name string, call wire.Resumption) *outcome {
	callers, searchedCount := wire.AppendCallers(nil, call.Rank, call.Ticket), 0
	for _, ended := range s.descendOutcomes(name) {
		if _, record, _ := s.callers.Get(ended.sequence); record.hasCallers(callers[0]) {
			return ended
		}
		searchedCount++
		if searchedCount == recentOutcomeCount {
			break
		}
	}
	if len(callers) == 1 {
		return nil
	}
	return s.findTicket(name, 0, callers)
}

// findUnreceivedOutcome returns the newest outcome after the one that the caller got last
// in which call.Rank may have counted with a call that cannot be resumed, or nil.
func (s *State) findUnreceivedOutcome(name string, call wire.Resumption) *outcome {
	for _, ended := range s.descendOutcomes(name) {
		if ended.floor < call.Round {
			break
		}
		if call.Rank >= ended.size {
			continue
		}
		if _, record, isRecorded := s.callers.Get(ended.sequence); !isRecorded || record.mayHaveUnresumableCall(call.Rank) {
			return ended
		}
	}
	return nil
}

// findPosition returns a position that precedes every outcome with a version above version.
func (s *State) findPosition(version uint64) uint64 {
	earlierCount := sort.Search(len(s.queue), func(index int) bool { return s.queue[index].version > version })
	if earlierCount == 0 {
		return 0 // An evicted outcome may be above version.
	}
	return s.queue[earlierCount-1].sequence
}
