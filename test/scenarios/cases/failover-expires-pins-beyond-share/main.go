// Usage: program ENDPOINT FALLBACK_ENDPOINT HANDLE_COUNT
//
// It overwrites 128 MiB and opens a snapshot handle, HANDLE_COUNT times or until one is refused.
// It then prints a line, waits for a line of input, and prints how many handles it cannot read.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"holloway.example/rootcast/client"
)

func main() {
	ctx := context.Background()
	connection, err := client.Dial(ctx, os.Args[1:3]...)
	if err != nil {
		log.Fatal(err)
	}
	session, value := connection.NewSession(), make([]byte, 1<<20)
	writeKeys := func(keyCount int) {
		for index := range keyCount {
			_, _ = rand.Read(value)
			if _, err := session.Put(ctx, fmt.Sprint("job/1/", index), value); err != nil {
				log.Fatal(err)
			}
		}
	}
	handleCount, _ := strconv.Atoi(os.Args[3])
	var handles []*client.Snapshot
	for len(handles) < handleCount {
		writeKeys(128)
		handle, err := session.Snapshot(ctx)
		if errors.Is(err, client.ErrQuotaExceeded) {
			break
		} else if err != nil {
			log.Fatal(err)
		}
		handles = append(handles, handle)
	}
	writeKeys(128)
	time.Sleep(11 * time.Second) // The member keeps each version for 10 s without a pin.
	writeKeys(1)
	fmt.Println("ready")
	_, _ = fmt.Scanln()
	failedCount := 0
	for _, handle := range handles {
		if _, readErr := handle.Get(ctx, "job/1/1"); readErr != nil {
			failedCount, err = failedCount+1, readErr
		}
	}
	fmt.Printf("%d of %d handles failed, last error: %v\n", failedCount, len(handles), err)
}
