package cli

import (
	"bufio"
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

func newMoveCommand() *cobra.Command {
	command := newTransferCommand("move", "Move", client.MoveOperation)
	command.Long += "\nA moved key keeps its lease or TTL."
	command.Example = `  key=$(rootcast move jobs/pending/ "jobs/running/$worker/" --limit 1) && ./run "$key"
  rootcast move job/42/ archive/42/`
	return command
}

func newCopyCommand() *cobra.Command {
	command := newTransferCommand("copy", "Copy", client.CopyOperation)
	command.Example = `  rootcast copy templates/mpi/ job/42/1/config/`
	return command
}

func newTransferCommand(name, verb string, newOperation func(source, destination string, limit int) client.Operation) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " SOURCE/ DESTINATION/",
		Short: verb + " the keys under a prefix in one commit and print the new keys",
		Long: verb + ` the keys under SOURCE to the same names under DESTINATION, in one commit,
and print the new keys. --json also prints the token. The exit status is 1 if SOURCE
is empty, or if a new key exists without --overwrite. Nothing has then changed.`,
		Args: requireArguments(2, 2),
	}
	flags := addClientFlags(command, defaultTimeout)
	applyLimit := addTransferFlags(command.Flags())
	applyLifetime := addLifetimeFlags(command.Flags(), flags)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		operation := newOperation(arguments[0], arguments[1], client.AllKeys)
		applyLimit(&operation)
		if err := applyLifetime(&operation); err != nil {
			return err
		}
		result, err := flags.commitTxn(client.Txn{Operations: []client.Operation{operation}})
		if err == nil {
			err = flags.printKeys(result)
		}
		if err == nil && result.Results[0].Count == 0 {
			err = kv.Errorf(kv.CodeNotFound, "prefix %q has no keys", arguments[0])
		}
		return err
	}
	return command
}

// addTransferFlags adds the flags of a move or a copy to settings. The result applies them to an operation.
func addTransferFlags(settings *pflag.FlagSet) func(*client.Operation) {
	var limit int64
	settings.Var(newDecimalFlag(&limit, 0), "limit", "take only the first `N` keys")
	overwrites := settings.Bool("overwrite", false, "replace existing keys under DESTINATION")
	return func(operation *client.Operation) {
		if settings.Changed("limit") {
			operation.Delta = limit
		}
		if *overwrites {
			*operation = operation.AllowOverwrite()
		}
	}
}

// completeKeys lists the keys that the result of a commit's only operation omits, if that is a move or a copy.
func completeKeys(ctx context.Context, session *client.Session, txn client.Txn, result client.CommitResult) error {
	if len(result.Results) != 1 || len(result.Results[0].Keys) == result.Results[0].Count {
		return nil
	}
	snapshot, err := session.SnapshotAt(ctx, result.Token)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	transfer := &result.Results[0]
	transfer.Keys = nil
	for entry, err := range snapshot.List(ctx, string(txn.Operations[0].Value), client.KeysOnly()) {
		if err != nil {
			return err
		}
		if entry.ModifiedVersion == result.Token.Version {
			transfer.Keys = append(transfer.Keys, entry.Key)
		}
		if len(transfer.Keys) == transfer.Count {
			break
		}
	}
	return nil
}

// createdJSON is the result of a sequential put, a move or a copy.
type createdJSON struct {
	Count   int         `json:"count"`
	Entries []entryJSON `json:"entries"`
}

func listCreatedKeys(result client.OperationResult) []string {
	if result.Kind == kv.ResultKey {
		return []string{result.Key}
	}
	return result.Keys
}

func convertCommitResult(result client.CommitResult) resultJSON {
	converted := resultJSON{Token: result.Token, Sums: result.Sums, Applied: kv.ListApplied(result.Results)}
	for _, next := range result.Results {
		if next.Kind != kv.ResultKey && next.Kind != kv.ResultTransfer {
			continue
		}
		keys := listCreatedKeys(next)
		created := createdJSON{Count: max(next.Count, len(keys)), Entries: []entryJSON{}}
		for _, key := range keys {
			created.Entries = append(created.Entries, convertEntry(client.Entry{Key: key, Found: true, ModifiedVersion: result.Token.Version}, false))
		}
		converted.Created = append(converted.Created, created)
	}
	return converted
}

// printKeys prints the keys that a commit created, or all of its result with --json.
func (f *clientFlags) printKeys(result client.CommitResult) error {
	if f.isJSON {
		return f.printResult(convertCommitResult(result))
	}
	return printSuccess(result.Token, func() error {
		output := bufio.NewWriter(f.command.OutOrStdout())
		for _, next := range result.Results {
			for _, key := range listCreatedKeys(next) {
				fmt.Fprintln(output, quoteIfNeeded(key))
			}
		}
		return output.Flush()
	})
}
