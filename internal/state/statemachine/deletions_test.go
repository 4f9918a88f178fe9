package statemachine

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/txn"
)

func (d *driver) commitIfUnchanged(key string, version uint64) kv.Code {
	d.sequence++
	return d.commitBody(encodeBody(d.sequence, d.index, kv.Txn{
		Conditions: []kv.Condition{{Kind: kv.ConditionUnchangedSince, Key: key, Version: version}},
		Operations: []kv.Operation{buildPut("other", "")},
	})).Result
}

func TestUnchangedSinceSeesKeyThatWasCreatedAndDeleted(t *testing.T) {
	const key = "job/1/lock"
	var manyDeletions []kv.Operation
	for index := range txn.MaxDeletionCount {
		manyDeletions = append(manyDeletions, kv.Operation{Kind: kv.OperationDelete, Key: fmt.Sprint("other/", index)})
	}
	create, remove := buildPut(key, ""), kv.Operation{Kind: kv.OperationDelete, Key: key}
	for name, test := range map[string]struct {
		operations []kv.Operation
		expected   kv.Code
	}{
		"other keys":      {[]kv.Operation{manyDeletions[0], buildPrefixDeletion("job/10/")}, kv.CodeOK},
		"put":             {[]kv.Operation{create}, kv.CodeConditionFailed},
		"delete":          {[]kv.Operation{create, remove}, kv.CodeConditionFailed},
		"prefix":          {[]kv.Operation{create, buildPrefixDeletion("job/")}, kv.CodeConditionFailed},
		"raw prefix":      {[]kv.Operation{create, buildPrefixDeletion("jo")}, kv.CodeConditionFailed},
		"expiry":          {[]kv.Operation{{Kind: kv.OperationPut, Key: key, TTL: time.Second}}, kv.CodeConditionFailed},
		"evicted records": {append([]kv.Operation{create, remove}, manyDeletions...), kv.CodeConditionFailed},
	} {
		for _, level := range []FeatureLevel{LevelIsolation, LevelAccounting} {
			d := newDriver(Limits{})
			requireEqual(t, "result below LevelIsolation", d.commitIfUnchanged(key, 0), kv.CodeInvalidArgument)
			d.applyBatch(0, AppendLevel(nil, level))
			version := d.commitOperations(buildPut("present", "")).Version
			d.commitOperations(test.operations...)
			d.applyBatch(2*time.Second, nil)
			d.Machine = restoreState(t, d.State())
			requireEqual(t, "result after "+name, d.commitIfUnchanged(key, version), test.expected)
			requireEqual(t, "result for a present key after "+name, d.commitIfUnchanged("present", version), kv.CodeOK)
		}
	}
}

func TestUnchangedSinceSeesExactlyThePrefixDeletionsOfItsKey(t *testing.T) {
	const key = "job/1/lock"
	for prefix, expected := range map[string]kv.Code{
		"tmp": kv.CodeOK, "job/10": kv.CodeOK, "job/1/locks": kv.CodeOK, "job/2/": kv.CodeOK,
		"jo": kv.CodeConditionFailed, "job/1/": kv.CodeConditionFailed, key: kv.CodeConditionFailed,
	} {
		d := newDriver(Limits{})
		d.applyBatch(0, AppendLevel(nil, LevelAccounting))
		version := d.commitOperations(buildPut("present", "")).Version
		deletedVersion := d.commitOperations(buildPut(key, ""), buildPrefixDeletion(prefix)).Version
		if expected == kv.CodeOK {
			version = d.commitOperations(kv.Operation{Kind: kv.OperationDelete, Key: key}).Version
			deletedVersion = d.commitOperations(buildPrefixDeletion(prefix)).Version
		}
		for range 2 {
			requireEqual(t, "result before the deletion of "+prefix, d.commitIfUnchanged(key, version), expected)
			requireEqual(t, "result after the deletion of "+prefix, d.commitIfUnchanged(key, deletedVersion), kv.CodeOK)
			d.Machine = restoreState(t, d.State())
		}
	}
}

func TestUnchangedSinceSeesDeletionBeforeLevelAccounting(t *testing.T) {
	const key = "job/1/lock"
	for _, deletion := range []kv.Operation{{Kind: kv.OperationDelete, Key: key}, buildPrefixDeletion("job/")} {
		d := newDriver(Limits{})
		d.applyBatch(0, AppendLevel(nil, LevelFencing))
		version := d.commitOperations(buildPut(key, "")).Version
		deletedVersion := d.commitOperations(deletion).Version
		d.commitOperations(buildPut("present", ""))
		d.applyBatch(0, AppendLevel(nil, LevelAccounting))
		requireEqual(t, "result before the deletion", d.commitIfUnchanged(key, version), kv.CodeConditionFailed)
		requireEqual(t, "result after the deletion", d.commitIfUnchanged(key, deletedVersion), kv.CodeOK)
	}
}
