package txn

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// The times to execute and publish one unit of a Cost. Refusals rest on them, so they change only with a feature level.
const (
	timePerScannedKey = 50 * time.Nanosecond
	timePerKey        = 3 * time.Microsecond
	// timePerLifetime covers the attachment of a lease or a TTL, and its expiry.
	timePerLifetime   = 12 * time.Microsecond
	timePerCopiedByte = 2 * time.Nanosecond
	// A scanned key counts once more for each scannedBytesPerKey of its length, and of the first maxScannedValueBytes of an inline
	// value: the fewer entries a leaf holds, the more nodes a scan reads.
	scannedBytesPerKey, maxScannedValueBytes = 64, 512
)

const (
	// retainedBytesPerKey covers the records of one write in the editor and in an update.
	retainedBytesPerKey = 128
	// nodeBytesPerKey covers the leaf that a write replaces, and its share of the inner nodes.
	nodeBytesPerKey = 4 << 10
)

// Cost is the work of commands that their size in the log does not show. It is a function of the log, and not of
// batching, so a replicated decision may rest on it. A refused commit has a cost too. See journal/command-cost.md.
type Cost struct {
	// ScannedCount counts the keys that a range operation only visits, and KeyCount those that are looked up or written.
	// Other work that retains no memory, such as seeks and directory records, counts as the visits that take as long.
	ScannedCount, KeyCount int
	// LifetimeCount counts the leases and TTLs that are attached to keys, or that end with them.
	LifetimeCount int
	// CopiedBytes is read from the store and written again: moved and copied entries, the keys that a range or a lease
	// deletes, and the inline values and chunks that appends rewrite.
	CopiedBytes int
}

// Add returns the sum of both costs.
func (c Cost) Add(other Cost) Cost {
	return Cost{c.ScannedCount + other.ScannedCount, c.KeyCount + other.KeyCount, c.LifetimeCount + other.LifetimeCount, c.CopiedBytes + other.CopiedBytes}
}

func (c Cost) fitsWithin(limit Cost) bool {
	return c.ScannedCount <= limit.ScannedCount && c.KeyCount <= limit.KeyCount && c.LifetimeCount <= limit.LifetimeCount && c.CopiedBytes <= limit.CopiedBytes
}

// EstimateTime returns the time for which the commands hold the state machine.
func (c Cost) EstimateTime() time.Duration {
	return time.Duration(c.ScannedCount)*timePerScannedKey + time.Duration(c.KeyCount)*timePerKey +
		time.Duration(c.LifetimeCount)*timePerLifetime + time.Duration(c.CopiedBytes)*timePerCopiedByte
}

// EstimateRetainedBytes returns the memory that the commands hold beside their log entries, until their tree is published.
func (c Cost) EstimateRetainedBytes() int { return c.KeyCount*retainedBytesPerKey + c.CopiedBytes }

// EstimateNodeBytes returns the size of the nodes that the commands rewrite in a tree of treeBytes.
func (c Cost) EstimateNodeBytes(treeBytes uint64) uint64 {
	return min(uint64(c.KeyCount)*nodeBytesPerKey, treeBytes) + uint64(c.CopiedBytes)
}

// MeasureRequest returns the part of the cost of an encoded wire.CommitBody that is known before it is executed,
// with an upper bound on the directory records of its listed deletions.
func MeasureRequest(body []byte) (cost Cost) {
	var previousName string
	conditionCount := wire.VisitOperations(body, func(operation kv.Operation) {
		cost = cost.Add(computeOperationCost(&operation))
		if operation.Kind == kv.OperationDelete || isPrefixDeletion(operation.Kind) {
			cost, previousName = cost.Add(estimateRecordCost(operation.Key, previousName)), operation.Key
		}
	})
	return cost.Add(Cost{KeyCount: conditionCount})
}

func isPrefixDeletion(kind kv.OperationKind) bool {
	return kind == kv.OperationDeletePrefix || kind == kv.OperationDeleteRawPrefix
}

func computeOperationCost(operation *kv.Operation) Cost {
	switch {
	case operation.HasLifetime() || operation.Kind == kv.OperationPutGathered:
		return Cost{KeyCount: 1, LifetimeCount: 1}
	case isPrefixDeletion(operation.Kind):
		return Cost{KeyCount: 1, ScannedCount: scannedKeysPerSeek} // It searches for both ends of its range.
	default:
		return Cost{KeyCount: 1}
	}
}

func computeRequestCost(conditionCount int, operations []kv.Operation) Cost {
	cost := Cost{KeyCount: conditionCount}
	for index := range operations {
		cost = cost.Add(computeOperationCost(&operations[index]))
	}
	return cost
}

// ComputeExpiryCost returns the cost of deleting keys whose lease or TTL has ended.
func ComputeExpiryCost(keys []string) Cost {
	cost := Cost{KeyCount: len(keys), LifetimeCount: len(keys)}
	for _, key := range keys {
		cost.CopiedBytes += len(key)
	}
	return cost
}
