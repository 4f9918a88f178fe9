package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// withdrawalDelay covers a client's backoff and the transfer of its next attempt, which then keeps the commit's position in the queues.
// It applies at every hop, because a commit on a slow link outlasts the calls of brokers too.
const withdrawalDelay = 2 * time.Second

// ErrWithdrawn ends the call of a withdrawn commit.
var ErrWithdrawn = kv.Errorf(kv.CodeOutcomeUnknown, "the commit was withdrawn, and may have entered the log before that")

// ErrRetried ends the call of a commit whose next attempt has taken it over.
var ErrRetried = kv.Errorf(kv.CodeOutcomeUnknown, "another attempt of the commit now waits for its outcome")

// handleWithdraw ends the Arrive, Commit, Fence or Watch with id, unless it was answered.
func (c *connection) handleWithdraw(id uint64) {
	arriveReply := &wire.ArriveReply{Outcome: wire.BarrierTimedOut}
	if waiting := c.arrivals[id]; waiting != nil {
		waiting.reply(arriveReply)
		waiting.arrivalSet.scheduleRenewal()
		return
	}
	if w := c.watchers[id]; w != nil {
		w.isWithdrawn = true
		w.request.expire()
		return
	}
	for _, r := range c.requests {
		if r.id != id {
			continue
		}
		switch r.messageType {
		case wire.TypeArrive: // It waits for its authorization.
			r.reply(arriveReply)
		case wire.TypeCommit, wire.TypeFence:
			r.Fail(ErrWithdrawn)
		case wire.TypeWatch: // It waits for its authorization.
			r.expire()
		default:
		}
		return
	}
}

// withdrawsWatches reports whether each unanswered Watch of the connection has a caller, or had one within feedIdleTimeout, and counts
// against that caller's share. A client of release 0.8.0 abandons its requests, and a broker of release 0.9.0 names no user.
func (c *connection) withdrawsWatches() bool {
	return c.revision >= wire.RevisionIntegrity || !c.isBroker() && c.revision >= wire.RevisionCapacity
}

// HandleBlockedInput implements event.BlockedInputHandler. The unread frames may withdraw any
// arrival, so none counts until its caller has resumed it.
func (h *connectionHandler) HandleBlockedInput() {
	for _, waiting := range h.connection.listArrivals() {
		waiting.withdraw(kv.Errorf(kv.CodeUnavailable, "a large request on the arrival's connection waits for the broker's memory"))
	}
	for _, r := range slices.Clone(h.connection.requests) {
		if r.messageType == wire.TypeFence {
			r.Fail(ErrWithdrawn)
		}
	}
}

// withdrawCommit is called when a request finishes before its backend's call.
func (r *Request) withdrawCommit() {
	loop := r.table.loop
	delay := time.Duration(0)
	if loop.Now() >= r.deadline {
		delay = withdrawalDelay
	}
	loop.NewTimer(func() {
		if r.withdraw != nil {
			r.withdraw()
		}
	}).Reset(delay)
}
