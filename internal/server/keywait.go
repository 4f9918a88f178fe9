package server

import (
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// maxKeyWaitTimeout bounds how long the backend waits for a key that nobody wants any more.
const maxKeyWaitTimeout = 30 * time.Second

// keyWait is the requests that wait for one absent key. They share one call to
// the backend, so a write wakes only those that wait for its key, at every hop.
type keyWait struct {
	requests []*request
}

func (s *Server) serveWaitKey(r *request, message *wire.WaitKey) {
	if r.proceed(kv.ValidateKey(message.Key)) {
		s.readAwaitedKey(r, message.Freshness, message.Key)
	}
}

func (s *Server) readAwaitedKey(r *request, freshness wire.Freshness, key []byte) {
	s.readKeys(r, freshness, [][]byte{key}, func(reply *wire.ReadReply) {
		if reply.Items[0].Exists() {
			r.replyWithItems(reply, key)
		} else if !r.isFinished {
			s.joinKeyWait(r, key)
		}
	})
}

func (s *Server) joinKeyWait(r *request, key []byte) {
	if wait := s.keyWaits[string(key)]; wait != nil {
		wait.add(r)
		return
	}
	c, cost := r.connection, requestOverheadBytes+len(key)
	if !isWithinShare(c.keyWaitBytes+cost, s.keyWaitBytes, s.options.PendingBytes/2) {
		r.fail(kv.Errorf(kv.CodeOverloaded, "awaited keys take %d bytes, %d of them from this connection", s.keyWaitBytes, c.keyWaitBytes))
		return
	}
	wait := &keyWait{}
	wait.add(r)
	s.keyWaits[string(key)] = wait
	s.keyWaitBytes += cost
	c.keyWaitBytes += cost
	timeout := min(r.deadline-s.loop.Now(), maxKeyWaitTimeout)
	message := &wire.WaitKey{Timeout: timeout, Freshness: wire.Freshness{Version: s.Version()}, Key: key}
	s.backend.WaitForKey(message, func(reply *wire.ReadReply, err error) {
		delete(s.keyWaits, string(key))
		s.keyWaitBytes -= cost
		c.keyWaitBytes -= cost
		for len(wait.requests) > 0 {
			waiting := wait.requests[0]
			wait.remove(waiting)
			switch {
			case err == nil && reply.Version >= waiting.minVersion:
				waiting.replyWithItems(reply, key)
			case err == nil || kv.CodeOf(err) == kv.CodeNotFresh:
				s.readAwaitedKey(waiting, wire.Freshness{Version: waiting.minVersion}, key)
			default:
				waiting.fail(err)
			}
		}
	})
}

func (w *keyWait) add(r *request) {
	r.enterStage(stageWrite)
	r.keyWait, r.keyWaitIndex = w, len(w.requests)
	w.requests = append(w.requests, r)
}

func (w *keyWait) remove(r *request) {
	var moved *request
	w.requests, moved = swapRemove(w.requests, r.keyWaitIndex)
	moved.keyWaitIndex, r.keyWait = r.keyWaitIndex, nil
}
