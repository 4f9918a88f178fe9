// Usage: program ENDPOINT,... nested|flat
//
// User 1001 sends one commit of 3 MB: 1,000 deletions of empty prefixes, 1,000 deletions of keys of 1 KiB, and 1,000 range deletions over those keys.
// Each nested prefix branches from those keys at another byte. The flat prefixes have the same sizes, and all branch at one byte.
// User 1002 only holds a lease of 5 s on each broker. The program prints how many of those ended.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"holloway.example/rootcast/client"
)

const operationCount = 1000

func require[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func main() {
	endpoints, ctx := strings.Split(os.Args[1], ","), context.Background()
	session := require(client.DialAsUser(ctx, 1001, endpoints[0])).NewSession()
	commonPrefix := "job/1/" + strings.Repeat("a", operationCount)
	var puts, prefixDeletions, deletions, rangeDeletions []client.Operation
	for index := range operationCount {
		key, prefix := fmt.Sprintf("%s%04d", commonPrefix, index), "job/1/"+strings.Repeat("a", index)+"b/"
		if os.Args[2] == "flat" {
			prefix = "job/1/b" + strings.Repeat("a", index) + "/"
		}
		puts, deletions = append(puts, client.PutOperation(key, nil)), append(deletions, client.DeleteOperation(key))
		prefixDeletions = append(prefixDeletions, client.DeletePrefixOperation(prefix))
		rangeDeletions = append(rangeDeletions, client.DeleteRangeOperation(fmt.Sprintf("job/1/0%04d", index), commonPrefix+"z"))
	}
	require(session.Commit(ctx, client.Txn{Operations: puts}))
	var leases []*client.Lease
	for _, endpoint := range endpoints {
		leases = append(leases, require(require(client.DialAsUser(ctx, 1002, endpoint)).NewSession().GrantLease(ctx, 5*time.Second)))
	}
	ctx, cancel := context.WithTimeout(ctx, 90*time.Second)
	defer cancel()
	startTime := time.Now()
	_, err := session.Commit(ctx, client.Txn{Operations: append(append(prefixDeletions, deletions...), rangeDeletions...)})
	duration := time.Since(startTime).Round(time.Millisecond)
	time.Sleep(2 * time.Second)
	endedCount := 0
	for _, lease := range leases {
		if lease.Err() != nil {
			endedCount++
		}
	}
	fmt.Printf("%d of the other user's %d leases ended beside one commit, which took %v (error: %v)\n", endedCount, len(leases), duration, err)
}
