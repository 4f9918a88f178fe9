package txn

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// A few bytes of a commit can name 100,000 keys, and all other commits wait while it executes. So the commits
// whose range work exceeds freeRangeWork together get a fixed share of log time, and are refused as overloaded beyond it.
const (
	// The estimated times to execute and publish one unit of work.
	timePerScannedKey = 50 * time.Nanosecond
	timePerWrittenKey = 3 * time.Microsecond
	timePerByte       = 2 * time.Nanosecond
	// rangeWorkShare is the inverse of that share.
	rangeWorkShare = 4
	// maxRangeBurst is the work that may start at once.
	maxRangeBurst = 25 * time.Millisecond
)

// rangeWork counts what moves, copies, range deletions and prefix conditions do. It does not depend on batching.
type rangeWork struct{ scannedCount, keyCount, byteCount int }

var (
	maxRangeWork = rangeWork{kv.MaxScannedKeys, kv.MaxCommitOperations, kv.MaxCommitBytes}
	// freeRangeWork costs less than the puts of a commit that is too small to be staged.
	freeRangeWork = rangeWork{4096, 128, 128 << 10}
)

func (w rangeWork) fitsWithin(limit rangeWork) bool {
	return w.scannedCount <= limit.scannedCount && w.keyCount <= limit.keyCount && w.byteCount <= limit.byteCount
}

// rangeBudget bounds the rangeWork of one commit. The zero value has all of maxRangeWork left.
type rangeBudget struct {
	used        rangeWork
	isThrottled bool
}

func (b *rangeBudget) getLimit() rangeWork {
	if b.isThrottled {
		return freeRangeWork
	}
	return maxRangeWork
}

// addWork returns the commit's refusal if the budget is then exceeded.
func (b *rangeBudget) addWork(work rangeWork) error {
	b.used = rangeWork{b.used.scannedCount + work.scannedCount, b.used.keyCount + work.keyCount, b.used.byteCount + work.byteCount}
	switch limit := b.getLimit(); {
	case b.used.fitsWithin(limit):
		return nil
	case b.isThrottled:
		return kv.Errorf(kv.CodeOverloaded, "large moves and scans have used their share of time")
	case b.used.scannedCount > limit.scannedCount:
		return kv.Errorf(kv.CodeTooLarge, "the commit visits more than the limit of %d keys", limit.scannedCount)
	case b.used.keyCount > limit.keyCount:
		return kv.Errorf(kv.CodeTooLarge, "the commit moves or copies more than the limit of %d keys", limit.keyCount)
	default:
		return kv.Errorf(kv.CodeTooLarge, "the commit moves or copies more than the limit of %d bytes", limit.byteCount)
	}
}

// StartCommit sets the range budget of a commit at logTime.
func (k *Keyspace) StartCommit(logTime time.Duration) {
	k.writeSet.budget = rangeBudget{isThrottled: k.directories.rangeWorkEnd > logTime+rangeWorkShare*maxRangeBurst}
}

// EndCommit charges the range work of each started commit, since a refused one has done its work too.
func (k *Keyspace) EndCommit(logTime time.Duration) {
	if budget := &k.writeSet.budget; !budget.isThrottled && !budget.used.fitsWithin(freeRangeWork) {
		used := budget.used
		work := time.Duration(used.scannedCount)*timePerScannedKey + time.Duration(used.keyCount)*timePerWrittenKey + time.Duration(used.byteCount)*timePerByte
		k.directories.rangeWorkEnd = max(k.directories.rangeWorkEnd, logTime) + rangeWorkShare*work
	}
}
