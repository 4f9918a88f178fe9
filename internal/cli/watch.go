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
	batchCount         uint
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch KEY | --prefix PREFIX",
		Short: "Print the state of a key or prefix, and then its changes",
		Long: `Print the state of a key or prefix, and then its changes, in batches. Each batch
leads to the snapshot of its token. Intermediate values may be skipped, but never
the last. A line has tab-separated fields, quoted as in list:

  TOKEN reset             forget all keys: the batch has the whole state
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
	command.Flags().StringVar(&watch.prefix, "prefix", "", "watch every key that starts with `prefix`")
	command.Flags().StringVar(&watch.afterToken, "after", "", "print only the changes after the snapshot of this `token`")
	command.Flags().UintVar(&watch.batchCount, "count", 0, "exit after this many batches; 0 is no limit")
	command.RunE = func(_ *cobra.Command, arguments []string) error { return watch.run(arguments) }
	return command
}

func (w *watchCommand) run(arguments []string) error {
	target := client.WatchPrefix(w.prefix)
	if w.command.Flags().Changed("prefix") == (len(arguments) == 1) {
		return newUsageError(w.command, "expected either a key or --prefix")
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
	output, printedCount := bufio.NewWriter(w.command.OutOrStdout()), uint(0)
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

// streamInSession prints the elements of a stream, each after the session was saved.
// The default timeout bounds only the connection, and an explicit one the whole stream.
func streamInSession[Element any](
	flags *clientFlags, open func(context.Context, *client.Session) iter.Seq2[Element, error],
	printElement func(Element) (shouldContinue bool, err error),
) error {
	return flags.runInSession(func(ctx context.Context, current *invocation) error {
		if !flags.command.Flags().Changed("timeout") {
			ctx = flags.command.Context()
		}
		for element, err := range open(ctx, current.session) {
			if err != nil {
				return err
			}
			if err := current.saveSession(ctx); err != nil {
				return err
			}
			if shouldContinue, err := printElement(element); err != nil || !shouldContinue {
				return err
			}
		}
		return nil
	})
}

// addOffsetFlags adds the flags of get that read an appended value.
func (g *getCommand) addOffsetFlags() {
	g.command.Flags().IntVar(&g.offset, "offset", 0, "print one key's value from this byte `offset` on, without a newline")
	g.command.Flags().BoolVar(&g.follows, "follow", false, "like --offset, and then print what is appended, until the key is deleted")
	for _, name := range []string{"wait", "output", "at"} {
		g.command.MarkFlagsMutuallyExclusive("offset", name)
		g.command.MarkFlagsMutuallyExclusive("follow", name)
	}
}

// printSuffix runs get with --offset or --follow.
func (g *getCommand) printSuffix(keys []string, options []client.ReadOption) error {
	if len(keys) != 1 || g.offset < 0 {
		return fmt.Errorf("--offset and --follow take one key and an offset that is not negative, got %d keys and offset %d", len(keys), g.offset)
	}
	printEntry := func(entry client.Entry) (shouldContinue bool, err error) {
		if g.isJSON {
			return true, g.printEntries([]client.Entry{entry})
		}
		_, err = g.command.OutOrStdout().Write(entry.Value)
		return true, err
	}
	if g.follows {
		return streamInSession(g.clientFlags, func(ctx context.Context, session *client.Session) iter.Seq2[client.Entry, error] {
			return session.Follow(ctx, keys[0], g.offset, options...)
		}, printEntry)
	}
	entry, err := queryInSession(g.clientFlags, func(ctx context.Context, current *invocation) (client.Entry, error) {
		return current.session.GetFrom(ctx, keys[0], g.offset, options...)
	})
	if err == nil {
		_, err = printEntry(entry)
	}
	return err
}
