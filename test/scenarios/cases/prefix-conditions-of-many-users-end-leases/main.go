// Usage: program ENDPOINT,ENDPOINT VALUE_BYTES
//
// Users 2001 to 2025 each send one small commit, whose 10 prefix conditions visit 100,000 keys each.
// User 1002 holds a lease of 5 s, and reads at Latest. The program prints its longest read and the state of its lease.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"holloway.example/rootcast/client"
)

const (
	keyCount, conditionCount = 100000, 10
	firstUser, userCount     = 2001, 25
)

func require[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func main() {
	endpoints, value := strings.Split(os.Args[1], ","), make([]byte, require(strconv.Atoi(os.Args[2])))
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Second)
	defer cancel()
	openSession := func(user uint32, endpoint string) *client.Session {
		return require(client.DialAsUser(ctx, user, endpoint)).NewSession()
	}
	var puts []client.Operation
	for index := range keyCount {
		puts = append(puts, client.PutOperation(fmt.Sprintf("job/1/data/%06d", index), value))
	}
	writer := openSession(firstUser, endpoints[0])
	for operations := range slices.Chunk(puts, 10000) {
		require(writer.Commit(ctx, client.Txn{Operations: operations}))
	}
	request := client.Txn{
		Conditions: slices.Repeat([]client.Condition{client.IfPrefixUnchangedSince("job/1/data/", writer.Token().Version)}, conditionCount),
		Operations: []client.Operation{client.PutOperation("job/1/result", nil)},
	}
	reader := openSession(1002, endpoints[1])
	lease := require(reader.GrantLease(ctx, 5*time.Second))
	time.Sleep(time.Second)
	var commits sync.WaitGroup
	for index := range uint32(userCount) {
		commits.Go(func() { require(openSession(firstUser+index, endpoints[0]).Commit(ctx, request)) })
	}
	commitCtx, endCommits := context.WithCancel(ctx)
	defer endCommits()
	go func() {
		commits.Wait()
		endCommits()
	}()
	var longestRead time.Duration
	for ; commitCtx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		startTime := time.Now()
		if _, err := reader.Get(ctx, "job/2/absent", client.Latest()); !errors.Is(err, client.ErrNotFound) {
			panic(err)
		}
		longestRead = max(longestRead, time.Since(startTime))
	}
	state := "lasted"
	if lease.Err() != nil {
		state = "ended"
	}
	fmt.Printf("%.1f s was the other user's longest read, and its lease %s\n", longestRead.Seconds(), state)
}
