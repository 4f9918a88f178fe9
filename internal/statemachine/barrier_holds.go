package statemachine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/wire"
)

const (
	// emptyHoldTTL is how long a hold without callers is kept. It rejects delayed holds of lower epochs,
	// and keeps its round's floor for callers that return after an outage.
	emptyHoldTTL = 30 * time.Minute
	// These estimate the memory of a hold and of a caller.
	holdBytes, callerBytes = 96, 8
)

// hold is the merged state of the wire.Hold messages of one ID.
type hold struct {
	id, epoch                  uint64
	deadline                   time.Duration // in log time
	isProvisional, isConfirmed bool
	callers                    []wire.Caller // sorted, distinct and immutable
	// livenessTime is a barrier time after which the callers are known to have waited. It is zero below LevelProvenance. holdRecord encodes it.
	livenessTime time.Duration
}

// Code implements wire.Layout.
func (h *hold) Code(c *wire.Codec) {
	c.Uint64(&h.id)
	c.Uint64(&h.epoch)
	c.Int64((*int64)(&h.deadline))
	c.Flags(&h.isProvisional, &h.isConfirmed)
	wire.Slice(c, &h.callers, math.MaxInt32, wire.Uint)
}

// computeChecksum omits the callers, which round.countCaller adds one at a time.
func (h *hold) computeChecksum() uint64 {
	var flags uint64
	if h.isProvisional {
		flags |= 1
	}
	if h.isConfirmed {
		flags |= 2
	}
	return hashNumbers(h.id, h.epoch, uint64(h.deadline), uint64(h.livenessTime)<<2|flags)
}

type holdDeadline struct {
	deadline time.Duration
	id       uint64
}

func compareHoldDeadlines(a, b holdDeadline) int {
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.id, b.id))
}

// holdSet is the holds of one round. Published states may read only byID, which is copied on write.
//
// Invariant: the round's bitset has exactly the ranks of the holds' callers.
type holdSet struct {
	byID      *btreemap.BTreeMap[uint64, hold]
	deadlines *btreemap.BTreeMap[holdDeadline, struct{}]
	// duplicateCounts holds, by rank, the number of callers beyond the first.
	duplicateCounts     map[uint32]int
	checksum, byteCount uint64
}

// All rounds share these, because a free list of its own would be most of a small round's memory.
var (
	holdFreeList         = btreemap.NewFreeList[uint64, hold](0)
	holdDeadlineFreeList = btreemap.NewFreeList[holdDeadline, struct{}](0)
)

// hasHolds is false for a round whose ranks all came from commandArrival.
func (r *round) hasHolds() bool { return r.holds.byID != nil }

// enableHolds moves the ranks of a round without holds to the hold with ID 0.
func (r *round) enableHolds() {
	if r.hasHolds() {
		return
	}
	r.holds = holdSet{
		byID:            btreemap.NewWithFreeList(btreeDegree, cmp.Compare[uint64], holdFreeList),
		deadlines:       btreemap.NewWithFreeList(btreeDegree, compareHoldDeadlines, holdDeadlineFreeList),
		duplicateCounts: map[uint32]int{},
	}
	if r.arrivedCount > 0 {
		callers := convertRanks(r.listRanks())
		clear(r.bitset)
		r.arrivedCount, r.ranksChecksum = 0, 0
		r.storeHold(hold{deadline: r.deadline, callers: callers})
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

func (r *round) listHolds() []hold {
	holds := make([]hold, 0, r.holds.byID.Len())
	for _, stored := range r.holds.byID.Ascend(btreemap.Min[uint64](), btreemap.Max[uint64]()) {
		holds = append(holds, stored)
	}
	return holds
}

func (r *round) mergeHold(received *wire.Hold, now, barrierTime time.Duration, level FeatureLevel) {
	_, stored, exists := r.holds.byID.Get(received.ID)
	if received.Epoch < stored.epoch {
		return
	}
	// A message that revives an expired hold may be older than its broker's death, and so may those behind it.
	needsChallenge := !level.trustsDelayedHolds() && exists && received.Epoch == stored.epoch &&
		!received.IsConfirmed && (len(stored.callers) == 0 || stored.isProvisional)
	if received.Epoch > stored.epoch || len(stored.callers) == 0 {
		stored = hold{id: received.ID, epoch: received.Epoch, livenessTime: stored.livenessTime}
	}
	callers := slices.Concat(stored.callers, received.Callers)
	if len(callers) == 0 {
		r.emptyHold(stored, now)
		return
	}
	slices.Sort(callers)
	stored.callers, stored.isProvisional, stored.isConfirmed = slices.Compact(callers), received.IsProvisional || needsChallenge, received.IsConfirmed
	stored.deadline = max(stored.deadline, now+received.TTL)
	switch {
	case level.lacksBarrierTime(), received.LogTime > barrierTime: // A later time is another store's.
	case level == LevelProvenance && received.LogTime == 0 && received.IsConfirmed:
		stored.livenessTime = barrierTime // A node of release 0.6.0 or earlier is on the path.
	default:
		stored.livenessTime = max(stored.livenessTime, received.LogTime)
	}
	r.storeHold(stored)
}

// emptyHold drops the callers of stored. They fix the round's size until the log time endTime.
func (r *round) emptyHold(stored hold, endTime time.Duration) {
	r.storeHold(hold{id: stored.id, epoch: stored.epoch, deadline: endTime + emptyHoldTTL})
}

func (r *round) storeHold(next hold) {
	_, previous, isReplaced := r.holds.byID.ReplaceOrInsert(next.id, next)
	if isReplaced {
		r.unindexHold(previous)
	}
	r.holds.deadlines.ReplaceOrInsert(holdDeadline{next.deadline, next.id}, struct{}{})
	r.holds.checksum += next.computeChecksum()
	r.holds.byteCount += holdBytes
	for removed, added := previous.callers, next.callers; len(removed)+len(added) > 0; {
		switch {
		case len(added) == 0 || len(removed) > 0 && removed[0] < added[0]:
			r.uncountCaller(next.id, removed[0])
			removed = removed[1:]
		case len(removed) == 0 || added[0] < removed[0]:
			r.countCaller(next.id, added[0])
			added = added[1:]
		default:
			removed, added = removed[1:], added[1:]
		}
	}
	r.updateDeadline()
}

func (r *round) unindexHold(previous hold) {
	r.holds.deadlines.Delete(holdDeadline{previous.deadline, previous.id})
	r.holds.checksum -= previous.computeChecksum()
	r.holds.byteCount -= holdBytes
}

func (r *round) updateDeadline() {
	earliest, _, _ := r.holds.deadlines.Min()
	r.deadline = earliest.deadline
}

func (r *round) countCaller(holdID uint64, caller wire.Caller) {
	r.holds.checksum += hashNumbers(holdID, uint64(caller))
	r.holds.byteCount += callerBytes
	if rank := caller.Rank(); r.hasRank(rank) {
		r.holds.duplicateCounts[rank]++
	} else {
		r.toggleRank(rank)
		r.arrivedCount++
	}
}

func (r *round) uncountCaller(holdID uint64, caller wire.Caller) {
	r.holds.checksum -= hashNumbers(holdID, uint64(caller))
	r.holds.byteCount -= callerBytes
	switch rank := caller.Rank(); r.holds.duplicateCounts[rank] {
	case 0:
		r.toggleRank(rank)
		r.arrivedCount--
	case 1:
		delete(r.holds.duplicateCounts, rank)
	default:
		r.holds.duplicateCounts[rank]--
	}
}

// expireHolds empties the holds that are due, deletes those that were empty, and reports whether any remains.
func (r *round) expireHolds(now time.Duration) bool {
	for r.holds.byID.Len() > 0 && r.deadline <= now {
		earliest, _, _ := r.holds.deadlines.Min()
		if _, due, _ := r.holds.byID.Get(earliest.id); len(due.callers) > 0 {
			r.emptyHold(due, now)
		} else {
			r.holds.byID.Delete(due.id)
			r.unindexHold(due)
			r.updateDeadline()
		}
	}
	return r.holds.byID.Len() > 0
}

// challengeHolds empties all provisional holds if one of them is not confirmed, and reports whether it did.
// Before confirmationDeadline, every hold with callers counts as provisional.
//
// A hold is provisional and not confirmed unless its broker is known to have sent it within
// wire.MaxHoldTTL of barrierTime. No delay on its path therefore extends an arrival.
func (r *round) challengeHolds(now, barrierTime, confirmationDeadline time.Duration, level FeatureLevel) bool {
	isStale := func(stored hold) bool {
		return !level.lacksBarrierTime() && stored.livenessTime+wire.MaxHoldTTL <= barrierTime
	}
	provisional := slices.DeleteFunc(r.listHolds(), func(stored hold) bool {
		return !stored.isProvisional && (now >= confirmationDeadline && !isStale(stored) || len(stored.callers) == 0)
	})
	if !slices.ContainsFunc(provisional, func(stored hold) bool { return !stored.isConfirmed || isStale(stored) }) {
		return false
	}
	for _, stored := range provisional {
		endTime := now
		if !level.lacksBarrierTime() {
			endTime = min(stored.deadline, now+wire.MaxHoldTTL)
		}
		r.emptyHold(stored, endTime)
	}
	return true
}

// isSizeFixed reports whether the round has a rank, or a challenged hold that has neither expired nor been withdrawn.
func (r *round) isSizeFixed(now time.Duration) bool {
	if r.arrivedCount > 0 || !r.hasHolds() {
		return r.arrivedCount > 0
	}
	latest, _, _ := r.holds.deadlines.Max()
	return now < latest.deadline-emptyHoldTTL
}

// requireHoldConfirmations makes each hold with callers provisional until its broker sends it again. It follows a period in which
// no withdrawal could be logged: one without a leader, or below LevelIsolation. A caller that left then cannot complete a round.
func (m *Machine) requireHoldConfirmations() {
	if m.level.lacksHoldConfirmations() {
		return
	}
	for _, open := range m.barriers.listRoundsWithin("") {
		if open.arrivedCount == 0 {
			continue
		}
		open.prepareWrite(m.barriers.generation)
		open.enableHolds()
		for _, stored := range open.listHolds() {
			if len(stored.callers) > 0 {
				stored.isProvisional, stored.isConfirmed = true, false
				open.storeHold(stored)
			}
		}
		m.barriers.storeRound(open)
	}
}

// startConfirmationPeriod follows an election or a pause of the leader. Holds that were sent during it may still be
// applied, before their withdrawals, so no hold completes a round without a challenge until those have expired.
// A store whose log time is zero has not served a barrier yet.
func (m *Machine) startConfirmationPeriod(omittedTime time.Duration) {
	if !m.level.trustsDelayedHolds() && m.logTime > 0 {
		m.barriers.confirmationDeadline = m.logTime + wire.MaxHoldTTL
		if !m.level.lacksBarrierTime() {
			m.barriers.omittedTime += omittedTime
		}
	}
}

// applyPause counts a pause of unknown duration as wire.MaxHoldTTL, which outdates every hold.
func (m *Machine) applyPause(body []byte) {
	omittedTime := wire.MaxHoldTTL
	if nanoseconds, _, ok := splitUvarint(body); ok && nanoseconds < uint64(omittedTime) {
		omittedTime = time.Duration(nanoseconds)
	}
	m.startConfirmationPeriod(omittedTime)
}

// getBarrierTime returns the clock that dates holds. Unlike log time, it counts pauses and elections, in which callers can die.
func (m *Machine) getBarrierTime() time.Duration { return m.logTime + m.barriers.omittedTime }

// holdRecord is a hold in a checkpoint. A round with holds has no record of its own.
type holdRecord struct {
	round roundIdentity
	hold  hold
	owner uint64
}

// Code implements wire.Layout.
func (h *holdRecord) Code(c *wire.Codec) {
	h.round.Code(c)
	h.hold.Code(c)
	if c.HasTrailer(h.owner != 0 || h.hold.livenessTime != 0) {
		c.Uint64(&h.owner)
	}
	c.OptionalLogTime(&h.hold.livenessTime)
}

func (t *barrierTable) importHold(decoded holdRecord) error {
	open, isOpen := t.findRound(decoded.round.name)
	if !isOpen {
		open.roundIdentity, open.owner = decoded.round, decoded.owner
	}
	message := wire.Holds{Name: open.name, Size: open.size, Holds: []wire.Hold{{Callers: decoded.hold.callers}}}
	if message.Validate() != nil || !slices.IsSorted(decoded.hold.callers) || open.roundIdentity != decoded.round {
		return wire.ErrMalformed
	}
	open.prepareWrite(t.generation)
	open.enableHolds()
	open.storeHold(decoded.hold)
	t.storeRound(open)
	return nil
}
