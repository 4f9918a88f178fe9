// Package bench is the load generator: it schedules a workload's requests,
// checks every answer, and measures latency and resource use.
package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
)

// Exit statuses other than 0.
const (
	ExitViolation = 1
	ExitError     = 2
)

var errViolation = errors.New("the store gave wrong answers")

// Program is a rootcast-bench executable, which links one target.
type Program struct {
	TargetName string
	Open       target.Opener
	// Delegates maps other targets to functions that run the same command line in their executable.
	Delegates map[string]func(ctx context.Context, targetName string) error
	// Output receives the result, and ErrorOutput the progress and errors.
	Output, ErrorOutput io.Writer
}

// Run runs a command line, without the program name, and returns the exit status.
func (p *Program) Run(ctx context.Context, arguments []string) int {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	var printsJSON, includesNodes bool
	var timelineInterval time.Duration
	root := &cobra.Command{
		Use:           "rootcast-bench",
		Short:         "Load a cluster, check every answer, and report latency",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().BoolVar(&printsJSON, "json", false, "print the result as one line of JSON")
	root.PersistentFlags().DurationVar(&timelineInterval, "timeline-interval", 0, "whole seconds in each row of the timeline (default: 10s, or 1s with --json)")
	root.PersistentFlags().BoolVar(&includesNodes, "timeline-nodes", false, "with --json, add all metrics of each scraped node to each row of the timeline, and each broker's times in every exchange")
	root.PersistentPreRunE = func(*cobra.Command, []string) error {
		if timelineInterval < 0 || timelineInterval%time.Second != 0 {
			return fmt.Errorf("--timeline-interval is %s: expected a positive number of whole seconds", timelineInterval)
		}
		return nil
	}
	printResult := func(result *report.Report) error {
		summary, defaultInterval := result.Summarize(), 10*time.Second
		if printsJSON {
			defaultInterval = time.Second
		}
		summary.Timeline = result.SummarizeTimeline(int(cmp.Or(timelineInterval, defaultInterval)/time.Second), includesNodes)
		if includesNodes {
			summary.BrokerExchanges = result.BrokerExchanges
		}
		return p.printSummary(summary, printsJSON)
	}
	root.AddCommand(p.newRunCommand(printResult), newMergeCommand(printResult), p.newRankCommand())
	root.SetArgs(arguments)
	root.SetOut(p.Output)
	root.SetErr(p.ErrorOutput)
	err := root.ExecuteContext(ctx)
	switch {
	case err == nil:
		return 0
	case errors.Is(err, errViolation):
		// The summary lists the violations, and its JSON must stay the last line.
		return ExitViolation
	}
	fmt.Fprintln(p.ErrorOutput, "rootcast-bench:", err)
	return ExitError
}

func (p *Program) newRunCommand(printResult func(*report.Report) error) *cobra.Command {
	var settings config
	command := &cobra.Command{
		Use:   "run",
		Short: "Run a workload on a new cluster, or on a running one",
		Example: `  rootcast-bench run --workload jobs --scale small
  rootcast-bench run --workload saturate --scale local --target etcd --json
  rootcast-bench run --endpoints '/tmp/cluster/sockets/*[0-9].sock' --duration 1m`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := settings.resolve(command.Flags()); err != nil {
				return err
			}
			if delegate := p.Delegates[settings.Target]; delegate != nil {
				return delegate(command.Context(), settings.Target)
			}
			if settings.Target != p.TargetName {
				return fmt.Errorf("--target is %q, which this program does not support", settings.Target)
			}
			result, err := runBenchmark(command.Context(), &settings, p.Open, p.ErrorOutput)
			if err != nil {
				return err
			}
			return printResult(result)
		},
	}
	command.Flags().SortFlags = false
	settings.addFlags(command.Flags(), p.TargetName)
	return command
}

func newMergeCommand(printResult func(*report.Report) error) *cobra.Command {
	var omittedIndexes []int
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Merge the result files of all generators of a run, and check their reads against each other's writes",
		Example: "  rootcast-bench merge --json results/*.bin",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			result, err := report.Merge(paths, omittedIndexes...)
			if err != nil {
				return err
			}
			return printResult(result)
		},
	}
	command.Flags().IntSliceVar(&omittedIndexes, "omitted-generators", nil, "indexes of generators whose files may be missing, such as that of a slowed machine")
	return command
}

func (p *Program) printSummary(summary *report.Summary, printsJSON bool) (err error) {
	if printsJSON {
		err = json.NewEncoder(p.Output).Encode(summary)
	} else {
		_, err = fmt.Fprint(p.Output, summary)
	}
	if err == nil && summary.ViolationCount > 0 {
		return errViolation
	}
	return err
}
