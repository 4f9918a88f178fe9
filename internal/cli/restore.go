package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/adminclient"
	"holloway.example/rootcast/internal/backup"
	"holloway.example/rootcast/internal/config"
	"holloway.example/rootcast/internal/kv"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create the store from a backup, on running members with empty data directories",
		Long: `Send the backup in FILE to every member in the cluster file. Each must be running
("member run"), with an empty data directory. No member writes anything until all have
verified the whole backup. The command returns once the store serves and the running
brokers have adopted it, and prints the token of its first snapshot.

The store gets a new ID, so all earlier tokens, sessions and watches become invalid.
Open barrier rounds are aborted.`,
		Example: "  rootcast restore /backup/rootcast-2027-01-08",
		Args:    requireArguments(1, 1),
	}
	configureAdminCommand(command, defaultBackupTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		return readBackupFile(arguments[0], "Restoring", command.ErrOrStderr(), func(reader *backup.Reader) error {
			store := config.NewStoreID()
			earlierStores, err := admin.ListRecordedStores()
			if err != nil {
				command.PrintErrf("The new store records only that it replaces the backup's store: %v\n", err)
			}
			token, err := admin.RestoreBackup(ctx, reader, store, earlierStores, func() {
				recordStore(command, admin, store)
				command.PrintErrf("Every member has verified the backup, and is writing it as store %s\n", store)
			})
			if err != nil {
				return err
			}
			waitForBrokers(ctx, command, admin, token.Store)
			return printToken(command, token)
		})
	})
	return command
}

// recordStore only warns of a failure, because read-only credentials must not prevent a recovery.
func recordStore(command *cobra.Command, admin *adminclient.Client, store kv.StoreID) {
	if err := admin.RecordStore(store); err != nil {
		command.PrintErrf("A later restore may not know that it replaces store %s: %v\n", store, err)
	}
}

// waitForBrokers waits for the brokers to adopt store, and names those that do not.
func waitForBrokers(ctx context.Context, command *cobra.Command, admin *adminclient.Client, store kv.StoreID) {
	const maxNameCount = 20
	missing := admin.WaitForBrokers(ctx, store)
	if len(missing) == 0 {
		return
	}
	names := strings.Join(missing[:min(len(missing), maxNameCount)], ", ")
	if len(missing) > maxNameCount {
		names += ", ..."
	}
	command.PrintErrf("%d brokers have not reported store %s: %s. Any of them that is running may still answer from the old store; "+
		"see \"rootcast status --brokers\"\n", len(missing), store, names)
}
