package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/member/backup"
	"holloway.example/rootcast/internal/node/config"
)

func newRestoreCommand() *cobra.Command {
	var stoppedNames []string
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create the store from a backup, on running members with empty data directories",
		Long: `Send the backup in FILE to every member in the cluster file. Each must be running
("member run"), with an empty data directory. No member writes anything until all have
verified the whole backup. The command returns once the store serves and the running
brokers have adopted it, and prints the token of its first snapshot.

The store gets a new ID, so all earlier tokens, sessions and watches become invalid.
The command writes its generation to the cluster file: copy that to the members.
Open barrier rounds are aborted.`,
		Example: "  rootcast restore /backup/rootcast-2027-01-08",
		Args:    requireArguments(1, 1),
	}
	configureAdminCommand(command, defaultBackupTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		// A denial is permanent, so a corrupt backup must not cause one.
		if len(stoppedNames) > 0 {
			if err := readBackupFile(arguments[0], "Checking", command.ErrOrStderr(), (*backup.Reader).VerifyChecksums); err != nil {
				return err
			}
		}
		var refusal error // It is not about the file.
		err := readBackupFile(arguments[0], "Restoring", command.ErrOrStderr(), func(reader *backup.Reader) error {
			if refusal = excludeOmittedMembers(ctx, command, admin, stoppedNames); refusal != nil {
				return refusal
			}
			store := config.NewStoreID()
			restored, err := admin.RestoreBackup(ctx, reader, store, func() {
				command.PrintErrf("Every member has verified the backup, and is writing it as store %s\n", store)
			})
			if err != nil {
				return err
			}
			for _, err := range restored.MemberErrors {
				command.PrintErrf("Warning: %v\nThe store serves without that member, which catches up once it works: see \"rootcast status\"\n", err)
			}
			completeReplacement(ctx, command, admin, restored.Token.Store, restored.Generation)
			return printToken(command, restored.Token)
		})
		return cmp.Or(refusal, err)
	})
	addStoppedFlag(command, &stoppedNames)
	return command
}
