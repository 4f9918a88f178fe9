package budget

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// measurementStepBytes of new requests and buffers cause a MeasureHeap. Small allocations alone can outrun the collector.
	measurementStepBytes = 1 << 20
	// turnBytes is what a connection's turn counts toward measurementStepBytes, besides its input.
	turnBytes = 8 << 10
	// Every turn causes a MeasureHeap from minPressureBytes of demand and buffers.
	minPressureBytes = 12 << 20
	// minBufferBytes of input and output remain whatever MeasureHeap finds.
	minBufferBytes = 4 << 20
	// maxUncollectedBytes is the largest allocation that no collection precedes.
	maxUncollectedBytes = 4 << 20
	// minGarbageBytes is what makes a collection worth its pause.
	minGarbageBytes = 4 << 20
	// toleratedBytes is by how much the memory in use may pass the runtime's soft limit before load is shed.
	// A limit below leafHeapBytes counts as that, because the largest frames need it.
	toleratedBytes = 6 << 20
	leafHeapBytes  = 96 << 20
	// memoryPollInterval is the delay of WaitForMemory.
	memoryPollInterval = 100 * time.Millisecond
)

// NeedsCollection reports whether a collection must precede an allocation of byteCount.
// The runtime collects only afterwards, so the previous large buffer would still be resident.
func (a *MemoryBudget) NeedsCollection(byteCount int) bool {
	return a.limits.MeasuresHeap && byteCount > maxUncollectedBytes
}

// CountTurn precedes the delivery of a connection's inputBytes, when the loop holds bufferBytes.
// A measurement costs as much as a small request, so it is made in every turn only while memory is short.
func (a *MemoryBudget) CountTurn(bufferBytes, inputBytes int) {
	a.grownBytes += turnBytes + inputBytes
	if a.grownBytes > measurementStepBytes || a.wasPastLimit || bufferBytes+a.GetDemandBytes() >= minPressureBytes {
		a.MeasureHeap(bufferBytes, 0)
	}
}

// MeasureHeap checks the estimates, which omit stacks and fragmentation, when the loop holds bufferBytes and allocationBytes
// are about to be allocated. Until the next call, what is still too much after a collection comes off the limit of the buffers.
func (a *MemoryBudget) MeasureHeap(bufferBytes, allocationBytes int) {
	a.measuredLimitBytes, a.grownBytes, a.wasPastLimit = math.MaxInt, 0, false
	if !a.limits.MeasuresHeap {
		return
	}
	excessBytes := measureExcessMemory(allocationBytes)
	a.wasPastLimit = excessBytes > -toleratedBytes
	if excessBytes > 0 {
		a.measuredLimitBytes = max(bufferBytes-excessBytes, minBufferBytes)
	}
}

// measureExcessMemory returns by how much the memory in use, with allocationBytes more, exceeds the soft limit plus toleratedBytes.
// Past its soft limit, the runtime collects and returns free pages, but it gives up both when collecting takes
// half of the CPU time. So this function does them. It is safe for concurrent use.
func measureExcessMemory(allocationBytes int) int {
	heap := readHeap()
	maxUsedBytes := max(heap.limitBytes, leafHeapBytes) + toleratedBytes - allocationBytes
	// A concurrent collection counts all that was allocated during it as live, so garbageBytes can be zero however fast garbage grows.
	mayHideGarbage := heap.usedBytes > maxUsedBytes+allocationBytes && heap.allocatedBytes-collectedAllocationBytes.Load() > minGarbageBytes
	if heap.usedBytes > heap.limitBytes && heap.garbageBytes > minGarbageBytes || mayHideGarbage {
		runtime.GC()
		heap = readHeap()
		collectedAllocationBytes.Store(heap.allocatedBytes)
	}
	// A large allocation needs contiguous pages, so it may use none of the free ones.
	if heap.freeBytes > minGarbageBytes && heap.usedBytes+heap.freeBytes > maxUsedBytes {
		debug.FreeOSMemory()
		heap = readHeap()
	}
	return heap.usedBytes - maxUsedBytes
}

// collectedAllocationBytes is heapState.allocatedBytes at the last collection of measureExcessMemory.
var collectedAllocationBytes atomic.Int64

// heapState describes the runtime's memory.
type heapState struct {
	// garbageBytes of usedBytes were allocated since the last collection. freeBytes are resident and unused.
	usedBytes, garbageBytes, freeBytes int
	// limitBytes is the soft limit.
	limitBytes int
	// allocatedBytes is the total since the process started.
	allocatedBytes int64
}

func readHeap() heapState {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	get := func(index int) int { return int(samples[index].Value.Uint64()) }
	// Without a limit, the runtime reports the largest integer.
	return heapState{
		usedBytes: get(0) - get(1) - get(2), garbageBytes: max(get(4)-get(5), 0), freeBytes: get(2),
		limitBytes: min(get(3), math.MaxInt/2), allocatedBytes: int64(samples[6].Value.Uint64()),
	}
}

// WaitForMemory reports at once whether the process has memory for more work. If it has none, it
// returns false after a delay and a collection, which finds what was released meanwhile.
func WaitForMemory() (isAvailable bool) {
	if measureExcessMemory(0) <= 0 {
		return true
	}
	time.Sleep(memoryPollInterval)
	runtime.GC()
	return false
}
