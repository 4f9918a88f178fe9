// Command rootcast-bench-valkey is rootcast-bench for Valkey. "rootcast-bench run --target valkey" builds and runs it.
package main

import (
	"context"
	"os"

	"holloway.example/rootcast/internal/harness/bench"
)

func main() {
	program := bench.Program{TargetName: "valkey", Open: openCluster, Output: os.Stdout, ErrorOutput: os.Stderr}
	os.Exit(program.Run(context.Background(), os.Args[1:]))
}
