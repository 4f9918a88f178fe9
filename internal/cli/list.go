package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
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
			output := bufio.NewWriter(command.OutOrStdout())
			if err := list.listPrefix(ctx, output, current, choice, arguments[0]); err != nil {
				return errors.Join(err, output.Flush())
			}
			return output.Flush()
		})
	}
	return command
}

// listFunc is the method List of a client.Session or a client.Snapshot.
type listFunc func(context.Context, string, ...client.ReadOption) iter.Seq2[client.Entry, error]

// listPrefix opens a client.Snapshot only for an exact version, because that always takes one of the user's pins.
func (l *listCommand) listPrefix(ctx context.Context, output *bufio.Writer, current *invocation, choice snapshotChoice, prefix string) error {
	// The token of current.session may be above the snapshot's, which an empty listing could then not report.
	session, options := current.client.NewSession(), choice.options
	listEntries, getToken := session.List, session.Token
	if choice.exactToken.IsZero() {
		// Only ctx has a deadline, at which the broker reports what the read was waiting for.
		if _, err := current.session.GetMany(ctx, nil, options...); err != nil {
			return err
		}
		if !choice.isEventual {
			options = []client.ReadOption{client.AtLeast(current.session.Token())}
		}
	} else {
		snapshot, err := current.session.SnapshotAt(ctx, choice.exactToken)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		listEntries, getToken = snapshot.List, snapshot.Token
	}
	return l.printListing(output, listEntries, prefix, options, func() error {
		if err := current.session.Restore(client.SessionState{Token: getToken()}); err != nil {
			return err
		}
		// The output may end the process with SIGPIPE, after it has revealed the snapshot.
		if err := current.saveSession(ctx); err != nil || !l.isJSON {
			return err
		}
		_, err := fmt.Fprintf(output, `{"token":%q,"entries":[`, getToken())
		return err
	})
}

// printListing streams the entries, and calls startOutput once their snapshot is known.
// The timeout does not run while the consumer blocks the output.
func (l *listCommand) printListing(output *bufio.Writer, listEntries listFunc, prefix string, options []client.ReadOption, startOutput func() error) error {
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

	startOutput = sync.OnceValue(startOutput)
	isFirst := true
	for entry, err := range listEntries(ctx, prefix, options...) {
		if err != nil {
			return err
		}
		timer.Stop()
		if err := startOutput(); err != nil {
			return err
		}
		if err := l.printEntry(output, entry, isFirst); err != nil {
			return err
		}
		isFirst = false
		timer.Reset(l.timeout)
	}
	if err := startOutput(); err != nil || !l.isJSON {
		return err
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
