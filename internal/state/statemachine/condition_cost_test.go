package statemachine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/txn"
)

func TestConditionOnAbsentKeyCountsHashedPrefixes(t *testing.T) {
	const prefixCount = 1000
	d := newCostDriver(NewestLevel)
	d.commitOperations(buildPut("a", ""))
	condition := kv.Condition{Kind: kv.ConditionUnchangedSince, Key: strings.Repeat("k", kv.MaxKeyBytes), Version: d.version}
	measureScans := func(expectedResult kv.Code) int {
		d.sequence++
		request := kv.Txn{Conditions: []kv.Condition{condition}, Operations: []kv.Operation{buildPut("a", "")}}
		update := d.applyBatch(0, AppendCommit(nil, 1, new(wire.Codec).Append(nil, &wire.CommitBody{ID: wire.CommitID{Sequence: d.sequence}, RecentIndex: d.index, Txn: request})))
		requireEqual(t, "result", update.Commits[0].Reply.Result, expectedResult)
		return update.Cost.ScannedCount
	}
	for length := range prefixCount {
		d.commitOperations(kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: strings.Repeat("x", length+1)})
	}
	requireEqual(t, "hashed prefixes", measureScans(kv.CodeOK), prefixCount)
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "hashed prefixes after a restart", measureScans(kv.CodeOK), prefixCount)

	// A restarted member lacks the tags of evicted records, so those must not count.
	for index := range 2 {
		d.commitOperations(repeatOperation(kv.Operation{Kind: kv.OperationDelete, Key: fmt.Sprint(index, "/")}, txn.MaxDeletionCount/2)...)
	}
	requireEqual(t, "hashed prefixes below the horizon", measureScans(kv.CodeConditionFailed), 0)
}

func TestHashedPrefixesOfOneCommitAreLimitedFromLevelIntegrity(t *testing.T) {
	const prefixCount, maxConditionCount = 1000, 1 << 23 / 1000
	for _, variant := range []struct {
		level          FeatureLevel
		kind           kv.ConditionKind
		conditionCount int
		expected       kv.Code
	}{
		{NewestLevel, kv.ConditionUnchangedSince, maxConditionCount, kv.CodeOK},
		{NewestLevel, kv.ConditionUnchangedSince, maxConditionCount + 1, kv.CodeTooLarge},
		{NewestLevel, kv.ConditionPrefixUnchangedSince, maxConditionCount + 1, kv.CodeTooLarge},
		{LevelCapacity, kv.ConditionUnchangedSince, maxConditionCount + 1, kv.CodeOK},
	} {
		d := newCostDriver(variant.level)
		condition := kv.Condition{Kind: variant.kind, Key: strings.Repeat("k", kv.MaxKeyBytes-1) + "/", Version: d.version}
		for length := range prefixCount {
			d.commitOperations(kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: strings.Repeat("x", length+1)})
		}
		request := kv.Txn{Conditions: slices.Repeat([]kv.Condition{condition}, variant.conditionCount), Operations: []kv.Operation{buildPut("a", "")}}
		body := new(wire.Codec).Append(nil, &wire.CommitBody{RecentIndex: d.index, Txn: request})
		requireEqual(t, fmt.Sprintf("result of %+v", variant), d.applyBatch(0, AppendCommit(nil, 1, body)).Commits[0].Reply.Result, variant.expected)
	}
}

func TestVisitsCountInlineValues(t *testing.T) {
	const keyCount = 100
	for valueBytes, expectedCount := range map[int]int{63: keyCount, 200: 4 * keyCount, kv.MaxInlineBytes: 9 * keyCount, kv.MaxInlineBytes + 1: keyCount} {
		d := newCostDriver(NewestLevel)
		d.commitOperations(repeatOperation(kv.Operation{Kind: kv.OperationPut, Key: "a/", Value: make([]byte, valueBytes)}, keyCount)...)
		for _, request := range []kv.Txn{
			{Conditions: []kv.Condition{{Kind: kv.ConditionPrefixUnchangedSince, Key: "a/", Version: d.version}}, Operations: []kv.Operation{buildPut("k", "")}},
			{Operations: []kv.Operation{{Kind: kv.OperationCopy, Key: "a/", Value: []byte("b/"), Delta: kv.AllKeys}}},
		} {
			d.sequence++
			body := new(wire.Codec).Append(nil, &wire.CommitBody{ID: wire.CommitID{Sequence: d.sequence}, RecentIndex: d.index, Txn: request})
			requireEqual(t, fmt.Sprintf("visits of values of %d bytes", valueBytes), d.applyBatch(0, AppendCommit(nil, 1, body)).Cost.ScannedCount, expectedCount)
		}
	}
}
