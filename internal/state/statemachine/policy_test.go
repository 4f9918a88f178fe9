package statemachine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

func newAdministeredDriver(limits Limits) *driver {
	d := newDriver(limits)
	d.applyBatch(0, AppendLevel(nil, LevelAdministration))
	return d
}

func (d *driver) changePolicy(changes ...kv.PolicyChange) wire.CommitReply {
	return d.applyBatch(0, AppendPolicyChanges(nil, 1, changes)).Commits[0].Reply
}

// buildGrant grants the prefix "a/".
func buildGrant(user uint32) kv.PolicyChange {
	return kv.PolicyChange{Kind: kv.ChangeGrantWrite, User: user, Prefix: []byte("a/")}
}

func buildQuota(prefix string, quotaBytes uint64) kv.PolicyChange {
	return kv.PolicyChange{Kind: kv.ChangeSetQuota, Prefix: []byte(prefix), Bytes: quotaBytes}
}

// commitAs commits with the next sequence number.
func (d *driver) commitAs(user uint32, operations ...kv.Operation) wire.CommitReply {
	d.sequence++
	body := wire.CommitBody{ID: wire.CommitID{Sequence: d.sequence}, RecentIndex: d.index, Txn: kv.Txn{Operations: operations}, User: user}
	return d.commitBody(new(wire.Codec).Append(nil, &body))
}

func (d *driver) renewAs(user uint32, id kv.LeaseID) time.Duration {
	return d.applyBatch(0, AppendRenewal(nil, 1, &wire.Renew{Leases: []kv.LeaseID{id}, Users: []uint32{user}})).Renewals[0].Reply.TTLs[0]
}

func TestInitialLevelRefusesLaterCommandsAndKeepsItsFormat(t *testing.T) {
	d := newDriver(Limits{})
	requireEqual(t, "policy change", d.changePolicy(buildGrant(1)).Result, kv.CodeInvalidArgument)
	requireEqual(t, "commit with a user", d.commitAs(1, buildPut("a/b", "")).Result, kv.CodeInvalidArgument)
	skipping := newDriver(Limits{})
	skipping.applyBatch(0, nil)
	requireEqual(t, "digest", d.State().Digest, skipping.applyBatch(0, nil).Digest)
	requireEqual(t, "format", exportRecords(t, d.State())[0][1], 2)
	requireEqual(t, "imported level", restoreState(t, d.State()).State().Level, LevelInitial)

	d.applyBatch(0, AppendLevel(nil, LevelAdministration))
	requireEqual(t, "level after a lower one", d.applyBatch(0, AppendLevel(nil, LevelInitial)).Level, LevelAdministration)
	requireEqual(t, "format", exportRecords(t, d.State())[0][1], 3)
	requireEqual(t, "imported level", restoreState(t, d.State()).State().Level, LevelAdministration)
}

func TestNewerLevelOrEntryFormatStopsTheMachine(t *testing.T) {
	commit := AppendCommit(nil, 1, encodeBody(1, 0, kv.Txn{Operations: []kv.Operation{buildPut("a", "1")}}))
	for _, entry := range [][]byte{EncodeEntry(0, append(AppendLevel(nil, NewestLevel+1), commit...)), {entryFormat + 1}} {
		d := newDriver(Limits{})
		d.Apply(1, entry)
		if update := d.applyBatch(0, commit); !errors.Is(d.Err(), ErrNewerFormat) || update.Version != 0 || update.Index != 1 {
			t.Errorf("entry %x led to version %d, index %d and error %v, expected 0, 1 and %v", entry, update.Version, update.Index, d.Err(), ErrNewerFormat)
		}
	}
}

func TestPolicyTakesAVersionAndSurvivesACheckpoint(t *testing.T) {
	d := newAdministeredDriver(Limits{})
	reply := d.changePolicy(buildGrant(1), buildQuota("a/", 8), kv.PolicyChange{Kind: kv.ChangeSetStoreQuota, Bytes: 12})
	requireEqual(t, "reply", reply, wire.CommitReply{Version: 1})
	records := exportRecords(t, d.State())
	if _, err := importRecords(slices.DeleteFunc(records, func(record []byte) bool { return record[0] == replicated.RecordPolicy })); err == nil {
		t.Error("a checkpoint without its policy was imported")
	}
	for _, current := range []*driver{{Machine: restoreState(t, d.State())}, d} {
		requireEqual(t, "put within the quota", current.commitAs(1, buildPut("a/b", "12345")).Result, kv.CodeOK)
		requireEqual(t, "put past the prefix's quota", current.commitAs(0, buildPut("a/c", "")).Result, kv.CodeQuotaExceeded)
		requireEqual(t, "put past the store's quota", current.commitAs(0, buildPut("other", "")).Result, kv.CodeQuotaExceeded)
		requireEqual(t, "put outside the grant", current.commitAs(1, buildPut("b", "")).Result, kv.CodePermissionDenied)
		current.changePolicy(kv.PolicyChange{Kind: kv.ChangeRevokeUser, User: 1})
		requireEqual(t, "put after the revocation", current.commitAs(1, buildPut("a/b", "")).Result, kv.CodePermissionDenied)
	}
}

func TestCommitIDsOfRestrictedUsersAreDistinct(t *testing.T) {
	d := newAdministeredDriver(Limits{})
	d.changePolicy(buildGrant(1), buildGrant(2))
	for attempt := range 2 {
		for _, user := range []uint32{1, 2} {
			d.sequence = 0
			requireEqual(t, fmt.Sprintf("sums of attempt %d of user %d", attempt, user), d.commitAs(user, buildAdd("a/n", 1)).Results, []int64{int64(user)})
		}
		// A retry gets the recorded outcome, even after a revocation and a checkpoint.
		d.changePolicy(kv.PolicyChange{Kind: kv.ChangeRevokeUser, User: 1})
		d.Machine = restoreState(t, d.State())
	}
}

func TestRetryThroughOwnedAndRestrictingBrokersAppliesOnce(t *testing.T) {
	for _, users := range [][]uint32{{0, 1, 0}, {1, 0, 1}} {
		d := newAdministeredDriver(Limits{})
		d.changePolicy(buildGrant(1))
		for attempt, user := range users {
			d.sequence = 0
			requireEqual(t, fmt.Sprintf("sums of attempt %d of users %v", attempt, users), d.commitAs(user, buildAdd("a/n", 1)).Results, []int64{1})
			d.Machine = restoreState(t, d.State())
		}
		requireEqual(t, "counter", d.readValue("a/n"), "1")
	}
}

func TestRefusalByRestrictingBrokerIsFinalOnOwnedBroker(t *testing.T) {
	d := newAdministeredDriver(Limits{})
	for _, user := range []uint32{1, 0} {
		d.sequence = 0
		requireEqual(t, fmt.Sprintf("result of user %d", user), d.commitAs(user, buildAdd("a/n", 1)).Result, kv.CodePermissionDenied)
	}
}

func TestLeaseBelongsToItsUser(t *testing.T) {
	d := newAdministeredDriver(Limits{LeaseCount: 4})
	d.changePolicy(buildGrant(1), buildGrant(2))
	grant := kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Minute}
	id := kv.LeaseID(d.commitAs(1, grant).Version)
	d.commitAs(1, grant)
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "grant past the user's share", d.commitAs(1, grant).Result, kv.CodeQuotaExceeded)
	requireEqual(t, "grant of another user", d.commitAs(2, grant).Result, kv.CodeOK)
	requireEqual(t, "grant without a prefix", d.commitAs(3, grant).Result, kv.CodePermissionDenied)
	attach, revoke := kv.Operation{Kind: kv.OperationPut, Key: "a/b", Lease: id}, kv.Operation{Kind: kv.OperationRevokeLease, Lease: id}
	requireEqual(t, "attachment by another user", d.commitAs(2, attach).Result, kv.CodePermissionDenied)
	requireEqual(t, "revocation by another user", d.commitAs(2, revoke).Result, kv.CodePermissionDenied)
	requireEqual(t, "renewals", []time.Duration{d.renewAs(0, id), d.renewAs(1, id), d.renewAs(2, id)}, []time.Duration{time.Minute, time.Minute, wire.DeniedTTL})
	requireEqual(t, "attachment", d.commitAs(1, attach).Result, kv.CodeOK)
	d.changePolicy(kv.PolicyChange{Kind: kv.ChangeRevokeUser, User: 1})
	requireEqual(t, "renewal without a grant", d.renewAs(1, id), wire.DeniedTTL)
	requireEqual(t, "revocation with full access", d.commitAs(0, revoke).Result, kv.CodeOK)
}

// quotaModel decides quotas by summing every key.
type quotaModel struct {
	sizes, quotas          map[string]int
	creditsPrefixDeletions bool
}

func (m *quotaModel) measurePrefix(prefix string) (totalBytes int) {
	for key, size := range m.sizes {
		if strings.HasPrefix(key, prefix) {
			totalBytes += len(key) + size
		}
	}
	return totalBytes
}

func (m *quotaModel) applyOperations(operations []kv.Operation) kv.Code {
	next, growths := &quotaModel{sizes: maps.Clone(m.sizes)}, map[string]int{}
	for _, operation := range operations {
		for prefix := range m.quotas {
			growths[prefix] -= next.measurePrefix(prefix)
		}
		previous := maps.Clone(next.sizes)
		switch operation.Kind {
		case kv.OperationPut:
			next.sizes[operation.Key] = len(operation.Value)
		case kv.OperationPutIfAbsent, kv.OperationPutIfPresent:
			if _, exists := next.sizes[operation.Key]; exists == (operation.Kind == kv.OperationPutIfPresent) {
				next.sizes[operation.Key] = len(operation.Value)
			}
		case kv.OperationAppend:
			next.sizes[operation.Key] += len(operation.Value)
		case kv.OperationDelete:
			delete(next.sizes, operation.Key)
		default:
			maps.DeleteFunc(next.sizes, func(key string, _ int) bool { return strings.HasPrefix(key, operation.Key) })
		}
		credited := next
		if isPrefixDeletion(operation.Kind) && !m.creditsPrefixDeletions {
			credited = &quotaModel{sizes: previous}
		}
		for prefix := range m.quotas {
			growths[prefix] += credited.measurePrefix(prefix)
		}
	}
	for prefix, quotaBytes := range m.quotas {
		if growths[prefix] > 0 && m.measurePrefix(prefix)+growths[prefix] > quotaBytes {
			return kv.CodeQuotaExceeded
		}
	}
	m.sizes = next.sizes
	return kv.CodeOK
}

// One machine publishes each entry. The other publishes at random, and restarts from checkpoints.
func TestQuotasAgreeWithModelWhateverTheBatching(t *testing.T) {
	for _, level := range []FeatureLevel{LevelAdministration, LevelAccounting, LevelCapacity} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { checkQuotasAgainstModel(t, level) })
	}
}

func checkQuotasAgainstModel(t *testing.T, level FeatureLevel) {
	keys := rapid.StringMatching(`[ab]{1,3}`)
	kinds := []kv.OperationKind{kv.OperationPut, kv.OperationPut, kv.OperationAppend, kv.OperationDelete, kv.OperationDeleteRawPrefix}
	if level >= LevelCapacity {
		kinds = append(kinds, kv.OperationPutIfAbsent, kv.OperationPutIfPresent)
	}
	rapid.Check(t, func(t *rapid.T) {
		// The larger unit leaves more headroom than txn.MinBlindHeadroomBytes.
		unitBytes := rapid.SampledFrom([]int{1, 1, txn.MinBlindHeadroomBytes / 8}).Draw(t, "unit")
		eager, lazy, model := newDriverAtLevel(level), newDriverAtLevel(level), quotaModel{map[string]int{}, map[string]int{}, level >= LevelAccounting}
		for range 40 {
			var batch []byte
			expected := kv.CodeOK
			switch step := rapid.IntRange(0, 9).Draw(t, "step"); step {
			case 0:
				lazy.Publish()
				lazy.Machine = restoreState(t, lazy.State())
				continue
			case 1, 2:
				prefix, quotaBytes := keys.Draw(t, "prefix"), rapid.IntRange(1, 24).Draw(t, "quota")*unitBytes
				batch, model.quotas[prefix] = AppendPolicyChanges(nil, 1, wire.PolicyChanges{buildQuota(prefix, uint64(quotaBytes))}), quotaBytes
			default:
				operations := make([]kv.Operation, 1+step%3)
				for index := range operations {
					operations[index] = kv.Operation{Kind: rapid.SampledFrom(kinds).Draw(t, "kind"), Key: keys.Draw(t, "key")}
					operations[index].Value = make([]byte, rapid.IntRange(0, 4).Draw(t, "size")*unitBytes)
				}
				batch, expected = AppendCommit(nil, 1, eager.buildBody(operations...)), model.applyOperations(operations)
			}
			reply := eager.applyBatch(0, batch).Commits[0].Reply
			requireEqual(t, "result", reply.Result, expected)
			lazy.Apply(eager.index, EncodeEntry(0, batch))
			requireEqual(t, "reply without Publish", lazy.pending.Commits[len(lazy.pending.Commits)-1].Reply, reply)
		}
		requireEqual(t, "digest", lazy.Publish().Digest, eager.State().Digest)
	})
}

func TestCommitThatReplacesADirectoryGetsCredit(t *testing.T) {
	for _, quota := range []kv.PolicyChange{buildQuota("a/", 12), buildQuota("a/b/", 12), {Kind: kv.ChangeSetStoreQuota, Bytes: 12}} {
		d := newDriverAtLevel(LevelAccounting)
		d.changePolicy(quota)
		d.commitOperations(buildPut("a/b/old", "1234"))
		requireEqual(t, "result past the quota", d.commitOperations(buildPrefixDeletion("a/b/"), buildPut("a/b/new", "123456")).Result, kv.CodeQuotaExceeded)
		requireEqual(t, "result at the quota", d.commitOperations(buildPrefixDeletion("a/b/"), buildPut("a/b/new", "12345")).Result, kv.CodeOK)
	}
}

func TestQuotaRefusalOmitsTheSizeOfAnUnreadablePrefix(t *testing.T) {
	const withSize, withoutSize = `the commit adds 9 bytes to the 8 of prefix "a", and its quota is 10`,
		`the commit adds 9 bytes to prefix "a", which would exceed its quota of 10`
	for level, expectedMessage := range map[FeatureLevel]string{LevelCapacity: withSize, LevelIntegrity: withoutSize} {
		d := newDriverAtLevel(level)
		d.changePolicy(buildGrant(1), buildGrant(2), kv.PolicyChange{Kind: kv.ChangeGrantRead, User: 2, Prefix: []byte("a")}, buildQuota("a", 10))
		requireEqual(t, "put outside the grant", d.commitOperations(buildPut("ab", "secret")).Result, kv.CodeOK)
		for user, expected := range []string{withSize, expectedMessage, withSize} {
			requireEqual(t, fmt.Sprint("refusal of user ", user), d.commitAs(uint32(user), buildPut("a/b", "growth")).Message, expected)
		}
	}
}

func TestExpiryFreesQuota(t *testing.T) {
	d := newAdministeredDriver(Limits{})
	d.changePolicy(buildQuota("a/", 4))
	requireEqual(t, "put", d.commitOperations(kv.Operation{Kind: kv.OperationPut, Key: "a/b", TTL: time.Second}).Result, kv.CodeOK)
	requireEqual(t, "put before the expiry", d.commitOperations(buildPut("a/c", "")).Result, kv.CodeQuotaExceeded)
	d.applyBatch(time.Second, nil)
	requireEqual(t, "put after the expiry", d.commitOperations(buildPut("a/c", "")).Result, kv.CodeOK)
}

// BenchmarkPrefixQuotas applies batches of 64 puts to 1,000 jobs.
func BenchmarkPrefixQuotas(b *testing.B) {
	const jobCount, keyCount = 1000, 64
	for _, quotaBytes := range []uint64{0, 1 << 30, 8 << 10} {
		b.Run(fmt.Sprintf("quota=%d", quotaBytes), func(b *testing.B) {
			d := newAdministeredDriver(Limits{})
			for job := 0; job < jobCount && quotaBytes > 0; job++ {
				d.changePolicy(buildQuota(fmt.Sprintf("job/%d/", job), quotaBytes))
			}
			var batch []byte
			for count := 1; b.Loop(); count++ {
				key := fmt.Sprintf("job/%d/%d", count%jobCount, count/jobCount%keyCount)
				if batch = AppendCommit(batch, 1, d.buildBody(buildPut(key, strings.Repeat("v", 100)))); count%64 == 0 {
					d.applyBatch(0, batch)
					batch = nil
				}
			}
		})
	}
}

func TestIdentifiedChangesApplyAtMostOnce(t *testing.T) {
	d := newDriver(Limits{CommitRecordCount: 8})
	d.applyBatch(0, AppendLevel(nil, LevelAccounting))
	endJob := AppendIdentifiedChanges(nil, 1, IdentifiedChanges{
		ID: [16]byte{1}, RecentIndex: d.index, Changes: wire.PolicyChanges{{Kind: kv.ChangeEndJob, Prefix: []byte("job/1/")}},
	})
	first := d.applyBatch(0, endJob).Commits[0].Reply
	requireEqual(t, "result of the first attempt", first.Result, kv.CodeOK)
	d.commitOperations(buildPut("job/1/1/result", "confirmed"))
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "version of the retry", d.applyBatch(0, endJob).Commits[0].Reply.Version, first.Version)
	for range 16 {
		d.commitOperations(buildPut("other", ""))
	}
	requireEqual(t, "result after eviction", d.applyBatch(0, endJob).Commits[0].Reply.Result, kv.CodeSnapshotExpired)
	requireEqual(t, "value", d.readValue("job/1/1/result"), "confirmed")
}

func TestCommitIDMatchesAcrossUsersOnlyWithTheSameBody(t *testing.T) {
	for _, users := range [][2]uint32{{0, 218001}, {218001, 0}} {
		d := newDriverAtLevel(LevelAccounting)
		d.changePolicy(buildGrant(218001))
		recentIndex := d.index
		commitAddition := func(user uint32, key string, delta int64) []int64 {
			d.Machine = restoreState(t, d.State())
			body := wire.CommitBody{RecentIndex: recentIndex, Txn: kv.Txn{Operations: []kv.Operation{buildAdd(key, delta)}}, User: user}
			return d.commitBody(new(wire.Codec).Append(nil, &body)).Results
		}
		commitAddition(users[0], "a/first", 41)
		requireEqual(t, "sums of a retry through another broker", commitAddition(users[1], "a/first", 41), []int64{41})
		requireEqual(t, "sums of another transaction", commitAddition(users[1], "a/second", 1), []int64{1})
		requireEqual(t, "values", []string{d.readValue("a/first"), d.readValue("a/second")}, []string{"41", "1"})
	}
}

func TestRateBelongsToItsGrantFromLevelCapacity(t *testing.T) {
	grant := buildGrant(1)
	rate := kv.PolicyChange{Kind: kv.ChangeSetRate, User: 1, Prefix: grant.Prefix, Bytes: 50}
	requireEqual(t, "refusal at level 6", newDriverAtLevel(LevelProvenance).changePolicy(grant, rate).Message, "unknown policy change kind 10")

	d, other := newDriverAtLevel(LevelCapacity), newDriverAtLevel(LevelCapacity)
	requireRate := func(subject string, expected uint32) {
		t.Helper()
		policy := restoreState(t, d.State()).State().Policy
		requireEqual(t, "rate after "+subject, wire.NewPolicy(policy).Grants[0].Rate, expected)
		requireEqual(t, "HasRates after "+subject, []bool{policy.HasRates(), d.State().Policy.HasRates()}, []bool{expected > 0, expected > 0})
	}
	requireEqual(t, "code without a grant", d.changePolicy(rate).Result, kv.CodeNotFound)
	d.changePolicy(grant, rate)
	requireRate("the grant", 50)
	other.changePolicy(grant)
	requireEqual(t, "checksum covers the rate", d.rules.GetChecksum() != other.rules.GetChecksum(), true)
	requireEqual(t, "code of a job's start", d.changePolicy(kv.PolicyChange{Kind: kv.ChangeStartJob, User: 1, Prefix: grant.Prefix}).Result, kv.CodeOK)
	requireRate("a job's start", 50)
	d.changePolicy(grant)
	requireRate("another grant", 0)
}
