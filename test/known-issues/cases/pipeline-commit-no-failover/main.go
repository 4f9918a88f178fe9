// Usage: main METHOD BROKER_PID FIRST_ENDPOINT SECOND_ENDPOINT
// It pauses the first endpoint's broker, starts a commit with a timeout of 2 s every 100 ms for 12 s, and prints the counts of results.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"holloway.example/rootcast/client"
)

func main() {
	connection, err := client.Dial(context.Background(), os.Args[3:]...)
	if err != nil {
		panic(err)
	}
	pipeline, err := client.NewPipeline()
	if err != nil {
		panic(err)
	}
	session := connection.NewSession()
	txn := client.Txn{Operations: []client.Operation{client.AddOperation("job/1/counter", 1)}}
	runCommits := func(commitCount int) (successCount int, lastErr error) {
		results := make(chan error, commitCount)
		for startedCount, nextStartTime := 0, time.Now(); len(results) < commitCount; pipeline.Poll(5 * time.Millisecond) {
			if startedCount == commitCount || time.Now().Before(nextStartTime) {
				continue
			}
			startedCount, nextStartTime = startedCount+1, time.Now().Add(100*time.Millisecond)
			ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
			recordResult := func(_ client.CommitResult, err error) { cancel(); results <- err }
			if os.Args[1] == "Pipeline.Commit" {
				pipeline.Commit(ctx, session, txn, recordResult)
			} else {
				go func() { recordResult(session.Commit(ctx, txn)) }()
			}
		}
		for range commitCount {
			if err := <-results; err == nil {
				successCount++
			} else {
				lastErr = err
			}
		}
		return successCount, lastErr
	}
	_, _ = runCommits(5)
	brokerPID, _ := strconv.Atoi(os.Args[2])
	_ = syscall.Kill(brokerPID, syscall.SIGSTOP)
	successCount, lastErr := runCommits(120)
	_ = syscall.Kill(brokerPID, syscall.SIGCONT)
	fmt.Printf("%d of 120 calls of %s succeeded during the pause; last error: %v\n", successCount, os.Args[1], lastErr)
}
