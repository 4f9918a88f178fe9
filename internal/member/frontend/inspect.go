package frontend

import (
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

// maxQueuedInspections bounds an inspectionQueue, of which a restricted user gets no more than remains free.
// Further inspections get kv.ErrOverloaded.
const maxQueuedInspections = 8

// inspectionQueue runs inspections off the loop, because one visits every leased key under its prefix.
type inspectionQueue struct {
	worker event.Worker // nil until the first inspection
	users  []uint32     // of the queued inspections, oldest first
}

// submit runs inspect on the worker for user, who is 0 for full access, and passes its error or a refusal to done.
func (q *inspectionQueue) submit(user uint32, inspect func() error, done func(error)) {
	ownCount := 0
	for _, other := range q.users {
		if user != 0 && other == user {
			ownCount++
		}
	}
	if !budget.IsWithinShare(ownCount+1, len(q.users), maxQueuedInspections) {
		done(kv.Errorf(kv.CodeOverloaded, "the member has %d inspections queued", len(q.users)))
		return
	}
	q.users = append(q.users, user)
	var err error
	q.worker.Do(func() { err = inspect() }, func() {
		q.users = q.users[1:]
		done(err)
	})
}

// Inspect implements server.Inspector.
func (s *Frontend) Inspect(message *wire.Inspect, done func(*wire.InspectReply, error)) {
	queue := &s.inspections
	if queue.worker == nil {
		queue.worker = s.loop.NewWorker()
	}
	s.ReadIndex(&wire.ReadIndex{Timeout: message.Timeout}, func(_ *wire.ReadIndexReply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		state, reply := s.replica.GetState(), new(wire.InspectReply)
		if state.Index == 0 {
			done(nil, base.ErrStopped)
			return
		}
		queue.submit(message.User, func() (err error) {
			reply.Inspection, err = state.InspectPrefix(message.Prefix, message.User)
			return err
		}, func(err error) { done(reply, err) })
	})
}
