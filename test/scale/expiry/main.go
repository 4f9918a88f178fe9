// Command expiry grants many leases with a key each, which all end at the same moment. It prints how long their
// keys take to go, and the latency of other commits and handoffs before and meanwhile.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	pipelineDepth = 2048
	// sampleInterval is the mean time between other commits.
	sampleInterval = 2 * time.Millisecond
	quietDuration  = 3 * time.Second
)

func formatKey(index int) string { return fmt.Sprintf("expiry/%07d/alive", index) }

// grantLeases gives the keys an order that is unrelated to that of their leases, which is the worst case.
func grantLeases(ctx context.Context, session *client.Session, count int, deadline time.Time) error {
	pipeline, err := client.NewPipeline()
	if err != nil {
		return err
	}
	defer pipeline.Close()
	commit := func(operation client.Operation, done func(client.CommitResult)) {
		pipeline.Commit(ctx, session, client.Txn{Operations: []client.Operation{operation}}, func(result client.CommitResult, commitErr error) {
			if err = errors.Join(err, commitErr); commitErr == nil {
				done(result)
			}
		})
	}
	for indexes := rand.Perm(count); err == nil && len(indexes)+pipeline.Len() > 0; pipeline.Poll(time.Second) {
		for ; len(indexes) > 0 && pipeline.Len() < pipelineDepth; indexes = indexes[1:] {
			key := formatKey(indexes[0])
			commit(client.Operation{Kind: kv.OperationGrantLease, TTL: time.Until(deadline).Round(time.Millisecond)}, func(granted client.CommitResult) {
				commit(client.PutWithLeaseOperation(key, make([]byte, 32), client.LeaseID(granted.Token.Version)), func(client.CommitResult) {})
			})
		}
	}
	return err
}

// sampleLatencies starts handoffs at random times until isDone, and prints their quantiles.
func sampleLatencies(ctx context.Context, name string, writer, reader *client.Client, isDone func() bool) {
	var commits, handoffs []time.Duration
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for phaseStart, index := time.Now(), 0; ; index++ {
		if index%100 == 0 && isDone() {
			fmt.Printf("%s for %.1f s:", name, time.Since(phaseStart).Seconds())
			break
		}
		time.Sleep(rand.N(2 * sampleInterval))
		calls.Go(func() {
			start, key := time.Now(), fmt.Sprint("expiry-other/", index%1000)
			token, err := writer.NewSession().Put(ctx, key, nil)
			commitLatency := time.Since(start)
			if err == nil {
				_, err = reader.NewSession().Get(ctx, key, client.AtLeast(token))
			}
			requireNoError(err)
			mutex.Lock()
			defer mutex.Unlock()
			commits, handoffs = append(commits, commitLatency), append(handoffs, time.Since(start))
		})
	}
	calls.Wait()
	fmt.Printf(" commit %s; handoff %s\n", formatQuantiles(commits), formatQuantiles(handoffs))
}

func formatQuantiles(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "has no sample"
	}
	slices.Sort(latencies)
	return fmt.Sprintf("p50 %.2f ms, p99 %.1f ms", latencies[len(latencies)/2].Seconds()*1000, latencies[len(latencies)*99/100].Seconds()*1000)
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	writerSocket, readerSocket := flag.String("writer", "", "socket of a broker"), flag.String("reader", "", "socket of another broker")
	count := flag.Int("leases", 1_000_000, "number of leases")
	delay := flag.Duration("delay", 40*time.Second, "time from the start until they end, which must cover their creation")
	flag.Parse()
	ctx, deadline := context.Background(), time.Now().Add(*delay)
	writer, err := client.Dial(ctx, *writerSocket)
	requireNoError(err)
	reader, err := client.Dial(ctx, *readerSocket)
	requireNoError(err)
	requireNoError(grantLeases(ctx, writer.NewSession(), *count, deadline))
	fmt.Printf("granted %d leases, %.1f s before they end\n", *count, time.Until(deadline).Seconds())
	time.Sleep(time.Until(deadline) - quietDuration)
	sampleLatencies(ctx, "before the expiry", writer, reader, func() bool { return time.Until(deadline) < 100*sampleInterval })
	time.Sleep(time.Until(deadline))
	sampleLatencies(ctx, "during the expiry", writer, reader, func() bool {
		for _, err := range reader.NewSession().List(ctx, "expiry/") {
			requireNoError(err)
			return false
		}
		return true
	})
}
