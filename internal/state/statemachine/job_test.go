package statemachine

import (
	"encoding/binary"
	"flag"
	"fmt"
	"runtime"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/policy"
)

var turnoverJobCount = flag.Int("job-count", 2000, "number of jobs in TestEndedJobsLeaveNoState")

func (d *driver) applyJobStart(user uint32, prefix string) kv.Code {
	return d.changePolicy(kv.PolicyChange{Kind: kv.ChangeStartJob, User: user, Prefix: []byte(prefix), Bytes: 1 << 10}).Result
}

func (d *driver) applyJobEnd(prefix string) kv.Code {
	return d.changePolicy(buildChange(kv.ChangeEndJob, 0, prefix)).Result
}

// putLeasedKeys grants a lease of a day, and attaches keys to it.
func (d *driver) putLeasedKeys(t *testing.T, user uint32, keys ...string) kv.LeaseID {
	id := kv.LeaseID(d.commitAs(user, kv.Operation{Kind: kv.OperationGrantLease, TTL: 24 * time.Hour}).Version)
	for _, key := range keys {
		requireEqual(t, "put of "+key, d.commitAs(user, kv.Operation{Kind: kv.OperationPut, Key: key, Lease: id}).Result, kv.CodeOK)
	}
	return id
}

func TestEndedJobsLeaveNoState(t *testing.T) {
	d, runningCount := newDriverAtLevel(NewestLevel), *turnoverJobCount/100
	for job := range *turnoverJobCount + runningCount {
		if user, prefix := uint32(1+job), fmt.Sprintf("job/%d/0/", job); job < *turnoverJobCount {
			requireEqual(t, "start", d.applyJobStart(user, prefix), kv.CodeOK)
			d.putLeasedKeys(t, user, prefix+"alive")
			d.commitAs(user, buildPut(prefix+"address", "node7"), kv.Operation{Kind: kv.OperationPut, Key: prefix + "hint", TTL: time.Hour})
			requireEqual(t, "pending arrival", d.sendArrival(prefix+"ready", d.readRound(prefix+"ready"), 2, 0).IsPending, true)
		}
		if job >= runningCount {
			requireEqual(t, "end", d.applyJobEnd(fmt.Sprintf("job/%d/", job-runningCount)), kv.CodeOK)
		}
		if job%100_000 == 0 && job > 0 {
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			t.Logf("%d jobs: %d MiB of heap", job, memory.HeapAlloc>>20)
		}
	}
	d.applyBatch(0, nil)
	requireEqual(t, "policy", *d.rules.GetPolicy(), kv.Policy{Version: d.version})
	for name, size := range map[string]int{
		"data bytes": int(d.State().Tree.DataBytes()), "quota usages": d.keys.CountQuotaUsages(), "rules checksum": int(d.rules.GetRulesChecksum()),
		"rounds": d.barriers.GetUsage().RoundCount, "round deadlines": d.barriers.GetUsage().DeadlineCount, "attachment bytes": int(d.leases.GetUsage().KeyBytes),
		"leases": d.leases.GetUsage().LeaseCount, "lease deadlines": d.leases.GetUsage().DeadlineCount, "leased keys": d.leases.GetUsage().LeasedKeyCount, "lease users": d.leases.GetUsage().UserCount,
	} {
		requireEqual(t, name, size, 0)
	}
}

func TestJobChangesAreIdempotentAndSpareOtherJobs(t *testing.T) {
	d := newDriverAtLevel(LevelAdministration)
	requireEqual(t, "start below its level", d.applyJobStart(1, "job/1/"), kv.CodeInvalidArgument)
	d.changePolicy(buildQuota("job/", 1<<20))
	d.applyBatch(0, AppendLevel(nil, LevelIsolation))
	restoreState(t, d.State())
	d.applyJobStart(1, "job/10/")
	before := d.rules.GetPolicy()
	d.applyJobStart(1, "job/1/")
	started := d.rules.GetRulesChecksum()
	own, shared := d.putLeasedKeys(t, 1, "job/1/a", "job/1/b", "job/10/deleted/a"), d.putLeasedKeys(t, 1, "job/1/c", "job/10/c")
	d.commitOperations(buildPrefixDeletion("job/10/deleted/"))
	d.sendArrival("job/1/ready", 0, 4, 0, 2)
	d.sendArrival("job/10/ready", 0, 2, 1)
	requireEqual(t, "repeated start", d.applyJobStart(1, "job/1/"), kv.CodeOK)
	requireEqual(t, "start for another user", d.applyJobStart(2, "job/1/"), kv.CodeConditionFailed)
	requireEqual(t, "end of a raw prefix", d.applyJobEnd("job/1"), kv.CodeInvalidArgument)
	requireEqual(t, "rules checksum", d.rules.GetRulesChecksum(), started)

	d.applyBatch(time.Second, nil)
	inspection, _ := d.State().InspectPrefix("job/1/", 1)
	requireEqual(t, "barriers", inspection.Barriers, []kv.OpenBarrier{{Name: "job/1/ready", Size: 4, MissingCount: 2, MissingRanks: []uint32{1, 3}}})
	requireEqual(t, "leases", inspection.Leases, []kv.LeaseSummary{
		{ID: own, User: 1, TTL: 24 * time.Hour, RenewalAge: time.Second, KeyCount: 2, FirstKey: "job/1/a"},
		{ID: shared, User: 1, TTL: 24 * time.Hour, RenewalAge: time.Second, KeyCount: 1, FirstKey: "job/1/c"},
	})
	for range 2 {
		requireEqual(t, "end", d.applyJobEnd("job/1/"), kv.CodeOK)
		expected := *before
		expected.Version = d.version
		requireEqual(t, "policy", *d.rules.GetPolicy(), expected)
		requireEqual(t, "TTLs", []time.Duration{d.renewAs(1, own), d.renewAs(1, shared)}, []time.Duration{0, 24 * time.Hour})
		requireEqual(t, "data bytes", d.State().Tree.DataBytes(), uint64(len("job/10/c")))
		inspection, _ = d.State().InspectPrefix("job/", 0)
		requireEqual(t, "barriers", inspection.Barriers, []kv.OpenBarrier{{Name: "job/10/ready", Size: 2, MissingCount: 1, MissingRanks: []uint32{0}}})
		d.Machine = restoreState(t, d.State())
	}
	_, err := d.State().InspectPrefix("job/1/", 1)
	requireEqual(t, "inspection after the end", kv.CodeOf(err), kv.CodePermissionDenied)
}

func TestJobOfRootReservesItsPrefix(t *testing.T) {
	for level, expected := range map[FeatureLevel]kv.Code{LevelIsolation: kv.CodeOK, LevelFencing: kv.CodeConditionFailed} {
		d := newDriverAtLevel(level)
		for range 2 {
			requireEqual(t, "start for root", d.applyJobStart(0, "job/1/"), kv.CodeOK)
		}
		d.Machine = restoreState(t, d.State())
		requireEqual(t, "start for another user", d.applyJobStart(1, "job/1/"), expected)
		d.applyJobEnd("job/1/")
		requireEqual(t, "start after the end", d.applyJobStart(2, "job/1/"), kv.CodeOK)
	}
}

func (d *driver) applyTimedJobChange(time CommandTime, kind kv.PolicyChangeKind, prefix string) kv.Code {
	identified := IdentifiedChanges{RecentIndex: d.index, Time: time, Changes: wire.PolicyChanges{buildChange(kind, 1, prefix)}}
	binary.LittleEndian.PutUint64(identified.ID[:], d.index)
	return d.applyBatch(0, AppendIdentifiedChanges(nil, 1, identified)).Commits[0].Reply.Result
}

func TestJobCommandDoesNotUndoALaterOne(t *testing.T) {
	d := newDriverAtLevel(LevelAccounting)
	for _, step := range []struct {
		time     CommandTime
		kind     kv.PolicyChangeKind
		prefix   string
		expected kv.Code
	}{
		{CommandTime{TermIndex: 2, Nanoseconds: 5}, kv.ChangeStartJob, "job/1/1/", kv.CodeOK},
		{CommandTime{TermIndex: 1, Nanoseconds: 9}, kv.ChangeEndJob, "job/1/", kv.CodeConditionFailed},
		{CommandTime{TermIndex: 2, Nanoseconds: 4}, kv.ChangeEndJob, "job/1/", kv.CodeConditionFailed},
		{CommandTime{TermIndex: 2, Nanoseconds: 4}, kv.ChangeEndJob, "job/1/0/", kv.CodeOK},
		{CommandTime{TermIndex: 2, Nanoseconds: 8}, kv.ChangeEndJob, "job/1/", kv.CodeOK},
		{CommandTime{TermIndex: 2, Nanoseconds: 7}, kv.ChangeEndJob, "job/1/", kv.CodeOK},
		{CommandTime{TermIndex: 2, Nanoseconds: 6}, kv.ChangeStartJob, "job/1/2/", kv.CodeConditionFailed},
	} {
		requireEqual(t, fmt.Sprint("result of ", step), d.applyTimedJobChange(step.time, step.kind, step.prefix), step.expected)
		d.Machine = restoreState(t, d.State())
	}
	for range policy.MaxJobRecordCount {
		d.applyTimedJobChange(CommandTime{TermIndex: 3, Nanoseconds: 0}, kv.ChangeEndJob, "job/2/")
	}
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "result after the eviction", d.applyTimedJobChange(CommandTime{TermIndex: 2, Nanoseconds: 6}, kv.ChangeStartJob, "job/1/2/"), kv.CodeSnapshotExpired)
}

func TestDelayedJobCommandOutlastsReplacementOfAllJobs(t *testing.T) {
	const jobCount = 19000
	d := newDriverAtLevel(LevelProvenance)
	for index := range jobCount {
		for _, kind := range []kv.PolicyChangeKind{kv.ChangeStartJob, kv.ChangeEndJob} {
			d.applyTimedJobChange(CommandTime{TermIndex: 2, Nanoseconds: int64(index)}, kind, fmt.Sprintf("job/%d/0/", index))
		}
	}
	d.Machine = restoreState(t, d.State())
	delayed := CommandTime{TermIndex: 1, Nanoseconds: 0}
	requireEqual(t, "unrelated end", d.applyTimedJobChange(delayed, kv.ChangeEndJob, "job/a/"), kv.CodeOK)
	requireEqual(t, "unrelated start", d.applyTimedJobChange(delayed, kv.ChangeStartJob, "job/b/"), kv.CodeOK)
	requireEqual(t, "conflicting end", d.applyTimedJobChange(delayed, kv.ChangeEndJob, "job/0/"), kv.CodeConditionFailed)

	for index := range policy.MaxJobRecordCount {
		d.applyTimedJobChange(CommandTime{TermIndex: 3, Nanoseconds: 0}, kv.ChangeEndJob, fmt.Sprintf("job/%01000d/", index))
	}
	byteCount := d.jobs.GetByteCount()
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "restored size", d.jobs.GetByteCount(), min(byteCount, policy.MaxJobLogBytes))
	requireEqual(t, "end after the eviction", d.applyTimedJobChange(delayed, kv.ChangeEndJob, "job/0/"), kv.CodeSnapshotExpired)
}
