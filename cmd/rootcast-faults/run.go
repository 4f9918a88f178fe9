package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/harness/faults"
	"holloway.example/rootcast/internal/platform/mutation"
)

type runOptions struct {
	binary, previousBinary   string
	directory, mutation      string
	firstSeed, seedCount     uint64
	parallelCount            int
	keepsFiles, checksLeases bool
	drivers                  []string
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run",
		Short: "Run seeded faults, each seed on a new cluster on this machine",
		Example: `  go build -tags mutation -o bin/rootcast-mutation ./cmd/rootcast
  rootcast-faults run --count 200 --parallel 8`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runSeeds(command.Context(), log.New(command.OutOrStdout(), "", 0))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.binary, "binary", "bin/rootcast-mutation", "`PATH` of a rootcast executable built with -tags mutation")
	flags.StringVar(&options.previousBinary, "previous-binary", "", "`PATH` of such an executable of an earlier release, for a third of the processes")
	flags.StringVar(&options.directory, "directory", os.TempDir(), "`DIR` below which the clusters run, and failed runs stay")
	flags.StringVar(&options.mutation, "mutation", "", "`NAME` of a deliberate bug to enable, such as skip-token-check")
	flags.Uint64Var(&options.firstSeed, "seed", 1, "first `SEED`; even seeds have 3 members, and odd seeds have 5")
	flags.Uint64Var(&options.seedCount, "count", 1, "`COUNT` of consecutive seeds")
	flags.IntVar(&options.parallelCount, "parallel", 1, "`COUNT` of concurrent runs")
	flags.BoolVar(&options.keepsFiles, "keep-files", false, "keep the logs and history of runs that pass, too")
	flags.BoolVar(&options.checksLeases, "leases", false, "inject one lasting fault, which must cost no live client its lease; 60 seeds have all")
	flags.StringArrayVar(&options.drivers, "driver", nil, "`COMMAND` that runs a session of the C or Python client, such as clients/tests/driver.py; repeatable")
	return command
}

func (o *runOptions) runSeeds(ctx context.Context, output *log.Logger) error {
	if o.parallelCount < 1 || o.seedCount < 1 {
		return fmt.Errorf("--parallel is %d and --count is %d: expected at least 1 each", o.parallelCount, o.seedCount)
	}
	for _, binary := range []string{o.binary, cmp.Or(o.previousBinary, o.binary)} {
		if err := faults.CheckBuildTag(binary); err != nil {
			return err
		}
	}
	directory, err := os.MkdirTemp(o.directory, "rootcast-faults-")
	if err != nil {
		return err
	}
	// This fails, as intended, if a run left its files.
	defer os.Remove(directory)
	var failureCount atomic.Uint64
	var group errgroup.Group
	group.SetLimit(o.parallelCount)
	for index := uint64(0); index < o.seedCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			if ctx.Err() == nil && !o.runSeed(ctx, o.firstSeed+index, directory, output) {
				failureCount.Add(1)
			}
			return nil
		})
	}
	if err := errors.Join(group.Wait(), context.Cause(ctx)); err != nil {
		return err
	}
	if failureCount.Load() > 0 {
		return fmt.Errorf("%d of %d runs failed", failureCount.Load(), o.seedCount)
	}
	output.Printf("all %d runs passed", o.seedCount)
	return nil
}

// runSeed prints the result of one run, and reports whether it passed.
func (o *runOptions) runSeed(ctx context.Context, seed uint64, parentDirectory string, output *log.Logger) bool {
	defer startWatchdog(fmt.Sprintf("seed %d", seed), watchdogTimeout).Stop()
	plan, directory, startTime := faults.NewPlan(seed), filepath.Join(parentDirectory, fmt.Sprint(seed)), time.Now()
	if o.checksLeases {
		plan = faults.NewLeasePlan(seed)
	}
	result, err := faults.Run(ctx, plan, faults.Options{
		Binary: o.binary, PreviousBinary: o.previousBinary, Directory: directory, Mutation: mutation.Fault(o.mutation), KeepsFiles: o.keepsFiles,
		Drivers: o.drivers,
	})
	if err != nil {
		var driverFlags []byte
		for _, driver := range o.drivers {
			driverFlags = fmt.Appendf(driverFlags, " --driver %q", driver)
		}
		output.Printf("FAIL seed %d: %v\nfiles: %s\nreplay: rootcast-faults run --binary %q --previous-binary %q --mutation %q --leases=%t --seed %d%s",
			seed, err, directory, o.binary, o.previousBinary, o.mutation, o.checksLeases, seed, driverFlags)
		return false
	}
	output.Printf("ok   seed %d: %d members, %.1f s, recovery %.1f s, %s",
		seed, plan.MemberCount, time.Since(startTime).Seconds(), result.RecoveryTime.Seconds(), faults.SummarizeReport(result.Report))
	return true
}
