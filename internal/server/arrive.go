package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// arrivalInterval is the least time between forwarded batches of arrivals. It
// bounds the requests that a large barrier keeps open upstream.
const arrivalInterval = 2 * time.Millisecond

// maxClientBarriers keeps one client to an eighth of the store's open rounds.
const maxClientBarriers = 1 << 14

// arrivalKey is the part of a wire.Arrive that merged requests share.
type arrivalKey struct {
	name  string
	round uint64
	size  uint32
}

func (s *Server) serveArrive(r *request, message *wire.Arrive) {
	c := r.connection
	if !r.proceed(message.Validate()) {
		return
	}
	if !c.isBroker() && c.arrivalCounts[message.Name] == 0 && len(c.arrivalCounts) >= maxClientBarriers {
		r.fail(kv.Errorf(kv.CodeOverloaded, "this connection already waits at %d barriers", maxClientBarriers))
		return
	}
	if c.arrivalCounts == nil {
		c.arrivalCounts = map[string]int{}
	}
	c.arrivalCounts[message.Name]++
	key := arrivalKey{message.Name, message.Round, message.Size}
	reply := forwardReply[*wire.ArriveReply](r)
	group := s.arrivals.join(key, r.deadline-arrivalGrace, func(outcome *wire.ArriveReply, err error) {
		if c.arrivalCounts[key.name]--; c.arrivalCounts[key.name] == 0 {
			delete(c.arrivalCounts, key.name)
		}
		reply(outcome, err)
	})
	group.ranks = append(group.ranks, message.Ranks...)
}

func (s *Server) forwardArrivals(key arrivalKey, group *mergedGroup[wire.ArriveReply]) {
	slices.Sort(group.ranks)
	message := &wire.Arrive{
		Timeout: group.deadline - s.loop.Now(), Name: key.name, Round: key.round, Size: key.size,
		Ranks: slices.Compact(group.ranks),
	}
	s.backend.Arrive(message, group.complete)
}
