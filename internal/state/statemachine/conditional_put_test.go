package statemachine

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

func buildPutIfAbsent(key, value string) kv.Operation {
	return kv.Operation{Kind: kv.OperationPutIfAbsent, Key: key, Value: []byte(value)}
}

func buildPutIfPresent(key, value string) kv.Operation {
	return kv.Operation{Kind: kv.OperationPutIfPresent, Key: key, Value: []byte(value)}
}

func TestConditionalPutSeesEarlierOperations(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.commitOperations(buildPut("a/old", ""))
	reply := d.commitOperations(
		buildPutIfPresent("a/new", "1"), buildPutIfAbsent("a/new", "2"), buildPutIfAbsent("a/new", "3"), buildAdd("a/new", 5),
		buildPutIfAbsent("a/old", "4"), buildPrefixDeletion("a/o"), buildPutIfPresent("a/old", "5"), buildPutIfAbsent("a/old", "6"))
	requireEqual(t, "results", reply.Results, []int64{0, 1, 0, 7, 0, 0, 1})
	requireEqual(t, "values", []string{d.readValue("a/new"), d.readValue("a/old")}, []string{"7", "6"})
}

func TestSkippedPutTakesAVersionAndChangesNothing(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	before := d.applyOperations(kv.Operation{Kind: kv.OperationPut, Key: "key", TTL: time.Second})
	withEndedLease := buildPutIfPresent("other", "")
	withEndedLease.Lease = 99
	update := d.applyOperations(buildPutIfAbsent("key", "new"), withEndedLease)
	requireEqual(t, "results", update.Commits[0].Reply.Results, []int64{0, 0})
	requireEqual(t, "version", update.Version, before.Version+1)
	requireEqual(t, "root", update.Tree.Root(), before.Tree.Root())
	requireEqual(t, "count of keys for watches", len(update.Keys), 0)
	requireEqual(t, "key count after the TTL", d.applyBatch(time.Second, nil).Tree.KeyCount(), 0)
}

func TestAppliedConditionalPutReplacesLifetime(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	expiring, withEndedLease := buildPutIfAbsent("expiring", "1"), buildPutIfAbsent("leased", "1")
	expiring.TTL, withEndedLease.Lease = time.Second, 99
	requireEqual(t, "result with an ended lease", d.commitOperations(withEndedLease).Result, kv.CodeLeaseExpired)
	d.commitOperations(expiring, kv.Operation{Kind: kv.OperationPut, Key: "permanent", TTL: time.Second})
	d.commitOperations(buildPutIfPresent("permanent", "2"))
	d.applyBatch(time.Second, nil)
	requireEqual(t, "values", []string{d.readValue("expiring"), d.readValue("permanent")}, []string{"", "2"})
}

func TestRetryOfConditionalPutGetsFirstResult(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	body := d.buildBody(buildPutIfAbsent("key", "1"), buildPutIfPresent("other", "1"))
	first := d.commitBody(body)
	d.commitOperations(buildPut("other", "2"))
	d.Machine = restoreState(t, d.State())
	retry := d.commitBody(body)
	requireEqual(t, "results", retry.Results, []int64{1, 0})
	requireEqual(t, "version", retry.Version, first.Version)
	requireEqual(t, "value", d.readValue("other"), "2")
}

func TestConditionalPutNeedsWriteGrantEvenIfSkipped(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.changePolicy(buildGrant(1), buildChange(kv.ChangeGrantRead, 1, "b/"))
	d.commitOperations(buildPut("a/key", ""), buildPut("b/key", ""), buildPut("c/key", ""))
	for key, expected := range map[string]kv.Code{"a/key": kv.CodeOK, "b/key": kv.CodePermissionDenied, "c/key": kv.CodePermissionDenied} {
		requireEqual(t, "skipped put of "+key, d.commitAs(1, buildPutIfAbsent(key, "")).Result, expected)
		requireEqual(t, "applied put of "+key, d.commitAs(1, buildPutIfPresent(key, "")).Result, expected)
	}
}

func TestOnlyAppliedPutCountsAgainstQuota(t *testing.T) {
	for _, quota := range []kv.PolicyChange{buildQuota("a/", 8), {Kind: kv.ChangeSetStoreQuota, Bytes: 8}} {
		d := newDriverAtLevel(LevelCapacity)
		d.changePolicy(quota)
		requireEqual(t, "put at the quota", d.commitOperations(buildPutIfAbsent("a/key", "123")).Result, kv.CodeOK)
		requireEqual(t, "skipped puts", d.commitOperations(buildPutIfAbsent("a/key", "1234"), buildPutIfPresent("a/new", "")).Result, kv.CodeOK)
		requireEqual(t, "larger value", d.commitOperations(buildPutIfPresent("a/key", "1234")).Result, kv.CodeQuotaExceeded)
		requireEqual(t, "further key", d.commitOperations(buildPutIfAbsent("a/new", "")).Result, kv.CodeQuotaExceeded)
	}
}

func TestConditionalPutNeedsLevelCapacity(t *testing.T) {
	d := newDriverAtLevel(LevelProvenance)
	// The message is part of the digest, so it must be that of release 0.8.0.
	requireEqual(t, "refusal", d.commitOperations(buildPutIfAbsent("key", "")).Message, "unknown operation kind 9")
	requireEqual(t, "version", d.State().Version, 0)
}
