// The program starts and ends a job for each prefix on standard input, with one scheduler.Client.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"holloway.example/rootcast/scheduler"
)

func main() {
	jobs, err := scheduler.NewClient(os.Args[1], os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		_, startErr := jobs.StartJob(ctx, scheduler.Job{Prefix: input.Text(), User: 1001})
		_, endErr := jobs.EndJob(ctx, input.Text())
		cancel()
		if startErr != nil || endErr != nil {
			fmt.Printf("StartJob: %q, EndJob: %.40q\n", fmt.Sprint(startErr), fmt.Sprint(endErr))
		} else {
			fmt.Println("ok")
		}
	}
}
