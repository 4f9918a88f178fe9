package barrier

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

const (
	// EmptyArrivalSetTTL is how long an arrival set without callers is kept. It rejects delayed arrival sets of lower epochs,
	// and keeps its round's floor for callers that return after an outage.
	EmptyArrivalSetTTL = 30 * time.Minute
	// These estimate the memory of an arrival set and of a caller.
	arrivalSetBytes, callerBytes = 96, 8
)

// arrivalSet is the merged state of the wire.ArrivalSet messages of one ID.
type arrivalSet struct {
	id, epoch                  uint64
	deadline                   time.Duration // in log time
	isProvisional, isConfirmed bool
	callers                    []wire.Caller // sorted, distinct and immutable
	// livenessTime is a barrier time after which the callers are known to have waited. It is zero below LevelProvenance. arrivalSetRecord encodes it.
	livenessTime time.Duration
}

// Code implements wire.Layout.
func (h *arrivalSet) Code(c *wire.Codec) {
	c.Uint64(&h.id)
	c.Uint64(&h.epoch)
	c.Int64((*int64)(&h.deadline))
	c.Flags(&h.isProvisional, &h.isConfirmed)
	wire.Slice(c, &h.callers, math.MaxInt32, wire.Uint)
}

// computeChecksum omits the callers, which Round.replaceCallers adds one at a time.
func (h *arrivalSet) computeChecksum() uint64 {
	var flags uint64
	if h.isProvisional {
		flags |= 1
	}
	if h.isConfirmed {
		flags |= 2
	}
	return replicated.HashNumbers(h.id, h.epoch, uint64(h.deadline), uint64(h.livenessTime)<<2|flags)
}

type arrivalSetDeadline struct {
	deadline time.Duration
	id       uint64
}

func compareArrivalSetDeadlines(a, b arrivalSetDeadline) int {
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.id, b.id))
}

// roundArrivals is the arrival sets of one round. Published states may read only byID, which is copied on write.
//
// Invariant: the round's bitset has exactly the ranks of the arrival sets' callers.
type roundArrivals struct {
	// byID has pointers to immutable values, because each Publish makes the next writes copy their nodes.
	byID      *btreemap.BTreeMap[uint64, *arrivalSet]
	deadlines *btreemap.BTreeMap[arrivalSetDeadline, struct{}]
	// duplicateCounts holds, by rank, the number of its arrival sets beyond the first.
	duplicateCounts     map[uint32]int
	checksum, byteCount uint64
}

// All rounds share these, because a free list of its own would be most of a small round's memory.
var (
	arrivalSetFreeList         = btreemap.NewFreeList[uint64, *arrivalSet](0)
	arrivalSetDeadlineFreeList = btreemap.NewFreeList[arrivalSetDeadline, struct{}](0)
)

// hasArrivalSets is false for a round whose ranks all came from commandArrival.
func (r *Round) hasArrivalSets() bool { return r.arrivalSets.byID != nil }

// enableArrivalSets moves the ranks of a round without arrival sets to the arrival set with ID 0.
func (r *Round) enableArrivalSets() {
	if r.hasArrivalSets() {
		return
	}
	r.arrivalSets = roundArrivals{
		byID:            btreemap.NewWithFreeList(replicated.BTreeDegree, cmp.Compare[uint64], arrivalSetFreeList),
		deadlines:       btreemap.NewWithFreeList(replicated.BTreeDegree, compareArrivalSetDeadlines, arrivalSetDeadlineFreeList),
		duplicateCounts: map[uint32]int{},
	}
	if r.arrivedCount > 0 {
		callers := convertRanks(r.listRanks())
		clear(r.bitset)
		r.arrivedCount, r.ranksChecksum = 0, 0
		r.storeArrivalSet(arrivalSet{deadline: r.deadline, callers: callers})
	}
}

// convertRanks returns callers without tickets.
func convertRanks(ranks []uint32) []wire.Caller {
	callers := make([]wire.Caller, len(ranks))
	for index, rank := range ranks {
		callers[index] = wire.NewCaller(rank, 0)
	}
	return callers
}

func (r *Round) findArrivalSet(id uint64) (arrivalSet, bool) {
	if _, stored, exists := r.arrivalSets.byID.Get(id); exists {
		return *stored, true
	}
	return arrivalSet{}, false
}

func (r *Round) listArrivalSets() []arrivalSet {
	arrivalSets := make([]arrivalSet, 0, r.arrivalSets.byID.Len())
	for _, stored := range r.arrivalSets.byID.Ascend(btreemap.Min[uint64](), btreemap.Max[uint64]()) {
		arrivalSets = append(arrivalSets, *stored)
	}
	return arrivalSets
}

func (r *Round) mergeArrivalSet(received *wire.ArrivalSet, now, barrierTime time.Duration, level replicated.Level) {
	stored, exists := r.findArrivalSet(received.ID)
	if received.Epoch < stored.epoch {
		return
	}
	// A message that revives an expired arrival set may be older than its broker's death, and so may those behind it.
	needsChallenge := !level.TrustsDelayedArrivalSets() && exists && received.Epoch == stored.epoch &&
		!received.IsConfirmed && (len(stored.callers) == 0 || stored.isProvisional)
	if received.Epoch > stored.epoch || len(stored.callers) == 0 {
		stored = arrivalSet{id: received.ID, epoch: received.Epoch, livenessTime: stored.livenessTime}
	}
	callers := uniteCallers(stored.callers, received.Callers)
	if len(callers) == 0 {
		r.emptyArrivalSet(stored, now)
		return
	}
	stored.callers, stored.isProvisional, stored.isConfirmed = callers, received.IsProvisional || needsChallenge, received.IsConfirmed
	stored.deadline = max(stored.deadline, now+received.TTL)
	switch {
	case level.LacksBarrierTime(), received.LogTime > barrierTime: // A later time is another store's.
	case level == replicated.LevelProvenance && received.LogTime == 0 && received.IsConfirmed:
		stored.livenessTime = barrierTime // A node of release 0.6.0 or earlier is on the path.
	default:
		stored.livenessTime = max(stored.livenessTime, received.LogTime)
	}
	r.storeArrivalSet(stored)
}

// uniteCallers returns the sorted union, and modifies neither argument. Only added, which is usually short, needs sorting.
func uniteCallers(sorted, added []wire.Caller) []wire.Caller {
	if slices.Equal(sorted, added) {
		return sorted // A renewal usually repeats the callers.
	}
	union := make([]wire.Caller, 0, len(sorted)+len(added))
	// The output never overtakes this tail of itself.
	tail := union[len(sorted):cap(union)]
	copy(tail, added)
	slices.Sort(tail)
	for _, caller := range slices.Compact(tail) {
		index, isPresent := slices.BinarySearch(sorted, caller)
		union, sorted = append(union, sorted[:index]...), sorted[index:]
		if !isPresent {
			union = append(union, caller)
		}
	}
	return append(union, sorted...)
}

// emptyArrivalSet drops the callers of stored. They fix the round's size until the log time endTime.
func (r *Round) emptyArrivalSet(stored arrivalSet, endTime time.Duration) {
	r.storeArrivalSet(arrivalSet{id: stored.id, epoch: stored.epoch, deadline: endTime + EmptyArrivalSetTTL})
}

func (r *Round) storeArrivalSet(next arrivalSet) {
	var previous arrivalSet
	if _, replaced, isReplaced := r.arrivalSets.byID.ReplaceOrInsert(next.id, &next); isReplaced {
		previous = *replaced
		r.unindexArrivalSet(previous)
	}
	r.arrivalSets.deadlines.ReplaceOrInsert(arrivalSetDeadline{next.deadline, next.id}, struct{}{})
	r.arrivalSets.checksum += next.computeChecksum()
	r.arrivalSets.byteCount += arrivalSetBytes
	r.arrivalSets.byteCount += callerBytes * uint64(len(next.callers)-len(previous.callers))
	for removed, added := skipEqualRanks(previous.callers, next.callers); len(removed)+len(added) > 0; {
		rank := min(getFirstRank(removed), getFirstRank(added))
		removedCount, addedCount := countLeadingCallers(removed, rank), countLeadingCallers(added, rank)
		r.replaceCallers(next.id, rank, removed[:removedCount], added[:addedCount])
		removed, added = skipEqualRanks(removed[removedCount:], added[addedCount:])
	}
	r.updateDeadline()
}

// skipEqualRanks removes the leading ranks that have the same callers in both sorted lists.
func skipEqualRanks(left, right []wire.Caller) (_, _ []wire.Caller) {
	count, maxCount := 0, min(len(left), len(right))
	for count < maxCount && left[count] == right[count] {
		count++
	}
	for rank := min(getFirstRank(left[count:]), getFirstRank(right[count:])); count > 0 && left[count-1].Rank() == rank; {
		count--
	}
	return left[count:], right[count:]
}

func (r *Round) unindexArrivalSet(previous arrivalSet) {
	r.arrivalSets.deadlines.Delete(arrivalSetDeadline{previous.deadline, previous.id})
	r.arrivalSets.checksum -= previous.computeChecksum()
	r.arrivalSets.byteCount -= arrivalSetBytes
}

func (r *Round) updateDeadline() {
	earliest, _, _ := r.arrivalSets.deadlines.Min()
	r.deadline = earliest.deadline
}

// getFirstRank returns a number above every rank if callers is empty.
func getFirstRank(callers []wire.Caller) uint32 {
	if len(callers) == 0 {
		return math.MaxUint32
	}
	return callers[0].Rank()
}

func countLeadingCallers(callers []wire.Caller, rank uint32) (count int) {
	for count < len(callers) && callers[count].Rank() == rank {
		count++
	}
	return count
}

// replaceCallers takes all callers of rank that an arrival set had, and all that it has now.
func (r *Round) replaceCallers(arrivalSetID uint64, rank uint32, removed, added []wire.Caller) {
	for _, caller := range removed {
		r.arrivalSets.checksum -= replicated.HashNumbers(arrivalSetID, uint64(caller))
	}
	for _, caller := range added {
		r.arrivalSets.checksum += replicated.HashNumbers(arrivalSetID, uint64(caller))
	}
	switch duplicateCounts := r.arrivalSets.duplicateCounts; {
	case len(removed) > 0 && len(added) > 0:
	case len(added) > 0 && r.hasRank(rank):
		duplicateCounts[rank]++
	case len(added) > 0:
		r.toggleRank(rank)
		r.arrivedCount++
	case duplicateCounts[rank] == 0:
		r.toggleRank(rank)
		r.arrivedCount--
	case duplicateCounts[rank] == 1:
		delete(duplicateCounts, rank)
	default:
		duplicateCounts[rank]--
	}
}

// expireArrivalSets empties the arrival sets that are due, deletes those that were empty, and reports whether any remains.
func (r *Round) expireArrivalSets(now time.Duration) bool {
	for r.arrivalSets.byID.Len() > 0 && r.deadline <= now {
		earliest, _, _ := r.arrivalSets.deadlines.Min()
		if due, _ := r.findArrivalSet(earliest.id); len(due.callers) > 0 {
			r.emptyArrivalSet(due, now)
		} else {
			r.arrivalSets.byID.Delete(due.id)
			r.unindexArrivalSet(due)
			r.updateDeadline()
		}
	}
	return r.arrivalSets.byID.Len() > 0
}

// challengeArrivalSets empties all provisional arrival sets if one of them is not confirmed, and reports whether it did.
// Before confirmationDeadline, every arrival set with callers counts as provisional.
//
// An arrival set is provisional and not confirmed unless its broker is known to have sent it within
// wire.MaxArrivalSetTTL of barrierTime. No delay on its path therefore extends an arrival.
func (r *Round) challengeArrivalSets(now, barrierTime, confirmationDeadline time.Duration, level replicated.Level) bool {
	isStale := func(stored arrivalSet) bool {
		return !level.LacksBarrierTime() && stored.livenessTime+wire.MaxArrivalSetTTL <= barrierTime
	}
	provisional := slices.DeleteFunc(r.listArrivalSets(), func(stored arrivalSet) bool {
		return !stored.isProvisional && (now >= confirmationDeadline && !isStale(stored) || len(stored.callers) == 0)
	})
	if !slices.ContainsFunc(provisional, func(stored arrivalSet) bool { return !stored.isConfirmed || isStale(stored) }) {
		return false
	}
	for _, stored := range provisional {
		endTime := now
		if !level.LacksBarrierTime() {
			endTime = min(stored.deadline, now+wire.MaxArrivalSetTTL)
		}
		r.emptyArrivalSet(stored, endTime)
	}
	return true
}

// isSizeFixed reports whether the round has a rank, or a challenged hold that has neither expired nor been withdrawn.
func (r *Round) isSizeFixed(now time.Duration) bool {
	if r.arrivedCount > 0 || !r.hasArrivalSets() {
		return r.arrivedCount > 0
	}
	latest, _, _ := r.arrivalSets.deadlines.Max()
	return now < latest.deadline-EmptyArrivalSetTTL
}

// RequireConfirmations makes each arrival set with callers provisional until its broker sends it again. It follows a period in which
// no withdrawal could be logged: one without a leader, or below LevelIsolation. A caller that left then cannot complete a round.
func (t *Table) RequireConfirmations(level replicated.Level) {
	if level.LacksArrivalSetConfirmations() {
		return
	}
	for _, open := range t.listRoundsWithin("") {
		if open.arrivedCount == 0 {
			continue
		}
		open.prepareWrite(t.generation)
		open.enableArrivalSets()
		for _, stored := range open.listArrivalSets() {
			if len(stored.callers) > 0 {
				stored.isProvisional, stored.isConfirmed = true, false
				open.storeArrivalSet(stored)
			}
		}
		t.storeRound(open)
	}
}

// StartConfirmationPeriod follows an election or a pause of the leader. ArrivalSets that were sent during it may still be
// applied, before their withdrawals, so no arrival set completes a round without a challenge until those have expired.
// A store whose log time is zero has not served a barrier yet.
func (t *Table) StartConfirmationPeriod(context replicated.Context, omittedTime time.Duration) {
	if !context.Level.TrustsDelayedArrivalSets() && context.LogTime > 0 {
		t.confirmationDeadline = context.LogTime + wire.MaxArrivalSetTTL
		if !context.Level.LacksBarrierTime() {
			t.omittedTime += omittedTime
		}
	}
}

// GetTime returns the barrier time at logTime: the clock that dates arrival sets. It also counts pauses and elections, in which callers can die.
func (s *State) GetTime(logTime time.Duration) time.Duration { return logTime + s.omittedTime }
