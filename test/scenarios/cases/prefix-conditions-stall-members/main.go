// Usage: program ENDPOINT,... VALUE_BYTES
//
// Users 2001 to 2008 each send one commit of 1.5 kB, whose 100 prefix conditions visit 10,000 keys each.
// User 1002 only holds a lease of 5 s on each broker. The program prints how many of those ended.
package main

import (
	"context"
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
	keyCount, conditionCount = 10000, 100
	firstUser, userCount     = 2001, 8
)

func require[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func main() {
	endpoints, value := strings.Split(os.Args[1], ","), make([]byte, require(strconv.Atoi(os.Args[2])))
	ctx := context.Background()
	openSession := func(user uint32, endpoint string) *client.Session {
		return require(client.DialAsUser(ctx, user, endpoint)).NewSession()
	}
	var puts []client.Operation
	for index := range keyCount {
		puts = append(puts, client.PutOperation(fmt.Sprintf("job/1/data/%05d", index), value))
	}
	token := require(openSession(firstUser, endpoints[0]).Commit(ctx, client.Txn{Operations: puts})).Token
	request := client.Txn{
		Conditions: slices.Repeat([]client.Condition{client.IfPrefixUnchangedSince("job/1/data/", token.Version)}, conditionCount),
		Operations: []client.Operation{client.PutOperation("job/1/result", nil)},
	}
	var leases []*client.Lease
	for _, endpoint := range endpoints {
		leases = append(leases, require(openSession(1002, endpoint).GrantLease(ctx, 5*time.Second)))
	}
	commitCtx, cancel := context.WithTimeout(ctx, 90*time.Second)
	defer cancel()
	startTime := time.Now()
	var commits sync.WaitGroup
	for index := range uint32(userCount) {
		commits.Go(func() { require(openSession(firstUser+index, endpoints[0]).Commit(commitCtx, request)) })
	}
	commits.Wait()
	duration := time.Since(startTime).Round(time.Millisecond)
	time.Sleep(2 * time.Second)
	endedCount := 0
	for _, lease := range leases {
		if lease.Err() != nil {
			endedCount++
		}
	}
	fmt.Printf("%d of the other user's %d leases ended beside %d commits, which took %v\n", endedCount, len(leases), userCount, duration)
}
