package statemachine

import (
	"fmt"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func buildJobStart(user uint32, prefix string) []kv.PolicyChange {
	return []kv.PolicyChange{buildChange(kv.ChangeGrantWrite, user, prefix), buildQuota(prefix, 1<<30)}
}

func (d *driver) startJob(user uint32, prefix string) kv.Code {
	return d.changePolicy(buildJobStart(user, prefix)...).Result
}

func TestEndedJobsLeaveNoPolicy(t *testing.T) {
	d := newDriverAtLevel(NewestLevel)
	for job := range 30_000 {
		prefix := fmt.Sprintf("job/%d/1/", job)
		requireEqual(t, "grant of "+prefix, d.startJob(1, prefix), kv.CodeOK)
		d.changePolicy(buildChange([]kv.PolicyChangeKind{kv.ChangeRevoke, kv.ChangeRevokeUser}[job%2], 1, prefix))
	}
	requireEqual(t, "policy", *d.rules.GetPolicy(), kv.Policy{Version: d.version})
}

func TestOnlyQuotaOfAGrantEndsWithTheLastGrant(t *testing.T) {
	d := newDriverAtLevel(LevelAdministration)
	d.startJob(1, "earlier/")
	d.applyBatch(0, AppendLevel(nil, LevelIsolation))
	d.changePolicy(buildQuota("job/", 1<<30))
	d.startJob(1, "job/")
	d.startJob(1, "job/1/")
	d.changePolicy(buildQuota("job/1/", 8))
	d.changePolicy(buildChange(kv.ChangeGrantWrite, 2, "job/1/part/"))
	d.changePolicy(buildChange(kv.ChangeRevokeUser, 1, ""))
	requireEqual(t, "put of the remaining user", d.commitAs(2, buildPut("job/1/part/a", "")).Result, kv.CodeQuotaExceeded)
	d.Machine = restoreState(t, d.State())
	d.changePolicy(buildChange(kv.ChangeRevoke, 2, "job/1/part/"))
	requireEqual(t, "quotas", slices.Collect(d.rules.GetPolicy().FindQuotasWithin("")), []kv.Quota{{Prefix: "earlier/", Bytes: 1 << 30}, {Prefix: "job/", Bytes: 1 << 30}})
}

func TestGrantStartsWhenItsUserGainsAccess(t *testing.T) {
	d := newDriverAtLevel(LevelIsolation)
	first := d.changePolicy(buildGrant(1)).Version
	d.changePolicy(buildChange(kv.ChangeGrantRead, 1, "a/"))
	d.changePolicy(buildChange(kv.ChangeGrantWrite, 1, "a/inner/"))
	d.changePolicy(buildChange(kv.ChangeRevoke, 1, "a/"))
	second := d.changePolicy(buildGrant(1)).Version
	access := restoreState(t, d.State()).rules.GetPolicy().GetAccess(1)
	for key, expected := range map[string]uint64{"a/inner/key": first, "a/key": second} {
		requireEqual(t, "start version of "+key, access.FindStartVersion([]byte(key)), expected)
	}
	for version, expected := range map[uint64]kv.Code{second - 1: kv.CodeSnapshotExpired, second: kv.CodeOK} {
		txn := kv.Txn{Conditions: []kv.Condition{{Kind: kv.ConditionUnchangedSince, Key: "a/key", Version: version}}}
		requireEqual(t, "check of "+txn.Conditions[0].String(), kv.CodeOf(access.CheckTxn(&txn)), expected)
	}
}

// BenchmarkJobTurnover starts one job and ends another, while others run.
func BenchmarkJobTurnover(b *testing.B) {
	for _, runningCount := range []int{0, 1000, 10_000} {
		b.Run(fmt.Sprintf("running=%d", runningCount), func(b *testing.B) {
			d := newDriverAtLevel(NewestLevel)
			describeJob := func(job int) (user uint32, prefix string) { return uint32(1 + job%100), fmt.Sprintf("job/%d/", job) }
			var changes []kv.PolicyChange
			for job := range runningCount {
				changes = append(changes, buildJobStart(describeJob(job))...)
			}
			for batch := range slices.Chunk(changes, kv.MaxPolicyChanges) {
				d.changePolicy(batch...)
			}
			for job := 0; b.Loop(); job++ {
				requireEqual(b, "grant", d.startJob(describeJob(job+runningCount)), kv.CodeOK)
				user, prefix := describeJob(job)
				d.changePolicy(buildChange(kv.ChangeRevoke, user, prefix))
			}
			requireEqual(b, "quota count", len(slices.Collect(d.rules.GetPolicy().FindQuotasWithin(""))), runningCount)
		})
	}
}
