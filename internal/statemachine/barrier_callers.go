package statemachine

import (
	"math"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/wire"
)

// recentOutcomeCount is how many outcomes of a name wire.ResumeRecent searches. Without
// the caller, the round after its own cannot complete, but it can be deleted.
const recentOutcomeCount = 2

// callerRecord lists the callers that waited when the round with an outcome's sequence number ended. These
// records have a budget of their own, so that large barriers do not evict outcomes.
type callerRecord struct {
	sequence uint64
	callers  []wire.Caller // sorted
	checksum uint64
}

// Code implements wire.Layout, for the fields that cannot be derived.
func (r *callerRecord) Code(c *wire.Codec) {
	c.Uint64(&r.sequence)
	wire.Slice(c, &r.callers, math.MaxInt32, wire.Uint)
}

func (r *callerRecord) measureBytes() uint64 { return holdBytes + callerBytes*uint64(len(r.callers)) }

// hasCaller also accepts the rank without a ticket, as a peer of revision 0 forwards it.
func (r *callerRecord) hasCaller(call wire.Resumption) bool {
	_, hasTicket := slices.BinarySearch(r.callers, wire.NewCaller(call.Rank, call.Ticket))
	_, hasRank := slices.BinarySearch(r.callers, wire.NewCaller(call.Rank, 0))
	return hasTicket || hasRank
}

// listCallers returns the sorted callers of all holds, in linear time if each hold has consecutive ranks.
func (r *round) listCallers() []wire.Caller {
	var lists [][]wire.Caller
	for _, stored := range r.listHolds() {
		lists = append(lists, stored.callers)
	}
	slices.SortFunc(lists, slices.Compare)
	callers := slices.Concat(lists...)
	slices.Sort(callers)
	return callers
}

func (t *barrierTable) recordCallers(record callerRecord) {
	record.checksum = hashNumbers(record.sequence)
	for _, caller := range record.callers {
		record.checksum += hashNumbers(record.sequence, uint64(caller))
	}
	t.callers.ReplaceOrInsert(record.sequence, record)
	t.callerRecordBytes += record.measureBytes()
	t.checksum += record.checksum
}

// evictCallers keeps the newest record, by which findCall tells an evicted record from one that never existed.
func (t *barrierTable) evictCallers() {
	for t.callers.Len() > 1 {
		_, oldest, _ := t.callers.Min()
		if oldest.sequence > t.horizon && t.callerRecordBytes <= t.limits.OutcomeBytes {
			return
		}
		t.callers.DeleteMin()
		t.callerRecordBytes -= oldest.measureBytes()
		t.checksum -= oldest.checksum
	}
}

// findCall returns the kind of ended if call waited in it, zero if it did not, and wire.BarrierForgotten if that is unknown.
func (s *barrierState) findCall(ended *outcome, call wire.Resumption) wire.BarrierOutcome {
	_, record, isRecorded := s.callers.Get(ended.sequence)
	oldestSequence, _, _ := s.callers.Min()
	switch {
	case record.hasCaller(call):
		return ended.kind
	case isRecorded || call.Kind == wire.ResumeRecent:
		return 0
	case ended.sequence < oldestSequence:
		return wire.BarrierForgotten
	}
	return ended.kind // The round had no holds, so no arrival was withdrawn.
}

// ResumeBarrier returns the Round and Outcome of the wire.ConfirmReply for call. It is safe from any goroutine.
func (m *Machine) ResumeBarrier(name string, call wire.Resumption) (uint64, wire.BarrierOutcome) {
	barriers := &m.State().barriers
	if call.Kind == wire.ResumeRecent {
		return barriers.resumeRecent(name, call)
	}
	ended, hasEnded := barriers.findOutcome(name, call.Round)
	open, isOpen := barriers.findRound(name)
	var kind wire.BarrierOutcome
	switch {
	case hasEnded && call.Round < ended.floor, !hasEnded && call.Round < barriers.findFloor(name) && (!isOpen || call.Round < open.floor):
		kind = wire.BarrierForgotten
	case hasEnded && call.Ticket == 0:
		kind = ended.kind
	case hasEnded:
		kind = barriers.findCall(ended, call)
	}
	if kind == 0 {
		return barriers.chooseRound(name), 0
	}
	return call.Round, kind
}

func (s *barrierState) resumeRecent(name string, call wire.Resumption) (uint64, wire.BarrierOutcome) {
	searchedCount := 0
	for _, ended := range s.outcomes.Descend(btreemap.LE(outcomeKey{name, math.MaxUint64}), btreemap.GE(outcomeKey{name, 0})) {
		if kind := s.findCall(ended, call); kind != 0 {
			return ended.sequence - 1, kind
		}
		searchedCount++
		if searchedCount == recentOutcomeCount {
			break
		}
	}
	return s.chooseRound(name), 0
}
