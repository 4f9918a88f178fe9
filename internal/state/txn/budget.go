package txn

import (
	"cmp"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/replicated"
)

// A few bytes of a commit can name 100,000 keys, and all other commits wait while it executes. So the commits
// whose range cost exceeds freeRangeCost together get a fixed share of log time, and are refused as overloaded beyond it.
const (
	// rangeWorkShare is the inverse of that share.
	rangeWorkShare = 4
	// maxRangeBurst is the work that may start at once.
	maxRangeBurst = 25 * time.Millisecond
	// From replicated.LevelIntegrity on, a user that has used none of the share which is still owed may add to it, up to maxRangeDebt of log time.
	// It then waits until all before it is paid, so users take turns however many callers they have.
	maxRangeDebt = 5 * time.Second
)

var (
	maxRangeCost = Cost{ScannedCount: kv.MaxScannedKeys, KeyCount: kv.MaxCommitOperations, CopiedBytes: kv.MaxCommitBytes}
	// freeRangeCost is less than that of the puts of a commit that is too small to be staged.
	freeRangeCost = Cost{ScannedCount: 4096, KeyCount: 128, CopiedBytes: 128 << 10}
)

// The previous tree stays in memory until an entry is published, beside all that the entry rewrites. The memory quota leaves at least a third
// of itself free for that. So from replicated.LevelIntegrity on, one commit's appends rewrite at most GetMaxRewrittenBytes, and once the
// commits of an entry have copied half as much, the others may copy only freeCopiedBytes each.
const (
	rewriteQuotaDivisor                 = 4
	leastRewriteLimit, mostRewriteLimit = kv.MaxCommitBytes, 384 << 20
	freeCopiedBytes                     = 2 << 10
)

// From replicated.LevelIntegrity on, the conditions of one commit may hash maxHashedPrefixes prefixes of their keys, which takes about 0.4 s.
const maxHashedPrefixes = 1 << 23

// scannedKeysPerSeek visits take about as long as the lookup of one key.
const scannedKeysPerSeek = int(timePerKey / timePerScannedKey)

// One build rewrites a chunk once for all appends of an entry, so that many commits can extend one value cheaply. But
// a scan can force a build after any commit, so a commit is spared only maxSharedRewrites values that its entry has written.
const maxSharedRewrites = 2

var (
	// ErrBacklogged refuses a commit by the rule in backlog.go.
	ErrBacklogged = kv.Errorf(kv.CodeOverloaded, "the members have too much unapplied work for a commit of this cost")
	errEntryFull  = kv.Errorf(kv.CodeOverloaded, "concurrent commits copy or rewrite too many bytes")
)

// GetMaxRewrittenBytes returns the limit on the chunks that the appends of one commit rewrite.
func (k *Keyspace) GetMaxRewrittenBytes() int {
	if !k.MemoryLimit.IsSet() {
		return mostRewriteLimit
	}
	return int(min(max(k.MemoryLimit.QuotaBytes/rewriteQuotaDivisor, leastRewriteLimit), mostRewriteLimit))
}

// commitBudget counts and bounds the Cost of one commit. The zero value has only the limit maxRangeCost.
type commitBudget struct {
	// total includes the other costs.
	total Cost
	// rangeCost is that of moves, copies, range deletions and prefix conditions, by the rules of replicated.LevelCapacity.
	rangeCost Cost
	// unlimitedRangeCost is the other work of those operations. It uses the allowance of a commit whose rangeCost is not free.
	unlimitedRangeCost Cost
	// coveringCount counts the writes of range deletions, unless countsCoveringAsMoved puts them in rangeCost.
	coveringCount         int
	countsCoveringAsMoved bool
	// limitsSeeks puts the seeks of listings in rangeCost, and limitsHashes bounds hashedCount by maxHashedPrefixes.
	limitsSeeks, limitsHashes bool
	hashedCount               int
	// pacedTime is the part of total for which the leader has made the commit wait.
	pacedTime time.Duration
	// maxRewrittenBytes, unless it is zero, bounds rewrittenBytes.
	rewrittenBytes, maxRewrittenBytes int
	// entryFirstVersion, unless it is zero, is the first version of the commit's entry.
	entryFirstVersion  uint64
	sharedRewriteCount int
	user               uint32
	// maxTime, unless it is zero, bounds the unpaced time.
	maxTime time.Duration
	// isThrottled limits rangeCost to freeRangeCost, and isEntryFull the copies to freeCopiedBytes.
	isThrottled, isEntryFull bool
}

func (b *commitBudget) getUnpacedTime() time.Duration { return b.total.EstimateTime() - b.pacedTime }

// getMaxListedCount returns a number of keys that exceeds the budget of a move or a copy.
func (b *commitBudget) getMaxListedCount() int {
	return int(min(int64(b.getRangeLimit().KeyCount-b.rangeCost.KeyCount), int64(cmp.Or(b.maxTime, noTimeLimit)/timePerKey))) + 1
}

func (b *commitBudget) getRangeLimit() Cost {
	if b.isThrottled {
		return freeRangeCost
	}
	return maxRangeCost
}

// addCost returns the commit's refusal if the budget is then exceeded. The caller must then not copy cost.CopiedBytes.
func (b *commitBudget) addCost(cost Cost) (err error) {
	b.total = b.total.Add(cost)
	switch {
	case b.maxTime != 0 && b.getUnpacedTime() > b.maxTime:
		err = ErrBacklogged
	case b.isEntryFull && b.total.CopiedBytes > freeCopiedBytes:
		err = errEntryFull
	default:
		return nil
	}
	b.total.CopiedBytes -= cost.CopiedBytes
	return err
}

// addRangeCost is addCost for the work that has the limits of a range operation.
func (b *commitBudget) addRangeCost(cost Cost) error {
	b.rangeCost = b.rangeCost.Add(cost)
	switch err, limit := b.addCost(cost), b.getRangeLimit(); {
	case b.rangeCost.fitsWithin(limit):
		return err
	case b.isThrottled:
		return kv.Errorf(kv.CodeOverloaded, "large moves and scans have used their share of time")
	case b.rangeCost.ScannedCount > limit.ScannedCount:
		return kv.Errorf(kv.CodeTooLarge, "the commit visits more than the limit of %d keys", limit.ScannedCount)
	case b.rangeCost.KeyCount > limit.KeyCount:
		return kv.Errorf(kv.CodeTooLarge, "the commit moves or copies more than the limit of %d keys", limit.KeyCount)
	default:
		return kv.Errorf(kv.CodeTooLarge, "the commit moves or copies more than the limit of %d bytes", limit.CopiedBytes)
	}
}

// addScan is addRangeCost for the visit of key, whose value has valueSize.
func (b *commitBudget) addScan(key string, valueSize uint32) error {
	addedCount := len(key) / scannedBytesPerKey
	if valueSize <= kv.MaxInlineBytes {
		addedCount += min(int(valueSize), maxScannedValueBytes) / scannedBytesPerKey
	}
	b.total.ScannedCount += addedCount
	b.unlimitedRangeCost.ScannedCount += addedCount
	return b.addRangeCost(Cost{ScannedCount: 1})
}

// addSeek counts the search from the tree's root with which a listing passes a prefix that its commit has deleted.
func (b *commitBudget) addSeek() error {
	cost := Cost{ScannedCount: scannedKeysPerSeek}
	if b.limitsSeeks {
		return b.addRangeCost(cost)
	}
	b.total = b.total.Add(cost)
	return nil
}

// addHashes is addCost for a condition's search of the deletion records.
func (b *commitBudget) addHashes(cost Cost) error {
	err := b.addCost(cost)
	if b.hashedCount += cost.ScannedCount; b.limitsHashes && b.hashedCount > maxHashedPrefixes {
		return kv.Errorf(kv.CodeTooLarge, "the commit's conditions compare more than the limit of %d prefixes of their keys with recent deletions: "+
			"use fewer conditions, or newer versions", maxHashedPrefixes)
	}
	return err
}

// addCoveringWrite is addCost for one write of a range deletion, which covers any number of keys from firstKey on.
func (b *commitBudget) addCoveringWrite(firstKey string) error {
	b.total.ScannedCount += scannedKeysPerSeek // The listing of firstKey starts at the tree's root.
	if b.countsCoveringAsMoved {
		return cmp.Or(b.addRangeCost(Cost{KeyCount: 1}), b.addCost(Cost{CopiedBytes: len(firstKey)}))
	}
	cost := Cost{KeyCount: 1, CopiedBytes: len(firstKey)}
	b.coveringCount, b.unlimitedRangeCost = b.coveringCount+1, b.unlimitedRangeCost.Add(cost)
	return cmp.Or(kv.CheckLimit("count of the prefixes that cover the commit's ranges", b.coveringCount, kv.MaxCommitOperations), b.addCost(cost))
}

// addRewrite is addCost for the bytes that an append rewrites in a value of valueSize and version.
func (b *commitBudget) addRewrite(valueSize int, version uint64) error {
	byteCount := tree.ComputeRewrittenBytes(valueSize)
	if byteCount == 0 {
		// The editor copies an inline value into its buffer, which has its own bound. Any other write replaces the leaf too.
		return b.addCost(Cost{CopiedBytes: valueSize})
	}
	if b.entryFirstVersion != 0 && version >= b.entryFirstVersion && b.sharedRewriteCount < maxSharedRewrites {
		b.sharedRewriteCount++
		return nil
	}
	if b.maxRewrittenBytes != 0 && b.rewrittenBytes+byteCount > b.maxRewrittenBytes {
		return kv.Errorf(kv.CodeTooLarge, "the commit's appends rewrite more than the limit of %d bytes of their values: split the commit", b.maxRewrittenBytes)
	}
	err := b.addCost(Cost{CopiedBytes: byteCount})
	if err == nil {
		b.rewrittenBytes += byteCount
	}
	return err
}

// entryState describes the log entry that is being applied.
type entryState struct {
	index, firstVersion uint64
	copiedBytes         int
}

// StartEntry precedes the commits of the entry at index, whose leader had published all entries up to publishedIndex.
func (k *Keyspace) StartEntry(context replicated.Context, index, publishedIndex uint64) {
	k.entry = entryState{index: index, firstVersion: context.Version + 1}
	k.rangeDebts.dropCharges(uint64(context.LogTime))
	for index := range k.backlog {
		k.backlog[index].dropCharges(publishedIndex)
	}
}

// StartCommit sets the budget of a valid request by user, and returns its refusal if its size alone exceeds that.
// isPaced means that the leader admits such a commit only at the rate at which the members apply its conditions and operations.
// Otherwise EndCommit must follow.
func (k *Keyspace) StartCommit(context replicated.Context, user uint32, request *kv.Txn, isPaced bool) error {
	budget, requestCost := &k.writeSet.budget, computeRequestCost(len(request.Conditions), request.Operations)
	rangeDebt := k.directories.rangeWorkEnd - context.LogTime
	*budget = commitBudget{
		isThrottled: rangeDebt > rangeWorkShare*maxRangeBurst, countsCoveringAsMoved: context.Level < replicated.LevelIntegrity,
		entryFirstVersion: k.entry.firstVersion, user: user,
	}
	k.writeSet.TransfersLockKeys = context.Level < replicated.LevelIntegrity
	if isPaced {
		budget.pacedTime = requestCost.EstimateTime()
	}
	if context.Level >= replicated.LevelIntegrity {
		budget.isThrottled = budget.isThrottled && (rangeDebt > maxRangeDebt || k.rangeDebts.userTimes[user] > 0)
		budget.maxRewrittenBytes, budget.limitsSeeks, budget.limitsHashes = k.GetMaxRewrittenBytes(), true, true
		budget.isEntryFull = k.entry.copiedBytes >= budget.maxRewrittenBytes/2
		if maxTime := k.backlog.computeMaxTime(user); maxTime != noTimeLimit {
			budget.maxTime = maxTime
		}
	}
	return budget.addCost(requestCost)
}

// AddCost adds work that the started commit has done, whatever its budget.
func (k *Keyspace) AddCost(cost Cost) { k.writeSet.budget.total = k.writeSet.budget.total.Add(cost) }

// ReserveCost adds work that the started commit is about to do, or returns the commit's refusal.
func (k *Keyspace) ReserveCost(cost Cost) error { return k.writeSet.budget.addCost(cost) }

// GetMaxRevokedCount returns the most keys whose lease the started commit may revoke, if the backlog limits it.
func (k *Keyspace) GetMaxRevokedCount() (keyCount int, isLimited bool) {
	budget := &k.writeSet.budget
	return int((budget.maxTime - budget.getUnpacedTime()) / Cost{KeyCount: 1, LifetimeCount: 1, CopiedBytes: kv.MaxKeyBytes}.EstimateTime()), budget.maxTime != 0
}

// EndCommit charges and returns the cost of each started commit, since a refused one has done its work too.
func (k *Keyspace) EndCommit(context replicated.Context, isApplied bool) Cost {
	budget := &k.writeSet.budget
	if !budget.isThrottled && !budget.rangeCost.fitsWithin(freeRangeCost) {
		rangeTime := budget.rangeCost.EstimateTime()
		if context.Level >= replicated.LevelIntegrity {
			rangeTime += budget.unlimitedRangeCost.EstimateTime()
		}
		k.directories.rangeWorkEnd = max(k.directories.rangeWorkEnd, context.LogTime) + rangeWorkShare*rangeTime
		if context.Level >= replicated.LevelIntegrity {
			k.rangeDebts.addCharge(charge{uint64(k.directories.rangeWorkEnd), budget.user, rangeTime})
		}
	}
	if !isApplied {
		// Evaluation only adds up the sizes of the chunks.
		budget.total.CopiedBytes -= budget.rewrittenBytes
	} else {
		k.entry.copiedBytes += budget.total.CopiedBytes
	}
	// A commit that is refused at maxTime belongs to the last class that had room.
	if unpacedTime := min(budget.getUnpacedTime(), cmp.Or(budget.maxTime, noTimeLimit)); unpacedTime > freeTime && context.Level >= replicated.LevelIntegrity {
		k.backlog.addCharge(charge{k.entry.index, budget.user, unpacedTime})
	}
	return budget.total
}
