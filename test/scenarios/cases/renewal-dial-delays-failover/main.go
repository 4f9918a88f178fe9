// Puts a value, grants a lease of 3 s, and prints the lease's error 5 s later.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	connection, err := client.Dial(ctx, strings.Split(os.Getenv("ROOTCAST_ENDPOINT"), ",")...)
	if err != nil {
		panic(err)
	}
	defer connection.Close()
	session, valueBytes := connection.NewSession(), 4000
	if slices.Contains(os.Args, "--control") {
		valueBytes = 1000
	}
	if _, err := session.Put(ctx, "job/1/address", make([]byte, valueBytes)); err != nil {
		panic(err)
	}
	lease, err := session.GrantLease(ctx, 3*time.Second)
	if err != nil {
		panic(err)
	}
	fmt.Println("granted")
	time.Sleep(5 * time.Second)
	fmt.Println(lease.Err())
}
