package statemachine

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func (d *driver) commitStepwise(operations []kv.Operation) wire.CommitReply {
	d.sequence++
	return d.commitBody(encodeBody(d.sequence, d.index, kv.Txn{Operations: operations, ChecksQuotasStepwise: true}))
}

func TestCommitWithQuotaMarkerSucceedsOnlyIfEachOperationDoes(t *testing.T) {
	quotas := []kv.PolicyChange{buildQuota("a/", 12), {Kind: kv.ChangeSetStoreQuota, Bytes: 12}}
	writes := rapid.Custom(func(t *rapid.T) kv.Operation {
		key, value := rapid.StringMatching(`a/[xyz]`).Draw(t, "key"), strings.Repeat("1", rapid.IntRange(1, 10).Draw(t, "size"))
		return rapid.SampledFrom([]kv.Operation{buildPut(key, value), buildAdd(key, 1000), {Kind: kv.OperationDelete, Key: key}}).Draw(t, "write")
	})
	rapid.Check(t, func(t *rapid.T) {
		// The initial keys may already exceed the quota.
		initial, quota := rapid.SliceOfN(writes, 1, 4).Draw(t, "initial"), rapid.SampledFrom(quotas).Draw(t, "quota")
		separate, merged := newDriverAtLevel(LevelAccounting), newDriverAtLevel(LevelAccounting)
		for _, d := range []*driver{separate, merged} {
			d.commitOperations(initial...)
			d.changePolicy(quota)
		}
		operations, expected := rapid.SliceOfN(writes, 2, 5).Draw(t, "operations"), kv.CodeOK
		if slices.ContainsFunc(operations, func(operation kv.Operation) bool { return separate.commitOperations(operation).Result != kv.CodeOK }) {
			expected = kv.CodeQuotaExceeded
		}
		requireEqual(t, "result", merged.commitStepwise(operations).Result, expected)
	})
}

func TestQuotaMarkerAppliesFromLevelAccounting(t *testing.T) {
	for level, expected := range map[FeatureLevel]kv.Code{LevelFencing: kv.CodeOK, LevelAccounting: kv.CodeQuotaExceeded} {
		d := newDriverAtLevel(level)
		d.changePolicy(buildQuota("a/", 8))
		operations := []kv.Operation{buildPut("a/key", "oversized"), buildPut("a/key", "1")}
		requireEqual(t, "result without the marker", d.commitOperations(operations...).Result, kv.CodeOK)
		requireEqual(t, "result with the marker", d.commitStepwise(operations).Result, expected)
	}
}
