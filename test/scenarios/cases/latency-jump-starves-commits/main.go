// Usage: program ENDPOINT
//
// It starts 2,000 puts a second for 15 s, each with a timeout of 10 s, and prints how many failed.
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
)

const putCount, putInterval = 30_000, 500 * time.Microsecond

func main() {
	connected, err := client.Dial(context.Background(), os.Args[1])
	if err != nil {
		panic(err)
	}
	var calls sync.WaitGroup
	var failedCount atomic.Int64
	startTime := time.Now()
	for index := range putCount {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * putInterval)))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			if _, err := connected.NewSession().Put(ctx, fmt.Sprint("load/", index), nil); err != nil {
				failedCount.Add(1)
			}
		})
	}
	calls.Wait()
	fmt.Printf("%d of %d puts failed\n", failedCount.Load(), putCount)
}
