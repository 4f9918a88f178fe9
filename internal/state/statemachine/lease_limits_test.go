package statemachine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// attachKeys puts keyCount keys under prefix with a new lease, and returns it.
func (d *driver) attachKeys(prefix string, keyCount int) kv.LeaseID {
	id := kv.LeaseID(d.commitOperations(kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Hour}).Version)
	puts := make([]kv.Operation, keyCount)
	for index := range puts {
		puts[index] = kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("%s%05d", prefix, index), Lease: id}
	}
	d.commitOperations(puts...)
	return id
}

func TestRefusalsOfFullLeaseDoNotScanItAgain(t *testing.T) {
	d := newDriverAtLevel(LevelAccounting)
	id := d.attachKeys("full/", kv.MaxLeaseKeys)
	d.attachKeys("ended/0/", kv.MaxLeaseKeys)
	d.attachKeys("ended/1/", 1024)
	d.commitOperations(buildPrefixDeletion("full/00000"), buildPrefixDeletion("ended/"))
	put := kv.Operation{Kind: kv.OperationPut, Key: "first", Lease: id}
	requireEqual(t, "put that replaces the deleted key", d.commitOperations(put).Result, kv.CodeOK)
	// A scan would remove this element, which has no attachment.
	marker := leasedKey{id, "marker"}
	d.leases.leasedKeys.ReplaceOrInsert(marker, struct{}{})
	put.Key = "second"
	requireEqual(t, "put to the full lease", d.commitOperations(put).Result, kv.CodeTooLarge)
	requireEqual(t, "presence of detached keys", len(d.leases.detached) > 0, true)
	requireEqual(t, "presence of the marker", d.leases.leasedKeys.Has(marker), true)
}

func TestRepeatedPutCountsOnceForItsLease(t *testing.T) {
	for level, expected := range map[FeatureLevel]kv.Code{LevelFencing: kv.CodeTooLarge, LevelAccounting: kv.CodeOK} {
		d := newDriverAtLevel(level)
		puts := []kv.Operation{{Kind: kv.OperationPut, Key: "repeated", Lease: d.attachKeys("a/", 1)}}
		requireEqual(t, "result", d.commitOperations(slices.Repeat(puts, kv.MaxLeaseKeys+1)...).Result, expected)
	}
}

func TestJobLeavesRoomForExpiringKeysOfOthers(t *testing.T) {
	const keyCount = 32 // of the limit, of which restricted users have three quarters
	d := newDriver(Limits{LeasedKeyBytes: keyCount * measureAttachment("a/00")})
	d.applyBatch(0, AppendLevel(nil, LevelAccounting))
	d.changePolicy(buildGrant(1), buildChange(kv.ChangeGrantWrite, 1, "b/"), buildChange(kv.ChangeGrantWrite, 2, "c/"))
	fillPrefix := func(user uint32, prefix string) (count int) {
		for d.commitAs(user, kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("%s%02d", prefix, count), TTL: time.Hour}).Result == kv.CodeOK {
			count++
		}
		return count
	}
	requireEqual(t, "key counts", []int{fillPrefix(1, "b/"), fillPrefix(2, "c/"), fillPrefix(1, "a/")}, []int{12, 6, 3})
	requireEqual(t, "key count of a job above its share that only replaces keys", fillPrefix(1, "b/"), 12)
}
