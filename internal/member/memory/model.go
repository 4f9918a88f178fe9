// Package memory keeps a member within its memory limit. limit.go finds the limit, model.go divides it, and
// governor.go enforces the division. Package statemachine refuses growth past the quotas. See journal/memory-limit.md.
package memory

import (
	"holloway.example/rootcast/internal/platform/slab"
	"holloway.example/rootcast/internal/state/history"
)

const (
	// The quota leaves nodeBytes/spareDivisor for what a checkpoint, a transfer or a backup retains while commits replace it.
	// Those free the nodes that they have passed, so that suffices until each leaf is replaced about twice during one.
	spareDivisor = 4
	// minSpareBytes, up to half of nodeBytes, is left too: the same commits replace more of a smaller tree.
	minSpareBytes = 1 << 30
	// leaseCopyCount covers the copy of the leases that the head of a checkpoint retains.
	leaseCopyCount = 2
	// The growth of the history may keep a thread in page faults for 1/populationShareDivisor of the time.
	populationShareDivisor = 8
)

// MinLimitBytes is the smallest limit whose heap holds the largest commits beside a full deduplication table.
const MinLimitBytes = 1 << 30

// budget divides a limit. Only the quotas reach the log, so any release may change it.
type budget struct {
	// heapBytes is for the Go runtime: the log, queues, requests, the tables of the state machine, and garbage.
	heapBytes uint64
	// nodeBytes is for tree nodes. History and garbage may use whatever part of it the tree and the exports leave free.
	nodeBytes       uint64
	limitBytes      uint64
	leaseQuotaBytes uint64
	// stepBytes is the granularity of the limit's enforcement.
	stepBytes uint64
}

func divideLimit(limitBytes uint64) budget {
	b := budget{limitBytes: limitBytes, leaseQuotaBytes: min(limitBytes/32, max(1<<30, limitBytes/64)), stepBytes: min(limitBytes/128, 256<<20)}
	// The queues and the other tables have fixed bounds. The window retains log entries, and grows with the data.
	b.heapBytes = min(limitBytes*5/8, 640<<20+limitBytes/16, 1536<<20) + limitBytes/64 + leaseCopyCount*b.leaseQuotaBytes
	// The rest covers page tables, slabs that are mapped early, and the steps until a shortage is relieved.
	b.nodeBytes = limitBytes - b.heapBytes - 8*b.stepBytes
	return b
}

func (b budget) describeHistoryMemory() history.Memory {
	return history.Memory{LimitBytes: b.limitBytes, NodeBytes: b.nodeBytes, GrowthRate: max(slab.MeasurePopulationRate()/populationShareDivisor, 1)}
}

// computeReserve returns the argument of slab.FillReserve. A small store has a small reserve, and a member that is short of memory none.
func (b budget) computeReserve(treeBytes, occupiedBytes uint64) uint64 {
	return min(treeBytes/2, (b.nodeBytes-min(occupiedBytes, b.nodeBytes))/8)
}

// computeGrowthFactor returns the ratio of nodeBytes to the quota, which is between 4/3 and 2.
func (b budget) computeGrowthFactor() float64 {
	spareBytes := max(b.nodeBytes/spareDivisor, min(minSpareBytes, b.nodeBytes/2))
	return float64(max(b.nodeBytes, 1)) / float64(max(b.nodeBytes-spareBytes, 1))
}

// computeQuota returns the footprint that fits beside the result of slab.MeasureStrandedBytes. Deleting any amount strands
// less than that amount, so it always frees a part of the quota.
func (b budget) computeQuota(strandedBytes uint64) uint64 {
	// A steady load strands a few steps, which the reserve covers. Each change of the quota takes a log entry.
	strandedBytes -= min(strandedBytes, 2*b.stepBytes+strandedBytes%max(2*b.stepBytes, 1))
	return uint64(float64(b.nodeBytes-min(strandedBytes, b.nodeBytes)) / b.computeGrowthFactor())
}
