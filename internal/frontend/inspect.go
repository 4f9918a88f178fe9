package frontend

import (
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// maxQueuedInspections bounds an inspectionQueue. Further inspections get kv.ErrOverloaded.
const maxQueuedInspections = 8

// inspectionQueue runs inspections off the loop, because one visits every leased key under its prefix.
type inspectionQueue struct {
	worker event.Worker // nil until the first inspection
	count  int
}

// Inspect implements server.Inspector.
func (s *Frontend) Inspect(message *wire.Inspect, done func(*wire.InspectReply, error)) {
	queue := &s.inspections
	if queue.worker == nil {
		queue.worker = s.loop.NewWorker()
	}
	s.Confirm(&wire.Confirm{Timeout: message.Timeout}, func(_ *wire.ConfirmReply, err error) {
		if err == nil && queue.count == maxQueuedInspections {
			err = kv.Errorf(kv.CodeOverloaded, "the member has %d inspections queued", queue.count)
		}
		if err != nil {
			done(nil, err)
			return
		}
		queue.count++
		state, reply := s.replica.GetState(), new(wire.InspectReply)
		queue.worker.Do(func() { reply.Inspection, err = state.InspectPrefix(message.Prefix, message.User) }, func() {
			queue.count--
			done(reply, err)
		})
	})
}
