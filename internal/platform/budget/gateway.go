package budget

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// MaxSmallCommandBytes is the memory of a Redis connection that CheckCommand never refuses.
	MaxSmallCommandBytes = 2 << 20
	// While other clients hold more than maxOtherClientBytes, a large command must keep the demand within
	// maxCommandDemandBytes, which leaves memory for the buffers. All Redis connections fit the former if they are idle.
	maxOtherClientBytes   = 12 << 20
	maxCommandDemandBytes = 52 << 20
	// maxGatewayBytes bounds the gateway together with the broker's copy of a large command
	// that was admitted before the other clients. All Redis connections fit it if they are busy.
	maxGatewayBytes = 80 << 20
)

// gatewayTotals is the state that the Redis gateway's goroutines share. Every method in this file is safe for concurrent use.
type gatewayTotals struct {
	// largeCommandBytes is the part of totalBytes that belongs to the one connection outside the gateway's pool.
	totalBytes, largeCommandBytes atomic.Int64
	// blockedCommandBytes is what the blocked commands add to the lowest request limit.
	blockedCommandBytes atomic.Int64
	// rebalanceMutex is held during Rebalance, which sets rebalancedBytes to totalBytes and requestBytes to the broker's count.
	rebalanceMutex                sync.Mutex
	rebalancedBytes, requestBytes atomic.Int64
}

// AddGatewayBytes changes the gateway's total by byteCount. The other parts shrink at the next Rebalance.
func (a *MemoryBudget) AddGatewayBytes(byteCount int) { a.gateway.totalBytes.Add(int64(byteCount)) }

// AddBlockedCommandBytes changes by byteCount the part of the request limit that the gateway's blocked commands need.
func (a *MemoryBudget) AddBlockedCommandBytes(byteCount int) {
	a.gateway.blockedCommandBytes.Add(int64(byteCount))
}

// GetGatewayBytes returns the gateway's total.
func (a *MemoryBudget) GetGatewayBytes() int { return int(a.gateway.totalBytes.Load()) }

// SetLargeCommandBytes records how much of the gateway's total belongs to its one large command.
func (a *MemoryBudget) SetLargeCommandBytes(byteCount int) {
	a.gateway.largeCommandBytes.Store(int64(byteCount))
}

// Rebalance waits until the caches and buffers have shrunk for the gateway's total, of which allocationBytes are about
// to be allocated. It returns false at once if both that and the total's change are below stepBytes. Call it off the loop.
func (a *MemoryBudget) Rebalance(allocationBytes int) (hasRun bool) {
	g := &a.gateway
	isDue := func() bool {
		change := g.totalBytes.Load() - g.rebalancedBytes.Load()
		return max(change, -change, int64(allocationBytes)) >= stepBytes
	}
	if !isDue() {
		return false
	}
	g.rebalanceMutex.Lock()
	defer g.rebalanceMutex.Unlock()
	// One run serves all callers that waited for the mutex. Thousands would otherwise wait, each for a batch of the loop.
	if !isDue() {
		return false
	}
	needsCollection := false
	a.loop.PostAndWait(func() {
		requestBytes := a.broker.CountRequestBytes()
		a.recordPriorRequests(requestBytes)
		a.gatewayBytes, a.largeCommandBytes = a.GetGatewayBytes(), int(g.largeCommandBytes.Load())
		a.SetRequestBytes(requestBytes)
		g.rebalancedBytes.Store(int64(a.gatewayBytes))
		g.requestBytes.Store(int64(a.requestBytes))
		a.loop.ShrinkBuffers(0)
		needsCollection = a.NeedsCollection(allocationBytes)
	})
	if needsCollection {
		runtime.GC()
		a.loop.PostAndWait(func() { a.loop.ShrinkBuffers(allocationBytes) })
	}
	return true
}

// CheckCommand returns an error if other clients leave no memory for addedBytes more in a Redis connection that has heldBytes.
func (a *MemoryBudget) CheckCommand(heldBytes, addedBytes int) error {
	commandBytes, otherBytes := heldBytes+addedBytes, a.GetGatewayBytes()+int(a.gateway.requestBytes.Load())-heldBytes
	if commandBytes > MaxSmallCommandBytes && otherBytes > maxOtherClientBytes && otherBytes+commandBytes > maxCommandDemandBytes {
		return fmt.Errorf("the connection needs %d bytes of memory, and other clients hold %d of %d", commandBytes, otherBytes, maxCommandDemandBytes)
	}
	return nil
}

// MustEvictLargeCommand reports whether later clients have taken the memory that an admitted command of heldBytes needs.
func (a *MemoryBudget) MustEvictLargeCommand(heldBytes int) bool {
	return a.GetGatewayBytes()+heldBytes > maxGatewayBytes && a.CheckCommand(heldBytes, 0) != nil
}
