package client_test

import (
	"context"
	"fmt"
	"time"

	"holloway.example/rootcast/client"
)

// A scheduler notices that a rank has stopped renewing its lease.
func ExampleSession_Watch() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	rank, scheduler := openSession(ctx, 0), openSession(ctx, 1)

	lease, err := rank.GrantLease(ctx, 5*time.Second)
	if err != nil {
		panic(err)
	}
	alive := client.PutWithLeaseOperation("job/51/1/alive/0", []byte("node7"), lease.ID())
	if _, err := rank.Commit(ctx, client.Txn{Operations: []client.Operation{alive}}); err != nil {
		panic(err)
	}

	for batch, err := range scheduler.Watch(ctx, client.WatchPrefix("job/51/1/alive/")) {
		if err != nil {
			panic(err)
		}
		entry := batch.Entries[0]
		fmt.Println(entry.Key, entry.Found)
		if !entry.Found {
			break
		}
		lease.Close() // as if the rank had died
	}
	// Output:
	// job/51/1/alive/0 true
	// job/51/1/alive/0 false
}
