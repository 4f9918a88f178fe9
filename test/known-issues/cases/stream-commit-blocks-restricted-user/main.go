// Usage: main ENDPOINT UID
// It streams one commit of 24 MiB, and meanwhile measures small puts and renews a lease on the same client.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"holloway.example/rootcast/client"
)

func requireSuccess(err error) {
	if err != nil {
		fmt.Println("set-up error:", err)
		os.Exit(2)
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	uid, err := strconv.ParseUint(os.Args[2], 10, 32)
	requireSuccess(err)
	connection, err := client.DialAsUser(ctx, uint32(uid), os.Args[1])
	requireSuccess(err)
	session := connection.NewSession()
	lease, err := session.GrantLease(ctx, 3*time.Second)
	requireSuccess(err)

	value := make([]byte, 12<<20)
	streamDurations := make(chan time.Duration, 1)
	go func() {
		startTime := time.Now()
		_, err := session.StreamCommit(ctx, client.Txn{Operations: []client.Operation{
			client.PutOperation("job/1/checkpoint/0", value), client.PutOperation("job/1/checkpoint/1", value),
		}})
		requireSuccess(err)
		streamDurations <- time.Since(startTime)
	}()
	var maxPutDuration time.Duration
	for len(streamDurations) == 0 {
		startTime := time.Now()
		_, err := session.Put(ctx, "job/1/progress", []byte("1"))
		requireSuccess(err)
		maxPutDuration = max(maxPutDuration, time.Since(startTime))
		time.Sleep(200 * time.Millisecond)
	}
	streamDuration := <-streamDurations
	fmt.Printf("during a StreamCommit of %s, the slowest put of 1 byte took %s; error of the lease: %v\n",
		streamDuration.Round(time.Millisecond), maxPutDuration.Round(time.Millisecond), lease.Err())
	if maxPutDuration > streamDuration/2 || lease.Err() != nil {
		os.Exit(1) //nolint:gocritic // The deferred call only cancels a context.
	}
}
