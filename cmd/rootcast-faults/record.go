package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/harness/faults"
)

// finalClock is the clock ID of the final listing. The ID of a recording is 16 bits, so it is never the same.
const finalClock = math.MaxUint32

func addEndpointFlag(command *cobra.Command, endpoints *[]string) {
	command.Flags().StringSliceVar(endpoints, "endpoint", nil, "`PATH` of a broker's Unix socket; repeatable")
}

func addOutputFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "output", "", "history `FILE` to write")
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func newRecordCommand() *cobra.Command {
	var endpoints []string
	var outputPath string
	var id uint16
	var duration time.Duration
	command := &cobra.Command{
		Use:   "record",
		Short: "Put load on a running cluster, and write its history",
		Long: `Put load on a new store that nothing else writes, while you inject faults. End the
faults before the duration passes, or before you send SIGINT or SIGTERM. The command
then waits until every member serves, and continues briefly with calls that must succeed.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			watchdog := startWatchdog("the recording", duration+watchdogTimeout)
			defer watchdog.Stop()
			load, err := faults.DialLoad(command.Context(), faults.LoadConfig{Endpoints: endpoints, Seed: uint64(id), Clock: checker.ClockID(id)})
			if err != nil {
				return err
			}
			defer load.Close()
			load.Start()
			select {
			case <-time.After(duration):
			case <-command.Context().Done():
			}
			_, err = load.Finish(context.WithoutCancel(command.Context()))
			watchdog.Stop() // The time to write the history grows with its length.
			return errors.Join(err, faults.WriteHistory(outputPath, load.History()))
		},
	}
	addEndpointFlag(command, &endpoints)
	addOutputFlag(command, &outputPath)
	command.Flags().Uint16Var(&id, "id", 0, "`NUMBER` that differs between the recordings of one store")
	command.Flags().DurationVar(&duration, "duration", time.Minute, "`DURATION` within which the faults end")
	requireFlags(command, "endpoint", "output", "id")
	return command
}

// recordFinalListing also returns the history if the members do not agree.
func recordFinalListing(ctx context.Context, endpoints []string) (checker.History, error) {
	defer startWatchdog("the final listing", watchdogTimeout).Stop()
	load, err := faults.DialLoad(ctx, faults.LoadConfig{Endpoints: endpoints, Clock: finalClock})
	if err != nil {
		return checker.History{}, err
	}
	defer load.Close()
	err = load.RecordFinalListing(ctx)
	return load.History(), err
}

func newFinishCommand() *cobra.Command {
	var endpoints []string
	var outputPath string
	command := &cobra.Command{
		Use:   "finish",
		Short: "Write the final listing as a history, for a check on another machine",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			history, err := recordFinalListing(command.Context(), endpoints)
			return errors.Join(err, faults.WriteHistory(outputPath, history))
		},
	}
	addEndpointFlag(command, &endpoints)
	addOutputFlag(command, &outputPath)
	requireFlags(command, "endpoint", "output")
	return command
}

func newCheckCommand() *cobra.Command {
	var endpoints []string
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check the merged histories of one store",
		Long: `Check the histories of all recordings of one store, after they have ended. With
--endpoint, take the final listing and compare the members' roots first. Without
it, one of the files must come from "finish" or "run".`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			history, err := faults.ReadHistories(paths)
			if err != nil {
				return err
			}
			if len(endpoints) > 0 {
				var final checker.History
				final, err = recordFinalListing(command.Context(), endpoints)
				history.Merge(final)
			}
			report := faults.CheckHistory(history)
			_, printErr := fmt.Fprintln(command.OutOrStdout(), faults.SummarizeReport(report))
			return errors.Join(err, report.Err(), printErr)
		},
	}
	addEndpointFlag(command, &endpoints)
	return command
}
