package lease

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

// netChange is the effect of a commit on the table, apart from its prefix deletions.
type netChange struct {
	totalBytes int64
	// grantBytes is by the prefixes of the user's grants, and keyCounts by lease.
	grantBytes map[string]int64
	keyCounts  map[kv.LeaseID]int
}

// fitsWithCredit reports whether writes pass the checks of checkAddedKeys if each limit applies only to their net growth.
func (t *Table) fitsWithCredit(context replicated.Context, user uint32, writes []txn.Write) bool {
	change, isValid := t.measureNetChange(context, user, writes)
	if !isValid {
		return false
	}
	for id, addedCount := range change.keyCounts {
		if id != 0 && addedCount > 0 && t.checkKeyCount(id, addedCount) != nil {
			return false
		}
	}
	limitBytes, _ := t.computeKeyLimit(user)
	freeBytes := int64(limitBytes) - int64(t.summarizeAttachments().totalBytes) - change.totalBytes
	for prefix, addedBytes := range change.grantBytes {
		if addedBytes > 0 && int64(t.attachments.root.measurePrefix(prefix))+addedBytes > freeBytes {
			return false
		}
	}
	return change.totalBytes <= 0 || freeBytes >= 0
}

// measureNetChange reports false if a write is refused whatever the limits are.
func (t *Table) measureNetChange(context replicated.Context, user uint32, writes []txn.Write) (change netChange, isValid bool) {
	lastWrites := map[string]*txn.Write{}
	for index := range writes {
		switch next := &writes[index]; {
		case next.KeepsLifetime:
			if t.checkTTLWriter(context, user, next.Key) != nil {
				return netChange{}, false
			}
		case next.Kind != txn.WriteDeletePrefix:
			if _, isLive := t.live[next.Lease]; next.Lease != 0 && !isLive {
				return netChange{}, false
			}
			lastWrites[next.Key] = next
		}
	}
	change = netChange{grantBytes: map[string]int64{}, keyCounts: map[kv.LeaseID]int{}}
	for key, last := range lastWrites {
		previous, wasAttached := t.attachments.findAttachment(key)
		change.keyCounts[previous.lease]--
		change.keyCounts[last.Lease]++
		if wasAttached == last.HasLifetime() {
			continue
		}
		addedBytes := int64(MeasureAttachment(key))
		if wasAttached {
			addedBytes = -addedBytes
		}
		change.totalBytes += addedBytes
		if user != 0 {
			prefix, _ := context.Policy.GetAccess(user).FindWritablePrefix(key)
			change.grantBytes[prefix] += addedBytes
		}
	}
	return change, true
}
