package statemachine

import (
	"fmt"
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
