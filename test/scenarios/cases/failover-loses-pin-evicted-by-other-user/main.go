// Usage: program ENDPOINT read | program ENDPOINT write HANDLE_COUNT
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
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
	session := requireSuccess(client.Dial(ctx, os.Args[1])).NewSession()
	if os.Args[2] == "read" {
		readPinnedSnapshot(ctx, session)
	} else {
		writeCheckpoints(ctx, session, requireSuccess(strconv.Atoi(os.Args[3])))
	}
}

// readPinnedSnapshot holds one snapshot handle, and reads through it once standard input ends.
func readPinnedSnapshot(ctx context.Context, session *client.Session) {
	requireSuccess(session.Put(ctx, "job/2/key", []byte("old")))
	snapshot := requireSuccess(session.Snapshot(ctx))
	requireSuccess(session.Put(ctx, "job/2/key", []byte("new")))
	fmt.Println("ready")
	requireSuccess(io.ReadAll(os.Stdin))
	fmt.Printf("%s\n", requireSuccess(snapshot.Get(ctx, "job/2/key")).Value)
}

// writeCheckpoints overwrites one value of 15 MiB 100 times, and keeps a snapshot handle after each of the first handleCount writes.
func writeCheckpoints(ctx context.Context, session *client.Session, handleCount int) {
	value := make([]byte, 15<<20)
	for index := range 100 {
		requireSuccess(rand.Read(value))
		requireSuccess(session.Put(ctx, "job/1/checkpoint", value))
		if index < handleCount {
			defer requireSuccess(session.Snapshot(ctx)).Close()
		}
	}
	fmt.Println("done")
	requireSuccess(io.ReadAll(os.Stdin))
}
