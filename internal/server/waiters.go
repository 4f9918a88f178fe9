package server

import "holloway.example/rootcast/internal/model/kv"

// WaiterTable holds the requests that need a newer head, ordered by version, within a quarter of Options.PendingBytes.
// When it is full, the waiter for the highest version is refused, so that
// far-future tokens cannot displace reads that are about to be served. The lowest stays whatever its size, so that its version is pulled.
type WaiterTable struct {
	head            *Head
	memory          *memoryLedger
	onWait          func()
	lowest, highest requestHeap
	totalBytes      int
}

func newWaiterTable(head *Head, memory *memoryLedger) *WaiterTable {
	t := &WaiterTable{head: head, memory: memory, onWait: func() {}}
	t.lowest.slot, t.highest.slot = lowestVersionHeap, highestVersionHeap
	return t
}

// WaitForVersion raises the request's minimum version, and calls resume once the head has reached it.
func (t *WaiterTable) WaitForVersion(r *Request, version uint64, resume func()) {
	r.minVersion = max(r.minVersion, version)
	if r.minVersion <= t.head.Version() {
		resume()
		return
	}
	r.enterStage(stageVersion)
	r.queue, r.resume = t, resume
	t.lowest.add(r, r.minVersion)
	t.highest.add(r, ^r.minVersion)
	t.totalBytes += r.cost
	for t.totalBytes > t.memory.limitBytes/4 && len(t.highest.entries) > 1 {
		refused := t.highest.peek()
		refused.Fail(kv.Errorf(kv.CodeOverloaded, "too many waiting reads: version %d is required, and the broker has version %d",
			refused.minVersion, t.head.Version()))
	}
	t.onWait()
}

// GetLowestVersion returns the lowest version for which a request waits, or zero.
func (t *WaiterTable) GetLowestVersion() uint64 {
	if r := t.lowest.peek(); r != nil {
		return r.minVersion
	}
	return 0
}

func (t *WaiterTable) remove(r *Request) {
	r.queue, r.resume = nil, nil
	t.lowest.remove(r)
	t.highest.remove(r)
	t.totalBytes -= r.cost
}

func (t *WaiterTable) resumeUpTo(version uint64) {
	for r := t.lowest.peek(); r != nil && r.minVersion <= version; r = t.lowest.peek() {
		resume := r.resume
		t.remove(r)
		resume()
	}
}
