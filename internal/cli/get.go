package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// getCommand holds the flags of get.
type getCommand struct {
	*clientFlags
	freshness  *freshnessFlags
	waits      bool
	outputPath string
	offset     int
	follows    bool
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY ...",
		Short: "Read keys from one snapshot",
		Long: `Read keys from one snapshot, and print each value and a newline. If a key is
absent, nothing is printed for it and the exit status is 1. On a terminal, a
binary value is printed in double quotes with escapes.

With --token or a session file the snapshot is at least that new. Without either,
it has every commit that was acknowledged before the read.`,
		Example: `  rootcast get job/42/1/address/0 --token "$token"
  rootcast get job/42/1/address/0 job/42/1/address/1 --json
  rootcast get job/42/1/ready --wait --timeout 10m
  rootcast get job/42/1/topology --output topology.bin
  rootcast get job/42/1/log --follow`,
		Args: requireArguments(1, math.MaxInt),
	}
	get := &getCommand{clientFlags: addClientFlags(command, defaultTimeout), freshness: addFreshnessFlags(command)}
	command.Flags().BoolVar(&get.waits, "wait", false,
		fmt.Sprintf("wait until all the keys are present; --timeout then defaults to %s", defaultWaitTimeout))
	command.Flags().StringVar(&get.outputPath, "output", "",
		"write one key's value to `path`, byte for byte and without a newline; - is standard output")
	get.addOffsetFlags()
	command.RunE = func(_ *cobra.Command, keys []string) error { return get.run(keys) }
	return command
}

func (g *getCommand) run(keys []string) error {
	choice, err := g.freshness.resolveChoice()
	hasOutput := g.command.Flags().Changed("output")
	switch {
	case err != nil:
		return err
	case g.waits && !choice.exactToken.IsZero():
		return errors.New("--wait and --at exclude each other: an exact snapshot never changes")
	case hasOutput && (len(keys) != 1 || g.isJSON):
		return errors.New("--output takes exactly one key and excludes --json")
	case g.waits && !g.command.Flags().Changed("timeout"):
		g.timeout = defaultWaitTimeout
	}
	if err := kv.ValidateKeys(keys); err != nil {
		return err
	}
	if g.follows || g.command.Flags().Changed("offset") {
		return g.printSuffix(keys, choice.options)
	}
	entries, err := queryInSession(g.clientFlags, func(ctx context.Context, current *invocation) ([]client.Entry, error) {
		return g.readEntries(ctx, current.session, choice, keys)
	})
	if err != nil {
		return err
	}
	absenceErr := describeAbsentKeys(entries)
	switch {
	case !hasOutput:
		err = g.printEntries(entries)
	case absenceErr != nil:
	case g.outputPath == standardStreamPath:
		_, err = g.command.OutOrStdout().Write(entries[0].Value)
	default:
		err = os.WriteFile(g.outputPath, entries[0].Value, 0o666)
	}
	if err != nil {
		return err
	}
	return absenceErr
}

func (g *getCommand) readEntries(ctx context.Context, session *client.Session, choice snapshotChoice, keys []string) ([]client.Entry, error) {
	if !choice.exactToken.IsZero() {
		snapshot, err := session.SnapshotAt(ctx, choice.exactToken)
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		return snapshot.GetMany(ctx, keys)
	}
	// All keys must be present in one snapshot, so each wait is followed by a new read.
	for {
		entries, err := session.GetMany(ctx, keys, choice.options...)
		index := slices.IndexFunc(entries, func(entry client.Entry) bool { return !entry.Found })
		if err != nil || index < 0 || !g.waits {
			return entries, err
		}
		entry, err := session.WaitForKey(ctx, keys[index], choice.options...)
		if err != nil {
			return nil, fmt.Errorf("wait for key %q: %w", keys[index], err)
		}
		if len(keys) == 1 {
			return []client.Entry{entry}, nil
		}
	}
}

func (g *getCommand) printEntries(entries []client.Entry) error {
	if g.isJSON {
		result := struct {
			Token   client.Token `json:"token"`
			Entries []entryJSON  `json:"entries"`
		}{Token: entries[0].Snapshot}
		for _, entry := range entries {
			result.Entries = append(result.Entries, convertEntry(entry, true))
		}
		return printJSONLine(g.command.OutOrStdout(), result)
	}
	output := bufio.NewWriter(g.command.OutOrStdout())
	formatValue := selectValueFormat(g.command.OutOrStdout())
	for _, entry := range entries {
		if entry.Found {
			// Flush returns the errors. Package fmt would copy a large value twice.
			_, _ = output.Write(formatValue(entry.Value))
			_ = output.WriteByte('\n')
		}
	}
	return output.Flush()
}

// describeAbsentKeys returns an error that matches client.ErrNotFound, or nil if every key was found.
func describeAbsentKeys(entries []client.Entry) error {
	absent := slices.DeleteFunc(slices.Clone(entries), func(entry client.Entry) bool { return entry.Found })
	switch len(absent) {
	case 0:
		return nil
	case 1:
		return kv.Errorf(kv.CodeNotFound, "key %q in snapshot %s", absent[0].Key, absent[0].Snapshot)
	default:
		return kv.Errorf(kv.CodeNotFound, "key %q and %d more in snapshot %s", absent[0].Key, len(absent)-1, absent[0].Snapshot)
	}
}

// addOffsetFlags adds the flags of get that read an appended value.
func (g *getCommand) addOffsetFlags() {
	g.command.Flags().Var(newDecimalFlag(&g.offset, 0), "offset", "print one key's value from this byte `offset` on, without a newline")
	g.command.Flags().BoolVar(&g.follows, "follow", false, "like --offset, and then print what is appended, until the key is deleted or its value is replaced")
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
	formatValue := selectValueFormat(g.command.OutOrStdout())
	printEntry := func(entry client.Entry) (shouldContinue bool, err error) {
		if g.isJSON {
			return true, g.printEntries([]client.Entry{entry})
		}
		_, err = g.command.OutOrStdout().Write(formatValue(entry.Value))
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
