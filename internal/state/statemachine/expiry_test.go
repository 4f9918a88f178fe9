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

// BenchmarkMassExpiry ends 1,000,000 leases with a key each, in entries that are elapsed apart.
func BenchmarkMassExpiry(b *testing.B) {
	const leaseCount = 1_000_000
	for _, elapsed := range []time.Duration{time.Millisecond} {
		b.Run(fmt.Sprint("elapsed=", elapsed), func(b *testing.B) {
			var executeTime, buildTime time.Duration
			entryCount := 0
			for range b.N {
				b.StopTimer()
				d := newDriverAtLevel(LevelCapacity)
				d.grantLeasesWithKeys(leaseCount, 10*time.Second)
				d.applyBatch(10*time.Second, nil)
				b.StartTimer()
				for ; d.State().Tree.KeyCount() > 0; entryCount++ {
					startTime := time.Now()
					d.Apply(d.index+1, EncodeEntry(elapsed, nil))
					executeTime += time.Since(startTime)
					startTime = time.Now()
					d.Publish()
					buildTime += time.Since(startTime)
				}
			}
			b.ReportMetric(float64(executeTime)/float64(b.N*leaseCount), "execute-ns/lease")
			b.ReportMetric(float64(buildTime)/float64(b.N*leaseCount), "build-ns/lease")
			b.ReportMetric(float64(b.N*leaseCount)/float64(entryCount), "leases/entry")
		})
	}
}
