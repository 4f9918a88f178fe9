package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

// watchCommand holds the flags of watch.
type watchCommand struct {
	*clientFlags
	prefix, afterToken string
	batchCount         int
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch KEY | --prefix PREFIX",
		Short: "Print the state of a key or prefix, and then its changes",
		Long: `Print the state of a key or prefix, and then its changes, in batches. Each batch
leads to the snapshot of its token. Intermediate values may be skipped, but never
the last. A line has tab-separated fields, quoted as in list:

  TOKEN reset             discard all keys: the batch has the whole state
  TOKEN put KEY VALUE
  TOKEN delete KEY

--json prints one line for each batch. The watch runs until it is interrupted,
unless --count or --timeout is given.`,
		Example: `  rootcast watch job/42/1/state
  rootcast watch --prefix job/42/1/alive/ | while read -r token event key value; do ...; done
  rootcast watch --prefix job/42/ --after "$token" --count 1 --json`,
		Args: requireArguments(0, 1),
	}
	watch := &watchCommand{clientFlags: addClientFlags(command, defaultTimeout)}
	watch.describeUnlimitedWait()
	command.Flags().StringVar(&watch.prefix, "prefix", "", "watch every key that starts with `prefix`")
	command.Flags().StringVar(&watch.afterToken, "after", "", "print only the changes after the snapshot of this `token`")
	command.Flags().Var(newDecimalFlag(&watch.batchCount, 0), "count", "exit after this many batches; 0 is no limit")
	command.RunE = func(_ *cobra.Command, arguments []string) error { return watch.run(arguments) }
	return command
}

func (w *watchCommand) run(arguments []string) error {
	target := client.WatchPrefix(w.prefix)
	if w.command.Flags().Changed("prefix") == (len(arguments) == 1) {
		return newUsageError(w.command, "expected either a key or --prefix")
	}
	if w.batchCount < 0 {
		return fmt.Errorf("--count is %d: expected 0 or more", w.batchCount)
	}
	if len(arguments) == 1 {
		target = client.WatchKey(arguments[0])
	}
	var after client.Token
	err := target.Validate()
	if err == nil && w.command.Flags().Changed("after") {
		after, err = parseTokenSetting("--after", w.afterToken)
	}
	if err != nil {
		return err
	}
	output, printedCount := bufio.NewWriter(w.command.OutOrStdout()), 0
	return streamInSession(w.clientFlags, func(ctx context.Context, session *client.Session) iter.Seq2[client.WatchBatch, error] {
		if after.IsZero() {
			return session.Watch(ctx, target)
		}
		return session.WatchAfter(ctx, target, after)
	}, func(batch client.WatchBatch) (bool, error) {
		printedCount++
		return printedCount != w.batchCount, errors.Join(w.printBatch(output, batch), output.Flush())
	})
}

func (w *watchCommand) printBatch(output *bufio.Writer, batch client.WatchBatch) error {
	if w.isJSON {
		result := struct {
			Token   client.Token `json:"token"`
			IsReset bool         `json:"is_reset"`
			Entries []entryJSON  `json:"entries"`
		}{batch.Snapshot, batch.IsReset, []entryJSON{}}
		for _, entry := range batch.Entries {
			result.Entries = append(result.Entries, convertEntry(entry, true))
		}
		return printJSONLine(output, result)
	}
	// Flush returns the errors of these writes.
	if batch.IsReset {
		_, _ = fmt.Fprintf(output, "%s\treset\n", batch.Snapshot)
	}
	for _, entry := range batch.Entries {
		if entry.Found {
			_, _ = fmt.Fprintf(output, "%s\tput\t%s\t%s\n", batch.Snapshot, quoteIfNeeded(entry.Key), quoteIfNeeded(string(entry.Value)))
		} else {
			_, _ = fmt.Fprintf(output, "%s\tdelete\t%s\n", batch.Snapshot, quoteIfNeeded(entry.Key))
		}
	}
	return nil
}
