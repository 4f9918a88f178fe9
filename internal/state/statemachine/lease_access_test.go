package statemachine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/txn"
)

func buildChange(kind kv.PolicyChangeKind, user uint32, prefix string) kv.PolicyChange {
	return kv.PolicyChange{Kind: kind, User: user, Prefix: []byte(prefix)}
}

func newDriverAtLevel(level FeatureLevel) *driver {
	d := newDriver(Limits{})
	d.applyBatch(0, AppendLevel(nil, level))
	return d
}

// startLeaseOfUser grants "a/" and "b/" to user 1, who attaches a key under each to a lease of one minute.
func startLeaseOfUser(level FeatureLevel) (*driver, kv.LeaseID) {
	d := newDriverAtLevel(level)
	d.changePolicy(buildGrant(1), buildChange(kv.ChangeGrantWrite, 1, "b/"))
	id := kv.LeaseID(d.commitAs(1, kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Minute}).Version)
	for _, key := range []string{"a/leased", "b/leased"} {
		d.commitAs(1, kv.Operation{Kind: kv.OperationPut, Key: key, Value: []byte("1"), Lease: id})
	}
	return d, id
}

func TestUserLosesControlOfLeaseWithItsGrant(t *testing.T) {
	for _, kind := range []kv.PolicyChangeKind{kv.ChangeRevoke, kv.ChangeGrantRead} {
		d, id := startLeaseOfUser(LevelAdministration)
		d.changePolicy(buildChange(kind, 1, "b/"))
		requireEqual(t, "renewal at the earlier level", d.renewAs(1, id), time.Minute)
		d.applyBatch(0, AppendLevel(nil, LevelIsolation))
		revocation := kv.Operation{Kind: kv.OperationRevokeLease, Lease: id}
		requireEqual(t, "revocation", d.commitAs(1, revocation).Result, kv.CodePermissionDenied)
		d.applyBatch(59*time.Second, nil)
		requireEqual(t, "renewal", d.renewAs(1, id), wire.DeniedTTL)
		requireEqual(t, "value before the deadline", d.readValue("b/leased"), "1")
		d.applyBatch(time.Second, nil)
		requireEqual(t, "value at the deadline", d.readValue("b/leased"), "")
	}
}

func TestLeaseOfTwoJobsOutlivesTheFirstGrant(t *testing.T) {
	d, id := startLeaseOfUser(LevelAccounting)
	d.changePolicy(buildChange(kv.ChangeRevoke, 1, "a/"))
	d.applyBatch(59*time.Second, nil)
	requireEqual(t, "renewal", d.renewAs(1, id), time.Minute)
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "revoked key before its deadline", d.readValue("a/leased"), "1")
	d.applyBatch(time.Second, nil)
	requireEqual(t, "values at that deadline", []string{d.readValue("a/leased"), d.readValue("b/leased")}, []string{"", "1"})
	d.changePolicy(buildGrant(1), buildChange(kv.ChangeRevoke, 1, "b/"))
	requireEqual(t, "renewal with only a revoked key", d.renewAs(1, id), wire.DeniedTTL)
}

func TestLeaseIsNotRenewedWithoutItsLock(t *testing.T) {
	for level, expected := range map[FeatureLevel]time.Duration{LevelCapacity: time.Minute, LevelIntegrity: wire.DeniedTTL} {
		for _, kind := range []kv.PolicyChangeKind{kv.ChangeRevoke, kv.ChangeGrantRead} {
			for _, prefix := range []string{"b/before/", "b/lock/"} {
				for _, value := range []string{kv.LockMarker + "0123456789abcdef", "", "node7"} {
					d, id := startLeaseOfUser(level)
					put := kv.Operation{Kind: kv.OperationPutSequential, Key: prefix, Value: []byte(value), Lease: id}
					key := kv.FormatSequentialKey(prefix, d.commitAs(1, put).Version)
					d.changePolicy(buildChange(kind, 1, "b/"))
					requireEqual(t, "renewal", d.renewAs(1, id), expected)
					requireEqual(t, "repeated renewal", d.renewAs(1, id), expected)
					requireEqual(t, "revocation", d.commitAs(1, kv.Operation{Kind: kv.OperationRevokeLease, Lease: id}).Result, kv.CodeOK)
					requireEqual(t, "values", []string{d.readValue("a/leased"), d.readValue(key)}, []string{"", value})
					d.applyBatch(time.Minute, nil)
					requireEqual(t, "value at the deadline", d.readValue(key), "")
				}
			}
		}
	}
}

func TestLeaseIsNotRenewedWithoutARewrittenOrLaterContender(t *testing.T) {
	for _, suffix := range []string{"", ".00001"} {
		d, id := startLeaseOfUser(LevelIntegrity)
		put := kv.Operation{Kind: kv.OperationPutSequential, Key: "b/", Lease: id}
		first := kv.FormatSequentialKey("b/", d.commitAs(1, put, put).Version)
		other := map[string]string{"": first + ".00001", ".00001": first}[suffix]
		d.commitAs(1, kv.Operation{Kind: kv.OperationPut, Key: first + suffix, Lease: id}, kv.Operation{Kind: kv.OperationDelete, Key: other})
		d.changePolicy(buildChange(kv.ChangeGrantRead, 1, "b/"))
		requireEqual(t, "renewal", d.renewAs(1, id), wire.DeniedTTL)
	}
}

func TestLeaseIsRenewedWithoutKeyThatOnlyLooksSequential(t *testing.T) {
	d, id := startLeaseOfUser(LevelIntegrity)
	d.commitAs(1, kv.Operation{Kind: kv.OperationPut, Key: kv.FormatSequentialKey("b/", 1<<40), Lease: id})
	d.changePolicy(buildChange(kv.ChangeRevoke, 1, "b/"))
	requireEqual(t, "renewal", d.renewAs(1, id), time.Minute)
}

// The renewal shares an entry with the deletion, so the lease's index still has the deleted key.
func TestLeaseIsRenewableOnceItsRevokedKeysAreDeleted(t *testing.T) {
	d, id := startLeaseOfUser(LevelIsolation)
	d.changePolicy(buildChange(kv.ChangeRevoke, 1, "b/"))
	batch := AppendCommit(nil, 1, d.buildBody(buildPrefixDeletion("b/")))
	update := d.applyBatch(0, AppendRenewal(batch, 2, &wire.Renew{Leases: []kv.LeaseID{id}, Users: []uint32{1}}))
	requireEqual(t, "renewal", update.Renewals[0].Reply.TTLs, []time.Duration{time.Minute})
}

func TestKeyAttachedWithFullAccessNeedsNoGrant(t *testing.T) {
	d, id := startLeaseOfUser(LevelIsolation)
	d.commitAs(0, kv.Operation{Kind: kv.OperationPut, Key: "node/1", Value: []byte("1"), Lease: id}, buildAdd("node/1", 1))
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "renewal", d.renewAs(1, id), time.Minute)
	requireEqual(t, "value", d.readValue("node/1"), "2")
	d.commitAs(1, kv.Operation{Kind: kv.OperationRevokeLease, Lease: id})
	requireEqual(t, "value after the lease", d.readValue("node/1"), "")
}

func TestKeyAttachedWithFullAccessBeforeAnUpgradeNeedsNoGrant(t *testing.T) {
	d, id := startLeaseOfUser(LevelAdministration)
	d.commitAs(0, kv.Operation{Kind: kv.OperationPut, Key: "node/1", Value: []byte("1"), Lease: id})
	d.applyBatch(59*time.Second, AppendLevel(nil, LevelAccounting))
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "renewal", d.renewAs(1, id), time.Minute)
	d.applyBatch(59*time.Second, nil)
	requireEqual(t, "value", d.readValue("node/1"), "1")
}

func TestLifetimeOfRevokedUserDeletesNoLaterWrite(t *testing.T) {
	for level, expected := range map[FeatureLevel]string{LevelAdministration: "", LevelIsolation: "2"} {
		d, _ := startLeaseOfUser(level)
		for _, key := range []string{"a/timed", "b/timed"} {
			d.commitAs(1, kv.Operation{Kind: kv.OperationPut, Key: key, Value: []byte("1"), TTL: time.Minute})
		}
		d.changePolicy(buildChange(kv.ChangeRevoke, 1, "b/"), buildGrant(2), buildChange(kv.ChangeGrantWrite, 2, "b/"))
		d.Machine = restoreState(t, d.State())
		reply := d.commitAs(2, buildAdd("a/leased", 1), buildAdd("a/timed", 1), buildAdd("b/leased", 1), buildAdd("b/timed", 1))
		requireEqual(t, "sums", reply.Results, []int64{2, 2, 2, 2})
		d.applyBatch(time.Minute, nil)
		requireEqual(t, "values within the first user's grant", d.readValue("a/leased")+d.readValue("a/timed"), "")
		requireEqual(t, "values outside it", []string{d.readValue("b/leased"), d.readValue("b/timed")}, []string{expected, expected})
	}
}

func TestLifetimeFromBeforeAnUpgradeDeletesNoWriteOfTheNextUser(t *testing.T) {
	for _, isRevokedFirst := range []bool{false, true} {
		d, _ := startLeaseOfUser(LevelAdministration)
		for key, user := range map[string]uint32{"a/timed": 1, "b/timed": 1, "root/timed": 0} {
			d.commitAs(user, kv.Operation{Kind: kv.OperationPut, Key: key, Value: []byte("1"), TTL: time.Minute})
		}
		if !isRevokedFirst {
			d.applyBatch(0, AppendLevel(nil, LevelAccounting))
		}
		d.changePolicy(buildChange(kv.ChangeRevoke, 1, "b/"))
		d.applyBatch(0, AppendLevel(nil, LevelAccounting))
		d.changePolicy(buildChange(kv.ChangeGrantWrite, 2, "b/"))
		d.Machine = restoreState(t, d.State())
		d.commitAs(0, buildAdd("root/timed", 1))
		d.commitAs(1, buildAdd("a/leased", 1), buildAdd("a/timed", 1))
		d.commitAs(2, buildAdd("b/leased", 1), buildAdd("b/timed", 1))
		d.applyBatch(time.Minute, nil)
		requireEqual(t, "values whose writers kept their access", d.readValue("root/timed")+d.readValue("a/leased")+d.readValue("a/timed"), "")
		requireEqual(t, "values of the next user", []string{d.readValue("b/leased"), d.readValue("b/timed")}, []string{"2", "2"})
	}
}

func TestTTLFromBeforeAnUpgradeBelongsToItsLastWriter(t *testing.T) {
	const recordCount = 16
	d := newDriver(Limits{CommitRecordCount: recordCount})
	d.applyBatch(0, AppendLevel(nil, LevelAdministration))
	d.changePolicy(buildChange(kv.ChangeGrantWrite, 1, "a/"), buildChange(kv.ChangeGrantWrite, 2, "a/"))
	putWithTTL := func(user uint32, key string) {
		d.commitAs(user, kv.Operation{Kind: kv.OperationPut, Key: key, Value: []byte("1"), TTL: time.Minute})
	}
	putWithTTL(1, "a/unknown")
	for range recordCount {
		putWithTTL(0, "a/root")
	}
	putWithTTL(1, "a/revoked")
	putWithTTL(2, "a/own")
	d.commitAs(2, buildAdd("a/own", 1))
	d.changePolicy(buildChange(kv.ChangeRevoke, 1, "a/"))
	d.Machine = restoreState(t, d.State())
	d.applyBatch(0, AppendLevel(nil, LevelProvenance))
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "add with an unknown writer", d.commitAs(2, buildAdd("a/unknown", 1)).Result, kv.CodeInvalidArgument)
	putWithTTL(2, "a/unknown")
	requireEqual(t, "adds with known writers",
		d.commitAs(2, buildAdd("a/unknown", 1), buildAdd("a/root", 1), buildAdd("a/revoked", 1), buildAdd("a/own", 1)).Result, kv.CodeOK)
	d.applyBatch(time.Minute, nil)
	requireEqual(t, "values", []string{d.readValue("a/root"), d.readValue("a/own"), d.readValue("a/revoked")}, []string{"", "", "2"})
}

// Each path is the levels of the releases through which the store passes. User 1 sets the TTL at the first of them.
func TestTTLOfUnrecordedUserDeletesNoLaterWrite(t *testing.T) {
	for _, path := range [][]FeatureLevel{{}, {LevelIsolation}, {LevelFencing, LevelProvenance}, {LevelAccounting}, {LevelProvenance}} {
		d := newDriverAtLevel(LevelAdministration)
		d.changePolicy(buildChange(kv.ChangeGrantWrite, 1, "a/"))
		d.commitAs(1, kv.Operation{Kind: kv.OperationPut, Key: "a/log", Value: []byte("1"), TTL: time.Minute},
			kv.Operation{Kind: kv.OperationPut, Key: "a/clock", TTL: time.Minute})
		d.changePolicy(buildChange(kv.ChangeRevoke, 1, "a/"), buildChange(kv.ChangeGrantWrite, 2, "a/"))
		d.commitAs(2, buildAdd("a/log", 1))
		for _, level := range append(path, LevelCapacity) {
			d.applyBatch(0, AppendLevel(nil, level))
			d.Machine = restoreState(t, d.State())
		}
		for _, user := range []uint32{0, 2} {
			requireEqual(t, fmt.Sprint("add of user ", user, " after ", path), d.commitAs(user, buildAdd("a/log", 1)).Result, kv.CodeInvalidArgument)
		}
		d.commitAs(2, kv.Operation{Kind: kv.OperationPut, Key: "a/log", Value: []byte("5")})
		requireEqual(t, "add after a put", d.commitAs(2, buildAdd("a/log", 1)).Result, kv.CodeOK)
		d.applyBatch(time.Minute, nil)
		requireEqual(t, "value", d.readValue("a/log"), "6")
		requireEqual(t, "add after the expiry", d.commitAs(2, buildAdd("a/clock", 1)).Result, kv.CodeOK)
	}
}

func TestTTLThatProvablyHasItsWriterSurvivesTheRiseToCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		firstLevel FeatureLevel
		user       uint32
		earlier    kv.Operation
	}{
		"store without a policy":       {LevelAdministration, 0, buildAdd("a/other", 1)},
		"store that always recorded":   {LevelProvenance, 1, buildAdd("a/other", 1)},
		"key with a recorded deletion": {LevelAdministration, 1, kv.Operation{Kind: kv.OperationDeletePrefix, Key: "a/"}},
	} {
		d := newDriverAtLevel(test.firstLevel)
		if test.user != 0 {
			d.changePolicy(buildChange(kv.ChangeGrantWrite, test.user, "a/"))
		}
		d.commitAs(test.user, buildAdd("a/counter", 1))
		d.applyBatch(0, AppendLevel(nil, LevelProvenance))
		d.commitAs(test.user, test.earlier)
		d.commitAs(test.user, kv.Operation{Kind: kv.OperationPut, Key: "a/counter", Value: []byte("1"), TTL: time.Minute})
		d.applyBatch(0, AppendLevel(nil, LevelCapacity))
		requireEqual(t, name+": add", d.commitAs(test.user, buildAdd("a/counter", 1)).Result, kv.CodeOK)
		d.applyBatch(time.Minute, nil)
		requireEqual(t, name+": value after the TTL", d.readValue("a/counter"), "")
	}
}

func TestOnlyTheDerivedTreeSeedProvesThatWritersWereRecorded(t *testing.T) {
	for seedOffset, expected := range map[uint64]kv.Code{0: kv.CodeOK, 1: kv.CodeInvalidArgument} {
		d := newDriverAtLevel(LevelProvenance)
		d.changePolicy(buildChange(kv.ChangeGrantWrite, 1, "a/"))
		d.commitAs(1, kv.Operation{Kind: kv.OperationPut, Key: "a/counter", Value: []byte("1"), TTL: time.Minute})
		d.keys.EvaluateOperations(slices.Repeat([]kv.Operation{buildPrefixDeletion("b/")}, txn.MaxDeletionCount+1), d.version)
		d.keys.ApplyWrites(d.version, d.level)
		snapshot := &d.State().Snapshot
		d.applyBatch(0, snapshot.AppendRise(nil, LevelCapacity, snapshot.Tree.Seed()+seedOffset))
		requireEqual(t, "add", d.commitAs(1, buildAdd("a/counter", 1)).Result, expected)
	}
}
