package client_test

import (
	"fmt"
	"runtime"
	"runtime/debug"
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

// BenchmarkReadBurst starts the reads of 16 cached addresses by many waiting goroutines at once, as a barrier does.
func BenchmarkReadBurst(b *testing.B) {
	const rankCount, peerCount = 12_500, 16
	connection := testcluster.Dial(b, testcluster.Start(b, devcluster.Options{BrokerCount: 1}).Brokers[0])
	ctx, session, keys := b.Context(), connection.NewSession(), make([]string, peerCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("cluster/jobs/large/%d/address", index)
		if _, err := session.Put(ctx, keys[index], make([]byte, 256)); err != nil {
			b.Fatal(err)
		}
	}
	var round sync.WaitGroup
	starts := make([]chan struct{}, rankCount)
	for index := range starts {
		starts[index] = make(chan struct{}, 1)
		defer close(starts[index])
		go func() {
			for range starts[index] {
				if _, err := session.GetMany(ctx, keys); err != nil {
					b.Error(err)
				}
				round.Done()
			}
		}()
	}
	// The goroutines of a rank's process have their stacks already, and its heap has room for the replies.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runRound := func() time.Duration {
		runtime.GC()
		startCPUTime := getProcessCPUTime(b)
		round.Add(rankCount)
		for _, start := range starts {
			start <- struct{}{}
		}
		round.Wait()
		return getProcessCPUTime(b) - startCPUTime
	}
	runRound()
	var cpuTime time.Duration
	for b.Loop() {
		cpuTime += runRound()
	}
	b.ReportMetric(float64(cpuTime)/float64(b.N*rankCount), "cpu-ns/read")
}
