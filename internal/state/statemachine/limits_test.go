package statemachine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/lease"
)

func TestLimitsGrowWithTheMemoryFromLevelCapacity(t *testing.T) {
	const unscaledCount = 8
	limits := Limits{LeaseCount: unscaledCount, LeasedKeyBytes: unscaledCount * lease.MeasureAttachment("key/000")}
	for level, scale := range map[FeatureLevel]int{LevelProvenance: 1, LevelCapacity: 3} {
		d := newDriver(limits)
		d.applyBatch(0, AppendLevel(nil, level))
		d.setMemoryBytes(3 * unscaledMemoryBytes)
		countAccepted := func(submit func(index int) wire.CommitReply) (acceptedCount int) {
			for submit(acceptedCount).Result == kv.CodeOK {
				acceptedCount++
			}
			return acceptedCount
		}
		requireEqual(t, "lease count", countAccepted(func(int) wire.CommitReply {
			return d.commitOperations(kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Minute})
		}), scale*unscaledCount)
		requireEqual(t, "count of keys with a TTL", countAccepted(func(index int) wire.CommitReply {
			return d.commitOperations(buildLeasedPut(fmt.Sprintf("key/%03d", index), 0, time.Minute))
		}), scale*unscaledCount)
	}
}

func TestGrantsAndQuotasHaveSeparateLimitsFromLevelCapacity(t *testing.T) {
	const ruleBytes = 1 << 10
	for level, expectedCount := range map[FeatureLevel]int{LevelProvenance: kv.MaxPolicyBytes / ruleBytes / 2, LevelCapacity: kv.MaxPolicyBytes / ruleBytes} {
		d := newDriverAtLevel(level)
		applyChange := func(kind kv.PolicyChangeKind, index int) kv.Code {
			prefix := fmt.Sprintf("%0*d/", ruleBytes-13, index)
			return d.applyBatch(0, AppendPolicyChanges(nil, 1, wire.PolicyChanges{{Kind: kind, User: 1, Prefix: []byte(prefix), Bytes: 1}})).Commits[0].Reply.Result
		}
		for index := range expectedCount {
			requireEqual(t, "code of a job with a quota", applyChange(kv.ChangeStartJob, index), kv.CodeOK)
		}
		for _, kind := range []kv.PolicyChangeKind{kv.ChangeGrantRead, kv.ChangeSetQuota} {
			requireEqual(t, "code of a rule past the limit", applyChange(kind, expectedCount), kv.CodeTooLarge)
		}
	}
}

func TestLowerMemoryLimitRefusesOnlyNewLifetimes(t *testing.T) {
	d := newDriver(Limits{LeasedKeyBytes: lease.MeasureAttachment("job/a")})
	d.applyBatch(0, AppendLevel(nil, LevelCapacity))
	d.setMemoryBytes(8 * unscaledMemoryBytes)
	id := d.grantLease(time.Hour)
	requireEqual(t, "leased puts", d.commitOperations(buildLeasedPut("job/a", id, 0), buildLeasedPut("job/b", id, 0)).Result, kv.CodeOK)
	d.setMemoryBytes(unscaledMemoryBytes)
	requireEqual(t, "new leased key", d.commitOperations(buildLeasedPut("job/c", id, 0)).Result, kv.CodeQuotaExceeded)
	requireEqual(t, "put without a lifetime", d.commitOperations(buildPut("other", "")).Result, kv.CodeOK)
	requireEqual(t, "overwrite of a leased key", d.commitOperations(buildLeasedPut("job/a", id, 0)).Result, kv.CodeOK)
	requireEqual(t, "end of the job", d.applyJobEnd("job/"), kv.CodeOK)
	requireEqual(t, "bytes of leased keys", d.leases.GetUsage().KeyBytes, 0)
	restoreState(t, d.State())
}

func TestPolicyLimitFollowsTheMemory(t *testing.T) {
	const ruleBytes, userLimit = 1 << 10, kv.MaxPolicyBytes >> 10
	d := newDriverAtLevel(LevelCapacity)
	buildPrefix := func(user uint32, index int) string { return fmt.Sprintf("%d%0*d/", user, ruleBytes-14, index) }
	countJobs := func(user uint32) (count int) {
		for d.changePolicy(kv.PolicyChange{Kind: kv.ChangeStartJob, User: user, Prefix: []byte(buildPrefix(user, count)), Bytes: 1}).Result == kv.CodeOK {
			count++
		}
		return count
	}
	d.setMemoryBytes(unscaledMemoryBytes * 3 / 2)
	requireEqual(t, "jobs of the first user", countJobs(1), userLimit)
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "jobs of that user after a checkpoint", countJobs(1), userLimit)
	requireEqual(t, "jobs of the second user", countJobs(2), userLimit/2)
	d.setMemoryBytes(unscaledMemoryBytes)
	requireEqual(t, "jobs past a lower limit", countJobs(3), 0)
	requireEqual(t, "end of a job past it", d.applyJobEnd(buildPrefix(1, 0)), kv.CodeOK)
}

func TestTablesShrinkWithTheMemoryFromLevelIntegrity(t *testing.T) {
	const copyCount, roundCount = 2500, 20_000 // about 40 MiB of replies, and 20 MiB of outcomes
	name := strings.Repeat("n", 1000)
	for _, variant := range []struct {
		level       FeatureLevel
		memoryBytes uint64
		isCapped    bool
	}{{LevelIntegrity, 1 << 30, true}, {LevelIntegrity, 4 << 30, false}, {LevelCapacity, 1 << 30, false}} {
		var digests [2]Digest
		for index := range digests {
			d := newDriverAtLevel(variant.level)
			d.setMemoryBytes(variant.memoryBytes)
			d.commitOperations(repeatOperation(buildPut("a/"+name, ""), 16)...)
			for range copyCount {
				d.commitOperations(kv.Operation{Kind: kv.OperationCopyOverwriting, Key: "a/", Value: []byte("b/"), Delta: kv.AllKeys})
			}
			for round := range roundCount {
				d.sendArrival(fmt.Sprint(name, round), d.readRound(fmt.Sprint(name, round)), 1, 0)
				if index == 1 && round == roundCount*9/10 {
					d.Machine = restoreState(t, d.State())
				}
			}
			d.commitOperations(buildPut("k", ""))
			digests[index] = d.State().Digest
			subject := fmt.Sprintf(" of %+v", variant)
			requireEqual(t, "cap on the replies"+subject, d.commits.GetUsage().RecordBytes <= 32<<20, variant.isCapped)
			requireEqual(t, "cap on the outcomes"+subject, d.barriers.GetSummary().Horizon > 0, variant.isCapped)
		}
		requireEqual(t, "digest after a restart", digests[1], digests[0])
	}
}
