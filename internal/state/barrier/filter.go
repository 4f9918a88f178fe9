package barrier

import (
	"cmp"
	"math"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

const (
	// The newest caller records get a filter once they have this many records or callers.
	filterRecordCount, filterCallerCount = 256, 1 << 16
	// These give a filter 4 bytes for each caller, and about one false positive in 3,000 probes.
	callersPerFilterWord, bitsPerCaller = 2, 6
)

// callerFilter is an immutable Bloom filter of the callers in the records with sequence numbers in (start, end].
type callerFilter struct {
	start, end uint64
	words      []uint64
}

func (f *callerFilter) locateBits(hash uint64) (word *uint64, mask uint64) {
	for range bitsPerCaller {
		mask |= 1 << (hash % 64)
		hash /= 64
	}
	return &f.words[hash%uint64(len(f.words))], mask
}

// callerIndex spares a search for a ticket most outcomes of its name. It is derived
// from the caller records, and affects no result, so it may differ between members.
type callerIndex struct {
	// filters covers the records up to end, in order. Its elements are never overwritten.
	filters []callerFilter
	end     uint64
	// These count what was recorded after end.
	recordCount, callerCount int
}

// addRecord follows the insertion of newest into records.
func (x *callerIndex) addRecord(records *btreemap.BTreeMap[uint64, callerRecord], newest callerRecord) {
	if newest.callerCount >= minLargeRecordCallers {
		if x.recordCount > 0 {
			x.addFilter(records, newest.sequence-1, x.buildWords(records, newest.sequence-1))
		}
		// Limits.OutcomeBytes keeps large records few, so every search visits them.
		x.addFilter(records, newest.sequence, []uint64{math.MaxUint64})
		return
	}
	x.recordCount++
	x.callerCount += newest.callerCount
	if x.recordCount >= filterRecordCount || x.callerCount >= filterCallerCount {
		x.addFilter(records, newest.sequence, x.buildWords(records, newest.sequence))
	}
}

// buildWords returns the filter of the records in (x.end, end], none of which is large.
func (x *callerIndex) buildWords(records *btreemap.BTreeMap[uint64, callerRecord], end uint64) []uint64 {
	filter := callerFilter{words: make([]uint64, x.callerCount/callersPerFilterWord+1)}
	for _, record := range records.Ascend(btreemap.GT(x.end), btreemap.LE(end)) {
		for _, caller := range record.callers {
			word, mask := filter.locateBits(replicated.HashNumbers(uint64(caller)))
			*word |= mask
		}
	}
	return filter.words
}

// addFilter covers the records in (x.end, end], and drops the filters of evicted ones.
func (x *callerIndex) addFilter(records *btreemap.BTreeMap[uint64, callerRecord], end uint64, words []uint64) {
	oldestSequence, _, _ := records.Min()
	*x = callerIndex{filters: slices.Concat(x.listFilters(oldestSequence), []callerFilter{{x.end, end, words}}), end: end}
}

// listFilters returns the filters that cover sequence or later records.
func (x *callerIndex) listFilters(sequence uint64) []callerFilter {
	index, _ := slices.BinarySearchFunc(x.filters, sequence, func(filter callerFilter, target uint64) int { return cmp.Compare(filter.end, target) })
	return x.filters[index:]
}

// findTicket returns the first outcome of name above position that lists all of callers, or nil.
func (s *State) findTicket(name string, position uint64, callers []wire.Caller) *outcome {
	first, hasOutcome := s.findOutcome(name, position)
	if !hasOutcome {
		return nil
	}
	searchRange := func(start, end uint64) *outcome {
		for _, ended := range s.outcomes.Ascend(btreemap.GT(outcomeKey{name, max(start, position)}), btreemap.LE(outcomeKey{name, end})) {
			if _, record, _ := s.callers.Get(ended.sequence); record.hasCallers(callers...) {
				return ended
			}
		}
		return nil
	}
	hash := replicated.HashNumbers(uint64(callers[0]))
	for _, filter := range s.callerIndex.listFilters(first.sequence) {
		if word, mask := filter.locateBits(hash); *word&mask == mask {
			if ended := searchRange(filter.start, filter.end); ended != nil {
				return ended
			}
		}
	}
	return searchRange(s.callerIndex.end, math.MaxUint64)
}
