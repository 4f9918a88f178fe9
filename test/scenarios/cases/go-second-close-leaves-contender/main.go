// Locks through one client under a lease that another has resumed, and then closes both.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"holloway.example/rootcast/client"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	inherited := requireValue(client.ParseToken(os.Getenv("ROOTCAST_LEASE")))
	leaseClient := requireValue(client.Dial(ctx, os.Getenv("ROOTCAST_ENDPOINT")))
	defer leaseClient.Close()
	lease := requireValue(leaseClient.NewSession().ResumeLease(ctx, client.LeaseID(inherited.Version)))
	lockClient := leaseClient
	if !slices.Contains(os.Args, "--control") {
		lockClient = requireValue(client.Dial(ctx, os.Getenv("ROOTCAST_ENDPOINT")))
		defer lockClient.Close()
	}
	lockCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := lockClient.NewSession().Lock(lockCtx, "job/1/lock", lease)
	fmt.Println(err)
}
