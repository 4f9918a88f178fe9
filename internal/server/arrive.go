package server

import (
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// arrivalInterval is the least time between forwarded batches of arrivals. It
// bounds the requests that a large barrier keeps open upstream.
const arrivalInterval = 2 * time.Millisecond

// maxClientBarriers keeps one client to an eighth of the store's open rounds.
const maxClientBarriers = 1 << 14

// arrivalKey is the part of a wire.Arrive or wire.Holds that merged requests share.
type arrivalKey struct {
	name  string
	round uint64
	size  uint32
}

func (k arrivalKey) buildMessage(timeout time.Duration, holds ...wire.Hold) *wire.Holds {
	return &wire.Holds{Timeout: timeout, Name: k.name, Round: k.round, Size: k.size, Holds: holds}
}

func (s *Server) serveArrive(r *request, message *wire.Arrive) {
	c := r.connection
	switch {
	case !r.proceed(message.Validate()):
	case c.arrivals[r.id] != nil:
		r.fail(kv.Errorf(kv.CodeInvalidArgument, "request ID %d belongs to an unanswered arrival", r.id))
	case !c.isBroker() && c.arrivalCounts[message.Name] == 0 && len(c.arrivalCounts) >= maxClientBarriers:
		r.fail(kv.Errorf(kv.CodeOverloaded, "this connection already waits at %d barriers", maxClientBarriers))
	default:
		s.holds.addArrival(r, message)
	}
}

// serveHolds keeps no state beyond the request, so a child may send its next one on any path.
func (s *Server) serveHolds(r *request, message *wire.Holds) {
	if r.proceed(message.Validate()) {
		group := s.arrivals.join(arrivalKey{message.Name, message.Round, message.Size}, r.deadline, forwardReply[*wire.ArriveReply](r))
		group.holds = append(group.holds, message.Holds...)
	}
}

func (s *Server) forwardHolds(key arrivalKey, group *mergedGroup[wire.ArriveReply]) {
	s.backend.Arrive(key.buildMessage(group.deadline-s.loop.Now(), group.holds...), group.complete)
	group.holds = nil
}

// resumptionKey is the part of a wire.Confirm with a Resumption that merged requests share.
type resumptionKey struct {
	barrier string
	call    wire.Resumption
}

// routeConfirm serves a Confirm with or without a Resumption. The ranks that resume one
// round first share a request without a ticket, and ask one by one only if the round has ended.
func (s *Server) routeConfirm(r *request, message *wire.Confirm) {
	call := message.Resumption
	if call.Kind == 0 {
		s.serveConfirm(r, message)
		return
	}
	if !r.proceed(kv.ValidateBarrier(message.Barrier, int(call.Rank), kv.MaxBarrierSize)) {
		return
	}
	key, answer := resumptionKey{message.Barrier, call}, forwardReply[*wire.ConfirmReply](r)
	if call.Kind != wire.ResumeRound || r.connection.isBroker() {
		s.resumptions.join(key, r.deadline, answer)
		return
	}
	sharedKey := resumptionKey{message.Barrier, wire.Resumption{Kind: wire.ResumeRound, Round: call.Round}}
	s.resumptions.join(sharedKey, r.deadline, func(reply *wire.ConfirmReply, err error) {
		if err != nil || reply.Outcome == 0 || r.isFinished {
			answer(reply, err)
		} else {
			s.resumptions.join(key, r.deadline, answer)
		}
	})
}

func (s *Server) forwardResumption(key resumptionKey, group *mergedGroup[wire.ConfirmReply]) {
	s.backend.Confirm(&wire.Confirm{Timeout: group.deadline - s.loop.Now(), Barrier: key.barrier, Resumption: key.call}, group.complete)
}
