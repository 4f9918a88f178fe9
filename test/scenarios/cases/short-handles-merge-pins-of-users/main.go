// Usage: program ENDPOINT PREFIX
//
// It answers each line of input with one line:
//
//	put    writes "old" to the key
//	open   opens a snapshot handle
//	write  overwrites one value of 15 MiB 250 times, and opens a handle after each write
//	poll   opens and closes a handle every 20 ms from then on
//	read   reads the key through every handle, and prints the last value
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"time"

	"holloway.example/rootcast/client"
)

func requireSuccess[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	session, prefix := requireSuccess(client.Dial(ctx, os.Args[1])).NewSession(), os.Args[2]
	var handles []*client.Snapshot
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		result := "done"
		switch input.Text() {
		case "put":
			requireSuccess(session.Put(ctx, prefix+"key", []byte("old")))
		case "open":
			handles = append(handles, requireSuccess(session.Snapshot(ctx, client.Latest())))
		case "write":
			value := make([]byte, 15<<20)
			for range 250 {
				time.Sleep(60 * time.Millisecond)
				requireSuccess(rand.Read(value))
				requireSuccess(session.Put(ctx, prefix+"checkpoint", value))
				handles = append(handles, requireSuccess(session.Snapshot(ctx)))
			}
		case "poll":
			go func() {
				for range time.Tick(20 * time.Millisecond) {
					requireSuccess(session.Snapshot(ctx, client.Eventual())).Close()
				}
			}()
		case "read":
			for _, handle := range handles {
				result = string(requireSuccess(handle.Get(ctx, prefix+"key")).Value)
			}
		}
		fmt.Println(result)
	}
}
