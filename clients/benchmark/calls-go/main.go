// Command calls-go prints the mean microseconds of each call of ../calls.py, repeated for a second.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"holloway.example/rootcast/client"
)

const (
	key, smallPrefix, largePrefix = "benchmark/calls/key", "benchmark/small/", "benchmark/large/"
	sparePrefix                   = "benchmark/spare/"
	largeKeyCount                 = 10_000
)

func main() {
	if err := timeCalls(); err != nil {
		log.Fatal(err)
	}
}

func timeCalls() error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	connected, err := client.Dial(ctx, os.Getenv("ROOTCAST_ENDPOINT"))
	if err != nil {
		return err
	}
	defer connected.Close()
	session := connected.NewSession()
	lease, err := session.GrantLease(ctx, time.Minute)
	if err != nil {
		return err
	}
	additions, value := slices.Repeat([]client.Operation{client.AddOperation(key, 1)}, 1000), make([]byte, 1<<20)
	moveTwice := func(prefix string) {
		for _, path := range [][2]string{{prefix, sparePrefix}, {sparePrefix, prefix}} {
			if err == nil {
				_, err = session.Commit(ctx, client.Txn{Operations: []client.Operation{client.MoveOperation(path[0], path[1], client.AllKeys)}})
			}
		}
	}
	listKeys := func(prefix string, options ...client.ReadOption) {
		for _, listErr := range session.List(ctx, prefix, options...) {
			err = listErr
		}
	}
	for _, makeCall := range []func(){
		func() { _, err = session.Get(ctx, key) },
		func() { _, err = session.Commit(ctx, client.Txn{Operations: additions[:1]}) },
		func() { _, err = session.Barrier(ctx, key, 0, 1) },
		func() { _, err = session.Fence(ctx, key, 0, 1, additions[0]) },
		func() { _, err = session.Fence(ctx, key, 0, 1, additions...) },
		func() { _, err = session.Allgather(ctx, key, 0, 1, value[:64]) },
		func() { _, err = session.Allgather(ctx, key, 0, 1, value) },
		func() { moveTwice(smallPrefix) },
		func() { moveTwice(largePrefix) },
		func() {
			var lock *client.Lock
			if lock, err = session.Lock(ctx, key, lease); err == nil {
				_, err = lock.Unlock(ctx)
			}
		},
		func() { listKeys(largePrefix, client.Reverse(), client.Limit(20)) },
		func() { listKeys(largePrefix, client.Limit(largeKeyCount)) },
		func() { _, err = session.Count(ctx, smallPrefix) },
		func() { _, err = session.Count(ctx, largePrefix) },
		func() { listKeys("benchmark/chunked/") },
		func() { _, err = session.Get(ctx, "benchmark/value") },
	} {
		startTime, callCount := time.Now(), 0.0
		for ; time.Since(startTime) < time.Second; callCount++ {
			if makeCall(); err != nil {
				return err
			}
		}
		fmt.Println(time.Since(startTime).Seconds() * 1e6 / callCount)
	}
	return nil
}
