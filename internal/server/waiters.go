package server

import "holloway.example/rootcast/internal/kv"

// waiterTable holds the requests that need a newer head, ordered by version.
// When it is full, the waiter for the highest version is refused, so that
// far-future tokens cannot displace reads that are about to be served.
type waiterTable struct {
	lowest, highest requestHeap
	totalBytes      int
	limitBytes      int
}

func (t *waiterTable) init(limitBytes int) {
	t.lowest.slot, t.highest.slot, t.limitBytes = lowestVersionHeap, highestVersionHeap, limitBytes
}

func (t *waiterTable) add(r *request, resume func()) {
	r.enterStage(stageVersion)
	r.resume = resume
	t.lowest.add(r, r.minVersion)
	t.highest.add(r, ^r.minVersion)
	t.totalBytes += r.cost
	for t.totalBytes > t.limitBytes {
		refused := t.highest.peek()
		refused.fail(kv.Errorf(kv.CodeOverloaded, "too many waiting reads: version %d is required, and the broker has version %d",
			refused.minVersion, refused.connection.server.Version()))
	}
}

func (t *waiterTable) remove(r *request) {
	if r.resume != nil {
		r.resume = nil
		t.lowest.remove(r)
		t.highest.remove(r)
		t.totalBytes -= r.cost
	}
}

func (t *waiterTable) resumeUpTo(version uint64) {
	for r := t.lowest.peek(); r != nil && r.minVersion <= version; r = t.lowest.peek() {
		resume := r.resume
		t.remove(r)
		resume()
	}
}

// waitForVersion raises the request's minimum version, and calls resume once the head has reached it.
func (s *Server) waitForVersion(r *request, version uint64, resume func()) {
	r.minVersion = max(r.minVersion, version)
	if r.minVersion <= s.Version() {
		resume()
		return
	}
	s.waiters.add(r, resume)
	s.puller.schedule()
}
