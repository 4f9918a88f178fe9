// Command calls-go prints the mean microseconds of a get, an add, a barrier and a fence, each repeated for a second. See ../run.py.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"holloway.example/rootcast/client"
)

const key = "benchmark/calls/key"

func main() {
	if err := timeCalls(); err != nil {
		log.Fatal(err)
	}
}

func timeCalls() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	connected, err := client.Dial(ctx, os.Getenv("ROOTCAST_ENDPOINT"))
	if err != nil {
		return err
	}
	defer connected.Close()
	session, txn := connected.NewSession(), client.Txn{Operations: []client.Operation{client.AddOperation(key, 1)}}
	for _, makeCall := range []func(){
		func() { _, err = session.Get(ctx, key) },
		func() { _, err = session.Commit(ctx, txn) },
		func() { _, err = session.Barrier(ctx, key, 0, 1) },
		func() { _, err = session.Fence(ctx, key, 0, 1, txn.Operations...) },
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
