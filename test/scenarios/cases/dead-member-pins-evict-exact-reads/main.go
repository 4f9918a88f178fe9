// Opens and closes snapshot handles on the first endpoint, and repeats an exact read on the second.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"holloway.example/rootcast/client"
)

// The product is the member's limit on pins.
const clientCount, handlesPerClient = 4, 1024

func main() {
	ctx, input := context.Background(), bufio.NewScanner(os.Stdin)
	var handles []*client.Snapshot
	for range clientCount {
		session := dialSession(os.Args[1])
		for range handlesPerClient {
			_, err := session.Put(ctx, "counter", nil)
			exitOnError(err)
			handle, err := session.Snapshot(ctx)
			exitOnError(err)
			handles = append(handles, handle)
		}
	}
	fmt.Println("opened")
	input.Scan()
	for _, handle := range handles {
		handle.Close()
	}
	time.Sleep(20 * time.Second)

	session := dialSession(os.Args[2])
	token, err := session.Put(ctx, "key", []byte("first"))
	exitOnError(err)
	batch := session.NewBatch()
	exitOnError(batch.AddKey([]byte("key")))
	for second := range 20 {
		if err := batch.ReadAt(ctx, token); err != nil {
			fmt.Printf("the exact read failed after %d s: %v\n", second, err)
			return
		}
		_, err = session.Put(ctx, "key", nil)
		exitOnError(err)
		time.Sleep(time.Second)
	}
	fmt.Println("done")
}

func dialSession(endpoint string) *client.Session {
	connection, err := client.Dial(context.Background(), endpoint)
	exitOnError(err)
	return connection.NewSession()
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
