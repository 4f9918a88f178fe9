// The program sends os.Args[2] pairs of INCR and PING in one pipeline of go-redis, with
// a short timeout, to the socket os.Args[1]. It prints the first error.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx := context.Background()
	pairCount, _ := strconv.Atoi(os.Args[2])
	pipeline := redis.NewClient(&redis.Options{Network: "unix", Addr: os.Args[1], ReadTimeout: 500 * time.Millisecond}).Pipeline()
	pipeline.Incr(ctx, "first")
	for range pairCount {
		pipeline.Incr(ctx, "count")
		pipeline.Ping(ctx)
	}
	_, err := pipeline.Exec(ctx)
	fmt.Println(err)
}
