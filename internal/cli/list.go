package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

// listCommand holds the flags of list.
type listCommand struct {
	*clientFlags
	includesValues, isOneLevel bool
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list PREFIX",
		Short: "List the keys that start with a prefix",
		Long: `List the keys that start with PREFIX, one a line, in byte order and from one
snapshot. The prefix "" lists the whole store.

A key or value that is not printable, or starts with a double quote, is printed
in double quotes with escapes. --timeout limits each wait for the store, not the
whole listing.`,
		Example: `  rootcast list job/42/1/
  rootcast list job/42/1/address/ --values
  rootcast list job/ --one-level`,
		Args: requireArguments(1, 1),
	}
	list := &listCommand{clientFlags: addClientFlags(command, defaultTimeout)}
	freshness := addFreshnessFlags(command)
	command.Flags().BoolVar(&list.includesValues, "values", false, "print a tab and the value after each key")
	command.Flags().BoolVar(&list.isOneLevel, "one-level", false, `print one name that ends in "/" for all the keys under it`)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		choice, err := freshness.resolveChoice()
		if err != nil {
			return err
		}
		return list.runInSession(func(ctx context.Context, current *invocation) error {
			snapshot, err := choice.openSnapshot(ctx, current.session)
			if err != nil {
				return err
			}
			defer snapshot.Close()
			// The output may end the process with SIGPIPE, after it has revealed the snapshot.
			if err := current.saveSession(ctx); err != nil {
				return err
			}
			output := bufio.NewWriter(command.OutOrStdout())
			if err := list.printListing(output, snapshot, arguments[0]); err != nil {
				return errors.Join(err, output.Flush())
			}
			return output.Flush()
		})
	}
	return command
}

// printListing streams the entries. The timeout does not run while the consumer blocks the output.
func (l *listCommand) printListing(output *bufio.Writer, snapshot *client.Snapshot, prefix string) error {
	var options []client.ReadOption
	if l.isOneLevel {
		options = append(options, client.OneLevel())
	}
	if !l.includesValues {
		options = append(options, client.KeysOnly())
	}
	ctx, cancel := context.WithCancel(l.command.Context())
	defer cancel()
	timer := time.AfterFunc(l.timeout, cancel)
	defer timer.Stop()

	if l.isJSON {
		_, _ = fmt.Fprintf(output, `{"token":%q,"entries":[`, snapshot.Token()) // later writes return the error
	}
	isFirst := true
	for entry, err := range snapshot.List(ctx, prefix, options...) {
		if err != nil {
			return err
		}
		timer.Stop()
		if err := l.printEntry(output, entry, isFirst); err != nil {
			return err
		}
		isFirst = false
		timer.Reset(l.timeout)
	}
	if !l.isJSON {
		return nil
	}
	_, err := output.WriteString("]}\n")
	return err
}

func (l *listCommand) printEntry(output *bufio.Writer, entry client.Entry, isFirst bool) error {
	if !l.isJSON {
		line := quoteIfNeeded(entry.Key)
		if l.includesValues && !entry.IsPrefix {
			line += "\t" + quoteIfNeeded(string(entry.Value))
		}
		_, err := fmt.Fprintln(output, line)
		return err
	}
	encoded, err := encodeJSON(convertEntry(entry, l.includesValues))
	if err != nil {
		return err
	}
	if !isFirst {
		_ = output.WriteByte(',') // the next write returns the error
	}
	_, err = output.Write(encoded)
	return err
}
