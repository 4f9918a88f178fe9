// Command main writes about 117 MB of log: 235 commits of 100,000 adds to 26 counters, or with --control of one put each.
package main

import (
	"context"
	"log"
	"os"
	"slices"
	"time"

	"holloway.example/rootcast/client"
)

const commitCount, encodedAddBytes = 235, 5

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Second)
	defer cancel()
	connection, err := client.Dial(ctx, os.Args[1])
	if err != nil {
		log.Fatal(err) //nolint:gocritic // The deferred call only cancels a context.
	}
	var operations []client.Operation
	for index := range client.MaxCommitOperations {
		operations = append(operations, client.AddOperation(string(rune('a'+index%26)), 1))
	}
	if slices.Contains(os.Args, "--control") {
		operations = []client.Operation{client.PutOperation("a", make([]byte, len(operations)*encodedAddBytes))}
	}
	session := connection.NewSession()
	for range commitCount {
		if _, err := session.Commit(ctx, client.Txn{Operations: operations}); err != nil {
			log.Fatal(err)
		}
	}
}
