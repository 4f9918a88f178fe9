package statemachine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/lease"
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

func TestRepeatedPutCountsOnceForItsLease(t *testing.T) {
	for level, expected := range map[FeatureLevel]kv.Code{LevelFencing: kv.CodeTooLarge, LevelAccounting: kv.CodeOK} {
		d := newDriverAtLevel(level)
		puts := []kv.Operation{{Kind: kv.OperationPut, Key: "repeated", Lease: d.attachKeys("a/", 1)}}
		requireEqual(t, "result", d.commitOperations(slices.Repeat(puts, kv.MaxLeaseKeys+1)...).Result, expected)
	}
}

func TestJobLeavesRoomForExpiringKeysOfOthers(t *testing.T) {
	const keyCount = 32 // of the limit, of which restricted users have three quarters
	d := newDriver(Limits{LeasedKeyBytes: keyCount * lease.MeasureAttachment("a/00")})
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

func TestDeletedPrefixFreesTheKeysOfItsLeaseAtOnce(t *testing.T) {
	d := newDriver(Limits{})
	id := d.grantLease(time.Hour)
	buildPuts := func(prefix string, count int) (operations []kv.Operation) {
		for index := range count {
			operations = append(operations, buildLeasedPut(fmt.Sprint(prefix, index), id, 0))
		}
		return operations
	}
	d.commitOperations(slices.Concat(buildPuts("a/", 1000), buildPuts("b/", kv.MaxLeaseKeys-1000))...)
	d.commitOperations(buildPrefixDeletion("a/"))
	requireEqual(t, "result of 1001 keys", d.commitOperations(buildPuts("c/", 1001)...).Result, kv.CodeTooLarge)
	requireEqual(t, "result of 1000 keys", d.commitOperations(buildPuts("c/", 1000)...).Result, kv.CodeOK)
}

// BenchmarkLimitedPuts overwrites random keys among a million with a lease or a TTL, in batches of 64 commits.
func BenchmarkLimitedPuts(b *testing.B) {
	const keyCount, batchSize = 1 << 20, 64
	for _, name := range []string{"ttl", "lease"} {
		b.Run(name, func(b *testing.B) {
			d := newDriver(Limits{})
			var leases []kv.LeaseID
			for range 64 {
				leases = append(leases, d.grantLease(time.Hour))
			}
			applyPuts := func(drawIndex func(offset int) int) {
				var batch []byte
				for offset := range batchSize {
					index := drawIndex(offset)
					put := buildLeasedPut(fmt.Sprintf("job/%d/alive/%d", index/4096, index), leases[index/4096%len(leases)], 0)
					if name == "ttl" {
						put.Lease, put.TTL = 0, time.Hour
					}
					batch = AppendCommit(batch, 0, d.buildBody(put))
				}
				d.applyBatch(time.Microsecond, batch)
			}
			for start := 0; start < keyCount; start += batchSize {
				applyPuts(func(offset int) int { return start + offset })
			}
			for b.Loop() {
				applyPuts(func(int) int { return rand.IntN(keyCount) })
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/commit")
		})
	}
}
