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
	includesValues, isOneLevel, isReverse, isCount bool
	start, end                                     string
	limit                                          int
	// printRecord, unless it is nil, replaces the format of an entry.
	printRecord func(client.Entry) error
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list PREFIX",
		Short: "List the keys that start with a prefix",
		Long: `List the keys that start with PREFIX, one a line, in byte order and from one
snapshot. The prefix "" lists the whole store. --start and --end are whole keys,
and select the same range with --reverse.

A key or value that is not printable, or starts with a double quote, is printed
in double quotes with escapes. --timeout limits each wait for the store, not the
whole listing.`,
		Example: `  rootcast list job/42/1/
  rootcast list job/42/1/address/ --values
  rootcast list job/ --one-level
  rootcast list queue/ --reverse --limit 20
  rootcast list queue/ --start queue/1000 --end queue/2000 --count`,
		Args: requireArguments(1, 1),
	}
	list := &listCommand{clientFlags: addClientFlags(command, defaultTimeout)}
	freshness := addFreshnessFlags(command)
	command.Flags().BoolVar(&list.includesValues, "values", false, "print a tab and the value after each key")
	command.Flags().BoolVar(&list.isOneLevel, "one-level", false, `print one name that ends in "/" for all the keys under it`)
	command.Flags().StringVar(&list.start, "start", "", "omit the keys below `KEY`")
	command.Flags().StringVar(&list.end, "end", "", "omit `KEY` and the keys above it")
	command.Flags().Var(newDecimalFlag(&list.limit, 0), "limit", "stop after `N` keys")
	command.Flags().BoolVar(&list.isReverse, "reverse", false, "list in descending order")
	command.Flags().BoolVar(&list.isCount, "count", false, "print only the number of keys")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if command.Flags().Changed("limit") && list.limit < 1 {
			return newUsageError(command, fmt.Sprintf("--limit is %d: expected at least 1", list.limit))
		}
		if list.isCount && (list.includesValues || list.isOneLevel) {
			return newUsageError(command, "--count excludes --values and --one-level")
		}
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
	listEntries, countKeys, getToken := session.List, session.Count, session.Token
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
		listEntries, countKeys, getToken = snapshot.List, snapshot.Count, snapshot.Token
	}
	// The output may end the process with SIGPIPE, after it has revealed the snapshot, so this precedes it.
	saveSnapshot := func() error {
		if err := current.session.Restore(client.SessionState{Token: getToken()}); err != nil {
			return err
		}
		return current.saveSession(ctx)
	}
	options = l.appendOptions(options)
	if l.isCount {
		keyCount, err := countKeys(ctx, prefix, options...)
		if err == nil {
			err = saveSnapshot()
		}
		if err != nil {
			return err
		}
		return l.printCount(output, keyCount, getToken())
	}
	return l.printListing(output, listEntries, prefix, options, func() error {
		if err := saveSnapshot(); err != nil || !l.isJSON {
			return err
		}
		_, err := fmt.Fprintf(output, `{"token":%q,"entries":[`, getToken())
		return err
	})
}

func (l *listCommand) appendOptions(options []client.ReadOption) []client.ReadOption {
	options = append(options, client.Start(l.start), client.End(l.end))
	if l.limit > 0 {
		options = append(options, client.Limit(l.limit))
	}
	if l.isReverse {
		options = append(options, client.Reverse())
	}
	if l.isOneLevel {
		options = append(options, client.OneLevel())
	}
	if !l.includesValues {
		options = append(options, client.KeysOnly())
	}
	return options
}

func (l *listCommand) printCount(output *bufio.Writer, keyCount int, snapshot client.Token) (err error) {
	if l.isJSON {
		_, err = fmt.Fprintf(output, `{"token":%q,"count":%d}`+"\n", snapshot, keyCount)
	} else {
		_, err = fmt.Fprintln(output, keyCount)
	}
	return err
}

// printListing streams the entries, and calls startOutput once their snapshot is known.
// The timeout does not run while the consumer blocks the output.
func (l *listCommand) printListing(output *bufio.Writer, listEntries listFunc, prefix string, options []client.ReadOption, startOutput func() error) error {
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
	if l.printRecord != nil {
		return l.printRecord(entry)
	}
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
