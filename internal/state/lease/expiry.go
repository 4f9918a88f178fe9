package lease

import (
	"iter"
	"strings"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

// MaxExpiryCount bounds the deadlines and keys of one expiry. With one more lease, it is below kv.MaxCommitOperations.
const MaxExpiryCount = 4096

// minConcurrentRemovals attachments take longer to remove than another thread takes to wake.
const minConcurrentRemovals = 32

// FindNextDeadline returns a lower bound on the log time at which a lease or a key expires.
func (t *Table) FindNextDeadline(now time.Duration) (deadline time.Duration, isFound bool) {
	deadline = t.summarizeAttachments().minDeadline
	if deadline != noDeadline {
		deadline = min(deadline, now+replicated.MaxUnloggedTime)
	}
	if next, _, ok := t.expiries.Min(); ok {
		deadline = min(deadline, next.deadline)
	}
	return deadline, deadline != noDeadline
}

// HasDueDeadline reports whether a lease or a key had expired at the log time now.
func (t *Table) HasDueDeadline(now time.Duration) bool {
	_, _, isFound := t.findDue(now)
	return isFound
}

// Expire ends the leases and TTLs whose deadline has passed, until the deadlines and keys number maxCount. Unless none ends, it passes their keys
// to deleteKeys, which must not use the table.
// extendKey returns a later deadline for a key whose TTL has ended, or zero.
func (t *Table) Expire(now time.Duration, maxCount int, extendKey func(key string) time.Duration, deleteKeys func([]string)) (endedCount int) {
	// Keys with a lease have no deadline, so their removal from attachments can wait.
	var keys, leasedKeys []string
	for count := 0; count+len(keys) < maxCount; count++ {
		id, key, isFound := t.findDue(now)
		if !isFound {
			break
		}
		if id != 0 {
			previousCount := len(keys)
			keys = t.removeLease(id, keys)
			leasedKeys = append(leasedKeys, keys[previousCount:]...)
		} else if deadline := extendKey(key); deadline != 0 {
			attached, _ := t.attachments.findAttachment(key)
			t.setDeadline(attached, deadline)
			continue
		} else {
			t.DetachKey(key)
			keys = append(keys, key)
		}
		endedCount++
	}
	var removal sync.WaitGroup
	if len(leasedKeys) >= minConcurrentRemovals {
		removal.Go(func() { t.attachments.removeAll(leasedKeys) })
	} else {
		t.attachments.removeAll(leasedKeys)
	}
	if endedCount > 0 {
		deleteKeys(keys)
	}
	removal.Wait()
	return endedCount
}

// Sweep does one log entry's share of the cleanup after prefix deletions.
func (t *Table) Sweep() { t.sweepDetached(sweptKeysPerEntry) }

// ScanKeys yields in order the keys under prefix that have a lease or a TTL.
func (t *Table) ScanKeys(prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for n := t.attachments.root.findCeiling(prefix); n != nil && strings.HasPrefix(n.key, prefix) && yield(n.key); {
			n = t.attachments.root.findCeiling(n.key + "\x00")
		}
	}
}

// maxUnlimitedKeys bounds the keys that LimitDeadlines visits in vain. A user could otherwise repeat that visit of any number of keys.
const maxUnlimitedKeys = 1024

// LimitDeadlines makes the keys with a TTL under prefix expire no later than deadline. From replicated.LevelIntegrity
// on, it stops after kv.MaxLeaseKeys such keys or maxUnlimitedKeys others, and the rest keep their deadlines.
func (t *Table) LimitDeadlines(level replicated.Level, prefix string, deadline time.Duration) (cost txn.Cost) {
	for key := range t.ScanKeys(prefix) {
		if attached, _ := t.attachments.findAttachment(key); attached.lease == 0 && attached.deadline > deadline {
			t.setDeadline(attached, deadline)
			cost.KeyCount++
		} else {
			cost.ScannedCount++
		}
		if level >= replicated.LevelIntegrity && (cost.KeyCount == kv.MaxLeaseKeys || cost.ScannedCount == maxUnlimitedKeys) {
			break
		}
	}
	return cost
}

func (t *Table) setDeadline(attached attachment, deadline time.Duration) {
	t.DetachKey(attached.key)
	attached.deadline = deadline
	t.attachKey(attached)
}
