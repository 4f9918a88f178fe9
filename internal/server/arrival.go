package server

import (
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// These estimate the memory of an arrival with its index entries, and of an arrival set apart from its name.
const arrivalBytes, arrivalSetBytes = 160, 384

// arrival is a wire.Arrive, or a wire.Fence with applied writes, that this server holds. It replaces the
// Request, which is several times larger: a broker may hold one for each of its ranks, for as long as the slowest rank takes.
type arrival struct {
	connection *connection
	arrivalSet *arrivalSet
	id, ticket uint64
	ranks      []uint32
	// firstCall is the number of the arrival set's first call that lists the arrival.
	firstCall uint64
	deadline  time.Duration
	// fenceVersion covers the writes of a fence. It is zero for a wire.Arrive.
	fenceVersion uint64
	isAnswered   bool
}

func (a *arrival) isFinished() bool { return a.isAnswered || a.connection.isClosed }

func (a *arrival) measureBytes() int { return arrivalBytes + 4*len(a.ranks) }

// reply does nothing once the arrival is finished.
func (a *arrival) reply(outcome *wire.ArriveReply) {
	if a.fenceVersion == 0 {
		a.sendReply(outcome)
		return
	}
	t := a.arrivalSet.table
	t.fenceReply = wire.FenceReply{Version: a.fenceVersion, LogIndex: t.head.logIndex, Round: a.arrivalSet.key.round, Arrival: *outcome}
	a.sendReply(&t.fenceReply)
}

// fail answers a fence without err, because a wire.Error would deny its writes. Its client arrives again.
func (a *arrival) fail(err error) {
	if a.fenceVersion == 0 {
		a.sendReply(wire.NewError(err))
	} else {
		a.reply(&wire.ArriveReply{Outcome: wire.BarrierTimedOut})
	}
}

func (a *arrival) sendReply(message wire.Message) {
	if !a.isFinished() {
		a.isAnswered = true
		a.arrivalSet.table.announcer.announceNewHead(a.connection)
		a.connection.send(a.id, message)
	}
}

// enforceDeadline answers the arrival if its timeout has passed, and reports whether it still counts.
func (a *arrival) enforceDeadline(now time.Duration) bool {
	if h := a.arrivalSet; a.deadline <= now {
		a.reply(&wire.ArriveReply{Outcome: wire.BarrierTimedOut, Version: h.table.head.Version(), Size: h.key.size})
	}
	return !a.isFinished()
}

func (a *arrival) release() {
	c, h := a.connection, a.arrivalSet
	h.rankCount -= len(a.ranks)
	delete(c.arrivals, a.id)
	if c.arrivalCounts[h.key.name]--; c.arrivalCounts[h.key.name] == 0 {
		delete(c.arrivalCounts, h.key.name)
	}
	h.table.arrivalCount--
	h.table.chargeShare(c.share, -a.measureBytes())
}

// listArrivals returns the connection's unanswered arrivals in order of ID.
func (c *connection) listArrivals() (waiting []*arrival) {
	for _, id := range slices.Sorted(maps.Keys(c.arrivals)) {
		if !c.arrivals[id].isAnswered {
			waiting = append(waiting, c.arrivals[id])
		}
	}
	return waiting
}

// withdraw fails the arrival, and makes it stop counting.
func (a *arrival) withdraw(err error) {
	a.fail(err)
	a.arrivalSet.scheduleRenewal()
}

func (t *arrivalSetTable) chargeShare(holder *share, addedBytes int) {
	t.memory.pendingBytes += addedBytes
	holder.pendingBytes += addedBytes
}

func (t *arrivalSetTable) serveArrive(r *Request, message *wire.Arrive) {
	if r.proceed(message.Validate()) && r.proceed(t.checkArrival(r, message)) {
		t.addArrival(r, message, r.deadline)
	}
}

// checkArrival applies the limits to a valid message.
func (t *arrivalSetTable) checkArrival(r *Request, message *wire.Arrive) error {
	c, rankCount := r.connection, len(message.Ranks)
	switch {
	case c.arrivals[r.id] != nil:
		return kv.Errorf(kv.CodeInvalidArgument, "request ID %d belongs to an unanswered arrival", r.id)
	case !c.isBroker() && len(c.arrivalCounts) >= maxClientBarriers && c.arrivalCounts[message.Name] == 0:
		return kv.Errorf(kv.CodeOverloaded, "this connection already waits at %d barriers", maxClientBarriers)
	case c.account != nil && rankCount > 1:
		return kv.Errorf(kv.CodeTooLarge, "the arrival has %d ranks, and a user without full access may list 1", rankCount)
	}
	if h := t.byKey[arrivalKey{message.Name, message.Round, message.Size}]; h != nil {
		rankCount += h.rankCount
	}
	return kv.CheckLimit("rank count of the barrier at this server", rankCount, maxArrivalSetRanks)
}

// addArrival finishes r, whose reply the returned arrival then owes.
func (t *arrivalSetTable) addArrival(r *Request, message *wire.Arrive, deadline time.Duration) *arrival {
	c := r.connection
	h := t.openArrivalSet(arrivalKey{message.Name, message.Round, message.Size}, c.share)
	added := &arrival{connection: c, arrivalSet: h, id: r.id, ticket: message.Ticket, ranks: message.Ranks, firstCall: h.lastCall + 1, deadline: deadline}
	r.finish()
	if c.arrivals == nil {
		c.arrivals = map[uint64]*arrival{}
	}
	if c.arrivalCounts == nil {
		c.arrivalCounts = map[string]int{}
	}
	c.arrivals[added.id] = added
	c.arrivalCounts[h.key.name]++
	t.arrivalCount++
	t.chargeShare(c.share, added.measureBytes())
	h.arrivals, h.rankCount = append(h.arrivals, added), h.rankCount+len(added.ranks)
	h.isProvisional = h.isProvisional || message.IsProvisional
	h.scheduleCall()
	return added
}
