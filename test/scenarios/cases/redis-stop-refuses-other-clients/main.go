// The program connects go-redis, with its default retries, to the socket os.Args[1].
// It waits as rank 0 of a barrier of 2 ranks, and prints the error.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx := context.Background()
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: os.Args[1], ReadTimeout: 2 * time.Minute})
	fmt.Println(client.Ping(ctx))
	fmt.Println(client.Do(ctx, "ROOTCAST.BARRIER", "job/1/start", 0, 2, 60000, "ID", "0123456789abcdef").Err())
}
