// Usage: program ENDPOINT PREFIX
//
// It runs the commands on its standard input, and prints a line for each: "ok", or the error.
// "write KEY_COUNT VALUE_BYTES" overwrites keys under PREFIX, "pin" opens a snapshot handle, and "list" lists PREFIX.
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

func main() {
	connection, err := client.Dial(context.Background(), os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	session, prefix := connection.NewSession(), os.Args[2]
	var handles []*client.Snapshot
	runCommand := func(line string) (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		var name string
		var keyCount, valueBytes int
		_, _ = fmt.Sscan(line, &name, &keyCount, &valueBytes)
		switch name {
		case "write":
			value := make([]byte, valueBytes)
			for index := 0; index < keyCount && err == nil; index++ {
				_, _ = rand.Read(value)
				_, err = session.Put(ctx, fmt.Sprint(prefix, index), value)
			}
		case "pin":
			var handle *client.Snapshot
			if handle, err = session.Snapshot(ctx, client.Latest()); err == nil {
				handles = append(handles, handle)
			}
		case "list":
			for _, err = range session.List(ctx, prefix, client.Latest()) {
			}
		case "read":
			failedCount := 0
			for _, handle := range handles {
				if _, readErr := handle.Get(ctx, fmt.Sprint(prefix, keyCount)); readErr != nil {
					failedCount++
					err = fmt.Errorf("%d of %d handles failed: %w", failedCount, len(handles), readErr)
				}
			}
		}
		return err
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if err := runCommand(lines.Text()); err != nil {
			fmt.Println(err)
		} else {
			fmt.Println("ok")
		}
	}
}
