package statemachine

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestCommitReportsSizesFromLevelIsolation(t *testing.T) {
	deletion := kv.Operation{Kind: kv.OperationDelete, Key: "key", ReportsSize: true}
	appendDigit := kv.Operation{Kind: kv.OperationAppend, Key: "key", Value: []byte("4"), ReportsSize: true}
	d := newDriver(Limits{})
	// The message is part of the digest, so it must be that of release 0.3.0.
	requireEqual(t, "refusal", d.commitOperations(buildPut("key", ""), appendDigit).Message, "unknown operation kind 38")

	d.applyBatch(0, AppendLevel(nil, LevelIsolation))
	reply := d.commitOperations(deletion, buildPut("key", ""), deletion, appendDigit, buildAdd("key", 6), appendDigit)
	requireEqual(t, "sums", reply.Results, []int64{kv.AbsentSize, 0, kv.AbsentSize, 10, 2})
	requireEqual(t, "value", d.readValue("key"), "104")
	requireEqual(t, "sums of a single deletion", d.commitOperations(deletion).Results, []int64{3})
}
