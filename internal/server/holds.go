package server

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/mutation"
	"holloway.example/rootcast/internal/wire"
)

const (
	// holdRenewalInterval lets two renewals in a row be lost within wire.MaxHoldTTL.
	holdRenewalInterval = 3 * time.Second
	// holdCallTimeout keeps a call open, to receive the round's outcome, until the next renewal has replaced it.
	holdCallTimeout = holdRenewalInterval + time.Second + wire.HoldsReplyMargin
	// slowHoldCallTimeout lets a call wait for its entry for as long as that can count. It doubles the open calls, so it needs a cause.
	slowHoldCallTimeout = wire.MaxHoldTTL + wire.HoldsReplyMargin
	// A failed call is repeated after the duration of the failures so far, within these bounds.
	minHoldRetryDelay, maxHoldRetryDelay = 5 * time.Millisecond, 200 * time.Millisecond
	// Arrivals get a retryable error, so that their clients can fail over, once calls have
	// failed for maxHoldFailureDuration or none was answered for maxHoldSilence.
	maxHoldFailureDuration, maxHoldSilence = time.Second, 15 * time.Second

	// maxRefusedWithdrawalDuration bounds the repetitions of a withdrawal that gets kv.ErrOverloaded. A full barrier table
	// refuses each one in a log entry, so log time advances, and the hold's callers have expired by then.
	maxRefusedWithdrawalDuration = 2 * wire.MaxHoldTTL
)

// arrival is a wire.Arrive that this server holds.
type arrival struct {
	request *Request
	message *wire.Arrive
	hold    *hold
	// firstCall is the number of the hold's first call that lists the arrival.
	firstCall uint64
	deadline  time.Duration
}

// holdTable turns the arrivals that this server receives into wire.Holds.
type holdTable struct {
	loop   event.Loop
	arrive func(*wire.Holds, func(*wire.ArriveReply, error))
	// forwarded merges the wire.Holds of child brokers.
	forwarded merger[arrivalKey, wire.ArriveReply]
	// baseID is random, so that no two processes share a wire.Hold.ID.
	baseID    uint64
	lastEpoch uint64
	// logTime is the last that a reply carried. It is not their maximum, which a late reply of another store could set.
	logTime   time.Duration
	byKey     map[arrivalKey]*hold
	scheduled []*hold
	throttle  throttle
}

// hold keeps the store's callers of one wire.Hold.ID equal to the arrivals of one key whose callers still wait.
//
// Invariant: when an arrival is removed, the epoch rises and the next call lists all other arrivals.
type hold struct {
	table     *holdTable
	key       arrivalKey
	epoch     uint64
	arrivals  []*arrival
	rankCount int // of arrivals
	// firstRequest is retained for the life of the hold, so that its connection is charged for it.
	firstRequest *Request
	// sentCount is the number of arrivals that the next call omits, unless needsRenewal is set.
	sentCount                            int
	isScheduled, needsRenewal, isRemoved bool
	// isProvisional is set if any arrival was. isChallenged is set until the next call.
	isProvisional, isChallenged bool
	// These bound the deadlines of arrivals.
	earliestDeadline, latestDeadline time.Duration

	// Calls are numbered from 1. lastRenewalCall listed every arrival, so the failure of an earlier call loses nothing.
	lastCall, lastRenewalCall uint64
	// lastListingCall is the last call that listed a caller, so each later one is a withdrawal of all.
	lastListingCall uint64
	timer           event.Timer
	nextRenewalTime time.Duration
	// callTimeout becomes slowHoldCallTimeout once a call has failed later than the next renewal.
	callTimeout time.Duration
	// lastAnswerTime is when a call last ended.
	lastAnswerTime time.Duration
	// These delimit the latest series of failed calls.
	firstFailureTime, lastFailureTime time.Duration
	// overloadStartTime is the last time at which the hold had arrivals, or a call failed with another error than kv.ErrOverloaded.
	overloadStartTime time.Duration
}

func newHoldTable(loop event.Loop, random *rand.Rand, arrive func(*wire.Holds, func(*wire.ArriveReply, error))) *holdTable {
	t := &holdTable{loop: loop, arrive: arrive, byKey: map[arrivalKey]*hold{}, baseID: rand.Uint64()}
	if random != nil {
		t.baseID = random.Uint64()
	}
	t.forwarded.init(loop, arrivalInterval, t.forwardHolds)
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

func (t *holdTable) reset() {
	t.logTime = 0
	t.forwarded.discard()
	for _, h := range t.byKey {
		h.remove()
	}
}

func (t *holdTable) addArrival(r *Request, message *wire.Arrive) {
	key, c := arrivalKey{message.Name, message.Round, message.Size}, r.connection
	h := t.byKey[key]
	if h == nil {
		h = &hold{
			table: t, key: key, firstRequest: r, needsRenewal: true, callTimeout: holdCallTimeout,
			lastAnswerTime: t.loop.Now(), lastFailureTime: math.MinInt64,
		}
		h.timer = t.loop.NewTimer(h.scheduleRenewal)
		h.raiseEpoch()
		r.retain()
		t.byKey[key] = h
	}
	added := &arrival{request: r, message: message, hold: h, firstCall: h.lastCall + 1, deadline: r.deadline - arrivalReplyMargin}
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
	c, name := a.request.connection, a.hold.key.name
	a.hold.rankCount -= len(a.message.Ranks)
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

func (h *hold) raiseEpoch() {
	h.table.lastEpoch++
	h.epoch = h.table.lastEpoch
}

func (h *hold) scheduleCall() {
	if !h.isScheduled {
		h.isScheduled = true
		h.table.scheduled = append(h.table.scheduled, h)
		h.table.throttle.trigger()
	}
}

// scheduleRenewal makes the next call withdraw the arrivals that have ended, and list all others.
func (h *hold) scheduleRenewal() {
	h.needsRenewal = true
	h.scheduleCall()
}

// remove drops the hold, whose requests are all finished, without withdrawing anything.
func (h *hold) remove() {
	for _, ended := range h.arrivals {
		ended.release()
	}
	h.arrivals, h.isRemoved = nil, true
	h.firstRequest.Release()
	h.timer.Stop()
	delete(h.table.byKey, h.key)
}

func (h *hold) failArrivals(err error) {
	for _, waiting := range h.arrivals {
		waiting.request.Fail(err)
	}
}

func (h *hold) prepareRenewal(now time.Duration) {
	if now-h.lastAnswerTime > maxHoldSilence {
		h.lastAnswerTime = now
		h.failArrivals(kv.Errorf(kv.CodeUnavailable, "the commit group did not answer within %s", maxHoldSilence))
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
	h.lastRenewalCall, h.nextRenewalTime = h.lastCall, now+holdRenewalInterval
}

func (h *hold) sendCall() {
	h.lastCall++
	now, call := h.table.loop.Now(), h.lastCall
	if h.needsRenewal {
		h.prepareRenewal(now)
	}
	// Keys that differ in round or size can meet in one round of the store. A size has at most 23 bits.
	message := wire.Hold{ID: h.table.baseID + h.key.round<<23 + uint64(h.key.size), Epoch: h.epoch, LogTime: h.table.logTime}
	for _, unsent := range h.arrivals[h.sentCount:] {
		h.earliestDeadline, h.latestDeadline = min(h.earliestDeadline, unsent.deadline), max(h.latestDeadline, unsent.deadline)
		h.lastListingCall = call
		// Only a call of one rank can be resumed, so further ranks need no second caller.
		message.Callers = wire.AppendCallers(message.Callers, unsent.message.Ranks[0], unsent.message.Ticket)
		for _, rank := range unsent.message.Ranks[1:] {
			message.Callers = append(message.Callers, wire.NewCaller(rank, unsent.message.Ticket))
		}
	}
	message.TTL, message.IsProvisional, message.IsConfirmed = min(h.latestDeadline-now, wire.MaxHoldTTL), h.isProvisional, h.isChallenged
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
			h.callTimeout = slowHoldCallTimeout
		}
	})
}

func (h *hold) handleReply(call uint64, reply *wire.ArriveReply) {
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
func (h *hold) handleFailure(err error) {
	now := h.lastAnswerTime
	if kv.CodeOf(err) != kv.CodeOverloaded {
		h.overloadStartTime = now
	}
	if len(h.arrivals) == 0 && (!kv.IsRetryable(err) || now-h.overloadStartTime > maxRefusedWithdrawalDuration) {
		h.remove()
		return
	}
	if h.lastFailureTime < now-maxHoldFailureDuration {
		h.firstFailureTime = now
	}
	h.lastFailureTime, h.needsRenewal = now, true
	if now-h.firstFailureTime >= maxHoldFailureDuration || !kv.IsRetryable(err) {
		h.failArrivals(err)
	}
	h.timer.Reset(min(max(now-h.firstFailureTime, minHoldRetryDelay), maxHoldRetryDelay))
}

// arrivalInterval is the least time between forwarded batches of arrivals. It
// bounds the requests that a large barrier keeps open upstream.
const arrivalInterval = 2 * time.Millisecond

// maxClientBarriers keeps one client to an eighth of the store's open rounds.
const maxClientBarriers = 1 << 14

// maxHoldRanks bounds the ranks of a hold, and the callers that a server merges into one
// wire.Holds. A rank has at most two callers of 9 bytes, so that message always fits in a frame.
const maxHoldRanks = 1 << 20

// arrivalKey is the part of a wire.Arrive or wire.Holds that merged requests share.
type arrivalKey struct {
	name  string
	round uint64
	size  uint32
}

func (k arrivalKey) buildMessage(timeout time.Duration, holds ...wire.Hold) *wire.Holds {
	return &wire.Holds{Timeout: timeout, Name: k.name, Round: k.round, Size: k.size, Holds: holds}
}

func (t *holdTable) serveArrive(r *Request, message *wire.Arrive) {
	c := r.connection
	switch {
	case !r.proceed(message.Validate()):
	case c.arrivals[r.id] != nil:
		r.Fail(kv.Errorf(kv.CodeInvalidArgument, "request ID %d belongs to an unanswered arrival", r.id))
	case !c.isBroker() && c.arrivalCounts[message.Name] == 0 && len(c.arrivalCounts) >= maxClientBarriers:
		r.Fail(kv.Errorf(kv.CodeOverloaded, "this connection already waits at %d barriers", maxClientBarriers))
	case c.account != nil && len(message.Ranks) > 1:
		r.Fail(kv.Errorf(kv.CodeTooLarge, "the arrival has %d ranks, and a user without full access may list 1", len(message.Ranks)))
	case !r.proceed(kv.CheckLimit("rank count of the barrier at this server", t.countRanks(message)+len(message.Ranks), maxHoldRanks)):
	default:
		t.addArrival(r, message)
	}
}

// countRanks returns the ranks of the arrivals that share the hold of message.
func (t *holdTable) countRanks(message *wire.Arrive) int {
	if h := t.byKey[arrivalKey{message.Name, message.Round, message.Size}]; h != nil {
		return h.rankCount
	}
	return 0
}

// serveHolds keeps no state beyond the request, so a child may send its next one on any path.
func (t *holdTable) serveHolds(r *Request, message *wire.Holds) {
	if !r.proceed(message.Validate()) {
		return
	}
	key, answer, callerCount := arrivalKey{message.Name, message.Round, message.Size}, forwardReply[*wire.ArriveReply](r), 0
	for index := range message.Holds {
		callerCount += len(message.Holds[index].Callers)
	}
	if group := t.forwarded.groups[key]; group != nil && group.callerCount+callerCount > maxHoldRanks {
		t.forwardHolds(key, group)
		t.forwarded.groups[key] = new(mergedGroup[wire.ArriveReply])
	}
	group := t.forwarded.join(key, r.deadline, answer)
	group.holds, group.callerCount = append(group.holds, message.Holds...), group.callerCount+callerCount
}

// forwardRoundReply is forwardReply for a Confirm. It records the log time, because the caller's arrival follows.
func (t *holdTable) forwardRoundReply(r *Request) func(*wire.ConfirmReply, error) {
	answer, isBroker := forwardReply[*wire.ConfirmReply](r), r.connection.isBroker()
	return func(reply *wire.ConfirmReply, err error) {
		if err == nil && reply.LogTime != 0 && !isBroker {
			reply = new(*reply)
			t.logTime, reply.LogTime = reply.LogTime, 0
		}
		answer(reply, err)
	}
}

func (t *holdTable) forwardHolds(key arrivalKey, group *mergedGroup[wire.ArriveReply]) {
	t.arrive(key.buildMessage(group.deadline-t.loop.Now(), group.holds...), group.complete)
	group.holds = nil
}
