package server

// The heaps that a request can be in.
const (
	deadlineHeap = iota
	lowestVersionHeap
	highestVersionHeap
	wideReadHeap
	heapCount
)

// heapArity keeps the heap shallow, since each level of a removal writes to another request, which is a cache miss.
const heapArity = 8

// requestHeap is a min-heap that can remove any request, because each request stores its index.
// Every miss adds and removes one, for which container/heap makes four indirect calls on each level.
type requestHeap struct {
	slot    int // which of Request.heapIndexes this heap maintains
	entries []heapEntry
}

type heapEntry struct {
	priority uint64
	request  *Request
}

func (h *requestHeap) add(r *Request, priority uint64) {
	h.entries = append(h.entries, heapEntry{})
	h.fillGap(len(h.entries)-1, heapEntry{priority, r})
}

func (h *requestHeap) remove(r *Request) {
	gap, last := r.heapIndexes[h.slot], len(h.entries)-1
	moved := h.entries[last]
	h.entries[last], h.entries = heapEntry{}, h.entries[:last]
	if gap < last {
		h.fillGap(gap, moved)
	}
}

// peek returns the request with the lowest priority, or nil.
func (h *requestHeap) peek() *Request {
	if len(h.entries) == 0 {
		return nil
	}
	return h.entries[0].request
}

// fillGap moves the unused index gap up or down to where entry belongs, and stores entry there.
func (h *requestHeap) fillGap(gap int, entry heapEntry) {
	for parent := (gap - 1) / heapArity; gap > 0 && entry.priority < h.entries[parent].priority; gap, parent = parent, (parent-1)/heapArity {
		h.setEntry(gap, h.entries[parent])
	}
	for child := heapArity*gap + 1; child < len(h.entries); gap, child = child, heapArity*child+1 {
		for sibling, end := child+1, min(child+heapArity, len(h.entries)); sibling < end; sibling++ {
			if h.entries[sibling].priority < h.entries[child].priority {
				child = sibling
			}
		}
		if entry.priority <= h.entries[child].priority {
			break
		}
		h.setEntry(gap, h.entries[child])
	}
	h.setEntry(gap, entry)
}

func (h *requestHeap) setEntry(index int, entry heapEntry) {
	h.entries[index], entry.request.heapIndexes[h.slot] = entry, index
}
