package statemachine

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// grantLeasesWithKeys grants leaseCount leases of ttl. Each gets one key, and the keys' order is unrelated to the leases'.
func (d *driver) grantLeasesWithKeys(leaseCount int, ttl time.Duration) {
	const batchSize = 500
	for first := 0; first < leaseCount; first += batchSize {
		var batch []byte
		for index := first; index < min(first+batchSize, leaseCount); index++ {
			id := kv.LeaseID(d.version + 2*uint64(index-first) + 1)
			batch = AppendCommit(batch, 1, d.buildBody(kv.Operation{Kind: kv.OperationGrantLease, TTL: ttl}))
			batch = AppendCommit(batch, 1, d.buildBody(kv.Operation{
				Kind: kv.OperationPut, Key: fmt.Sprintf("job/%07d/alive", index*7919%leaseCount), Value: make([]byte, 32), Lease: id,
			}))
		}
		d.applyBatch(0, batch)
	}
}

func TestCommitsDoNotWorkOffAnExpiryBacklog(t *testing.T) {
	const leaseCount, leasesPerStep = 2000, MinExpiryCount / 2
	d := newDriverAtLevel(LevelCapacity)
	d.grantLeasesWithKeys(leaseCount, time.Second)
	requireLeaseCount := func(subject string, update *Update, expectedCount int) {
		t.Helper()
		requireEqual(t, "lease count after "+subject, d.leases.GetUsage().LeaseCount, expectedCount)
		requireEqual(t, "leader sees a backlog after "+subject, update.HasDeadline && update.NextDeadline == 0, expectedCount > 0)
	}
	buildCommit := func() []byte { return AppendCommit(nil, 1, d.buildBody(buildPut("other", "1"))) }
	requireLeaseCount("the deadline", d.applyBatch(time.Second, buildCommit()), leaseCount-leasesPerStep)
	d.Machine = restoreState(t, d.State())
	requireLeaseCount("a commit", d.applyBatch(time.Millisecond, buildCommit()), leaseCount-leasesPerStep)
	for expectedCount := leaseCount - 3*leasesPerStep; d.leases.GetUsage().LeaseCount > 0; expectedCount -= 2 * leasesPerStep {
		requireLeaseCount("a step", d.applyBatch(0, AppendExpiry(nil, 2*MinExpiryCount)), max(expectedCount, 0))
	}
	requireEqual(t, "key count", d.State().Tree.KeyCount(), 1)
}

func TestPutsWithATTLDoNotOutrunTheExpiry(t *testing.T) {
	const keysPerEntry = 20 * MinExpiryCount
	d := newDriverAtLevel(LevelCapacity)
	for entryIndex := range 20 {
		var operations []kv.Operation
		for index := range keysPerEntry {
			operations = append(operations, buildLeasedPut(fmt.Sprint(entryIndex, "/", index), 0, time.Second))
		}
		update := d.applyBatch(time.Second, AppendCommit(nil, 1, d.buildBody(operations...)))
		requireEqual(t, "key count", update.Tree.KeyCount(), keysPerEntry)
	}
}

// BenchmarkMassExpiry ends 1,000,000 leases with a key each.
func BenchmarkMassExpiry(b *testing.B) {
	const leaseCount = 1_000_000
	var executeTime, buildTime time.Duration
	for range b.N {
		b.StopTimer()
		d := newDriverAtLevel(LevelCapacity)
		d.grantLeasesWithKeys(leaseCount, 10*time.Second)
		b.StartTimer()
		for d.State().Tree.KeyCount() > 0 {
			startTime := time.Now()
			d.Apply(d.index+1, EncodeEntry(10*time.Second, AppendExpiry(nil, MinExpiryCount)))
			executeTime += time.Since(startTime)
			startTime = time.Now()
			d.Publish()
			buildTime += time.Since(startTime)
		}
	}
	b.ReportMetric(float64(executeTime)/float64(b.N*leaseCount), "execute-ns/lease")
	b.ReportMetric(float64(buildTime)/float64(b.N*leaseCount), "build-ns/lease")
}
