package statemachine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// newCostDriver returns a store of level with a memory quota of 128 MiB, in which users 1 and 2 may write their directories.
func newCostDriver(level FeatureLevel) *driver {
	d := newDriver(Limits{})
	d.applyBatch(0, AppendMemoryLimit(AppendLevel(nil, level), kv.MemoryLimit{Bytes: 1 << 30, QuotaBytes: 128 << 20, LeaseQuotaBytes: 1 << 30}))
	d.applyBatch(0, AppendPolicyChanges(nil, 1, wire.PolicyChanges{
		{Kind: kv.ChangeGrantWrite, User: 1, Prefix: []byte("1/")}, {Kind: kv.ChangeGrantWrite, User: 2, Prefix: []byte("2/")},
	}))
	return d
}

// repeatOperation returns count copies of operation, each with its index after its key.
func repeatOperation(operation kv.Operation, count int) []kv.Operation {
	operations := slices.Repeat([]kv.Operation{operation}, count)
	for index := range operations {
		operations[index].Key += fmt.Sprint(index)
	}
	return operations
}

// commitUnpublished applies a commit whose leader has published nothing after publishedIndex.
func (d *driver) commitUnpublished(publishedIndex uint64, user uint32, operations ...kv.Operation) kv.Code {
	d.sequence++
	body := new(wire.Codec).Append(nil, &wire.CommitBody{ID: wire.CommitID{Sequence: d.sequence}, RecentIndex: d.index, User: user, Txn: kv.Txn{Operations: operations}})
	return d.applyBatch(0, AppendCommit(AppendBacklog(nil, d.index-publishedIndex), 1, body)).Commits[0].Reply.Result
}

// fillBacklog commits puts with a TTL as user 1, each of which is estimated at 22.5 ms, and returns how many precede the first refusal.
func (d *driver) fillBacklog(publishedIndex uint64) (count int) {
	puts := repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: "1/", TTL: time.Hour}, 1500)
	for count < 100 && d.commitUnpublished(publishedIndex, 1, puts...) == kv.CodeOK {
		count++
	}
	return count
}

func TestBacklogRefusesOnlyCostlyCommitsOfItsUser(t *testing.T) {
	d := newCostDriver(NewestLevel)
	publishedIndex := d.index
	requireEqual(t, "commits before the refusal", d.fillBacklog(publishedIndex), 23)
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "commits after a restart", d.fillBacklog(publishedIndex), 0)
	requireEqual(t, "result of a small commit", d.commitUnpublished(publishedIndex, 1, buildPut("1/q/a", "")), kv.CodeOK)
	requireEqual(t, "result of a claim", d.commitUnpublished(publishedIndex, 1, kv.Operation{Kind: kv.OperationMove, Key: "1/q/", Value: []byte("1/r/"), Delta: 1}), kv.CodeOK)
	for _, putCount := range []int{20, 2000} {
		requireEqual(t, "result of a cheaper commit", d.commitUnpublished(publishedIndex, 1, repeatOperation(buildPut("1/", ""), putCount)...), kv.CodeOK)
	}
	requireEqual(t, "result of a staged commit", d.commitUnpublished(publishedIndex, 1, repeatOperation(buildPut("1/", ""), 10_000)...), kv.CodeOK)
	requireEqual(t, "result of another user", d.commitUnpublished(publishedIndex, 2, repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: "2/", TTL: time.Hour}, 1500)...), kv.CodeOK)
	requireEqual(t, "commits once 10 are published and the other user has 1", d.fillBacklog(publishedIndex+10), 9)
	requireEqual(t, "commits at the earlier level", newCostDriver(LevelCapacity).fillBacklog(publishedIndex), 100)
}

func TestBacklogRefusesRevocationOfLargeLease(t *testing.T) {
	for keyCount, expected := range map[int]kv.Code{57: kv.CodeOK, 58: kv.CodeOverloaded} {
		d := newCostDriver(NewestLevel)
		d.commitUnpublished(d.index, 1, kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Hour})
		id := kv.LeaseID(d.version)
		d.commitOperations(repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: "1/kept/", Lease: id}, keyCount)...)
		// Only a member that has not restarted still lists these keys with their lease.
		d.commitOperations(repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: "1/deleted/", Lease: id}, 20_000)...)
		d.commitOperations(buildPrefixDeletion("1/deleted/"))
		publishedIndex := d.index
		for range 170 {
			d.commitUnpublished(publishedIndex, 1, repeatOperation(kv.Operation{Kind: kv.OperationDelete, Key: "1/"}, 1000)...)
		}
		requireEqual(t, "result", d.commitUnpublished(publishedIndex, 1, kv.Operation{Kind: kv.OperationRevokeLease, Lease: id}), expected)
	}
}

func TestUsersTakeTurnsAtTheRangeAllowance(t *testing.T) {
	for level, expected := range map[FeatureLevel]kv.Code{LevelCapacity: kv.CodeOverloaded, LevelIntegrity: kv.CodeOK} {
		d := newCostDriver(level)
		copyKeys := func(user uint32) kv.Code {
			return d.commitUnpublished(d.index, user, kv.Operation{Kind: kv.OperationCopyOverwriting, Key: fmt.Sprint(user, "/a/"), Value: fmt.Append(nil, user, "/b/"), Delta: kv.AllKeys})
		}
		d.commitOperations(slices.Concat(repeatOperation(buildPut("1/a/", ""), 20_000), repeatOperation(buildPut("2/a/", ""), 200))...)
		requireEqual(t, "result of the first copy", copyKeys(1), kv.CodeOK)
		d.Machine = restoreState(t, d.State())
		requireEqual(t, "result of its user's next copy", copyKeys(1), kv.CodeOverloaded)
		requireEqual(t, "result of another user's copy", copyKeys(2), expected)
		requireEqual(t, "result of that user's next copy", copyKeys(2), kv.CodeOverloaded)

		// Each key needs a write of its own.
		var puts []kv.Operation
		for index := range 200 {
			puts = append(puts, buildPut("1/r/"+string([]byte{byte(index + 1)}), ""))
		}
		d.commitOperations(puts...)
		requireEqual(t, "result of a range deletion", d.commitUnpublished(d.index, 1, kv.Operation{Kind: kv.OperationDeleteRange, Key: "1/r/\x01", Value: []byte("1/r/\xfe")}), expected)
		d.applyBatch(time.Second, nil)
		requireEqual(t, "result after a second", copyKeys(1), kv.CodeOK)
	}
}

func TestFullLeaseQuotaCountsTheResultOfACommit(t *testing.T) {
	buildMove := func(destination string) kv.Operation {
		return kv.Operation{Kind: kv.OperationMove, Key: "1/a/", Value: []byte(destination), Delta: 1}
	}
	for level, expected := range map[FeatureLevel]kv.Code{LevelCapacity: kv.CodeQuotaExceeded, LevelIntegrity: kv.CodeOK} {
		for _, user := range []uint32{0, 1} {
			d := newCostDriver(level)
			d.applyBatch(0, AppendMemoryLimit(nil, kv.MemoryLimit{Bytes: 1 << 30, QuotaBytes: 128 << 20, LeaseQuotaBytes: 10_000}))
			put := kv.Operation{Kind: kv.OperationPut, TTL: time.Hour}
			for index := 10; d.commitUnpublished(d.index, user, kv.Operation{Kind: put.Kind, Key: fmt.Sprint("1/a/", index), TTL: put.TTL}) == kv.CodeOK; index++ {
				put.Key = fmt.Sprint("1/c/", index)
			}
			requireEqual(t, "result of a move", d.commitUnpublished(d.index, user, buildMove("1/b/")), expected)
			requireEqual(t, "result of a deletion and a put", d.commitUnpublished(d.index, user, kv.Operation{Kind: kv.OperationDelete, Key: "1/a/20"}, put), expected)
			requireEqual(t, "result of a move that lengthens its key", d.commitUnpublished(d.index, user, buildMove("1/"+strings.Repeat("b", 200)+"/")), kv.CodeQuotaExceeded)
			put.Key = "1/a/11"
			requireEqual(t, "result of a move and a put of its source", d.commitUnpublished(d.index, user, kv.Operation{Kind: kv.OperationMove, Key: "1/a/", Value: []byte("1/b/"), Delta: 2}, put), kv.CodeQuotaExceeded)
		}
	}
}

func TestAbandonedAllgatherVisitsFewKeysAgain(t *testing.T) {
	d, name := newCostDriver(NewestLevel), kv.FormatGatherBarrier("1/g")
	d.commitOperations(repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: name + "/", TTL: time.Hour}, 5000)...)
	for _, expectedCount := range []int{5000, 1024} {
		d.abandonGatheredValues(name)
		cost := d.Publish().Cost
		requireEqual(t, "visited keys", cost.KeyCount+cost.ScannedCount, expectedCount)
	}
}

func TestAppendsOfOneCommitAreLimitedFromLevelIntegrity(t *testing.T) {
	const valueCount = 1100
	for level, expected := range map[FeatureLevel]kv.Code{LevelCapacity: kv.CodeOK, LevelIntegrity: kv.CodeTooLarge} {
		d := newCostDriver(level)
		for puts := range slices.Chunk(repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: "k", Value: make([]byte, tree.ChunkBytes-8)}, valueCount), 500) {
			d.commitOperations(puts...)
		}
		appends := repeatOperation(kv.Operation{Kind: kv.OperationAppend, Key: "k", Value: []byte{1}}, valueCount)
		requireEqual(t, "result of all appends", d.commitOperations(appends...).Result, expected)
		requireEqual(t, "result of 1,000 appends", d.commitOperations(appends[:1000]...).Result, kv.CodeOK)
	}
}

func TestAppendsToOneValueCostOneRewriteInAnEntry(t *testing.T) {
	const valueBytes, commitCount = 30_000, 2000
	d := newCostDriver(NewestLevel)
	d.commitOperations(kv.Operation{Kind: kv.OperationPut, Key: "k", Value: make([]byte, valueBytes)})
	var batch []byte
	for range commitCount {
		batch = AppendCommit(batch, 1, d.buildBody(kv.Operation{Kind: kv.OperationAppend, Key: "k", Value: []byte{1}}))
	}
	requireEqual(t, "copied bytes", d.applyBatch(0, batch).Cost.CopiedBytes, tree.ComputeRewrittenBytes(valueBytes))
	requireEqual(t, "size", len(d.readValue("k")), valueBytes+commitCount)
}

func TestExpiryCreditCountsTheKeysOfLargeLeases(t *testing.T) {
	const leaseCount, keyCount = 6, 20_000
	for level, expected := range map[FeatureLevel]int{LevelCapacity: leaseCount, LevelIntegrity: 3} {
		d := newCostDriver(level)
		for index := range leaseCount {
			id := kv.LeaseID(d.commitOperations(kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Minute}).Version)
			d.commitOperations(repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint(index, "/"), Lease: id}, keyCount)...)
		}
		// One lease ends before the commands, and the puts earn a credit of about 24,000.
		body := d.buildBody(repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: "k", TTL: time.Hour}, 12_000)...)
		requireEqual(t, "expired leases", d.applyBatch(2*time.Minute, AppendCommit(nil, 1, body)).ExpiredCount/keyCount, expected)
	}
}

// Each range deletion passes every deleted prefix with a search from the root.
func TestSeeksCountAsVisits(t *testing.T) {
	const prefixCount = 200
	puts, deletions := repeatOperation(buildPut("1/k", ""), prefixCount), repeatOperation(buildPrefixDeletion("1/k"), prefixCount)
	for index := range puts {
		puts[index].Key, deletions[index].Key = puts[index].Key+"/a", deletions[index].Key+"/"
	}
	for _, variant := range []struct {
		level      FeatureLevel
		rangeCount int
		expected   kv.Code
	}{{NewestLevel, 80, kv.CodeOK}, {NewestLevel, 90, kv.CodeTooLarge}, {LevelCapacity, 90, kv.CodeOK}} {
		d := newCostDriver(variant.level)
		d.commitOperations(puts...)
		ranges := repeatOperation(kv.Operation{Kind: kv.OperationDeleteRange, Key: "1/a", Value: []byte("1/z")}, variant.rangeCount)
		requireEqual(t, fmt.Sprintf("result of %+v", variant), d.commitUnpublished(d.index, 1, slices.Concat(deletions, ranges)...), variant.expected)
	}
}

// The range needs a write for each of its 3,000 keys, which take 9 ms. Its visits alone take 0.3 ms.
func TestCoveringWritesUseTheRangeAllowance(t *testing.T) {
	d := newCostDriver(NewestLevel)
	start := "1/" + strings.Repeat("a", 30)
	puts := make([]kv.Operation, 3000)
	for index := range puts {
		puts[index] = buildPut(start[:len(start)-index/100]+string([]byte{byte('b' + index%100)}), "")
	}
	d.commitOperations(puts...)
	d.commitOperations(buildPut("1/0", "text"))
	commit := []kv.Operation{{Kind: kv.OperationDeleteRange, Key: start + "a", Value: []byte("2")}, {Kind: kv.OperationAdd, Key: "1/0"}}
	for _, expected := range []kv.Code{kv.CodeInvalidArgument, kv.CodeInvalidArgument, kv.CodeInvalidArgument, kv.CodeOverloaded} {
		requireEqual(t, "result", d.commitUnpublished(d.index, 0, commit...), expected)
	}
}

// Such appends are not limited like those to chunks: the quota of this store allows those 32 MiB.
func TestAppendsToInlineValuesCountTheirBytes(t *testing.T) {
	const valueCount = 20_000
	d := newCostDriver(NewestLevel)
	for puts := range slices.Chunk(repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: "k", Value: make([]byte, kv.MaxInlineBytes)}, valueCount), valueCount/2) {
		d.commitOperations(puts...)
	}
	update := d.applyBatch(0, AppendCommit(nil, 1, d.buildBody(repeatOperation(kv.Operation{Kind: kv.OperationAppend, Key: "k"}, valueCount)...)))
	requireEqual(t, "result", update.Commits[0].Reply.Result, kv.CodeOK)
	requireEqual(t, "copied bytes", update.Cost.CopiedBytes, valueCount*kv.MaxInlineBytes)
}
