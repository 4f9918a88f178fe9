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

// arrival is a wire.Arrive that this server holds.
type arrival struct {
	request    *Request
	message    *wire.Arrive
	arrivalSet *arrivalSet
	// firstCall is the number of the arrival set's first call that lists the arrival.
	firstCall uint64
	deadline  time.Duration
}

// arrivalSetTable turns the arrivals that this server receives into wire.ArrivalSets.
type arrivalSetTable struct {
	loop   event.Loop
	arrive func(*wire.ArrivalSets, func(*wire.ArriveReply, error))
	// forwarded merges the wire.ArrivalSets of child brokers.
	forwarded merger[arrivalKey, wire.ArriveReply]
	// baseID is random, so that no two processes share a wire.ArrivalSet.ID.
	baseID    uint64
	lastEpoch uint64
	// logTime is the last that a reply carried. It is not their maximum, which a late reply of another store could set.
	logTime   time.Duration
	byKey     map[arrivalKey]*arrivalSet
	scheduled []*arrivalSet
	throttle  throttle
}

// hold keeps the store's callers of one wire.ArrivalSet.ID equal to the arrivals of one key whose callers still wait.
//
// Invariant: when an arrival is removed, the epoch rises and the next call lists all other arrivals.
type arrivalSet struct {
	table     *arrivalSetTable
	key       arrivalKey
	epoch     uint64
	arrivals  []*arrival
	rankCount int // of arrivals
	// firstRequest is retained for the life of the arrival set, so that its connection is charged for it.
	firstRequest *Request
	// sentCount is the number of arrivals that the next call omits, unless needsRenewal is set.
	sentCount                            int
	isScheduled, needsRenewal, isRemoved bool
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
	// callTimeout becomes slowArrivalSetCallTimeout once a call has failed later than the next renewal.
	callTimeout time.Duration
	// lastAnswerTime is when a call last ended.
	lastAnswerTime time.Duration
	// These delimit the latest series of failed calls.
	firstFailureTime, lastFailureTime time.Duration
	// overloadStartTime is the last time at which the arrival set had arrivals, or a call failed with another error than kv.ErrOverloaded.
	overloadStartTime time.Duration
}

func newArrivalSetTable(loop event.Loop, random *rand.Rand, arrive func(*wire.ArrivalSets, func(*wire.ArriveReply, error))) *arrivalSetTable {
	t := &arrivalSetTable{loop: loop, arrive: arrive, byKey: map[arrivalKey]*arrivalSet{}, baseID: rand.Uint64()}
	if random != nil {
		t.baseID = random.Uint64()
	}
	t.forwarded.init(loop, arrivalInterval, t.forwardArrivalSets)
	t.throttle.init(loop, arrivalInterval, func() {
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
	t.forwarded.discard()
	for _, h := range t.byKey {
		h.remove()
	}
}

func (t *arrivalSetTable) addArrival(r *Request, message *wire.Arrive) {
	key, c := arrivalKey{message.Name, message.Round, message.Size}, r.connection
	h := t.byKey[key]
	if h == nil {
		h = &arrivalSet{
			table: t, key: key, firstRequest: r, needsRenewal: true, callTimeout: arrivalSetCallTimeout,
			lastAnswerTime: t.loop.Now(), lastFailureTime: math.MinInt64,
		}
		h.timer = t.loop.NewTimer(h.scheduleRenewal)
		h.raiseEpoch()
		r.retain()
		t.byKey[key] = h
	}
	added := &arrival{request: r, message: message, arrivalSet: h, firstCall: h.lastCall + 1, deadline: r.deadline - arrivalReplyMargin}
	if r.messageType == wire.TypeFence {
		now := t.loop.TurnTime()
		if h.fenceDeadline <= now {
			h.fenceDeadline = now + message.Timeout
		}
		added.deadline = min(now+message.Timeout, h.fenceDeadline)
	}
	if c.arrivals == nil {
		c.arrivals = map[uint64]*arrival{}
	}
	if c.arrivalCounts == nil {
		c.arrivalCounts = map[string]int{}
	}
	r.retain()
	c.arrivals[r.id] = added
	c.arrivalCounts[key.name]++
	if check := r.check; check != nil {
		r.check = func(access kv.Access) error {
			h.scheduleRenewal() // withdraws the arrival if check fails it
			return check(access)
		}
	}
	h.arrivals, h.rankCount = append(h.arrivals, added), h.rankCount+len(message.Ranks)
	h.isProvisional = h.isProvisional || message.IsProvisional
	h.scheduleCall()
}

func (a *arrival) release() {
	c, name := a.request.connection, a.arrivalSet.key.name
	a.arrivalSet.rankCount -= len(a.message.Ranks)
	delete(c.arrivals, a.request.id)
	c.arrivalCounts[name]--
	if c.arrivalCounts[name] == 0 {
		delete(c.arrivalCounts, name)
	}
	a.request.Release()
}

// enforceDeadline answers the arrival if its timeout has passed, and reports whether it still counts.
func (a *arrival) enforceDeadline(now time.Duration) bool {
	r := a.request
	if a.deadline <= now {
		r.reply(&wire.ArriveReply{Outcome: wire.BarrierTimedOut, Version: r.table.head.Version(), Size: a.message.Size})
	}
	return !r.isFinished
}

func (h *arrivalSet) raiseEpoch() {
	h.table.lastEpoch++
	h.epoch = h.table.lastEpoch
}

func (h *arrivalSet) scheduleCall() {
	if !h.isScheduled {
		h.isScheduled = true
		h.table.scheduled = append(h.table.scheduled, h)
		h.table.throttle.trigger()
	}
}

// scheduleRenewal makes the next call withdraw the arrivals that have ended, and list all others.
func (h *arrivalSet) scheduleRenewal() {
	h.needsRenewal = true
	h.scheduleCall()
}

// remove drops the arrival set, whose requests are all finished, without withdrawing anything.
func (h *arrivalSet) remove() {
	for _, ended := range h.arrivals {
		ended.release()
	}
	h.arrivals, h.isRemoved = nil, true
	h.firstRequest.Release()
	h.timer.Stop()
	delete(h.table.byKey, h.key)
}

func (h *arrivalSet) failArrivals(err error) {
	for _, waiting := range h.arrivals {
		waiting.request.Fail(err)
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

func (h *arrivalSet) sendCall() {
	h.lastCall++
	now, call := h.table.loop.Now(), h.lastCall
	if h.needsRenewal {
		h.prepareRenewal(now)
	}
	// Keys that differ in round or size can meet in one round of the store. A size has at most 23 bits.
	message := wire.ArrivalSet{ID: h.table.baseID + h.key.round<<23 + uint64(h.key.size), Epoch: h.epoch, LogTime: h.table.logTime}
	for _, unsent := range h.arrivals[h.sentCount:] {
		h.earliestDeadline, h.latestDeadline = min(h.earliestDeadline, unsent.deadline), max(h.latestDeadline, unsent.deadline)
		h.lastListingCall = call
		// Only a call of one rank can be resumed, so further ranks need no second caller.
		message.Callers = wire.AppendCallers(message.Callers, unsent.message.Ranks[0], unsent.message.Ticket)
		for _, rank := range unsent.message.Ranks[1:] {
			message.Callers = append(message.Callers, wire.NewCaller(rank, unsent.message.Ticket))
		}
	}
	message.TTL, message.IsProvisional, message.IsConfirmed = min(h.latestDeadline-now, wire.MaxArrivalSetTTL), h.isProvisional, h.isChallenged
	h.sentCount, h.isChallenged = len(h.arrivals), false
	h.timer.Reset(max(min(h.nextRenewalTime, h.earliestDeadline)-now, 0))
	h.table.arrive(h.key.buildMessage(h.callTimeout, message), func(reply *wire.ArriveReply, err error) {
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
			waiting.request.reply(reply)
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
				waiting.request.reply(reply)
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

// arrivalInterval is the least time between forwarded batches of arrivals. It
// bounds the requests that a large barrier keeps open upstream.
const arrivalInterval = 2 * time.Millisecond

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

func (k arrivalKey) buildMessage(timeout time.Duration, arrivalSets ...wire.ArrivalSet) *wire.ArrivalSets {
	return &wire.ArrivalSets{Timeout: timeout, Name: k.name, Round: k.round, Size: k.size, ArrivalSets: arrivalSets}
}

func (t *arrivalSetTable) serveArrive(r *Request, message *wire.Arrive) {
	c := r.connection
	switch {
	case !r.proceed(message.Validate()):
	case c.arrivals[r.id] != nil:
		r.Fail(kv.Errorf(kv.CodeInvalidArgument, "request ID %d belongs to an unanswered arrival", r.id))
	case !c.isBroker() && c.arrivalCounts[message.Name] == 0 && len(c.arrivalCounts) >= maxClientBarriers:
		r.Fail(kv.Errorf(kv.CodeOverloaded, "this connection already waits at %d barriers", maxClientBarriers))
	case c.account != nil && len(message.Ranks) > 1:
		r.Fail(kv.Errorf(kv.CodeTooLarge, "the arrival has %d ranks, and a user without full access may list 1", len(message.Ranks)))
	case !r.proceed(kv.CheckLimit("rank count of the barrier at this server", t.countRanks(message)+len(message.Ranks), maxArrivalSetRanks)):
	default:
		t.addArrival(r, message)
	}
}

// countRanks returns the ranks of the arrivals that share the arrival set of message.
func (t *arrivalSetTable) countRanks(message *wire.Arrive) int {
	if h := t.byKey[arrivalKey{message.Name, message.Round, message.Size}]; h != nil {
		return h.rankCount
	}
	return 0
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
	if group := t.forwarded.groups[key]; group != nil && group.callerCount+callerCount > maxArrivalSetRanks {
		t.forwardArrivalSets(key, group)
		t.forwarded.groups[key] = new(mergedGroup[wire.ArriveReply])
	}
	group := t.forwarded.join(key, r.deadline, answer)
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
	t.arrive(key.buildMessage(group.deadline-t.loop.Now(), group.arrivalSets...), group.complete)
	group.arrivalSets = nil
}
