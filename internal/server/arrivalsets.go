package server

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/mutation"
)

const (
	// arrivalSetRenewalInterval lets two renewals in a row be lost within wire.MaxArrivalSetTTL.
	arrivalSetRenewalInterval = 3 * time.Second
	// arrivalSetCallTimeout keeps a call open, to receive the round's outcome, until the next renewal has replaced it.
	arrivalSetCallTimeout = arrivalSetRenewalInterval + time.Second + wire.ArrivalSetsReplyMargin
	// slowArrivalSetCallTimeout lets a call wait for its entry for as long as that can count. It doubles the open calls, so it needs a cause.
	slowArrivalSetCallTimeout = wire.MaxArrivalSetTTL + wire.ArrivalSetsReplyMargin
	// A failed call is repeated after the duration of the failures so far, within these bounds.
	minArrivalSetRetryDelay, maxArrivalSetRetryDelay = 5 * time.Millisecond, 200 * time.Millisecond
	// Arrivals get a retryable error, so that their clients can fail over, once calls have
	// failed for maxArrivalSetFailureDuration or none was answered for maxArrivalSetSilence.
	maxArrivalSetFailureDuration, maxArrivalSetSilence = time.Second, 15 * time.Second

	// maxRefusedWithdrawalDuration bounds the repetitions of a withdrawal that gets kv.ErrOverloaded. A full barrier table
	// refuses each one in a log entry, so log time advances, and the arrival set's callers have expired by then.
	maxRefusedWithdrawalDuration = 2 * wire.MaxArrivalSetTTL
)

// arrivalSetTable turns the arrivals that this server receives into wire.ArrivalSets.
type arrivalSetTable struct {
	loop      event.Loop
	head      *Head
	memory    *memoryLedger
	announcer *announcer
	arrive    func(*wire.ArrivalSets, func(*wire.ArriveReply, error))
	// forwarded merges the wire.ArrivalSets of child brokers, for each of forwardingClasses.
	forwarded [len(forwardingClasses)]merger[arrivalKey, wire.ArriveReply]
	// baseID is random, so that no two processes share a wire.ArrivalSet.ID.
	baseID    uint64
	lastEpoch uint64
	// logTime is the last that a reply carried. It is not their maximum, which a late reply of another store could set.
	logTime      time.Duration
	byKey        map[arrivalKey]*arrivalSet
	scheduled    []*arrivalSet
	throttle     throttle
	arrivalCount int
	fenceReply   wire.FenceReply // scratch space
}

// arrivalSet keeps the store's callers of one wire.ArrivalSet.ID equal to the arrivals of one key whose callers still wait.
//
// Invariant: when an arrival is removed, the epoch rises and the next call lists all other arrivals.
type arrivalSet struct {
	table     *arrivalSetTable
	key       arrivalKey
	epoch     uint64
	arrivals  []*arrival
	rankCount int // of arrivals
	// opener is charged for the arrival set.
	opener *share
	// sentCount is the number of arrivals that the next call omits, unless needsRenewal is set.
	sentCount                            int
	isScheduled, needsRenewal, isRemoved bool
	// isPostponed is set while the scheduled call waits for the clients of expired fences. No call waits twice.
	isPostponed bool
	// isProvisional is set if any arrival was. isChallenged is set until the next call.
	isProvisional, isChallenged bool
	// These bound the deadlines of arrivals.
	earliestDeadline, latestDeadline time.Duration
	// fenceDeadline is shared by the arrivals of fences, so that one renewal withdraws them all.
	fenceDeadline time.Duration

	// Calls are numbered from 1. lastRenewalCall listed every arrival, so the failure of an earlier call loses nothing.
	lastCall, lastRenewalCall uint64
	// lastListingCall is the last call that listed a caller, so each later one is a withdrawal of all.
	lastListingCall uint64
	timer           event.Timer
	nextRenewalTime time.Duration
	// callTimer, which is nil until it is needed, delays a scheduled call until nextCallTime. isDelayed is set while it runs.
	callTimer              event.Timer
	isDelayed              bool
	openTime, nextCallTime time.Duration
	// callTimeout becomes slowArrivalSetCallTimeout once a call has failed later than the next renewal.
	callTimeout time.Duration
	// lastAnswerTime is when a call last ended.
	lastAnswerTime time.Duration
	// These delimit the latest series of failed calls.
	firstFailureTime, lastFailureTime time.Duration
	// overloadStartTime is the last time at which the arrival set had arrivals, or a call failed with another error than kv.ErrOverloaded.
	overloadStartTime time.Duration
}

func newArrivalSetTable(requests *requestTable, random *rand.Rand, arrive func(*wire.ArrivalSets, func(*wire.ArriveReply, error))) *arrivalSetTable {
	loop := requests.loop
	t := &arrivalSetTable{
		loop: loop, head: requests.head, memory: requests.memory, announcer: requests.announcer,
		arrive: arrive, byKey: map[arrivalKey]*arrivalSet{}, baseID: rand.Uint64(),
	}
	if random != nil {
		t.baseID = random.Uint64()
	}
	for index, class := range forwardingClasses {
		t.forwarded[index].init(loop, class.interval, t.forwardArrivalSets)
	}
	t.throttle.init(loop, 0, func() {
		scheduled := t.scheduled
		t.scheduled = nil
		for _, h := range scheduled {
			h.isScheduled = false
			if !h.isRemoved {
				h.sendCall()
			}
		}
	})
	return t
}

func (t *arrivalSetTable) reset() {
	t.logTime = 0
	for index := range t.forwarded {
		t.forwarded[index].discard()
	}
	for _, h := range t.byKey {
		h.remove()
	}
}

// openArrivalSet returns the arrival set of key, which it creates if there is none.
func (t *arrivalSetTable) openArrivalSet(key arrivalKey, opener *share) *arrivalSet {
	h := t.byKey[key]
	if h == nil {
		now := t.loop.TurnTime()
		h = &arrivalSet{
			table: t, key: key, opener: opener, needsRenewal: true, callTimeout: arrivalSetCallTimeout,
			openTime: now, lastAnswerTime: now, lastFailureTime: math.MinInt64,
		}
		h.timer = t.loop.NewTimer(h.scheduleRenewal)
		h.raiseEpoch()
		t.chargeShare(opener, arrivalSetBytes+len(key.name))
		t.byKey[key] = h
	}
	return h
}

func (h *arrivalSet) raiseEpoch() {
	h.table.lastEpoch++
	h.epoch = h.table.lastEpoch
}

func (h *arrivalSet) scheduleCall() {
	if h.isScheduled {
		return
	}
	h.isScheduled = true
	delay := h.nextCallTime - h.table.loop.TurnTime()
	if delay <= 0 {
		h.enqueueCall()
		return
	}
	if h.callTimer == nil {
		h.callTimer = h.table.loop.NewTimer(h.enqueueCall)
	}
	h.isDelayed = true
	h.callTimer.Reset(delay)
}

// skipCallDelay makes the scheduled call now, unless it waits for the clients of expired fences.
func (h *arrivalSet) skipCallDelay() {
	if h.isDelayed && !h.isPostponed {
		h.callTimer.Stop()
		h.enqueueCall()
	}
}

// enqueueCall makes the call at the end of the current batch of events.
func (h *arrivalSet) enqueueCall() {
	h.isDelayed, h.table.scheduled = false, append(h.table.scheduled, h)
	h.table.throttle.trigger()
}

// computeCallInterval delays an arrival by a fraction of the time that the first one has waited. So ranks that arrive together
// cost a few calls and no noticeable time. The bound keeps the calls of a long round rare in proportion to the members' work
// for each, which grows with the arrival set, and to the number of brokers that make them, which grows with the barrier.
func (h *arrivalSet) computeCallInterval(now time.Duration) time.Duration {
	maxInterval := arrivalInterval + time.Duration(h.rankCount)*time.Microsecond + time.Duration(h.key.size)*arrivalIntervalPerRank
	return min(max((now-h.openTime)/4, minArrivalInterval), maxInterval)
}

// scheduleRenewal makes the next call withdraw the arrivals that have ended, and list all others.
func (h *arrivalSet) scheduleRenewal() {
	h.needsRenewal = true
	h.scheduleCall()
}

// remove drops the arrival set, whose arrivals are all finished, without withdrawing anything.
func (h *arrivalSet) remove() {
	for _, ended := range h.arrivals {
		ended.release()
	}
	h.arrivals, h.isRemoved = nil, true
	h.table.chargeShare(h.opener, -arrivalSetBytes-len(h.key.name))
	h.timer.Stop()
	delete(h.table.byKey, h.key)
}

func (h *arrivalSet) failArrivals(err error) {
	for _, waiting := range h.arrivals {
		waiting.fail(err)
	}
}

func (h *arrivalSet) prepareRenewal(now time.Duration) {
	if now-h.lastAnswerTime > maxArrivalSetSilence {
		h.lastAnswerTime = now
		h.failArrivals(kv.Errorf(kv.CodeUnavailable, "the commit group did not answer within %s", maxArrivalSetSilence))
	}
	if len(h.arrivals) > 0 {
		h.overloadStartTime = now
	}
	h.arrivals = slices.DeleteFunc(h.arrivals, func(a *arrival) bool {
		if a.enforceDeadline(now) {
			return false
		}
		a.release()
		if !mutation.Enabled(mutation.SkipWithdrawal) {
			h.raiseEpoch()
		}
		return true
	})
	h.needsRenewal, h.sentCount = false, 0
	h.earliestDeadline, h.latestDeadline = math.MaxInt64, now
	h.lastRenewalCall, h.nextRenewalTime = h.lastCall, now+arrivalSetRenewalInterval
}

// expireFences answers the fences whose deadline has passed, and reports whether there were any.
func (h *arrivalSet) expireFences(now time.Duration) (hasExpired bool) {
	for _, waiting := range h.arrivals {
		if waiting.fenceVersion != 0 && !waiting.isFinished() && !waiting.enforceDeadline(now) {
			hasExpired = true
		}
	}
	return hasExpired
}

func (h *arrivalSet) sendCall() {
	now := h.table.loop.Now()
	if h.isPostponed = h.needsRenewal && !h.isPostponed && h.expireFences(now); h.isPostponed {
		// Their clients arrive again at once. One call then replaces the fences, and changes no caller in the store.
		h.nextCallTime = now + h.computeCallInterval(now)
		h.scheduleCall()
		return
	}
	h.lastCall++
	call := h.lastCall
	if h.needsRenewal {
		h.prepareRenewal(now)
	}
	// Keys that differ in round or size can meet in one round of the store. A size has at most 23 bits.
	message := wire.ArrivalSet{ID: h.table.baseID + h.key.round<<23 + uint64(h.key.size), Epoch: h.epoch, LogTime: h.table.logTime}
	for _, unsent := range h.arrivals[h.sentCount:] {
		h.earliestDeadline, h.latestDeadline = min(h.earliestDeadline, unsent.deadline), max(h.latestDeadline, unsent.deadline)
		h.lastListingCall = call
		// Only a call of one rank can be resumed, so further ranks need no second caller.
		message.Callers = wire.AppendCallers(message.Callers, unsent.ranks[0], unsent.ticket)
		for _, rank := range unsent.ranks[1:] {
			message.Callers = append(message.Callers, wire.NewCaller(rank, unsent.ticket))
		}
	}
	slices.Sort(message.Callers) // Otherwise every member sorts them in series.
	message.TTL, message.IsProvisional, message.IsConfirmed = min(h.latestDeadline-now, wire.MaxArrivalSetTTL), h.isProvisional, h.isChallenged
	h.sentCount, h.isChallenged, h.nextCallTime = len(h.arrivals), false, now+h.computeCallInterval(now)
	h.timer.Reset(max(min(h.nextRenewalTime, h.earliestDeadline)-now, 0))
	h.table.arrive(h.key.buildMessage(h.callTimeout, h.opener.user, message), func(reply *wire.ArriveReply, err error) {
		h.lastAnswerTime = h.table.loop.Now()
		switch {
		case h.isRemoved:
		case err == nil:
			h.handleReply(call, reply)
		case call >= h.lastRenewalCall:
			h.handleFailure(err)
		default:
			h.callTimeout = slowArrivalSetCallTimeout
		}
	})
}

func (h *arrivalSet) handleReply(call uint64, reply *wire.ArriveReply) {
	reply = new(*reply)
	h.table.logTime, reply.LogTime = reply.LogTime, 0
	switch {
	case reply.Outcome == wire.BarrierReleased || reply.Outcome == wire.BarrierDeleted:
		// The outcome depends only on the key, so it also answers the arrivals that call did not list.
		for _, waiting := range h.arrivals {
			waiting.reply(reply)
		}
		h.remove()
	case len(h.arrivals) == 0:
		if call > h.lastListingCall {
			h.remove() // The withdrawal was applied.
		}
	case reply.Outcome == wire.BarrierChallenged:
		h.isChallenged = true
		h.scheduleRenewal()
	case reply.Outcome != wire.BarrierTimedOut:
		for _, waiting := range h.arrivals {
			if waiting.firstCall <= call {
				waiting.reply(reply)
			}
		}
		h.scheduleRenewal()
	}
}

// handleFailure repeats even a withdrawal for as long as it can succeed: its callers expire in log time, which an outage stops.
func (h *arrivalSet) handleFailure(err error) {
	now := h.lastAnswerTime
	if kv.CodeOf(err) != kv.CodeOverloaded {
		h.overloadStartTime = now
	}
	if len(h.arrivals) == 0 && (!kv.IsRetryable(err) || now-h.overloadStartTime > maxRefusedWithdrawalDuration) {
		h.remove()
		return
	}
	if h.lastFailureTime < now-maxArrivalSetFailureDuration {
		h.firstFailureTime = now
	}
	h.lastFailureTime, h.needsRenewal = now, true
	if now-h.firstFailureTime >= maxArrivalSetFailureDuration || !kv.IsRetryable(err) {
		h.failArrivals(err)
	}
	h.timer.Reset(min(max(now-h.firstFailureTime, minArrivalSetRetryDelay), maxArrivalSetRetryDelay))
}

// These bound computeCallInterval.
const minArrivalInterval, arrivalInterval, arrivalIntervalPerRank = 100 * time.Microsecond, 2 * time.Millisecond, 50 * time.Nanosecond

// forwardingClasses has the least time between a relay's batches of arrivals, by the barrier's size. It bounds the
// commands of a large barrier, and the requests that it keeps open upstream. A small one has too few to be worth a delay.
var forwardingClasses = [...]struct {
	maxSize  uint32
	interval time.Duration
}{{256, 0}, {1 << 16, arrivalInterval}, {math.MaxUint32, 5 * arrivalInterval}}

// maxClientBarriers keeps one client to an eighth of the store's open rounds.
const maxClientBarriers = 1 << 14

// maxArrivalSetRanks bounds the ranks of an arrival set, and the callers that a server merges into one
// wire.ArrivalSets. A rank has at most two callers of 9 bytes, so that message always fits in a frame.
const maxArrivalSetRanks = 1 << 20

// arrivalKey is the part of a wire.Arrive or wire.ArrivalSets that merged requests share.
type arrivalKey struct {
	name  string
	round uint64
	size  uint32
}

func (k arrivalKey) buildMessage(timeout time.Duration, user uint32, arrivalSets ...wire.ArrivalSet) *wire.ArrivalSets {
	return &wire.ArrivalSets{Timeout: timeout, Name: k.name, Round: k.round, Size: k.size, ArrivalSets: arrivalSets, User: user}
}

// serveArrivalSets keeps no state beyond the request, so a child may send its next one on any path.
func (t *arrivalSetTable) serveArrivalSets(r *Request, message *wire.ArrivalSets) {
	if !r.proceed(message.Validate()) {
		return
	}
	key, answer, callerCount := arrivalKey{message.Name, message.Round, message.Size}, forwardReply[*wire.ArriveReply](r), 0
	for index := range message.ArrivalSets {
		callerCount += len(message.ArrivalSets[index].Callers)
	}
	classIndex := 0
	for message.Size > forwardingClasses[classIndex].maxSize {
		classIndex++
	}
	forwarded := &t.forwarded[classIndex]
	if group := forwarded.groups[key]; group != nil && group.callerCount+callerCount > maxArrivalSetRanks {
		t.forwardArrivalSets(key, group)
		forwarded.groups[key] = new(mergedGroup[wire.ArriveReply])
	}
	group := forwarded.join(key, r.deadline, answer)
	group.user = message.User
	group.arrivalSets, group.callerCount = append(group.arrivalSets, message.ArrivalSets...), group.callerCount+callerCount
}

// forwardRoundReply is forwardReply for a ReadIndex. It records the log time, because the caller's arrival follows.
func (t *arrivalSetTable) forwardRoundReply(r *Request) func(*wire.ReadIndexReply, error) {
	answer, isBroker := forwardReply[*wire.ReadIndexReply](r), r.connection.isBroker()
	return func(reply *wire.ReadIndexReply, err error) {
		if err == nil && reply.LogTime != 0 && !isBroker {
			reply = new(*reply)
			t.logTime, reply.LogTime = reply.LogTime, 0
		}
		answer(reply, err)
	}
}

func (t *arrivalSetTable) forwardArrivalSets(key arrivalKey, group *mergedGroup[wire.ArriveReply]) {
	t.arrive(key.buildMessage(group.deadline-t.loop.Now(), group.user, group.arrivalSets...), group.complete)
	group.arrivalSets = nil
}
