// Usage: main ENDPOINT OTHER_ENDPOINT [--control]
// Rank 0 waits at a barrier, starts a commit of 30 MiB behind another client's, and disconnects.
// Rank 1 arrives 2 s later, and must not be released. With --control, rank 0 starts no commit.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"holloway.example/rootcast/client"
)

const (
	barrierName  = "job/1/step"
	arrivalDelay = 2 * time.Second
)

func requireSuccess(err error) {
	if err != nil {
		fmt.Println("set-up error:", err)
		os.Exit(2)
	}
}

func dialEndpoint(ctx context.Context, endpoint string) *client.Client {
	connection, err := client.Dial(ctx, endpoint)
	requireSuccess(err)
	return connection
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	rankClient, otherSession := dialEndpoint(ctx, os.Args[1]), dialEndpoint(ctx, os.Args[2]).NewSession()
	go func() { _, _ = rankClient.NewSession().Barrier(ctx, barrierName, 0, 2) }()
	time.Sleep(time.Second)

	value := make([]byte, 15<<20)
	txn := client.Txn{Operations: []client.Operation{client.PutOperation("checkpoint/0", value), client.PutOperation("checkpoint/1", value)}}
	writerSession := dialEndpoint(ctx, os.Args[1]).NewSession()
	go func() { _, _ = writerSession.Commit(ctx, txn) }()
	time.Sleep(time.Second)
	if len(os.Args) == 3 {
		go func() { _, _ = rankClient.NewSession().Commit(ctx, txn) }()
	}
	time.Sleep(time.Second)
	requireSuccess(rankClient.Close())

	time.Sleep(arrivalDelay)
	startTime := time.Now()
	_, err := dialEndpoint(ctx, os.Args[1]).NewSession().Put(ctx, "job/3/probe", nil)
	requireSuccess(err)
	commitDuration := time.Since(startTime).Round(time.Millisecond)
	waitCtx, cancelWait := context.WithTimeout(ctx, 2*time.Second)
	defer cancelWait()
	_, err = otherSession.Barrier(waitCtx, barrierName, 1, 2)
	if err == nil {
		fmt.Printf("rank 1 was released %s after rank 0 had disconnected; a commit through rank 0's broker took %s\n", arrivalDelay, commitDuration)
		os.Exit(1) //nolint:gocritic // The deferred call only cancels a context.
	}
	if !errors.Is(err, client.ErrBarrierAborted) {
		requireSuccess(err)
	}
	fmt.Println("rank 1 was not released:", err)
}
