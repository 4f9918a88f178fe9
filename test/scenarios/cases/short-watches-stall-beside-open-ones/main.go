// Usage: program ENDPOINT PREFIX WATCH_COUNT
//
// It keeps WATCH_COUNT watches open under PREFIX, prints "ready", and answers each line of input with one line:
//
//	pause         writes all watched keys, and blocks each consumer at that change
//	resume        unblocks them, and prints how many watches have ended after 10 s, and the last error
//	RATE SECONDS  runs RATE watches a second on new keys, each until its first change, and prints the longest duration in seconds
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"holloway.example/rootcast/client"
)

const workerCount = 200

func requireSuccess[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func main() {
	ctx := context.Background()
	connection := requireSuccess(client.Dial(ctx, os.Args[1]))
	prefix, watchCount := os.Args[2], requireSuccess(strconv.Atoi(os.Args[3]))
	resumed, watchErrors := make(chan struct{}), make(chan error, watchCount)
	for index := range watchCount {
		go func() {
			for batch, err := range connection.NewSession().Watch(ctx, client.WatchKey(fmt.Sprint(prefix, index))) {
				if err != nil {
					watchErrors <- err
				} else if len(batch.Entries) > 0 {
					<-resumed
				}
			}
		}()
		if index%100 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	time.Sleep(2 * time.Second)
	if len(watchErrors) > 0 {
		log.Fatal(<-watchErrors)
	}
	fmt.Println("ready")
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		switch input.Text() {
		case "pause":
			var operations []client.Operation
			for index := range watchCount {
				operations = append(operations, client.PutOperation(fmt.Sprint(prefix, index), nil))
				if len(operations) == 500 || index == watchCount-1 {
					requireSuccess(connection.NewSession().Commit(ctx, client.Txn{Operations: operations}))
					operations = nil
				}
			}
			fmt.Println("paused")
		case "resume":
			close(resumed)
			time.Sleep(10 * time.Second)
			endedCount, lastErr := 0, error(nil)
			for ; len(watchErrors) > 0; endedCount++ {
				lastErr = <-watchErrors
			}
			fmt.Printf("%d watches ended, last error: %v\n", endedCount, lastErr)
		default:
			var rate, seconds int
			requireSuccess(fmt.Sscan(input.Text(), &rate, &seconds))
			fmt.Println(runShortWatches(ctx, connection, prefix+"short/", rate, rate*seconds).Seconds())
		}
	}
}

// runShortWatches starts watchCount watches at rate a second, and returns the longest duration of one.
func runShortWatches(ctx context.Context, connection *client.Client, prefix string, rate, watchCount int) (maxDuration time.Duration) {
	var workers sync.WaitGroup
	var mutex sync.Mutex
	startTime := time.Now()
	for firstIndex := range workerCount {
		workers.Go(func() {
			for index := firstIndex; index < watchCount; index += workerCount {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))))
				key, watchTime := fmt.Sprint(prefix, index), time.Now()
				for batch, err := range connection.NewSession().Watch(ctx, client.WatchKey(key)) {
					if len(requireSuccess(batch, err).Entries) > 0 {
						break
					}
					requireSuccess(connection.NewSession().Put(ctx, key, nil))
				}
				mutex.Lock()
				maxDuration = max(maxDuration, time.Since(watchTime))
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return maxDuration
}
