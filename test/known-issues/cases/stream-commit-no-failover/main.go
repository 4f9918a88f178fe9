// Usage: main METHOD BROKER_PID FIRST_ENDPOINT SECOND_ENDPOINT
// It pauses the first endpoint's broker, and prints the duration and result of three commits.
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
	session := connection.NewSession()
	commit := session.Commit
	if os.Args[1] == "StreamCommit" {
		commit = session.StreamCommit
	}
	txn := client.Txn{Operations: []client.Operation{client.PutOperation("job/1/blob", make([]byte, 1<<20))}}
	if _, err := commit(context.Background(), txn); err != nil {
		panic(err)
	}
	brokerPID, _ := strconv.Atoi(os.Args[2])
	_ = syscall.Kill(brokerPID, syscall.SIGSTOP)
	defer func() { _ = syscall.Kill(brokerPID, syscall.SIGCONT) }()
	time.Sleep(200 * time.Millisecond)
	for _, timeout := range []time.Duration{8 * time.Second, 8 * time.Second, 30 * time.Second} {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		startTime := time.Now()
		_, err := commit(ctx, txn)
		cancel()
		fmt.Printf("%.1f s: %s with a timeout of %s: error %v\n", time.Since(startTime).Seconds(), os.Args[1], timeout, err)
	}
}
