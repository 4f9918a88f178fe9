// Package memory keeps a member within its memory limit. limit.go finds the limit, model.go divides it, and
// governor.go enforces the division. Package statemachine refuses growth past the quotas. See journal/memory-limit.md.
package memory

import "holloway.example/rootcast/internal/state/statemachine"

// copyCount is how many trees must fit. A checkpoint, a transfer or a backup retains one while commits replace
// it, and a member that receives a checkpoint keeps its own until the new one is verified.
const copyCount = 2

// MinLimitBytes is the smallest limit whose heap holds the largest commits beside a full deduplication table.
const MinLimitBytes = 1 << 30

// budget divides a limit. Only the quotas reach the log, so any release may change it.
type budget struct {
	// heapBytes is for the Go runtime: the log, queues, requests, the tables of the state machine, and garbage.
	heapBytes uint64
	// nodeBytes is for tree nodes. History and garbage may use whatever part of it the copies leave free.
	nodeBytes       uint64
	limitBytes      uint64
	leaseQuotaBytes uint64
	// stepBytes is the granularity of the limit's enforcement.
	stepBytes uint64
}

func divideLimit(limitBytes uint64) budget {
	b := budget{limitBytes: limitBytes, leaseQuotaBytes: min(limitBytes/32, max(1<<30, limitBytes/64)), stepBytes: min(limitBytes/128, 256<<20)}
	// The queues and the other tables have fixed bounds. The window retains log entries, and grows with the data.
	b.heapBytes = min(limitBytes*5/8, 640<<20+limitBytes/16, 1536<<20) + limitBytes/64 + copyCount*b.leaseQuotaBytes
	// The rest covers page tables, slabs that are mapped early, and the steps until a shortage is relieved.
	b.nodeBytes = limitBytes - b.heapBytes - 8*b.stepBytes
	return b
}

func (b budget) describeHistoryMemory() statemachine.HistoryMemory {
	return statemachine.HistoryMemory{LimitBytes: b.limitBytes, NodeBytes: b.nodeBytes}
}

// computeQuota returns the footprint that fits beside slab.Usage.StrandedBytes. Deleting any amount strands
// less than that amount, so it always frees a part of the quota.
func (b budget) computeQuota(strandedBytes uint64) uint64 {
	// A steady load strands a few steps, which the reserve covers. Each change of the quota takes a log entry.
	strandedBytes -= min(strandedBytes, 2*b.stepBytes+strandedBytes%max(2*b.stepBytes, 1))
	return (b.nodeBytes - min(strandedBytes, b.nodeBytes)) / copyCount
}
