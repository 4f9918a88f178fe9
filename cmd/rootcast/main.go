// Command rootcast runs the nodes of a Rootcast cluster, and is its command-line client.
package main

import (
	"context"
	"os"

	"holloway.example/rootcast/internal/cli"
)

func main() {
	os.Exit(cli.Run(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
