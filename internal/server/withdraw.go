package server

import (
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// withdrawalDelay covers a client's backoff and the transfer of its next attempt, which then keeps the commit's position in the queues.
const withdrawalDelay = 2 * time.Second

// ErrWithdrawn ends the call of a withdrawn commit.
var ErrWithdrawn = kv.Errorf(kv.CodeOutcomeUnknown, "the commit was withdrawn, and may have entered the log before that")

// handleWithdraw ends the Arrive or Commit with id, unless it was answered.
func (c *connection) handleWithdraw(id uint64) {
	arriveReply := &wire.ArriveReply{Outcome: wire.BarrierTimedOut}
	if waiting := c.arrivals[id]; waiting != nil {
		waiting.request.reply(arriveReply)
		waiting.hold.scheduleRenewal()
		return
	}
	for _, r := range c.requests {
		if r.id != id {
			continue
		}
		switch r.messageType {
		case wire.TypeArrive: // It waits for its authorization.
			r.reply(arriveReply)
		case wire.TypeCommit:
			r.Fail(ErrWithdrawn)
		default:
		}
		return
	}
}

// withdrawCommit is called when a request finishes before its backend's call.
func (r *Request) withdrawCommit() {
	loop := r.table.loop
	delay := time.Duration(0)
	if !r.connection.isBroker() && loop.Now() >= r.deadline {
		delay = withdrawalDelay
	}
	loop.NewTimer(func() {
		if r.withdraw != nil {
			r.withdraw()
		}
	}).Reset(delay)
}
