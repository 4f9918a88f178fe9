// Rank 0 cancels its fence of step 1 after the round has completed, and resumes the round with a barrier.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"holloway.example/rootcast/client"
)

const name = "job/1/step"

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	connection, err := client.Dial(ctx, os.Getenv("ROOTCAST_ENDPOINT"))
	if err != nil {
		panic(err)
	}
	defer connection.Close()
	pipeline, err := client.NewPipeline()
	if err != nil {
		panic(err)
	}
	defer pipeline.Close()
	session := connection.NewSession()
	pollUntil := func(isDone func() bool) {
		for !isDone() {
			pipeline.Poll(time.Millisecond)
		}
	}
	isIdle := func() bool { return pipeline.Len() == 0 }
	// These calls connect the pipeline.
	for range 2 {
		pipeline.GetMany(ctx, session, []string{name}, func([]client.Entry, error) {})
		pollUntil(isIdle)
	}

	fenceCtx, cancelFence := context.WithCancel(ctx)
	operations := []client.Operation{client.PutOperation("job/1/address/0", nil)}
	pipeline.Fence(fenceCtx, session, name, 0, 2, operations, func(_ client.Token, err error) { fmt.Println("fence:", err) })
	cancelTime := time.Now().Add(450 * time.Millisecond)
	pollUntil(func() bool { return time.Now().After(cancelTime) })
	cancelFence()
	if slices.Contains(os.Args, "--control") {
		pollUntil(isIdle)
	}
	pipeline.Barrier(ctx, session, name, 0, 2, func(token client.Token, err error) { fmt.Println("barrier:", token, err) })
	pollUntil(isIdle)
}
