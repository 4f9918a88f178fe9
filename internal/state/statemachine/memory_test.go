package statemachine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/lease"
	"holloway.example/rootcast/internal/state/txn"
)

const expectedMemoryCause = `because member "kv2" has a memory limit of 3072 MiB (cgroup)`

func buildMemoryLimit(quotaBytes, leaseQuotaBytes uint64) []byte {
	return AppendMemoryLimit(nil, kv.MemoryLimit{Member: "kv2", Cause: "cgroup", Bytes: 3 << 30, QuotaBytes: quotaBytes, LeaseQuotaBytes: leaseQuotaBytes})
}

func requireMemoryRefusal(t reporter, reply wire.CommitReply) {
	t.Helper()
	if reply.Result != kv.CodeQuotaExceeded || !strings.HasSuffix(reply.Message, expectedMemoryCause) {
		t.Fatalf("the reply is %q: %s, expected a refusal %s", reply.Result, reply.Message, expectedMemoryCause)
	}
}

func TestMemoryLimitAppliesFromLevelCapacityAndTakesNoVersion(t *testing.T) {
	for level, expected := range map[FeatureLevel]kv.Code{LevelProvenance: kv.CodeOK, LevelCapacity: kv.CodeQuotaExceeded} {
		d := newDriverAtLevel(level)
		before, after := d.State().Version, d.applyBatch(0, buildMemoryLimit(0, 0)).Version
		requireEqual(t, "version", after, before)
		requireEqual(t, "result", d.commitOperations(buildPut("k", "")).Result, expected)
	}
}

// One machine publishes and is restored after every entry, and the other never, so their bounds differ.
func TestMemoryQuotaRefusesExactlyTheGrowthPastIt(t *testing.T) {
	operations := rapid.Custom(func(t *rapid.T) kv.Operation {
		key := rapid.StringMatching(`[ab]/[xyz]`).Draw(t, "key") + strings.Repeat("k", rapid.SampledFrom([]int{0, 1000}).Draw(t, "padding"))
		value := make([]byte, rapid.SampledFrom([]int{0, 1, 900, kv.MaxInlineBytes, kv.MaxInlineBytes + 1}).Draw(t, "size"))
		return rapid.SampledFrom([]kv.Operation{
			{Kind: kv.OperationPut, Key: key, Value: value}, {Kind: kv.OperationAppend, Key: key, Value: value},
			{Kind: kv.OperationDelete, Key: key}, buildPrefixDeletion(key[:2]),
		}).Draw(t, "operation")
	})
	rapid.Check(t, func(t *rapid.T) {
		published, batched := newDriverAtLevel(LevelCapacity), newDriverAtLevel(LevelCapacity)
		applyBatch := func(batch []byte) *Update {
			update := published.applyBatch(0, batch)
			published.Machine = restoreState(t, published.State())
			batched.Apply(update.Index, EncodeEntry(0, batch))
			return update
		}
		var quotaBytes uint64
		for step := range 30 {
			if step%10 == 0 {
				quotaBytes = rapid.Uint64Range(0, 20_000).Draw(t, "quota")
				applyBatch(buildMemoryLimit(quotaBytes, 0))
			}
			request, before := rapid.SliceOfN(operations, 1, 4).Draw(t, "operations"), published.State().Tree
			editor := before.Edit()
			new(txn.WriteSet).ReplayOperations(editor, request, 1)
			reply := applyBatch(AppendCommit(nil, 1, published.buildBody(request...))).Commits[0].Reply
			if afterBytes := editor.Size().Footprint; afterBytes > max(quotaBytes, before.Size().Footprint) {
				requireMemoryRefusal(t, reply)
			} else {
				requireEqual(t, "result", reply.Result, kv.CodeOK)
			}
		}
		requireEqual(t, "digest", batched.Publish().Digest, published.State().Digest)
	})
}

func TestMemoryQuotaChecksEachStep(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.applyBatch(0, buildMemoryLimit(tree.ComputeFootprint(1, 1), 0))
	operations := []kv.Operation{buildPut("k", "oversized"), buildPut("k", "1")}
	requireMemoryRefusal(t, d.commitStepwise(operations))
	requireEqual(t, "result of the net growth", d.commitOperations(operations...).Result, kv.CodeOK)
}

func TestLeasesAndTTLsShareTheLeaseQuota(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	buildTimedPut := func(index int) kv.Operation {
		return kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint(index), TTL: time.Hour}
	}
	grant, usedBytes := kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Hour}, lease.OverheadBytes+2*lease.MeasureAttachment("1")
	d.applyBatch(0, buildMemoryLimit(1<<20, usedBytes))
	requireEqual(t, "result of a grant", d.commitOperations(grant).Result, kv.CodeOK)
	requireEqual(t, "result of two TTLs", d.commitOperations(buildTimedPut(1), buildTimedPut(2)).Result, kv.CodeOK)
	requireEqual(t, "lease bytes", d.State().GetMemoryUsage().LeaseBytes, usedBytes)
	requireMemoryRefusal(t, d.commitOperations(grant))
	requireMemoryRefusal(t, d.commitOperations(buildTimedPut(3)))

	d.applyBatch(0, buildMemoryLimit(1<<20, 0))
	for _, operation := range []kv.Operation{buildTimedPut(1), buildPut("plain", ""), buildPrefixDeletion("a/"), {Kind: kv.OperationDelete, Key: "2"}} {
		requireEqual(t, "result above a lowered quota", d.commitOperations(operation).Result, kv.CodeOK)
	}
	d.applyBatch(0, buildMemoryLimit(1<<20, usedBytes))
	requireEqual(t, "result after a deletion", d.commitOperations(buildTimedPut(3)).Result, kv.CodeOK)
}

func TestDigestCoversTheMemoryLimit(t *testing.T) {
	first, second := newDriverAtLevel(LevelCapacity), newDriverAtLevel(LevelCapacity)
	if first.applyBatch(0, buildMemoryLimit(1, 1)).Digest == second.applyBatch(0, buildMemoryLimit(2, 1)).Digest {
		t.Error("states with different memory limits have the same digest")
	}
}

func TestHistoryStaysWithinTheMembersMemory(t *testing.T) {
	d, snapshots := newDriverAtLevel(LevelCapacity), history.New(history.Limits{})
	overwriteValue := func(filler string) uint64 {
		update := d.applyOperations(buildPut("k", strings.Repeat(filler, 1<<20)))
		snapshots.Add(update.GetHistoryUpdate(), 0)
		return update.Version
	}
	pinned, recent := overwriteValue("a"), overwriteValue("b")
	if _, err := snapshots.Pin(pinned, 0); err != nil {
		t.Fatal(err)
	}
	newest := overwriteValue("c")
	listRetained := func() (versions []uint64) {
		snapshots.Expire(0)
		for _, version := range []uint64{pinned, recent, newest} {
			if _, isRetained := snapshots.Lookup(version); isRetained {
				versions = append(versions, version)
			}
		}
		return versions
	}
	requireEqual(t, "versions by default", listRetained(), []uint64{pinned, recent, newest})
	snapshots.SetMemory(history.Memory{LimitBytes: 16 << 10, NodeBytes: 1 << 30})
	requireEqual(t, "versions with a small window", listRetained(), []uint64{pinned, newest})
	snapshots.SetMemory(history.Memory{LimitBytes: 16 << 10, NodeBytes: 1 << 10})
	requireEqual(t, "versions with little memory for pins", listRetained(), []uint64{newest})
}
