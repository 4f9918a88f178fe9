// Command rootcast-bench-etcd is rootcast-bench for etcd. "rootcast-bench run --target etcd" builds and runs it.
package main

import (
	"context"
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"holloway.example/rootcast/internal/harness/bench"
)

// serverCommand makes this executable an etcd server, so that the server has the version in go.mod.
const serverCommand = "etcd"

func main() {
	if len(os.Args) > 1 && os.Args[1] == serverCommand {
		etcdmain.Main(os.Args[1:])
		return
	}
	program := bench.Program{TargetName: "etcd", Open: openCluster, Output: os.Stdout, ErrorOutput: os.Stderr}
	os.Exit(program.Run(context.Background(), os.Args[1:]))
}
