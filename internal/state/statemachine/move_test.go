package statemachine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

func buildMove(source, destination string, limit int64) kv.Operation {
	return kv.Operation{Kind: kv.OperationMove, Key: source, Value: []byte(destination), Delta: limit}
}

func buildCopy(source, destination string) kv.Operation {
	return kv.Operation{Kind: kv.OperationCopy, Key: source, Value: []byte(destination), Delta: kv.AllKeys}
}

func buildRangeDeletion(start, end string) kv.Operation {
	return kv.Operation{Kind: kv.OperationDeleteRange, Key: start, Value: []byte(end)}
}

func (d *driver) putNumberedKeys(prefix string, count int, lease kv.LeaseID) {
	puts := make([]kv.Operation, count)
	for index := range puts {
		puts[index] = kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("%s%06d", prefix, index), Lease: lease}
	}
	d.commitOperations(puts...)
}

// commitIfPrefixUnchanged writes only a key outside every directory.
func (d *driver) commitIfPrefixUnchanged(prefix string, version uint64) kv.Code {
	d.sequence++
	return d.commitBody(encodeBody(d.sequence, d.index, kv.Txn{
		Conditions: []kv.Condition{{Kind: kv.ConditionPrefixUnchangedSince, Key: prefix, Version: version}},
		Operations: []kv.Operation{buildPut("probe", "")},
	})).Result
}

func TestRetryOfMoveGetsFirstResult(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.putNumberedKeys("a/", 5, 0)
	operations := []kv.Operation{buildMove("a/", "b/", 2)}
	body := d.buildBody(operations...)
	d.commitBody(body)
	d.Machine = restoreState(t, d.State())
	retry := d.commitBody(body)
	results, _ := retry.Results.Unpack(operations, retry.Version)
	requireEqual(t, "results", results, []kv.Result{{Kind: kv.ResultTransfer, Count: 2, Keys: []string{"b/000000", "b/000001"}}})
	requireEqual(t, "keys", listKeys(d.State().Tree), []string{"a/000002", "a/000003", "a/000004", "b/000000", "b/000001"})
}

func TestResultsOfMovesAreBounded(t *testing.T) {
	for _, addCount := range []int{0, kv.MaxCommitOperations - 3} {
		d := newDriverAtLevel(LevelCapacity)
		d.putNumberedKeys("a/", 10_000, 0)
		operations := []kv.Operation{buildMove("a/", "b/", kv.AllKeys), buildMove("b/", "c/", 7)}
		for range addCount {
			operations = append(operations, buildAdd("sum", 1))
		}
		reply := d.commitOperations(operations...)
		var decoded wire.CommitReply
		requireEqual(t, "decoding error", new(wire.Codec).Parse(new(wire.Codec).Append(nil, &reply), &decoded), nil)
		results, isValid := decoded.Results.Unpack(operations, reply.Version)
		requireEqual(t, "validity", isValid, true)
		requireEqual(t, "counts", []int{results[0].Count, results[1].Count}, []int{10_000, 7})
		requireEqual(t, "first key", results[0].Keys[0], "b/000000")
		requireEqual(t, "words of names", len(reply.Results)-len(operations), kv.ComputeNameWords(len(operations)))
	}
}

func TestRefusedMoveAppliesNothing(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.putNumberedKeys("many/", kv.MaxCommitOperations, 0)
	d.commitOperations(buildPut("a/1", ""), buildPut("a/"+strings.Repeat("k", kv.MaxKeyBytes-2), ""), buildPut("b/1", ""))
	d.commitOperations(buildPut("large/1", strings.Repeat("v", kv.MaxValueBytes)))
	before := d.State()
	for name, test := range map[string]struct {
		operations []kv.Operation
		expected   kv.Code
	}{
		"same prefix":        {[]kv.Operation{buildMove("a/", "a/", 1)}, kv.CodeInvalidArgument},
		"inner destination":  {[]kv.Operation{buildCopy("a/", "a/b/")}, kv.CodeInvalidArgument},
		"outer destination":  {[]kv.Operation{buildMove("a/b/", "a/", 1)}, kv.CodeInvalidArgument},
		"raw prefix":         {[]kv.Operation{buildMove("a/", "c", 1)}, kv.CodeInvalidArgument},
		"zero limit":         {[]kv.Operation{buildMove("a/", "c/", 0)}, kv.CodeInvalidArgument},
		"reversed range":     {[]kv.Operation{buildRangeDeletion("b", "a")}, kv.CodeInvalidArgument},
		"existing key":       {[]kv.Operation{buildMove("a/", "b/", 1)}, kv.CodeKeyExists},
		"long key":           {[]kv.Operation{buildMove("a/", "cc/", 2)}, kv.CodeTooLarge},
		"long sequential":    {[]kv.Operation{{Kind: kv.OperationPutSequential, Key: strings.Repeat("k", 998) + "/"}}, kv.CodeTooLarge},
		"too many keys":      {[]kv.Operation{buildMove("b/", "c/", 1), buildMove("many/", "d/", kv.AllKeys)}, kv.CodeTooLarge},
		"too many bytes":     {[]kv.Operation{buildCopy("large/", "c/"), buildCopy("large/", "d/")}, kv.CodeTooLarge},
		"ended target lease": {[]kv.Operation{{Kind: kv.OperationMove, Key: "b/", Value: []byte("c/"), Delta: 1, Lease: 99}}, kv.CodeLeaseExpired},
	} {
		d.applyBatch(time.Minute, nil) // The previous case may have used the share of range work.
		requireEqual(t, name, d.commitOperations(append([]kv.Operation{buildPut("first", "")}, test.operations...)...).Result, test.expected)
		requireEqual(t, "root after "+name, d.State().Tree.Root(), before.Tree.Root())
	}
	d.applyBatch(time.Minute, nil)
	requireEqual(t, "move of the most keys", d.commitOperations(buildMove("many/", "d/", kv.AllKeys)).Result, kv.CodeOK)
}

func TestManyMovesOfOneSourceVisitEachKeyOnce(t *testing.T) {
	const keyCount = 20_000
	for _, storedCount := range []int{0, keyCount / 2, keyCount} {
		d := newDriverAtLevel(LevelCapacity)
		d.putNumberedKeys("pending/", max(storedCount, 1), 0)
		var operations []kv.Operation
		var expectedKeys []string
		for index := storedCount; index < keyCount; index++ {
			operations = append(operations, buildPut(fmt.Sprintf("pending/%06d", index), ""))
		}
		for index := range keyCount {
			destination := fmt.Sprintf("running/%06d/", index)
			operations = append(operations, buildMove("pending/", destination, 1))
			expectedKeys = append(expectedKeys, fmt.Sprintf("%s%06d", destination, index))
		}
		requireEqual(t, "refusal", d.commitOperations(operations...).Message, "")
		requireEqual(t, "keys", listKeys(d.State().Tree), expectedKeys)
	}
}

func TestLargeMovesGetOnlyTheirShareOfTime(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.putNumberedKeys("a/", 50_000, 0)
	requireEqual(t, "first move", d.commitOperations(buildMove("a/", "b/", kv.AllKeys)).Result, kv.CodeOK)
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "second move", d.commitOperations(buildMove("b/", "a/", kv.AllKeys)).Result, kv.CodeOverloaded)
	requireEqual(t, "large condition", d.commitIfPrefixUnchanged("b/", d.version), kv.CodeOverloaded)
	requireEqual(t, "small move", d.commitOperations(buildMove("b/", "c/", 100)).Result, kv.CodeOK)
	requireEqual(t, "small condition", d.commitIfPrefixUnchanged("c/", d.version), kv.CodeOK)
	d.applyBatch(time.Second, nil)
	requireEqual(t, "later move", d.commitOperations(buildMove("b/", "a/", kv.AllKeys)).Result, kv.CodeOK)
}

func TestRangeOperationsNeedGrantsOnAllTheirKeys(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.changePolicy(buildGrant(1), buildChange(kv.ChangeGrantRead, 1, "b/"))
	for _, test := range []struct {
		operation kv.Operation
		isAllowed bool
	}{
		{buildMove("a/1/", "a/2/", 1), true}, {buildMove("b/", "a/", 1), false}, {buildMove("a/", "b/", 1), false},
		{buildCopy("b/", "a/"), true}, {buildCopy("c/", "a/"), false}, {buildCopy("a/", "b/"), false},
		{buildRangeDeletion("a/1", "a/9"), true}, {buildRangeDeletion("a/", "a0"), true}, {buildRangeDeletion("a/1", "a0"), true},
		{buildRangeDeletion("a/", "a0\x00"), false}, {buildRangeDeletion("a", "a/9"), false}, {buildRangeDeletion("a/", "b/"), false},
		{kv.Operation{Kind: kv.OperationPutSequential, Key: "a/"}, true}, {kv.Operation{Kind: kv.OperationPutSequential, Key: "b/"}, false},
	} {
		expected := map[bool]kv.Code{true: kv.CodeOK, false: kv.CodePermissionDenied}[test.isAllowed]
		requireEqual(t, fmt.Sprintf("%+v", test.operation), d.commitAs(1, test.operation).Result, expected)
	}
	access := d.rules.GetPolicy().GetAccess(1)
	for prefix, expected := range map[string]kv.Code{"b/": kv.CodeOK, "c/": kv.CodePermissionDenied} {
		txn := kv.Txn{Conditions: []kv.Condition{{Kind: kv.ConditionPrefixUnchangedSince, Key: prefix, Version: d.version}}}
		requireEqual(t, "condition on "+prefix, kv.CodeOf(access.CheckTxn(&txn)), expected)
	}
	early := kv.Txn{Conditions: []kv.Condition{{Kind: kv.ConditionPrefixUnchangedSince, Key: "b/"}}}
	requireEqual(t, "condition from before the grant", kv.CodeOf(access.CheckTxn(&early)), kv.CodeSnapshotExpired)
}

func TestQuotasCountTheResultOfMoves(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.changePolicy(buildQuota("a/", 10))
	d.commitOperations(buildPut("a/1/k", "12345"), buildPut("b/k", "1"))
	requireEqual(t, "move within a full quota", d.commitOperations(buildMove("a/1/", "a/2/", 1)).Result, kv.CodeOK)
	requireEqual(t, "move to a longer key", d.commitOperations(buildMove("a/2/", "a/33/", 1)).Result, kv.CodeQuotaExceeded)
	requireEqual(t, "copy", d.commitOperations(buildCopy("a/2/", "a/3/")).Result, kv.CodeQuotaExceeded)
	requireEqual(t, "move into the quota", d.commitOperations(buildMove("b/", "a/", 1)).Result, kv.CodeQuotaExceeded)
	requireEqual(t, "exchange", d.commitOperations(buildMove("b/", "a/", 1), buildMove("a/2/", "c/", 1)).Result, kv.CodeOK)
	sequential := kv.Operation{Kind: kv.OperationPutSequential, Key: "a/"}
	requireEqual(t, "sequential put", d.commitOperations(sequential).Result, kv.CodeQuotaExceeded)
}

func TestMovedKeyKeepsItsDeadline(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.commitOperations(kv.Operation{Kind: kv.OperationPut, Key: "a/k", TTL: 2 * time.Second})
	d.applyBatch(time.Second, nil)
	d.commitOperations(buildCopy("a/", "copy/"), buildMove("a/", "b/", 1), buildPut("a/k", ""))
	requireEqual(t, "keys before the deadline", listKeys(d.applyBatch(time.Second-1, nil).Tree), []string{"a/k", "b/k", "copy/k"})
	requireEqual(t, "keys at the deadline", listKeys(d.applyBatch(1, nil).Tree), []string{"a/k", "copy/k"})
}

func TestMoveLeavesKeyCountOfLeaseWithinLimit(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	id := d.grantLease(time.Minute)
	d.putNumberedKeys("a/", kv.MaxLeaseKeys, id)
	requireEqual(t, "move of a full lease", d.commitOperations(buildMove("a/", "b/", kv.AllKeys)).Result, kv.CodeOK)
	replacement := kv.Operation{Kind: kv.OperationPut, Key: "b/000000", Lease: id}
	requireEqual(t, "move and put of its source", d.commitOperations(buildMove("b/", "c/", 1), replacement).Result, kv.CodeTooLarge)
	requireEqual(t, "key count after the expiry", d.applyBatch(time.Minute, nil).Tree.KeyCount(), 0)
}

func TestMoveRespectsOwnersOfLeases(t *testing.T) {
	d, id := startLeaseOfUser(LevelCapacity)
	d.changePolicy(buildGrant(2))
	move := buildMove("a/", "c/", kv.AllKeys)
	d.changePolicy(buildChange(kv.ChangeGrantWrite, 2, "c/"))
	requireEqual(t, "move of another user's leased key", d.commitAs(2, move).Result, kv.CodePermissionDenied)
	requireEqual(t, "move with full access", d.commitAs(0, move).Result, kv.CodeOK)
	requireEqual(t, "renewal by the owner", d.renewAs(1, id), time.Minute)
	requireEqual(t, "key count after the expiry", d.applyBatch(time.Minute, nil).Tree.KeyCount(), 0)
}

func TestRangeDeletionTakesFewWritesAndKeepsBarriers(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.putNumberedKeys("log/", 50_000, 0)
	update := d.applyOperations(buildRangeDeletion("log/000007", "log/049993"))
	requireEqual(t, "key count", update.Tree.KeyCount(), 14)
	if count := len(update.Keys) + len(update.Prefixes); count > 100 {
		t.Fatalf("the deletion has %d writes, expected at most 100", count)
	}
	d.sendArrival("log/barrier", 0, 2, 0)
	requireEqual(t, "barrier events", len(d.applyOperations(buildRangeDeletion("a", "z")).Barriers), 0)
}

func TestPrefixConditionSurvivesDeletionsElsewhere(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	since := d.commitOperations(buildPut("job/1/k", ""), buildPut("job/2/k", "")).Version
	d.commitOperations(kv.Operation{Kind: kv.OperationDelete, Key: "job/2/k"})
	deleteKeys := func(format string) {
		var batch []byte
		for index := range txn.MaxDirectoryRecords + 1 {
			batch = AppendCommit(batch, 1, d.buildBody(kv.Operation{Kind: kv.OperationDelete, Key: fmt.Sprintf(format, index)}))
		}
		d.applyBatch(0, batch)
		d.Machine = restoreState(t, d.State())
	}
	deleteKeys("job/queue/%d")
	requireEqual(t, "unchanged prefix", d.commitIfPrefixUnchanged("job/1/", since), kv.CodeOK)
	requireEqual(t, "emptied prefix", d.commitIfPrefixUnchanged("job/2/", since), kv.CodeConditionFailed)
	deleteKeys("other/%d/k")
	requireEqual(t, "emptied prefix past the horizon", d.commitIfPrefixUnchanged("job/2/", since), kv.CodeConditionFailed)
	requireEqual(t, "recent version", d.commitIfPrefixUnchanged("job/2/", d.version), kv.CodeOK)
}

func TestPrefixConditionSeesExpiriesDeepKeysAndEarlierLevels(t *testing.T) {
	d := newDriverAtLevel(LevelProvenance)
	deep := strings.Repeat("d/", txn.MaxDirectoryDepth+3)
	since := d.commitOperations(buildPut("old/k", "")).Version
	d.commitOperations(buildPrefixDeletion("old/"))
	d.applyBatch(0, AppendLevel(nil, LevelCapacity))
	requireEqual(t, "deletion before the rise", d.commitIfPrefixUnchanged("old/", since), kv.CodeConditionFailed)
	since = d.commitOperations(kv.Operation{Kind: kv.OperationPut, Key: deep + "k", TTL: time.Second}).Version
	requireEqual(t, "before the expiry", d.commitIfPrefixUnchanged(deep, since), kv.CodeOK)
	d.applyBatch(time.Second, nil)
	requireEqual(t, "after the expiry", d.commitIfPrefixUnchanged(deep, since), kv.CodeConditionFailed)
}

func TestRangeOperationsNeedLevelCapacity(t *testing.T) {
	d := newDriverAtLevel(LevelProvenance)
	// The messages are part of the digest, so they must be those of release 0.8.0.
	for kind := kv.OperationPutSequential; kind <= kv.OperationCopyOverwriting; kind++ {
		requireEqual(t, "refusal", d.commitOperations(kv.Operation{Kind: kind, Key: "a"}).Message, fmt.Sprint("unknown operation kind ", kind))
	}
	requireEqual(t, "condition", d.commitIfPrefixUnchanged("a/", 0), kv.CodeInvalidArgument)
}

// BenchmarkClaims executes batches of commits that each move the head of a queue.
func BenchmarkClaims(b *testing.B) {
	for _, batchSize := range []int{20, 200, 20_000} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			d := newDriverAtLevel(LevelCapacity)
			d.putNumberedKeys("a/", kv.MaxCommitOperations, 0)
			source, destination, batch := "a/", "b/", []byte(nil)
			for count := 1; b.Loop(); count++ {
				batch = AppendCommit(batch, 1, d.buildBody(buildMove(source, destination, 1)))
				if count%batchSize == 0 {
					d.applyBatch(0, batch)
					batch = nil
				}
				if count%kv.MaxCommitOperations == 0 {
					source, destination = destination, source
				}
			}
		})
	}
}

// BenchmarkLargeTransfers executes and publishes a commit of the most keys.
func BenchmarkLargeTransfers(b *testing.B) {
	for name, kind := range map[string]kv.OperationKind{"move": kv.OperationMove, "copy": kv.OperationCopyOverwriting} {
		b.Run(name, func(b *testing.B) {
			d := newDriverAtLevel(LevelCapacity)
			d.putNumberedKeys("queue/pending/", kv.MaxCommitOperations, 0)
			for source, destination := "queue/pending/", "queue/running/"; b.Loop(); source, destination = destination, source {
				body := d.buildBody(kv.Operation{Kind: kind, Key: source, Value: []byte(destination), Delta: kv.AllKeys})
				requireEqual(b, "result", d.applyBatch(time.Minute, AppendCommit(nil, 1, body)).Commits[0].Reply.Result, kv.CodeOK)
			}
		})
	}
}

func TestTransfersOmitKeysOfLocks(t *testing.T) {
	lockValue := kv.LockMarker + strings.Repeat("0", kv.LockValueBytes-len(kv.LockMarker))
	for level, expected := range map[replicated.Level][]string{
		replicated.LevelCapacity:  {"a/3", "a/4", "a/5", "b/1", "b/2", "b/3", "b/4", "b/5", "c/1", "c/2"},
		replicated.LevelIntegrity: {"a/5", "b/2", "b/4", "b/5", "c/2", "c/4"},
	} {
		d, snapshots := newDriverAtLevel(level), history.New(history.Limits{WindowBytes: 1 << 30})
		puts := []kv.Operation{buildPut("a/1", lockValue), buildPut("a/2", ""), buildPut("a/3", lockValue), buildPut("a/4", ""), buildPut("a/5", "")}
		snapshots.Add(d.applyOperations(puts...).GetHistoryUpdate(), 0)
		batch := AppendCommit(nil, 1, d.buildBody(buildCopy("a/", "b/"), buildMove("a/", "c/", 2)))
		update := d.applyBatch(0, AppendCommit(batch, 2, d.buildBody(buildPut(expected[0], ""))))
		snapshots.Add(update.GetHistoryUpdate(), 0)
		requireEqual(t, "keys", listKeys(d.State().Tree), expected)
		replayed, err := snapshots.Pin(update.Commits[0].Reply.Version, 0)
		requireEqual(t, "error of the replay", err, nil)
		requireEqual(t, "replayed keys", listKeys(replayed), expected)
	}
}
