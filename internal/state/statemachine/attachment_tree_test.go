package statemachine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
)

func listAttachments(root *attachmentNode) (list []attachment) {
	root.visitAll(func(attached *attachment) { list = append(list, *attached) })
	return list
}

// TestAttachmentsMatchModel sweeps at random, so that stale leased keys meet every operation.
func TestAttachmentsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, model := newLeaseTable(), map[string]attachment{}
		drawKey := func(t *rapid.T) string { return rapid.StringMatching("[abc]{1,4}").Draw(t, "key") }
		listModel := func() (list []attachment) {
			for _, key := range slices.Sorted(maps.Keys(model)) {
				list = append(list, model[key])
			}
			return list
		}
		grantLease := func(id kv.LeaseID) { table.addLease(leaseRecord{id: id, ttl: time.Hour}) }
		grantLease(1)
		grantLease(2)
		var captured *attachmentNode
		var capturedList []attachment
		t.Repeat(map[string]func(*rapid.T){
			"attach": func(t *rapid.T) {
				for range rapid.IntRange(1, 20).Draw(t, "count") {
					attached := attachment{key: drawKey(t), lease: kv.LeaseID(rapid.IntRange(0, 2).Draw(t, "lease"))}
					if attached.lease == 0 {
						attached.deadline = time.Duration(rapid.IntRange(1, 4).Draw(t, "deadline"))
					}
					table.detachKey(attached.key)
					table.attachKey(attached)
					model[attached.key] = attached
				}
			},
			"detach prefix": func(t *rapid.T) {
				prefix := drawKey(t)
				table.detachPrefix(prefix)
				maps.DeleteFunc(model, func(key string, _ attachment) bool { return strings.HasPrefix(key, prefix) })
			},
			"revoke": func(t *rapid.T) {
				var expected []string
				for _, attached := range listModel() {
					if attached.lease == 1 {
						expected = append(expected, attached.key)
						delete(model, attached.key)
					}
				}
				requireEqual(t, "revoked keys", table.removeLease(1, nil), expected)
				grantLease(1)
			},
			"sweep":   func(t *rapid.T) { table.sweepDetached(rapid.IntRange(1, 5).Draw(t, "count")) },
			"capture": func(*rapid.T) { captured, capturedList = table.captureState().attachmentRoot, listModel() },
			"": func(t *rapid.T) {
				expected, nextKey := attachmentSummary{minDeadline: noDeadline}, ""
				for _, attached := range listModel() {
					expected.checksum += attached.computeChecksum()
					expected.totalBytes += measureAttachment(attached.key)
					if attached.lease != 0 {
						expected.leasedCount++
					} else if attached.deadline < expected.minDeadline {
						expected.minDeadline, nextKey = attached.deadline, attached.key
					}
				}
				_, dueKey, _ := table.findDue(time.Minute)
				requireEqual(t, "due key", dueKey, nextKey)
				requireEqual(t, "summary", table.summarizeAttachments(), expected)
				requireEqual(t, "attachments", listAttachments(table.attachments.root), listModel())
				requireEqual(t, "captured attachments", listAttachments(captured), capturedList)
				requireEqual(t, "sum of the key counts", table.live[1].keyCount+table.live[2].keyCount, table.leasedKeys.Len())
				if len(table.detached) == 0 {
					requireEqual(t, "leased key count", uint64(table.leasedKeys.Len()), expected.leasedCount)
				}
			},
		})
	})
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
