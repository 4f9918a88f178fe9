// Usage: program ENDPOINT PREFIX WATCH_COUNT FIRST_CHANGED_INDEX
//
// It watches WATCH_COUNT keys under PREFIX, each until its first change, and then writes those from FIRST_CHANGED_INDEX on.
// It prints how many of these changes are undelivered after 15 s, and stays connected.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
)

func main() {
	ctx := context.Background()
	connection, err := client.Dial(ctx, os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	watchCount, _ := strconv.Atoi(os.Args[3])
	firstChangedIndex, _ := strconv.Atoi(os.Args[4])
	var started sync.WaitGroup
	var undeliveredCount atomic.Int64
	for index := range watchCount {
		started.Add(1)
		go func() {
			markStarted := sync.OnceFunc(started.Done)
			for batch, err := range connection.NewSession().Watch(ctx, client.WatchKey(fmt.Sprint(os.Args[2], index))) {
				if err != nil {
					log.Fatal(err)
				}
				if markStarted(); len(batch.Entries) > 0 {
					undeliveredCount.Add(-1)
					return
				}
			}
		}()
		if index%100 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	started.Wait()
	time.Sleep(time.Second)
	undeliveredCount.Store(int64(watchCount - firstChangedIndex))
	var txn client.Txn
	for index := firstChangedIndex; index < watchCount; index++ {
		txn.Operations = append(txn.Operations, client.PutOperation(fmt.Sprint(os.Args[2], index), []byte("done")))
		if len(txn.Operations) == 500 || index == watchCount-1 {
			if _, err := connection.NewSession().Commit(ctx, txn); err != nil {
				log.Fatal(err)
			}
			txn.Operations = nil
		}
	}
	for deadline := time.Now().Add(15 * time.Second); undeliveredCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	fmt.Println(undeliveredCount.Load())
	select {}
}
