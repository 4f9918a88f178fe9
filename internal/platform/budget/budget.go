// Package budget divides the memory of a process among its requests, buffers, caches and Redis gateway.
//
// Each part tells the MemoryBudget what it holds, and knows no other part. The MemoryBudget decides
// how much each may hold, and the part decides what to evict or whom to refuse.
package budget

import "math"

const (
	// stepBytes is the change of the buffers or of the gateway below which the caches keep their size.
	stepBytes = 1 << 20
	// The spare entries shrink by spareShrinkFactor times the demand and buffers above usualBytes. The factor covers their garbage.
	usualBytes        = 4 << 20
	spareShrinkFactor = 3
	// maxCoveredDemandBytes is about what a leaf's node cache and buffers can release.
	maxCoveredDemandBytes = 25 << 20
	// Watches may add maxExtraWatchBytes to Limits.RequestBytes, out of the memory that the gateway leaves free.
	maxExtraWatchBytes = 20 << 20
)

// Broker owns the requests and the caches. The byteCount of a method replaces that of its previous call.
type Broker interface {
	// CountRequestBytes returns the memory that counts against Limits.RequestBytes.
	CountRequestBytes() int
	// ShrinkSpareEntries takes up to byteCount off Limits.SpareCacheBytes. It runs within methods of connections, and must not use one.
	ShrinkSpareEntries(byteCount int)
	// ShrinkCaches takes up to byteCount off the node cache, and applies MemoryBudget.NeedsMinimalEntryCache.
	ShrinkCaches(byteCount int)
}

// Loop owns the buffers.
type Loop interface {
	PostAndWait(callback func())
	// ShrinkBuffers calls MemoryBudget.MeasureHeap, and closes connections until the buffers are within their limit.
	ShrinkBuffers(allocationBytes int)
}

// MemoryBudget keeps the memory totals of one loop, and so of a whole broker.
//
// Requests and the gateway's memory cannot be evicted, and their sum is the demand. Before it grows, the spare entries
// shrink, then the node cache and the buffers, and last the whole entry cache. The totals are estimates, which MeasureHeap corrects.
//
// The loop owns every field but gateway. Only the methods in gateway.go may be called off the loop.
type MemoryBudget struct {
	limits Limits
	loop   Loop   // nil in a simulation
	broker Broker // nil on a member

	requestBytes int
	// priorRequestBytes is the part of requestBytes that was admitted before the gateway last changed.
	priorRequestBytes int
	// bufferBytes is within stepBytes of the loop's input and output.
	bufferBytes int
	// gatewayBytes and largeCommandBytes are the values of gateway at the last Rebalance.
	gatewayBytes, largeCommandBytes int
	// measuredLimitBytes is the limit of the buffers that the last MeasureHeap found.
	measuredLimitBytes int
	// heldBytes is the sum of demand and buffers at the last SetBufferBytes, and grownBytes that of its increases since the last MeasureHeap.
	heldBytes, grownBytes int
	// wasPastLimit is set if the last MeasureHeap left more than the runtime's soft limit in use.
	wasPastLimit bool

	gateway gatewayTotals
}

// New returns a memory budget with MemberLimits. loop may be nil if there is no gateway.
func New(loop Loop) *MemoryBudget {
	return &MemoryBudget{limits: MemberLimits(), loop: loop, measuredLimitBytes: math.MaxInt}
}

// AttachBroker precedes the first request of broker.
func (a *MemoryBudget) AttachBroker(broker Broker) { a.broker = broker }

// SetLimits replaces the limits. What exceeds a lower one stays until it next grows.
func (a *MemoryBudget) SetLimits(limits Limits) { a.limits = limits }

// GetDemandBytes returns the memory that cannot be evicted.
func (a *MemoryBudget) GetDemandBytes() int { return a.requestBytes + a.gatewayBytes }

// GetRequestLimit returns Limits.RequestBytes, raised by up to maxExtraWatchBytes of watchBytes. With the gateway's memory it
// is at most twice Limits.RequestBytes, but a fifth of that limit remains besides the requests that preceded the gateway's growth.
// The gateway's blocked commands raise that minimum, because they hold both its memory and a request each.
func (a *MemoryBudget) GetRequestLimit(watchBytes int) int {
	limit := a.limits.RequestBytes
	minLimit := limit/5 + int(a.gateway.blockedCommandBytes.Load()) + a.priorRequestBytes
	return min(limit+min(watchBytes, maxExtraWatchBytes, limit), max(minLimit, 2*limit-a.gatewayBytes))
}

// recordPriorRequests precedes a change of gatewayBytes. It omits what only the minimum of the
// request limit has admitted, because repeated changes would otherwise raise that minimum without end.
func (a *MemoryBudget) recordPriorRequests(requestBytes int) {
	a.priorRequestBytes = min(requestBytes, max(a.priorRequestBytes, 2*a.limits.RequestBytes-a.gatewayBytes))
}

// GetWatchLimit returns the bound of open watches and connections. It leaves an eighth of the highest request limit to the rest.
func (a *MemoryBudget) GetWatchLimit() int {
	return (a.limits.RequestBytes + min(maxExtraWatchBytes, a.limits.RequestBytes)) / 8 * 7
}

// SetRequestBytes shrinks the caches before the requests grow to byteCount.
func (a *MemoryBudget) SetRequestBytes(byteCount int) {
	a.requestBytes, a.priorRequestBytes = byteCount, min(a.priorRequestBytes, byteCount)
	if a.broker != nil {
		a.shrinkSpareEntries()
		a.broker.ShrinkCaches(a.GetDemandBytes())
	}
}

// NeedsMinimalEntryCache reports whether the demand also needs the memory of a leaf's entry cache.
func (a *MemoryBudget) NeedsMinimalEntryCache() bool {
	return a.GetDemandBytes() > maxCoveredDemandBytes
}

func (a *MemoryBudget) shrinkSpareEntries() {
	a.broker.ShrinkSpareEntries(spareShrinkFactor * max(a.GetDemandBytes()+a.bufferBytes-usualBytes, 0))
}

// SetBufferBytes records the loop's input and output, including a buffer that is about to be allocated, and returns their limit.
func (a *MemoryBudget) SetBufferBytes(byteCount int) (limitBytes int) {
	if a.broker != nil && max(byteCount-a.bufferBytes, a.bufferBytes-byteCount) > stepBytes {
		a.bufferBytes = byteCount
		a.shrinkSpareEntries()
	}
	limits, demandBytes := &a.limits, a.GetDemandBytes()
	a.grownBytes += max(byteCount+demandBytes-a.heldBytes, 0)
	if a.heldBytes = byteCount + demandBytes; a.grownBytes > measurementStepBytes {
		a.MeasureHeap(byteCount, 0)
	}
	// The gateway's large command is no overload, because it still needs a buffer.
	excessBytes := max(demandBytes-a.largeCommandBytes, limits.OverloadBytes) - limits.OverloadBytes
	return min(max(limits.BufferBytes-demandBytes, limits.ForwardBytes-excessBytes, limits.ForwardBytes/4), a.measuredLimitBytes)
}

// CanForward reports whether the output to the parents may grow to byteCount.
func (a *MemoryBudget) CanForward(byteCount int) bool { return byteCount <= a.limits.ForwardBytes }
