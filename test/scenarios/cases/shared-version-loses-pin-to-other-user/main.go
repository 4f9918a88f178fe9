// Usage: program ENDPOINT PREFIX
//
// It answers each line of input with one line:
//
//	put    writes "old" to the key
//	open   opens a snapshot handle
//	write  overwrites one value of 15 MiB 250 times, and opens a handle after each write
//	read   prints the key's value in the first handle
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
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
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
				time.Sleep(50 * time.Millisecond)
				requireSuccess(rand.Read(value))
				requireSuccess(session.Put(ctx, prefix+"checkpoint", value))
				handles = append(handles, requireSuccess(session.Snapshot(ctx)))
			}
		case "read":
			result = string(requireSuccess(handles[0].Get(ctx, prefix+"key")).Value)
		}
		fmt.Println(result)
	}
}
