package statemachine

import (
	"math"
	"strconv"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

func TestRefusedCommitAppliesNothing(t *testing.T) {
	tests := map[string]struct {
		operation kv.Operation
		expected  kv.Code
	}{
		"add to text":           {buildAdd("text", 1), kv.CodeInvalidArgument},
		"add to an empty value": {buildAdd("empty", 1), kv.CodeInvalidArgument},
		"add to a large value":  {buildAdd("large", 1), kv.CodeInvalidArgument},
		"overflow":              {buildAdd("max", 1), kv.CodeInvalidArgument},
		"underflow":             {buildAdd("min", -1), kv.CodeInvalidArgument},
		"append past the limit": {kv.Operation{Kind: kv.OperationAppend, Key: "large", Value: []byte("x")}, kv.CodeTooLarge},
		"empty key":             {buildPut("", "x"), kv.CodeInvalidArgument},
		"long key":              {buildPut(strings.Repeat("k", kv.MaxKeyBytes+1), "x"), kv.CodeTooLarge},
		"unterminated prefix":   {kv.Operation{Kind: kv.OperationDeletePrefix, Key: "job"}, kv.CodeInvalidArgument},
		"unknown kind":          {kv.Operation{Kind: 99, Key: "k"}, kv.CodeInvalidArgument},
	}
	d := newDriver(Limits{})
	before := d.applyOperations(buildPut("text", "abc"), buildPut("empty", ""), buildAdd("max", math.MaxInt64),
		buildAdd("min", math.MinInt64), buildPut("large", strings.Repeat("1", kv.MaxValueBytes)))
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			update := d.applyOperations(buildPut("first", "x"), test.operation)
			requireEqual(t, "result", update.Commits[0].Reply.Result, test.expected)
			requireEqual(t, "version", update.Version, 1)
			requireEqual(t, "root", update.Tree.Root(), before.Tree.Root())
		})
	}
}

func TestMalformedInputIsRefusedOrSkipped(t *testing.T) {
	d := newDriver(Limits{})
	requireEqual(t, "result of a malformed body", d.commitBody([]byte("x")).Result, kv.CodeInvalidArgument)
	future := encodeBody(99, 1000, kv.Txn{Operations: []kv.Operation{buildPut("a", "1")}})
	requireEqual(t, "result of a future RecentIndex", d.commitBody(future).Result, kv.CodeInvalidArgument)

	batch := AppendCommit(nil, 1, d.buildBody(buildPut("a", "1")))
	batch = AppendCommit(batch, 2, d.buildBody(buildPut("b", "1")))
	requireEqual(t, "keys of a truncated batch", d.applyBatch(0, batch[:len(batch)-1]).Keys, []string{"a"})

	d.Apply(10, []byte{0, 1, 2})
	d.Apply(11, nil)
	update := d.Publish()
	requireEqual(t, "index and version", []uint64{update.Index, update.Version}, []uint64{11, 1})
}

func TestQuotaRefusesOnlyGrowth(t *testing.T) {
	d := newDriver(Limits{QuotaBytes: 10})
	requireEqual(t, "put up to the quota", d.commitOperations(buildPut("a/b", "1234567")).Result, kv.CodeOK)
	requireEqual(t, "put past the quota", d.commitOperations(buildPut("c", "")).Result, kv.CodeQuotaExceeded)
	requireEqual(t, "overwrite of equal size", d.commitOperations(buildPut("a/b", "7654321")).Result, kv.CodeOK)
	requireEqual(t, "deletion", d.commitOperations(buildPrefixDeletion("a/")).Result, kv.CodeOK)
	requireEqual(t, "put after the deletion", d.commitOperations(buildPut("c", "")).Result, kv.CodeOK)
}

func TestDuplicateOfFailureStaysFailed(t *testing.T) {
	d := newDriver(Limits{})
	body := encodeBody(100, 0, kv.Txn{
		Conditions: []kv.Condition{{Kind: kv.ConditionAbsent, Key: "b"}, {Kind: kv.ConditionValueEquals, Key: "a", Value: []byte("1")}},
		Operations: []kv.Operation{buildPut("b", "1")},
	})
	requireEqual(t, "first reply", d.commitBody(body), wire.CommitReply{Result: kv.CodeConditionFailed, FailedCondition: 1, LogIndex: 1})
	d.commitOperations(buildPut("a", "1"))
	requireEqual(t, "second reply", d.commitBody(body), wire.CommitReply{Result: kv.CodeConditionFailed, FailedCondition: 1, LogIndex: 3})
}

func TestRetryNeverAppliesTwiceAcrossEviction(t *testing.T) {
	const commitCount = 12_000
	for name, limits := range map[string]Limits{"count": {CommitRecordCount: 5000}, "bytes": {CommitRecordBytes: 150_000}} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(limits)
			bodies := make([][]byte, commitCount)
			for index := range bodies {
				bodies[index] = d.buildBody(buildAdd("counter", 1))
				d.Apply(d.index+1, EncodeEntry(0, AppendCommit(nil, 1, bodies[index])))
			}
			d.Publish()
			d.Machine = restoreState(t, d.State())
			recordedCount := 0
			for index, body := range bodies {
				if reply := d.commitBody(body); reply.Result != kv.CodeOutcomeUnknown || recordedCount > 0 {
					requireEqual(t, "sums of the duplicate", reply.Results, []int64{int64(index + 1)})
					recordedCount++
				}
			}
			requireEqual(t, "counter", d.readValue("counter"), strconv.Itoa(commitCount))
			if recordedCount < 4000 || recordedCount > 6000 {
				t.Fatalf("%d commits are recorded, expected about 5000", recordedCount)
			}
		})
	}
}

func TestSetStoreIDResets(t *testing.T) {
	d := newDriver(Limits{})
	requireEqual(t, "IsReset of the first update", d.Publish().IsReset, true)
	requireEqual(t, "IsReset of the second update", d.Publish().IsReset, false)
	d.SetStoreID(7)
	requireEqual(t, "exported store", restoreState(t, d.State()).State().Store, 7)
	update := d.Publish()
	requireEqual(t, "IsReset after SetStoreID", update.IsReset, true)
	requireEqual(t, "store", update.Store, 7)
}

func BenchmarkApply(b *testing.B) {
	const commitsPerEntry = 1000
	value := strings.Repeat("v", 150)
	for name, kind := range map[string]kv.OperationKind{"put": kv.OperationPut, "add": kv.OperationAdd} {
		b.Run(name, func(b *testing.B) {
			d := newDriver(Limits{})
			b.ReportAllocs()
			for count := 0; count < b.N; count += commitsPerEntry {
				b.StopTimer()
				d.Publish()
				var batch []byte
				for index := range commitsPerEntry {
					key := "job/" + strconv.FormatUint(replicated.HashNumbers(uint64(count+index))%100_000, 10)
					batch = AppendCommit(batch, 1, d.buildBody(kv.Operation{Kind: kind, Key: key, Value: []byte(value)}))
				}
				entry := EncodeEntry(0, batch)
				b.StartTimer()
				d.Apply(d.index+1, entry)
			}
		})
	}
}

func BenchmarkPublishWithoutWrites(b *testing.B) {
	d := newDriver(Limits{})
	b.ReportAllocs()
	for b.Loop() {
		d.Publish()
	}
}

func TestSkipPublishAdvancesState(t *testing.T) {
	eager, lazy := newDriver(Limits{}), newDriver(Limits{})
	entry := EncodeEntry(0, AppendCommit(nil, 1, eager.buildBody(buildPut("key", "value"))))
	eager.Apply(1, entry)
	lazy.Apply(1, entry)
	lazy.Publish()
	lazy.Apply(2, nil)
	lazy.SkipPublish()
	lazy.SkipPublish() // It waits for the previous call's tree.
	eager.Apply(2, nil)
	requireEqual(t, "digest", lazy.State().Digest, eager.Publish().Digest)
	requireEqual(t, "IsReset", lazy.Publish().IsReset, true)
}
