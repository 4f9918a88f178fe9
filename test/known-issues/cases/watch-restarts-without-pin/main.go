// Usage: main WRITER_ENDPOINT READER_ENDPOINT [--control]
// It writes keyCount values, and prints how long the first batch of a watch of them takes.
// Unless --control is given, one of the keys is rewritten every second meanwhile.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"time"

	"holloway.example/rootcast/client"
)

const keyCount, valueBytes, watchTimeout = 12000, 8 << 10, 100 * time.Second

func requireSuccess(err error) {
	if err != nil {
		fmt.Println("set-up error:", err)
		os.Exit(2)
	}
}

func buildPut(rank int) client.Operation {
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	return client.PutOperation(fmt.Sprintf("job/1/state/%05d", rank), value)
}

func openSession(endpoint string) *client.Session {
	connection, err := client.Dial(context.Background(), endpoint)
	requireSuccess(err)
	return connection.NewSession()
}

func main() {
	writer, reader := openSession(os.Args[1]), openSession(os.Args[2])
	for start := 0; start < keyCount; start += 500 {
		var txn client.Txn
		for rank := start; rank < start+500; rank++ {
			txn.Operations = append(txn.Operations, buildPut(rank))
		}
		_, err := writer.Commit(context.Background(), txn)
		requireSuccess(err)
	}
	if len(os.Args) == 3 {
		go func() {
			for range time.Tick(time.Second) {
				_, err := writer.Commit(context.Background(), client.Txn{Operations: []client.Operation{buildPut(keyCount - 1)}})
				requireSuccess(err)
			}
		}()
	}
	ctx, cancel := context.WithTimeout(context.Background(), watchTimeout)
	defer cancel()
	startTime := time.Now()
	for batch, err := range reader.Watch(ctx, client.WatchPrefix("job/1/state/")) {
		fmt.Printf("after %.0f s the watch yielded %d of %d entries and error %v\n", time.Since(startTime).Seconds(), len(batch.Entries), keyCount, err)
		if err != nil {
			os.Exit(1) //nolint:gocritic // The deferred call only cancels a context.
		}
		return
	}
}
