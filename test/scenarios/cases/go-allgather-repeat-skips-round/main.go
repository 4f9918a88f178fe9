// Rank 0 cancels its allgather of step 1 while it reads the values, and repeats the call.
package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"holloway.example/rootcast/client"
)

const name = "job/1/step"

func main() {
	runtime.GOMAXPROCS(1) // The repeated call then runs before the canceled one does.
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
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
	startAllgather := func(ctx context.Context, label string) {
		pipeline.Allgather(ctx, session, name, 0, 2, []byte("rank0-step1"), func(values [][]byte, err error) {
			fmt.Printf("%s: %s %v\n", label, values, err)
		})
	}
	pollUntilIdle := func() {
		for pipeline.Len() > 0 {
			pipeline.Poll(time.Millisecond)
		}
	}
	firstCtx, cancelFirst := context.WithCancel(ctx)
	startAllgather(firstCtx, "first")
	// The round's release gives the session its first token.
	for session.Token().Version == 0 && ctx.Err() == nil {
		pipeline.Poll(time.Millisecond)
	}
	time.Sleep(50 * time.Millisecond)
	cancelFirst()
	if slices.Contains(os.Args, "--control") {
		pollUntilIdle()
	}
	startAllgather(ctx, "repeat")
	pollUntilIdle()
}
