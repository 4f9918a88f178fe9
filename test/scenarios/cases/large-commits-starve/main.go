// Usage: program CALLER_COUNT ENDPOINT...
//
// It starts 10 puts of 200 KB a second for 12 s, each with a timeout of 10 s, beside CALLER_COUNT
// callers that repeat commits of 20 small puts. It prints the results as JSON.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
)

const (
	largePutCount, largePutInterval, largeValueBytes = 120, 100 * time.Millisecond, 200_000
	putsPerSmallCommit, smallKeyCount                = 20, 100_000
)

func repeatSmallCommits(session *client.Session, commitCount *atomic.Int64) {
	for {
		var txn client.Txn
		for range putsPerSmallCommit {
			txn.Operations = append(txn.Operations, client.PutOperation(fmt.Sprint("small/", rand.IntN(smallKeyCount)), []byte("value")))
		}
		if _, err := session.Commit(context.Background(), txn); err == nil {
			commitCount.Add(1)
		}
	}
}

func main() {
	callerCount, err := strconv.Atoi(os.Args[1])
	if err != nil {
		panic(err)
	}
	var clients []*client.Client
	for _, endpoint := range os.Args[2:] {
		connected, err := client.Dial(context.Background(), endpoint)
		if err != nil {
			panic(err)
		}
		clients = append(clients, connected)
	}
	var smallCommitCount, failedCount atomic.Int64
	startTime := time.Now()
	for index := range callerCount {
		go repeatSmallCommits(clients[index%len(clients)].NewSession(), &smallCommitCount)
	}
	var calls sync.WaitGroup
	latencies := make([]time.Duration, largePutCount)
	for index := range latencies {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * largePutInterval)))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			callTime := time.Now()
			_, err := clients[index%len(clients)].NewSession().Put(ctx, fmt.Sprint("large/", index), make([]byte, largeValueBytes))
			if err != nil && failedCount.Add(1) == 1 {
				fmt.Fprintln(os.Stderr, err)
			}
			latencies[index] = time.Since(callTime)
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	fmt.Printf(`{"median_seconds": %f, "failed_count": %d, "small_commits_per_second": %f}`+"\n",
		latencies[largePutCount/2].Seconds(), failedCount.Load(), float64(smallCommitCount.Load())/time.Since(startTime).Seconds())
}
