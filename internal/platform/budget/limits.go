package budget

import "math"

// Limits divides the memory of one kind of process. journal/broker-memory.md has the measurements.
type Limits struct {
	// HeapBytes is the runtime's soft limit. The rest of the process's bound is for
	// the executable's pages and for what is allocated during a collection.
	HeapBytes int
	// CacheBytes is the default size of both caches together. They also have SpareCacheBytes, while
	// requests and buffers do not need them: first for large transfers, and on a leaf the rest for entries.
	CacheBytes, SpareCacheBytes int
	// RequestBytes bounds a server's requests, watches, awaited keys and connections together.
	RequestBytes int
	// BufferBytes, less the demand, bounds a loop's input and output. ForwardBytes, which is for commits on their
	// way to a parent, remains until the demand passes OverloadBytes, and a quarter of it in any case.
	BufferBytes, ForwardBytes, OverloadBytes int
	// MeasuresHeap enables MemoryBudget.MeasureHeap and MemoryBudget.NeedsCollection. A collection takes
	// a few milliseconds on a small heap, so it is off for large ones (journal/wakeups.md).
	MeasuresHeap bool
}

// MemberLimits returns the limits of each loop of a member, whose input and output have only their separate bounds.
func MemberLimits() Limits {
	return Limits{RequestBytes: 256 << 20, BufferBytes: math.MaxInt, ForwardBytes: math.MaxInt, OverloadBytes: math.MaxInt}
}

// BrokerLimits returns the limits that keep a relay within 1 GiB of resident memory, or a leaf within 128 MiB.
func BrokerLimits(isRelay bool) Limits {
	if isRelay {
		return Limits{
			HeapBytes: 900 << 20, CacheBytes: 256 << 20, SpareCacheBytes: 600 << 20, RequestBytes: 256 << 20,
			BufferBytes: 320 << 20, ForwardBytes: 128 << 20, OverloadBytes: math.MaxInt,
		}
	}
	return Limits{
		HeapBytes: leafHeapBytes, CacheBytes: 32 << 20, SpareCacheBytes: 44 << 20, RequestBytes: 20 << 20,
		// BufferBytes fits a largest commit beside a largest reply to a read, and ForwardBytes fits a largest frame.
		BufferBytes: 54 << 20, ForwardBytes: 38 << 20, OverloadBytes: 44 << 20, MeasuresHeap: true,
	}
}
