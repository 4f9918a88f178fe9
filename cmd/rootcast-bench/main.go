// Command rootcast-bench loads a cluster, checks every answer, and reports latency. See docs/benchmarks.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"holloway.example/rootcast/internal/cli"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench"
	"holloway.example/rootcast/internal/harness/bench/rootcast"
)

func main() {
	ctx, arguments := context.Background(), os.Args[1:]
	// The benchmark starts its cluster's nodes from this executable.
	if len(arguments) > 0 && (arguments[0] == "member" || arguments[0] == "broker") {
		os.Exit(cli.Run(ctx, arguments, os.Stdin, os.Stdout, os.Stderr))
	}
	program := bench.Program{
		TargetName: "rootcast", Open: rootcast.Open,
		Delegates: map[string]func(context.Context, string) error{"etcd": executePeerProgram, "valkey": executePeerProgram},
		Output:    os.Stdout, ErrorOutput: os.Stderr,
	}
	status := program.Run(ctx, arguments)
	devcluster.RemoveOrphanedWitnesses()
	os.Exit(status)
}

// executePeerProgram builds the target of a peer, which is a module of its own, from
// the checkout that this program was built from, and replaces this process with it.
func executePeerProgram(ctx context.Context, targetName string) error {
	programName := "rootcast-bench-" + targetName
	_, sourcePath, _, _ := runtime.Caller(0)
	moduleDirectory := filepath.Join(filepath.Dir(sourcePath), "..", programName)
	binary := filepath.Join(moduleDirectory, programName)
	fmt.Fprintln(os.Stderr, "building", binary)
	build := exec.CommandContext(ctx, "go", "build", "-C", moduleDirectory, "-buildvcs=false", "-o", binary)
	build.Stdout, build.Stderr = os.Stderr, os.Stderr
	if err := build.Run(); err != nil {
		return fmt.Errorf("--target %s needs Go and the source directory %q: %w", targetName, moduleDirectory, err)
	}
	return syscall.Exec(binary, append([]string{binary}, os.Args[1:]...), os.Environ())
}
