package server

import "container/heap"

// The heaps that a request can be in.
const (
	deadlineHeap = iota
	lowestVersionHeap
	highestVersionHeap
	wideReadHeap
	heapCount
)

// requestHeap is a min-heap that can remove any request, because each request stores its index.
type requestHeap struct {
	slot    int // which of request.heapIndexes this heap maintains
	entries []heapEntry
}

type heapEntry struct {
	priority uint64
	request  *request
}

func (h *requestHeap) add(r *request, priority uint64) {
	r.heapIndexes[h.slot] = len(h.entries)
	h.entries = append(h.entries, heapEntry{priority, r})
	heap.Fix(h, len(h.entries)-1)
}

func (h *requestHeap) remove(r *request) { heap.Remove(h, r.heapIndexes[h.slot]) }

// peek returns the request with the lowest priority, or nil.
func (h *requestHeap) peek() *request {
	if len(h.entries) == 0 {
		return nil
	}
	return h.entries[0].request
}

func (h *requestHeap) Len() int { return len(h.entries) }

func (h *requestHeap) Less(i, j int) bool { return h.entries[i].priority < h.entries[j].priority }

func (h *requestHeap) Swap(i, j int) {
	h.entries[i], h.entries[j] = h.entries[j], h.entries[i]
	h.entries[i].request.heapIndexes[h.slot] = i
	h.entries[j].request.heapIndexes[h.slot] = j
}

// Push completes heap.Interface. The add method avoids it, and so an allocation.
func (h *requestHeap) Push(any) { panic("requestHeap.Push is not used") }

func (h *requestHeap) Pop() any {
	last := len(h.entries) - 1
	h.entries[last] = heapEntry{}
	h.entries = h.entries[:last]
	return nil
}
