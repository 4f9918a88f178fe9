package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGetMany reads 5 cached keys through one connection to a real broker, and reports the client's CPU time.
func BenchmarkGetMany(b *testing.B) {
	connection := testcluster.Dial(b, testcluster.Start(b, devcluster.Options{BrokerCount: 1}).Brokers[0])
	var keys []string
	var token client.Token
	for index := range 5 {
		keys = append(keys, fmt.Sprint("job/1/1/address/", index))
		var err error
		if token, err = connection.NewSession().Put(b.Context(), keys[index], make([]byte, 150)); err != nil {
			b.Fatal(err)
		}
	}
	for _, sessionCount := range []int{1, 16, 1024} {
		b.Run(fmt.Sprint("sessions=", sessionCount), func(b *testing.B) {
			b.ReportAllocs()
			ctx, startCPUTime := b.Context(), getProcessCPUTime(b)
			var startedCount atomic.Int64
			var group sync.WaitGroup
			for range sessionCount {
				group.Go(func() {
					for session := connection.NewSession(); startedCount.Add(1) <= int64(b.N); {
						if _, err := session.GetMany(ctx, keys, client.AtLeast(token)); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
