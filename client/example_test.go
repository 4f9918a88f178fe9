package client_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
)

// A token carries a write to a reader on another broker.
func Example() {
	endpoint, otherEndpoint := getEndpoint(0), getEndpoint(1)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	writer, err := client.Dial(ctx, endpoint)
	if err != nil {
		panic(err)
	}
	defer writer.Close()
	token, err := writer.NewSession().Put(ctx, "job/1/1/address/0", []byte("node7:5000"))
	if err != nil {
		panic(err)
	}

	// Usually another process, which received token.String() and called client.ParseToken.
	reader, err := client.Dial(ctx, otherEndpoint)
	if err != nil {
		panic(err)
	}
	defer reader.Close()
	entry, err := reader.NewSession().Get(ctx, "job/1/1/address/0", client.AtLeast(token))
	if err != nil {
		panic(err)
	}
	fmt.Printf("%s\n", entry.Value)
	// Output: node7:5000
}

func ExampleSession_Barrier() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	sessions := []*client.Session{openSession(ctx, 0), openSession(ctx, 1)}

	var group errgroup.Group
	for rank, session := range sessions {
		group.Go(func() error {
			if _, err := session.Put(ctx, fmt.Sprint("job/2/1/address/", rank), fmt.Append(nil, "node", rank)); err != nil {
				return err
			}
			_, err := session.Barrier(ctx, "job/2/1/published", rank, len(sessions))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		panic(err)
	}

	// After the barrier, each rank's session sees every rank's writes.
	for entry, err := range sessions[1].List(ctx, "job/2/1/address/") {
		if err != nil {
			panic(err)
		}
		fmt.Printf("%s = %s\n", entry.Key, entry.Value)
	}
	// Output:
	// job/2/1/address/0 = node0
	// job/2/1/address/1 = node1
}

func ExampleSession_Commit() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	session := openSession(ctx, 0)

	for _, candidate := range []string{"node1", "node2"} {
		result, err := session.Commit(ctx, client.Txn{
			Conditions: []client.Condition{client.IfAbsent("job/3/1/leader")},
			Operations: []client.Operation{
				client.PutOperation("job/3/1/leader", []byte(candidate)),
				client.AddOperation("job/3/1/elections", 1),
			},
		})
		if failure, ok := errors.AsType[*client.ConditionError](err); ok {
			fmt.Println(candidate, "lost; false condition:", failure.Condition)
			continue
		}
		if err != nil {
			panic(err)
		}
		fmt.Println(candidate, "won election", result.Sums[0])
	}
	// Output:
	// node1 won election 1
	// node2 lost; false condition: "job/3/1/leader" is absent
}

func ExampleSession_Snapshot() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	session := openSession(ctx, 0)

	if _, err := session.Put(ctx, "job/4/1/state", []byte("running")); err != nil {
		panic(err)
	}
	snapshot, err := session.Snapshot(ctx)
	if err != nil {
		panic(err)
	}
	defer snapshot.Close()
	if _, err := session.DeletePrefix(ctx, "job/4/1/"); err != nil {
		panic(err)
	}

	entry, err := snapshot.Get(ctx, "job/4/1/state")
	fmt.Printf("in the snapshot: %s %v\n", entry.Value, err)
	_, err = session.Get(ctx, "job/4/1/state")
	fmt.Println("deleted since:", errors.Is(err, client.ErrNotFound))
	// Output:
	// in the snapshot: running <nil>
	// deleted since: true
}
