// Rank 0 resumes a timed-out fence of step 1 with a blocking barrier, and then enters step 2 alone.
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
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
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
	pollUntilIdle := func() {
		for pipeline.Len() > 0 {
			pipeline.Poll(time.Millisecond)
		}
	}
	// These calls connect the pipeline.
	for range 2 {
		pipeline.GetMany(ctx, session, []string{name}, func([]client.Entry, error) {})
		pollUntilIdle()
	}

	fenceCtx, cancelFence := context.WithTimeout(ctx, time.Second)
	defer cancelFence()
	operations := []client.Operation{client.PutOperation("job/1/address/0", nil)}
	pipeline.Fence(fenceCtx, session, name, 0, 2, operations, func(_ client.Token, err error) { fmt.Println("fence:", err) })
	pipeline.Poll(time.Millisecond)
	<-fenceCtx.Done()
	if slices.Contains(os.Args, "--control") {
		pollUntilIdle()
	}
	time.AfterFunc(200*time.Millisecond, func() { _, _ = connection.NewSession().Barrier(ctx, name, 1, 2) })
	if _, err := session.Barrier(ctx, name, 0, 2); err != nil {
		panic(err)
	}
	pollUntilIdle()

	stepCtx, cancelStep := context.WithTimeout(ctx, time.Second)
	defer cancelStep()
	_, err = session.Barrier(stepCtx, name, 0, 2)
	fmt.Println("step 2:", err)
}
